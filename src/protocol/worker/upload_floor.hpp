#pragma once

#include "protocol/state_machine.hpp"

namespace tickgrid::protocol {

/// The least pace of a part of a checkpoint. A part takes what the ticks leave of the link, which may be nothing, and
/// the floor makes it end all the same. See journal/saves-that-yield.md.
class UploadFloor {
 public:
  /// The floor begins at `from`, and ends the part within this share of kLongestYield.
  UploadFloor(Instant from, double share_of_time);

  /// Since the last call, the part has sent `bytes` of the `all_bytes` that it has for other machines.
  void count(Instant now, u64 bytes, u64 all_bytes);

  /// From then on it sends even if the ticks have no time. A store gives up on an upload that pauses for long.
  Instant resumes_at() const { return resumes_at_; }
  /// While it is below the floor, its windows stay open to this size, however long the link's queue is.
  u64 least_window_bytes(Instant now) const { return now >= below_at_ ? window_bytes_ : 0; }
  /// From then on, its link or its stores are too slow for the floor.
  Instant lags_at() const;

 private:
  Duration whole_;
  /// Each of these moves on as the part sends.
  Instant below_at_;
  Instant resumes_at_;
  Instant sent_at_;
  u64 window_bytes_ = 0;
};

}  // namespace tickgrid::protocol
