#pragma once

#include "cluster.hpp"

namespace tickgrid::sim {

/// No machine has links to more others than it may, over all its processes and both directions.
class LinksChecker {
 public:
  explicit LinksChecker(Paths& paths);

  /// The most that any one has had so far.
  std::size_t most_of_a_worker = 0;
  std::size_t most_of_a_central_machine = 0;
};

}  // namespace tickgrid::sim
