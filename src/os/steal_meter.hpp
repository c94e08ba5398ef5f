#pragma once

#include <optional>
#include <string_view>

#include "base/basics.hpp"

namespace tickgrid::os {

/// What a virtual machine's host has taken from it in about the last ten seconds, for each second that it ran. A
/// machine that only answers heartbeats already shows this. See journal/where-the-time-goes.md.
class StealMeter {
 public:
  /// It asks the kernel at most once a second, and gives 0 until the machine has run for long enough to tell.
  double ratio();
  /// The same, given the text of /proc/stat.
  double ratio(Instant now, std::string_view stat);

 private:
  struct Jiffies {
    double busy = 0;
    double stolen = 0;
  };

  std::optional<Instant> read_at_;
  Jiffies total_;
  Jiffies recent_;
  double ratio_ = 0;
};

}  // namespace tickgrid::os
