// Programs that need libraries which the executable does not carry, such as GDAL.
#pragma once

#include "os/child.hpp"

namespace tickgrid::os {

/// A program that this executable holds as text, run by the system's Python or the one that TICKGRID_PYTHON names.
/// `channel` becomes its descriptor 3.
class Python {
 public:
  Python(std::string_view program, std::vector<std::string> arguments, const Path& folder, int channel);
  /// Gives it a moment to end by itself.
  ~Python() { child_.wait(std::chrono::seconds(2)); }

  /// Waits for it, and returns what it has printed. If it fails, throws a UserError with its last line, after `prefix`
  /// if it exited with 2.
  [[nodiscard]] std::string finish(const std::string& prefix);

 private:
  UniqueFd printed_;
  Child child_;
};

}  // namespace tickgrid::os
