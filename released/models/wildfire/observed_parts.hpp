// The logged form of an observation that is too large for one input. Its text is cut into inputs of the kind "part",
// which do nothing, and a last one that names them by their checksums and has the rest.
#pragma once

#include <map>
#include <span>

#include "tickgrid/settings.hpp"

namespace tickgrid::models::fire {

class ObservedParts {
 public:
  /// The text must need no escapes in JSON.
  static std::vector<std::string> inputs_for(std::string_view text, std::span<const double> seen_s,
                                             std::size_t most_bytes);

  void add(const Settings& part, Tick tick);
  /// Uses up the parts that it names, so that it takes no more memory than has been set aside for them.
  std::string take_text(const Settings& observed, Tick tick);

 private:
  /// By their checksums and ticks.
  std::multimap<std::pair<std::string, Tick>, std::shared_ptr<const std::string>> unused_;
};

}  // namespace tickgrid::models::fire
