// The folder of one part of an ensemble. See docs/reference/formats.md.
#pragma once

#include "data/forecasts/draw.hpp"
#include "data/forecasts/ensemble.hpp"

namespace tickgrid::data {

/// Every attempt at a part writes the same bytes, and each file appears whole. So a part that was interrupted can be
/// run again, even while the first attempt goes on.
class PartFolder {
 public:
  /// Makes the folder that of this part, and removes the members of any other.
  PartFolder(const Path& folder, const Ensemble& ensemble, Part part, std::span<const u32> members);

  /// Whether an earlier attempt has left a sound copy of it.
  bool has(Outcome::Label member) const;
  /// For any thread.
  void add(u32 member, const Outcome& outcome) const;

 private:
  Path folder_;
};

struct JoinedParts {
  Ensemble ensemble;
  std::vector<Outcome> outcomes;
};

/// Throws a UserError unless the folders are of one ensemble, and have each of its members once.
JoinedParts join_parts(std::span<const Path> folders, u32 threads);

}  // namespace tickgrid::data
