// Tracks which processes are alive. Standbys run one too, so that a new leader knows at once.
#pragma once

#include <map>
#include <set>

#include "base/id_map.hpp"
#include "protocol/state_machine.hpp"

namespace tickgrid::protocol {

class FailureDetector {
 public:
  template <class Heartbeat>
  struct Heard {
    Heartbeat heartbeat;
    Instant heartbeat_at;
    /// Its last sign of life, of any kind.
    Instant at = heartbeat_at;
    /// Like `heartbeat_at`, but time in which this process was frozen does not count.
    Instant directly_at = heartbeat_at;
    /// For how long a worker's heartbeats have shown that it has neither received nor done anything.
    Duration standstill{};
  };

  /// Call before anything else at each event. Time in which this process was itself frozen does not count towards any
  /// other's timeout.
  void pass_time(Instant now);

  /// These return false for a heartbeat that has been overtaken, or is from a process that another with its id has
  /// replaced, or from a stranger. `age` is the time that it has spent in an aggregator, which is counted so that
  /// aggregation does not delay the detection of a failure.
  bool hear(const WorkerHeartbeat& heartbeat, Duration age = {});
  bool hear(const StoreHeartbeat& heartbeat, Duration age = {});
  /// A worker whose report arrives is alive, even if its own link is stalled. That holds only for
  /// kLongestWithoutHeartbeat.
  void hear(const Report& report);
  void hear(const Address& from, const GatewayHeartbeat& heartbeat) { gateways_[from] = {heartbeat, now_}; }
  void hear(const Address& from, const AskEnding& question);

  /// From now on a store that holds the data of any other run is a stranger, and is not among the stores.
  void belong_to(RunId run);

  /// These hold only the processes that are alive.
  const IdMap<WorkerId, Heard<WorkerHeartbeat>>& workers() const { return workers_; }
  const IdMap<StoreId, Heard<StoreHeartbeat>>& stores() const { return stores_; }
  const std::map<Address, Heard<StoreHeartbeat>>& strangers() const { return strangers_; }
  const std::map<Address, Heard<GatewayHeartbeat>>& gateways() const { return gateways_; }

  /// The last question of each process that refuses to begin. It stands even if the process falls silent.
  const std::map<Address, AskEnding>& refusals_to_begin() const { return refusals_to_begin_; }
  Duration uptime() const { return now_ - started_at_; }

  /// The last heartbeat of this very process, or null.
  const WorkerHeartbeat* heartbeat_of(const Member& member) const;
  /// Whether it has listened for so long that a process which it does not hear is dead or cut off.
  bool has_listened_long_enough() const;
  /// A worker that has never been heard gets one full timeout from this process's start.
  bool is_dead(const Member& member) const;
  /// Whether its last heartbeat is among the last few.
  bool was_heard_lately(const Member& member) const;
  bool ever_heard(const Member& member) const {
    return heartbeat_of(member) != nullptr || gone_.contains(member.incarnation);
  }
  /// The total capacity of the live workers.
  u64 capacity_bytes() const;
  /// The mean of the workers' message shares, weighted by their tiles, when they were last seen to hold any.
  std::optional<double> message_share() const { return message_share_; }
  Instant last_arrival() const { return last_arrival_; }

  /// Whether the process that was last heard as this store is another.
  bool is_replaced(StoreId store, Incarnation process) const {
    return store_processes_.contains(store) && store_processes_.at(store) != process;
  }
  /// Alive, at this address, and able to write.
  bool is_usable(const StoreLocation& store) const;
  /// It is false for a moment after the first store has asked, since all the others may be about to ask too.
  bool is_leaving(StoreId store) const;
  /// Whether the store is up and its disk keeps up, so that a worker which it does not answer has a bad link.
  bool is_prompt(StoreId store) const;
  /// Within the last few heartbeats.
  bool was_heard_lately(StoreId store) const;
  /// Whether the store has been silent for so long that the run carries on without it.
  bool has_given_up_on(StoreId store) const;
  /// Whether it lives, but its disk has hung for as long.
  bool has_hung_disk(StoreId store) const;
  /// The same, or its disk has failed for as long.
  bool has_dead_disk(StoreId store) const;

  /// Whether a quorum of stores is leaving, and no living store or worker stays.
  bool everyone_is_leaving() const;
  /// Whether a worker that was not leaving has fallen silent, and has not been given up yet.
  bool may_silent_worker_stay() const { return !silent_stayers_.empty(); }
  /// False if there are none.
  bool all_workers_are_leaving() const;

  /// The highest term that a living worker or gateway follows. It ignores a leader of any lower one.
  Term highest_term() const;
  /// How many processes have been heard within the last few beats. To hear a witness counts for more than all of them,
  /// since a coordinator that hears none may be of a second run that was given this one's etcd.
  u32 heard_lately() const;

 private:
  void forgive(Duration frozen);
  void remove_dead();
  void note_gone(const WorkerHeartbeat& last);
  bool enrol(const Heard<StoreHeartbeat>& heard);
  void update_message_share();

  /// No timeout starts before this. It keeps advancing while no quorum of stores is heard, because this process may
  /// then be the one that is cut off, and no generation could run anyway.
  std::optional<Instant> began_;
  /// Since when a quorum of stores has been alive. Unlike `began_`, a late heartbeat does not move it.
  Instant quorum_since_;
  Instant started_at_;
  Instant now_;
  Instant next_sweep_;
  Instant last_arrival_;
  Instant all_stores_stayed_at_;
  std::optional<double> message_share_;
  IdMap<WorkerId, Heard<WorkerHeartbeat>> workers_;
  IdMap<StoreId, Heard<StoreHeartbeat>> stores_;
  std::optional<RunId> run_;
  std::map<Address, Heard<StoreHeartbeat>> strangers_;
  std::map<Address, Heard<GatewayHeartbeat>> gateways_;
  std::map<Address, AskEnding> refusals_to_begin_;
  /// Processes that were replaced, and workers that fell silent and have not come back.
  std::set<Incarnation> gone_;
  /// The sequence number of the last heartbeat of each such worker.
  std::map<Incarnation, u64> last_beats_;
  /// When each was last heard.
  std::map<WorkerId, Instant> silent_stayers_;
  std::map<StoreId, Instant> stores_last_heard_;
  std::map<StoreId, Incarnation> store_processes_;
  std::map<StoreId, Instant> disks_failing_since_;
};

}  // namespace tickgrid::protocol
