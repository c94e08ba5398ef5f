#pragma once

#include <map>

#include "grid/router.hpp"
#include "protocol/worker/neighbours.hpp"

namespace tickgrid {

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
  void handle(Instant now, const ResendRequest& request);
  /// A frame of `tick` from a worker proves that it has all those of the ticks before.
  void heard_from(WorkerId worker, Tick tick);
  void forget_through(Tick tick);

  void handle(const Receipt& receipt);
  /// Whether tiles that were shipped in the latest tick are still on their way.
  bool shipping() const { return shipments_.lower_bound({tick_, {}}) != shipments_.end(); }
  /// The bytes of all the frames that it has sent to other machines, not counting repeats.
  u64 remote_bytes() const { return remote_bytes_; }
  std::vector<Delivery> take_deliveries() { return std::exchange(deliveries_, {}); }

 private:
  struct Sent {
    Address to;
    std::vector<Frame> frames;
    /// The frames from `released` on have not been given to the link yet.
    std::size_t released = 0;
    u64 held_bytes = 0;
    /// A request is not heeded before this, since the frames are probably just on their way.
    Instant overdue_at = kNever;
    u32 times_relayed = 0;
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
  /// Relayed frames may add only a share to what is sent anyway, or a link that is merely slow would get slower.
  u64 relay_credit_bytes_ = 0;
  u64 remote_bytes_ = 0;
  std::map<WorkerId, u32> sequences_;
  std::map<std::pair<WorkerId, Tick>, Sent> kept_;
  std::map<std::pair<Tick, WorkerId>, Shipment> shipments_;
  std::vector<Delivery> deliveries_;
};

}  // namespace tickgrid
