#pragma once

#include "protocol/state_machine.hpp"

namespace tickgrid::protocol {

/// The even pace that ends a part of a checkpoint in time, whether or not the ticks have any to spare. Every tick waits
/// for the machine whose frames stand behind the longest burst, so the same bytes cost the least as a steady trickle.
/// See journal/even-saves.md.
class UploadPace {
 public:
  /// The part was begun at `began`, and needs this share of the time that a large one is given. An unpaced run pays
  /// for every burst, so its part never goes faster than the spread asks.
  UploadPace(Instant began, Duration spread, double share_of_time, bool run_is_paced);

  /// Since the last call, the part has sent `bytes` of the `all_bytes` that it has for other machines.
  void count(Instant now, u64 bytes, u64 all_bytes, bool have_time);

  /// From then on, it is behind.
  Instant due_at() const { return due_at_; }
  /// To send before then would make a burst.
  Instant rests_until() const { return rests_until_; }

 private:
  /// How long all the bytes take: at this pace, and at that of the order's spread.
  Duration whole_;
  Duration whole_if_spread_;
  Instant due_at_;
  Instant rests_until_ = Instant::min();
};

}  // namespace tickgrid::protocol
