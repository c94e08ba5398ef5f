// The source's side of a shadow.
#pragma once

#include <deque>

#include "grid/shard.hpp"
#include "protocol/store/bulk_window.hpp"

namespace tickgrid {

/// Streams a range to the target of its shadow: a snapshot, and then the range's inbox after every tick. Parts are kept
/// until they are acknowledged, so a broken link costs only time, and a sealed flip can always be honoured.
class Tee {
 public:
  Tee(Generation generation, const Shadow& shadow, Address target, Instant now);

  /// The source rests on `tick`. If some of that is not copied yet, copies one more batch and returns true.
  bool copy_some(Shard& shard, Tick tick);

  void handle(Instant now, const ShadowAck& ack);
  void handle(Instant now, const LinkBroken& broken);
  /// Sends what the window allows, but with no more than `cap_bytes` in flight. Returns when to be called next.
  Instant advance(Instant now, u64 cap_bytes, Effects& effects);
  /// Sends all that it has, because a sealed tick will wait for it.
  Instant flush(Instant now, Effects& effects);

  u64 held_bytes() const { return held_bytes_; }
  u64 take_sent_bytes() { return std::exchange(unreported_bytes_, 0); }
  u64 sent_bytes() const { return sent_bytes_; }
  Instant began() const { return began_; }

 private:
  struct Batch {
    Bytes parcels;
    ShadowPart::Ends ends = ShadowPart::Ends::batch;
  };

  void send_part(Instant now, u64 most_bytes, Effects& effects);
  Instant resend_if_due(Instant now, Effects& effects);

  Generation generation_;
  ShadowId id_;
  Range range_;
  Address target_;
  Instant began_;

  Tick next_tick_;
  Range uncopied_;  ///< of the snapshot
  std::deque<Batch> waiting_;
  std::deque<ShadowPart> flying_;
  u64 sequence_ = 0;
  BulkWindow window_;
  Instant resend_at_ = kNever;

  u64 held_bytes_ = 0;
  u64 sent_bytes_ = 0;
  u64 unreported_bytes_ = 0;
};

}  // namespace tickgrid
