// The logged form of an input that is too large. Its text is cut into inputs of the kind "part", which do nothing, and
// a last one that names them by their checksums and has the rest.
#pragma once

#include <map>

#include "tickgrid/settings.hpp"

namespace tickgrid::models::fire {

class InputParts {
 public:
  /// The last begins with `keys`, which is JSON with a comma after each. The text must need no escapes.
  static std::vector<std::string> inputs_for(const std::string& keys, std::string_view text, std::size_t most_bytes);

  /// An input of the same kind that takes that part back.
  static std::string cancellation_of(const Settings& part, Tick tick);

  void add(const Settings& part, Tick tick);
  /// Uses up the parts that it names, so that it takes no more memory than has been set aside for them.
  std::string take_text(const Settings& last, Tick tick);

 private:
  /// By their checksums and ticks.
  std::multimap<std::pair<std::string, Tick>, std::shared_ptr<const std::string>> unused_;
};

}  // namespace tickgrid::models::fire
