// Who is alive. Standbys keep a roll too, so that a new leader knows at once.
#pragma once

#include <map>
#include <set>

#include "protocol/machine.hpp"

namespace tickgrid {

/// Real networks stall for a second now and then, so a shorter silence is no death.
inline constexpr Duration kDeadAfter = 2500ms;

class Roll {
 public:
  template <class Beat>
  struct Heard {
    Beat beat;
    Instant beat_at;
    /// Its last sign of life, of any kind.
    Instant at = beat_at;
    /// Like `beat_at`, but time in which this process was frozen does not count.
    Instant directly_at = beat_at;
  };

  /// Call before anything else at each event. Time in which this process was itself frozen is nobody's silence.
  void pass_time(Instant now);

  /// Returns false for a beat from a process that another with its id has replaced.
  bool hear(const WorkerBeat& beat);
  /// A worker whose report arrives is alive, even if its own link is stalled. If that lasts, it cannot be led.
  void hear(const Report& report);
  /// Returns false for a stranger.
  bool hear(const StoreBeat& beat);
  void hear(const Address& from, const GatewayBeat& beat) { gateways_[from] = {beat, now_}; }

  /// From now on a store that holds the data of any other run is a stranger, and is not among the stores.
  void belong_to(RunId run);

  /// These hold only the living.
  const std::map<WorkerId, Heard<WorkerBeat>>& workers() const { return workers_; }
  const std::map<StoreId, Heard<StoreBeat>>& stores() const { return stores_; }
  const std::map<Address, Heard<StoreBeat>>& strangers() const { return strangers_; }
  const std::map<Address, Heard<GatewayBeat>>& gateways() const { return gateways_; }

  /// The last beat of this very process, or null.
  const WorkerBeat* beat_of(const Member& member) const;
  /// One that has not been heard at all is given time to be.
  bool is_dead(const Member& member) const;
  bool ever_heard(const Member& member) const {
    return beat_of(member) != nullptr || gone_.contains(member.incarnation);
  }
  /// Of all the living workers.
  u64 capacity_bytes() const;
  /// The mean of the workers' message shares, weighted by their tiles, when they were last seen to hold any.
  std::optional<double> message_share() const { return message_share_; }
  Instant last_arrival() const { return last_arrival_; }

  /// Alive, at this address, and able to write.
  bool is_usable(const StoreLocation& store) const;
  /// It is false for a moment after the first store has asked, since all the others may be about to ask too.
  bool is_leaving(StoreId store) const;
  /// Whether the store is up and its disk keeps up, so that a worker which it does not answer has a bad link.
  bool is_prompt(StoreId store) const;
  /// Whether the store has been silent for so long that the run carries on without it.
  bool has_given_up_on(StoreId store) const;
  /// Whether it lives, but its disk has hung for as long.
  bool has_hung_disk(StoreId store) const;
  /// The same, or its disk has failed for as long.
  bool has_dead_disk(StoreId store) const;

  /// Whether a quorum of stores is leaving, and no living store or worker stays.
  bool everyone_is_leaving() const;
  /// False if there are none.
  bool all_workers_are_leaving() const;

  /// The highest term that a living worker or gateway follows. It ignores a leader of any lower one.
  Term highest_term() const;
  /// How many processes have been heard within the last few beats. To hear a witness counts for more than all of them,
  /// since a coordinator that hears none may be of a second run that was given this one's etcd.
  u32 heard_lately() const;

 private:
  void forgive(Duration frozen);
  void strike_off_the_dead();
  bool enrol(const Heard<StoreBeat>& heard);
  void update_message_share();

  /// Nobody's silence counts from before this. It moves on while no quorum of stores is heard, for then it may be this
  /// process that is cut off, and no generation could run anyway.
  std::optional<Instant> began_;
  Instant now_;
  Instant next_sweep_;
  Instant last_arrival_;
  Instant all_stores_stayed_at_;
  std::optional<double> message_share_;
  std::map<WorkerId, Heard<WorkerBeat>> workers_;
  std::map<StoreId, Heard<StoreBeat>> stores_;
  std::optional<RunId> run_;
  std::map<Address, Heard<StoreBeat>> strangers_;
  std::map<Address, Heard<GatewayBeat>> gateways_;
  /// Workers that were replaced, or fell silent and have not come back.
  std::set<Incarnation> gone_;
  std::map<StoreId, Instant> stores_last_heard_;
  std::map<StoreId, Instant> disks_failing_since_;
};

}  // namespace tickgrid
