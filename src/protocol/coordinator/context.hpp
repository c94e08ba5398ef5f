#pragma once

#include "protocol/coordinator/census.hpp"
#include "protocol/coordinator/etcd_quorum.hpp"
#include "protocol/coordinator/quarantine.hpp"
#include "protocol/coordinator/roll.hpp"
#include "protocol/coordinator/stored_log.hpp"
#include "protocol/roles.hpp"

namespace tickgrid {

/// What all parts of a leader share. Each decides from the committed log alone, and adds to the next entry.
struct LeaderContext {
  const CoordinatorOptions& options;
  const Scenario& scenario;
  const Roll& roll;
  EtcdQuorum& etcd;
  Effects& effects;
  StoredLog log;
  /// The ceiling that this leader found, until it starts a generation. Lost entries may have sealed that far.
  Tick inherited_ceiling = books().ceiling;
  Quarantine quarantine{effects};
  Census census{};

  const RunState& state() const { return log.state(); }
  const Schedule& schedule() const { return state().schedule(); }
  const Books& books() const { return state().books(); }
  bool begun() const { return schedule().generation() != Generation{}; }
  /// Whether another build is in charge of the run. Its model may differ, so this one must not compute any tick.
  bool awaits_upgrade() const { return !books().builds.empty() && books().builds.back().id != options.build; }
  Tick last_tick() const { return options.ticks - 1; }
  /// Whether this launch is to end before a tick that a client may have seen. It could then answer no query.
  bool ends_too_soon() const { return must_reach() > last_tick(); }
  /// The last tick that the workers may run, on which they rest unless more is sealed.
  Tick rest_tick() const { return schedule().horizon() - 1; }

  /// Until it is, etcd may forget the saved tick, and the one before must be kept.
  bool saved_is_witnessed() const { return books().witnessed.checkpoint == state().saved_order(); }
  /// Whether the tick that clients are told is saved still has its copies.
  bool saved_is_held() const { return census.vouches_for(books().witnessed.checkpoint); }
  /// Whether the saved tick is known to have lost them, so that the workers' own state is not to be thrown away.
  bool saved_is_in_danger() const { return !census.danger().empty(); }
  /// A client may have seen the ticks through here, so no input is bound to them and the run does not rest before.
  Tick must_reach() const {
    return std::max(books().replay_through, std::min(inherited_ceiling, books().impasse.tick) - 1);
  }
  /// The same, with the ticks that may yet be published without another seal.
  Tick last_owed_tick() const { return std::max(must_reach(), state().last_reachable_tick()); }

  /// Whether clients may have ticks of which the log has no record, as after a crash. Nothing can be compared with
  /// them.
  bool lacks_records() const { return must_reach() > books().highest_recorded; }

  /// The member's last beat, if it is about this generation.
  const WorkerBeat* current_beat(const Member& member) const {
    const WorkerBeat* beat = roll.beat_of(member);
    return beat != nullptr && beat->generation == schedule().generation() ? beat : nullptr;
  }

  bool hears_whole_roster() const {
    return std::ranges::all_of(*schedule().newest().roster, [&](const Member& one) { return roll.beat_of(one); });
  }

  /// A worker that was started with too little memory for the run's inputs is not used.
  bool can_hold_inputs(const WorkerBeat& beat) const {
    return beat.most_input_bytes >= schedule().input_memory_bytes();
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

}  // namespace tickgrid
