// Frames between a worker and its neighbours, in one generation.
#pragma once

#include <map>

#include "grid/carrier.hpp"
#include "grid/parcel.hpp"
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
  bool on_one_machine = false;      ///< the whole roster

  /// Brings these up to date for a tick whose successor is sealed.
  void find(const WorkerContext& context, Tick tick);
};

/// Collects the frames of each tick until all its markers are in.
class Arrivals {
 public:
  /// Frames of ticks before this one are repeats.
  Arrivals(const ParcelFormat& format, Tick first_tick) : format_(format), awaited_tick_(first_tick) {}

  /// From now on, a tick's mail beyond this much is weighed and thrown away.
  void limit_mail(u64 bytes) { most_mail_bytes_ = bytes; }

  void add(Frame frame);
  void add_own(Bytes parcels) { own_.push_back(admit(awaited_tick_, std::move(parcels))); }

  /// The senders whose frames for the awaited tick are not all taken.
  std::vector<WorkerId> missing(const Neighbours& neighbours) const;
  /// What was thrown away of the awaited tick's mail, by where it was going.
  std::vector<RangeLoad> spilt() { return intakes_[awaited_tick_].spilt; }
  /// The awaited tick's parcels that have come since the last call. Throws a Violation if any were wrongly addressed.
  std::vector<Bytes> take_parcels(const Neighbours& neighbours);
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

  struct Intake {
    u64 mail_bytes = 0;
    std::vector<RangeLoad> spilt;
  };

  /// Returns the mail, or nothing if it is spilt.
  Bytes admit(Tick tick, Bytes mail);

  const ParcelFormat& format_;
  Tick awaited_tick_;
  u64 most_mail_bytes_ = UINT64_MAX;
  std::map<Tick, Intake> intakes_;
  std::map<Tick, std::map<WorkerId, FromSender>> ticks_;
  std::vector<Bytes> own_;
  WorkerId last_sender_{};
};

/// Sends a tick's sacks as frames, and keeps them for as long as a broken link might have lost them.
class Departures final : public Carrier {
 public:
  struct Counts {
    u64 cross_worker = 0;
    u64 moved_bytes = 0;
    u64 mail_bytes = 0;
    /// Some mail was over the limit and was not sent, so the tick cannot be finished.
    bool spilt = false;
  };

  Departures(const WorkerContext& context, const ParcelFormat& format, const Neighbours& neighbours, Arrivals& arrivals,
             Effects& effects)
      : context_(context), format_(format), neighbours_(neighbours), arrivals_(arrivals), effects_(effects) {}

  void begin(Tick tick);
  void limit_mail(u64 bytes) { most_mail_bytes_ = bytes; }
  Route route(TileKey key) const override;
  void carry(Sack sack) override;
  /// So far in this tick.
  const Counts& counts() const { return counts_; }
  /// Sends the end-of-tick markers.
  Counts finish();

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
  const ParcelFormat& format_;
  const Neighbours& neighbours_;
  Arrivals& arrivals_;
  Effects& effects_;

  Tick tick_ = kNoTick;
  Tick finished_tick_ = kNoTick;
  /// Detours may add only a share to what is sent anyway, or a link that is merely slow would get slower.
  u64 detour_bytes_ = 0;
  u64 most_mail_bytes_ = UINT64_MAX;
  Counts counts_;
  std::map<WorkerId, u32> sequences_;
  std::map<std::pair<WorkerId, Tick>, Sent> kept_;
  std::map<std::pair<Tick, WorkerId>, Shipment> shipments_;
  std::vector<Delivery> deliveries_;
};

}  // namespace tickgrid
