// The logged form of an observation that is too large for one input. Its text is cut into inputs of the kind "part",
// which do nothing, and a last one that names them by their checksums and has the rest.
#pragma once

#include <map>

#include "tickgrid/settings.hpp"

namespace tickgrid::models::fire {

class ObservedParts {
 public:
  /// What the last input says beside the text.
  struct Facts {
    /// The earliest and the latest time of its features, if they have any.
    std::vector<double> seen_s;
    /// It has only points, and puts nothing out.
    bool only_adds = false;
    bool may_erase_most = false;
    /// So many of the text's polygons, from the first on, are the land that was seen.
    std::size_t within = 0;
  };

  /// The text must need no escapes in JSON.
  static std::vector<std::string> inputs_for(std::string_view text, const Facts& facts, std::size_t most_bytes);
  static Facts facts_of(const Settings& observed);

  void add(const Settings& part, Tick tick);
  /// Uses up the parts that it names, so that it takes no more memory than has been set aside for them.
  std::string take_text(const Settings& observed, Tick tick);

 private:
  /// By their checksums and ticks.
  std::multimap<std::pair<std::string, Tick>, std::shared_ptr<const std::string>> unused_;
};

}  // namespace tickgrid::models::fire
