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
  void finish(const std::function<MarkerStamp(WorkerId to)>& stamp = [](WorkerId) { return MarkerStamp{}; });

  void resend_to(const Address& peer);
  /// Of all its frames so far, each counted once.
  u64 sent_bytes() const { return sent_bytes_; }
  /// The last tick whose markers have been sent.
  Tick finished_tick() const { return finished_tick_; }
  /// The frames of finished ticks that a worker may still need, as far as they are among the last `bytes` sent to it.
  std::vector<Frame> last_sent_to(const Address& peer, u64 bytes) const;
  /// A frame of `tick` from a worker proves that it has all those of the ticks before.
  void heard_from(WorkerId worker, Tick tick);
  void forget_through(Tick tick);

  void handle(const Receipt& receipt);
  /// Whether tiles that it has shipped are still on their way.
  bool shipping() const { return !shipments_.empty(); }
  std::vector<Delivery> take_deliveries() { return std::exchange(deliveries_, {}); }

 private:
  struct Sent {
    Address to;
    std::vector<Frame> frames;
    /// The frames from `released` on have not been given to the link yet.
    std::size_t released = 0;
    u64 held_bytes = 0;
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
  u64 sent_bytes_ = 0;
  std::map<WorkerId, u32> sequences_;
  std::map<std::pair<WorkerId, Tick>, Sent> kept_;
  std::map<std::pair<Tick, WorkerId>, Shipment> shipments_;
  std::vector<Delivery> deliveries_;
};

}  // namespace tickgrid
