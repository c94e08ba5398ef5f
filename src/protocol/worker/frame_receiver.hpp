#pragma once

#include <map>

#include "grid/batch.hpp"
#include "partition/load.hpp"
#include "protocol/worker/neighbours.hpp"

namespace tickgrid {

/// Collects the frames of each tick until all its markers are in.
class FrameReceiver {
 public:
  /// Frames of ticks before this one are repeats.
  FrameReceiver(const BatchFormat& format, Tick first_tick) : format_(format), awaited_tick_(first_tick) {}

  /// From now on, a tick's messages beyond this many bytes are measured and dropped.
  void limit_messages(u64 bytes) { most_message_bytes_ = bytes; }

  /// Returns false for a repeat.
  bool add(Frame frame);
  /// The worker's messages to itself count against the limit too, though they are never dropped.
  void count_local(u64 bytes);

  /// The senders whose frames for the awaited tick are not all taken.
  std::vector<WorkerId> missing(const Neighbours& neighbours) const;
  /// Whether the awaited tick's messages have passed the limit.
  bool over_limit() { return received_[awaited_tick_].over_limit; }
  /// What was dropped of the awaited tick's messages, by where it was going.
  std::vector<RangeLoad> dropped() { return received_[awaited_tick_].dropped; }
  /// The awaited tick's batches that have come since the last call. Throws a Violation if any were wrongly addressed.
  std::vector<Bytes> take_batches(const Neighbours& neighbours);
  /// Once none is missing and all are taken, awaits the next tick.
  void close_tick();
  WorkerId last_sender() const { return last_sender_; }

 private:
  struct FromSender {
    /// Frames are taken in order, so those before `next` need not be remembered.
    u32 next = 0;
    std::map<u32, Frame> waiting;
    bool complete = false;
  };

  struct Received {
    u64 message_bytes = 0;
    bool over_limit = false;
    std::vector<RangeLoad> dropped;
  };

  /// Returns whether they are within the limit.
  bool count(Tick tick, u64 message_bytes);
  /// Returns the batches, or nothing if they are dropped.
  Bytes admit(Tick tick, Bytes batches);

  const BatchFormat& format_;
  Tick awaited_tick_;
  u64 most_message_bytes_ = UINT64_MAX;
  std::map<Tick, Received> received_;
  std::map<Tick, std::map<WorkerId, FromSender>> ticks_;
  WorkerId last_sender_{};
};

}  // namespace tickgrid
