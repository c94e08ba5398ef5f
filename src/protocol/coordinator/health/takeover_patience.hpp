// How long a standby waits for a silent leader. See journal/bugs/bug-starved-coordinators-take-turns.md.
#pragma once

#include <algorithm>
#include <chrono>

#include "base/basics.hpp"

namespace tickgrid::protocol {

/// A process that is deposed just after it took over was alive, and so perhaps was the leader before it: the timeout is
/// too short for these machines. So it doubles, for as long as leaders go on needing that.
class TakeoverPatience {
 public:
  void note_lead(Instant now) { led_since_ = now; }
  void note_deposition(Instant now) {
    factor_ = now - led_since_ < factor_ * kShortTerm ? std::min(2 * factor_, kMostFactor) : 1;
    needed_at_ = now;
  }
  /// For a leader that has been silent for so long.
  Duration timeout(Instant now, Duration silence, Duration usual) {
    if (now - needed_at_ > kLasts) factor_ = 1;
    if (silence >= usual) needed_at_ = now;
    return factor_ * usual;
  }

 private:
  static constexpr Duration kShortTerm = std::chrono::seconds(2);
  static constexpr Duration kLasts = std::chrono::seconds(10);
  static constexpr int kMostFactor = 8;

  int factor_ = 1;
  Instant led_since_;
  Instant needed_at_;
};

}  // namespace tickgrid::protocol
