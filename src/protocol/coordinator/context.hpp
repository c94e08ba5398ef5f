#pragma once

#include "protocol/coordinator/durability/chunk_copy_counts.hpp"
#include "protocol/coordinator/failure_detector.hpp"
#include "protocol/coordinator/health/quarantine.hpp"
#include "protocol/coordinator/ticks/downlink.hpp"
#include "protocol/coordinator/ticks/wall_clock.hpp"
#include "protocol/log/etcd_quorum.hpp"
#include "protocol/log/stored_log.hpp"
#include "protocol/memory/inputs.hpp"
#include "protocol/roles.hpp"

namespace tickgrid::protocol {

/// What all parts of a leader share. Each decides from the committed log alone, and adds to the next entry.
struct LeaderContext {
  const CoordinatorOptions& options;
  const Scenario& scenario;
  const FailureDetector& detector;
  EtcdQuorum& etcd;
  Downlink& downlink;
  Effects& effects;
  StoredLog log;
  /// The seal limit that was in the log when this leader took over, until it starts a generation. Entries that etcd has
  /// lost may have sealed that far.
  Tick inherited_seal_limit = metadata().seal_limit;
  Quarantine quarantine{effects, options.machine};
  ChunkCopyCounts copy_counts{options.planned_witnesses()};
  /// A worker wants to leave, and the next tick, in which it could hand over some tiles, is far off.
  bool drains_at_rest = false;
  /// The operator has vouched for the log since the last roll call.
  bool has_operators_word = false;
  mutable PlannedInputScale planned_inputs{};
  WallClock wall_clock{};

  const RunState& state() const { return log.state(); }
  const Schedule& schedule() const { return state().schedule(); }
  const RunMetadata& metadata() const { return state().metadata(); }
  bool begun() const { return schedule().generation() != Generation{}; }
  /// Whether the run is to start from a snapshot or with inputs, and the log does not have them yet.
  bool awaits_founding() const { return options.beginning && !metadata().is_founded && !begun(); }
  /// That of the log or, until the log has one, that with which the run is to begin.
  Intent standing_intent() const {
    const bool begins_paused =
        awaits_founding() && options.beginning->is_paused && metadata().commanded.entry == LogIndex{};
    return begins_paused ? Intent::pause : metadata().intent;
  }
  /// Whether another build has computed the run so far. Its model may differ, so this one must not compute any tick.
  bool awaits_upgrade() const { return !metadata().builds.empty() && metadata().builds.back().id != options.build; }
  Tick last_tick() const { return options.ticks - 1; }
  /// Whether this launch is to end before a tick that a client may have seen. It could then answer no query.
  bool ends_too_soon() const { return must_reach() > last_tick(); }
  /// The last tick that the workers may run, on which they rest unless more is sealed.
  Tick rest_tick() const { return schedule().horizon() - 1; }

  /// Until the saved tick is witnessed, etcd could lose it unnoticed, so the previous checkpoint must be kept.
  bool saved_is_witnessed() const { return metadata().witnessed.checkpoint == state().saved_order(); }
  /// Whether the tick that clients are told is saved still has its copies.
  bool saved_is_held() const { return copy_counts.vouches_for(metadata().witnessed.checkpoint); }
  /// Whether, once every process has ended, the lasting machines alone could bring the run back.
  /// Until its upgrade, a run's log follows no change of them.
  bool is_safe_to_end() const { return saved_is_held() && (!copy_counts.needs_passing_machines() || awaits_upgrade()); }
  /// Whether the saved tick is known to have lost them, so that the workers' own state is not to be thrown away.
  bool saved_is_in_danger() const { return !copy_counts.danger().empty(); }
  /// A client may have seen the ticks through here, so no input is bound to them and the run does not rest before.
  Tick must_reach() const {
    return std::max(metadata().replay_through, std::min(inherited_seal_limit, metadata().overflowed_tick.tick) - 1);
  }
  /// The same, with the ticks that may yet be published without another seal.
  Tick last_owed_tick() const { return std::max(must_reach(), state().last_reachable_tick()); }

  /// If the run follows the wall clock, the last tick that is due by it.
  Tick tick_of_wall_clock() const { return wall_clock.tick(); }

  /// Whether clients may have ticks of which the log has no record, as after a crash. Nothing can be compared with
  /// them.
  bool lacks_records() const { return must_reach() > metadata().highest_recorded; }

  /// The member's last heartbeat, if it is about this generation.
  const WorkerHeartbeat* current_heartbeat(const Member& member) const {
    const WorkerHeartbeat* heartbeat = detector.heartbeat_of(member);
    return heartbeat != nullptr && heartbeat->generation == schedule().generation() ? heartbeat : nullptr;
  }

  bool hears_every_shard() const {
    const auto is_heard = [&](const Member* replica) { return detector.heartbeat_of(*replica) != nullptr; };
    return std::ranges::all_of(*schedule().newest().shards,
                               [&](const ReplicaSet& shard) { return std::ranges::any_of(shard.members, is_heard); });
  }

  /// Whether the replica is alive, and has had room for every tick so far.
  bool can_go_on(const Member& replica) const {
    const WorkerHeartbeat* heartbeat = current_heartbeat(replica);
    return !detector.is_dead(replica) && (heartbeat == nullptr || !heartbeat->overflow);
  }
  /// Whether the run could do without this worker of a roster.
  bool has_sound_partner(const Member& replica) const {
    const Member* partner = schedule().replicas_with(replica.id)->partner_of(replica.id);
    return partner != nullptr && can_go_on(*partner);
  }

  /// Of all the run's inputs. Those that are planned count from the start, since they cannot be refused later.
  InputWeight weight_of_inputs() const {
    const InputWeight planned = planned_inputs.weigh(awaits_founding() ? options.beginning->founding.planned_inputs
                                                                       : metadata().planned_inputs);
    return {schedule().input_log_bytes() + planned.log_bytes, schedule().input_memory_bytes() + planned.memory_bytes};
  }
  /// A worker that was started with too little memory for the run's inputs is not used.
  bool can_hold_inputs(const WorkerHeartbeat& heartbeat) const {
    return heartbeat.most_input_bytes >= weight_of_inputs().memory_bytes;
  }

  /// Whether the process still has ticks to step, or frames or reports that may be needed.
  bool is_needed(const Member& worker) const {
    return std::ranges::any_of(schedule().layouts(), [&](const Layout& layout) {
      const Member* member = find_member(*layout.roster, worker.id);
      return member != nullptr && member->incarnation == worker.incarnation;
    });
  }
};

/// The entry's first change of this type, or null.
template <class Change>
const Change* find_change(const auto& changes) {
  for (const auto& change : changes) {
    if (const auto* found = std::get_if<Change>(&change)) return found;
  }
  return nullptr;
}

template <class... Changes>
bool has_any(const Entry& entry) {
  return ((find_change<Changes>(entry.metadata) != nullptr) || ...);
}

}  // namespace tickgrid::protocol
