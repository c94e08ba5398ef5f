// Frames between a worker and its neighbours, in one generation.
#pragma once

#include <map>

#include "grid/batch.hpp"
#include "grid/router.hpp"
#include "partition/load.hpp"
#include "protocol/worker/context.hpp"

namespace tickgrid {

/// Who a worker deals with in one tick. Itself is never among them.
struct Neighbours {
  Epoch epoch{};
  Epoch next_epoch{};
  Ranges owned;
  Ranges owned_next;
  std::vector<WorkerId> senders;    ///< owners in the tick, within reach of what it owns in the next
  std::vector<WorkerId> receivers;  ///< owners in the next tick, within reach of what it owns in this one
  /// The next tick's table, in a form that a job can keep.
  std::shared_ptr<const Table> next_table;

  /// Brings these up to date for a tick whose successor is sealed.
  void find(const WorkerContext& context, Tick tick);
};

/// Collects the frames of each tick until all its markers are in.
class FrameReceiver {
 public:
  /// Frames of ticks before this one are repeats.
  FrameReceiver(const BatchFormat& format, Tick first_tick) : format_(format), awaited_tick_(first_tick) {}

  /// From now on, a tick's messages beyond this many bytes are measured and dropped.
  void limit_messages(u64 bytes) { most_message_bytes_ = bytes; }

  void add(Frame frame);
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
  /// The first of the sender's frames for the awaited tick that is not taken.
  u32 first_missing_from(WorkerId sender) const;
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

/// Sends a tick's buffers as frames, and keeps them for as long as a broken link might have lost them.
class FrameSender {
 public:
  FrameSender(const WorkerContext& context, const Neighbours& neighbours, Effects& effects)
      : context_(context), neighbours_(neighbours), effects_(effects) {}

  void begin(Tick tick);
  void send(SendBuffer buffer);
  /// Sends the end-of-tick markers.
  void finish();

  void resend_to(const Address& peer);
  void handle(Instant now, const Plea& plea);
  /// A frame of `tick` from a worker proves that it has all those of the ticks before.
  void heard_from(WorkerId worker, Tick tick);
  void forget_through(Tick tick);

  void handle(const Receipt& receipt);
  /// Whether tiles that were shipped in the latest tick are still on their way.
  bool shipping() const { return shipments_.lower_bound({tick_, {}}) != shipments_.end(); }
  std::vector<Delivery> take_deliveries() { return std::exchange(deliveries_, {}); }

 private:
  struct Sent {
    Address to;
    std::vector<Frame> frames;
    /// The frames from `released` on have not been given to the link yet.
    std::size_t released = 0;
    u64 held_bytes = 0;
    /// A plea is not heeded before this, since the frames are probably just on their way.
    Instant overdue_at = kNever;
  };
  struct Shipment {
    Instant began;
    u64 bytes = 0;
    u32 receipts_due = 0;
    Instant last_receipt;
  };

  void send(WorkerId to, Frame frame);
  void note_deliveries();

  const WorkerContext& context_;
  const Neighbours& neighbours_;
  Effects& effects_;

  Tick tick_ = kNoTick;
  Tick finished_tick_ = kNoTick;
  /// Detours may add only a share to what is sent anyway, or a link that is merely slow would get slower.
  u64 detour_bytes_ = 0;
  std::map<WorkerId, u32> sequences_;
  std::map<std::pair<WorkerId, Tick>, Sent> kept_;
  std::map<std::pair<Tick, WorkerId>, Shipment> shipments_;
  std::vector<Delivery> deliveries_;
};

}  // namespace tickgrid
