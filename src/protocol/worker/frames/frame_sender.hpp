#pragma once

#include <map>

#include "grid/messages/router.hpp"
#include "protocol/worker/frames/subframes.hpp"
#include "protocol/worker/neighbours.hpp"

namespace tickgrid::protocol {

/// Sends a tick's buffers as frames, and keeps them until every replica of their shard has them or has been dropped.
///
/// A worker with a partner sends only to the replicas on its own side, unless it is told to cover for its partner or is
/// asked by a replica on the other side.
///
/// Subframes travel inside markers, so whatever repeats a marker, or sends it to the other side, does the same for
/// them.
class FrameSender {
 public:
  using Stamper = std::function<MarkerStamp(WorkerId to)>;

  FrameSender(const WorkerContext& context, const Neighbours& neighbours, Effects& effects)
      : context_(context), neighbours_(neighbours), effects_(effects) {}

  void begin(Tick tick);
  /// This tick's receivers on other machines, for TickPlan::remote.
  std::vector<u32> remote_receivers() const;
  void send(grid::SendBuffer buffer);
  /// Sends the end-of-tick markers, with its subframes inside those for its forwarders. The markers for its own group
  /// wait for forward().
  void finish(const Stamper& stamp = [](WorkerId) { return MarkerStamp{}; });
  /// Whether it has finished a tick, and has still to send the markers for its group.
  bool must_forward() const { return closed_tick_ < finished_tick_; }
  /// Sends those markers, with the subframes of all its feeders.
  void forward(
      std::vector<Subframe> subframes, const Stamper& stamp = [](WorkerId) { return MarkerStamp{}; });

  /// Sends the tick's frames of this hop and any later one to the other side as well.
  void cover(Tick tick, Hop hop);
  void handle(const FrameRequest& request);
  void resend_to(const Address& peer);
  /// The size of all its frames so far, each counted once.
  u64 sent_bytes() const { return sent_bytes_; }
  /// The size of the frames from before this tick that it still keeps.
  u64 bytes_kept_before(Tick tick) const;
  /// The last tick whose markers of the first hop have been sent.
  Tick finished_tick() const { return finished_tick_; }
  /// The frames of finished ticks that a worker may still need, as far as they are among the last `bytes` sent to it.
  std::vector<Frame> last_sent_to(const Address& peer, u64 bytes) const;
  /// Whether both shards have two replicas, so that the worker can get its frames from the other side.
  bool has_second_source(const Address& peer) const;
  /// A worker that sends a frame of tick t has received all the frames of earlier ticks, so those are no longer kept
  /// for it.
  void heard_from(const Frame& frame);
  /// Forgets what the log shows to be of no more use, and takes over from a partner that it has dropped.
  void schedule_changed();
  /// Sends the subframes that a lost worker was to forward, from this tick on, straight to their receivers.
  void go_round(ShardId forwarder, Tick first_tick);
  /// Everybody is known to have all that it has sent.
  void forget_all();

  void handle(const Receipt& receipt);
  /// Whether tiles that it has shipped are still on their way.
  bool shipping() const { return !shipments_.empty(); }
  std::vector<Delivery> take_deliveries() { return std::exchange(deliveries_, {}); }

 private:
  /// A replica that may still need some frames.
  struct Recipient {
    WorkerId id{};
    Address address;
    /// Whether it gets them from this worker, rather than from this worker's partner.
    bool is_served = false;
    /// The frames from here on have not been given to its link yet.
    std::size_t released = 0;
    std::optional<MarkerStamp> stamp;
  };
  /// One tick's frames for one shard.
  struct Kept {
    ShardId to{};
    Hop hop = Hop::first;
    std::vector<Frame> frames;
    u64 bytes = 0;
    /// Messages that are too few to be worth a packet yet.
    boost::container::small_vector<grid::WeighedBatches, 2> held;
    u64 held_bytes = 0;
    boost::container::static_vector<Recipient, kMostReplicas> recipients;
    bool is_bypassed = false;

    bool has_subframes_to_forward() const {
      return hop == Hop::first && !frames.empty() && !frames.back().subframes.empty();
    }
  };
  /// The messages for a shard that has a forwarder, for as long as they are few enough for a subframe.
  struct OpenSubframe {
    decltype(Subframe::batches) batches;
    u64 item_bytes = 0;
  };
  struct Shipment {
    ShardId shard{};
    Instant began;
    u64 bytes = 0;
    u64 blank_bytes = 0;
    u32 receipts_due = 0;
    Instant last_receipt;
  };

  Kept& kept_for(ShardId to);
  /// Returns whether the buffer has gone into a subframe.
  bool add_to_subframe(const grid::SendBuffer& buffer);
  void send_messages(Kept& kept, grid::WeighedBatches messages);
  void send_held(Kept& kept);
  void send_marker(ShardId to, std::span<const Subframe> subframes, const Stamper& stamp);
  void send(Kept& kept, Frame frame);
  void release(const Kept& kept, Recipient& recipient);
  /// Sends the kept frames, and any that follow them, to the recipients that `chosen(tick, hop, recipient)` selects.
  void serve(auto&& chosen);
  void note_deliveries();

  const WorkerContext& context_;
  const Neighbours& neighbours_;
  Effects& effects_;

  Tick tick_ = kNoTick;
  Tick finished_tick_ = kNoTick;
  /// The last tick whose markers have all been sent.
  Tick closed_tick_ = kNoTick;
  bool has_partner_ = context_.partner() != nullptr;
  u64 sent_bytes_ = 0;
  std::map<std::pair<ShardId, Tick>, Kept> kept_;
  std::map<ShardId, OpenSubframe> open_subframes_;
  /// The replicas on the other side that have asked for frames, and the last tick for which each gets them.
  std::map<WorkerId, Tick> requested_through_;
  std::map<std::pair<Tick, WorkerId>, Shipment> shipments_;
  std::vector<Delivery> deliveries_;
};

}  // namespace tickgrid::protocol
