// When a run is over: it has finished, it has been stopped, or its whole cluster is leaving.
#include "protocol/coordinator/durability/failure_domains.hpp"
#include "protocol/coordinator/leader.hpp"

namespace tickgrid::protocol {
namespace {

constexpr auto kLeaves = [](const auto& process) { return process.second.heartbeat.leaving; };

/// Workers that leave without their machines go on until others come.
bool do_all_workers_machines_leave(const FailureDetector& detector) {
  return detector.everyone_is_leaving() ||
         (detector.all_workers_are_leaving() && std::ranges::any_of(detector.stores(), kLeaves));
}

/// Those of the newest roster, and the spares.
Roster logged_workers(const LeaderContext& context) {
  Roster workers = context.schedule().spares();
  if (context.begun()) std::ranges::copy(*context.schedule().newest().roster, std::back_inserter(workers));
  return workers;
}

/// A coordinator that has just started, or was cut off, may so far have heard only those that leave.
bool knows_who_stays(const LeaderContext& context) {
  const FailureDetector& detector = context.detector;
  if (detector.has_listened_long_enough()) return true;
  const auto is_worker_heard = [&](const Member& worker) { return detector.workers().contains(worker.id); };
  const auto is_store_heard = [&](const StoreLocation& store) { return detector.stores().contains(store.id); };
  return std::ranges::all_of(logged_workers(context), is_worker_heard) &&
         std::ranges::all_of(context.metadata().stores, is_store_heard);
}

}  // namespace

void Leader::save_if_all_workers_leave() {
  if (!context_.detector.all_workers_are_leaving()) return parting_tick_.reset();
  if (!parting_tick_) parting_tick_ = tick_to_save();
  checkpoints_.request(*parting_tick_);
}

bool Leader::is_cluster_leaving() const {
  const auto stays = [&](const auto& worker) { return !kLeaves(worker) && departure_->workers.contains(worker.first); };
  const bool still_departs =
      departure_ && (departure_->is_final || std::ranges::none_of(context_.detector.workers(), stays));
  return (still_departs || do_all_workers_machines_leave(context_.detector)) &&
         !do_enough_stores_stay(context_.metadata(), context_.detector);
}

void Leader::note_departure() {
  if (!is_cluster_leaving()) return departure_.reset();
  if (!departure_) {
    if (!knows_who_stays(context_)) return;
    departure_ = Departure{};
    for (const Member& worker : logged_workers(context_)) departure_->workers.insert(worker.id);
  }
  departure_->is_final |= leavers() == Ending::Leavers::everybody;
}

bool Leader::is_ending() const {
  // A start from cold may still have the stop that ended the launch before.
  return (intents_.intent() == Intent::stop && !recovery_.may_be_cold()) || is_cluster_leaving() ||
         do_all_workers_machines_leave(context_.detector);
}

bool Leader::can_replay_no_more() const {
  return recovery_.is_out_of_memory() || rollback_limit_.has_given_up_replay();
}

bool Leader::can_save_no_more() const {
  if (is_halted_by_alarm() || can_replay_no_more()) return true;
  const std::optional<Tick> barrier = rollback_limit_.barrier();
  return barrier && context_.metadata().witnessed.saved_tick + 1 >= *barrier;
}

bool Leader::has_stopped(Instant now) const {
  const RunMetadata& metadata = context_.metadata();
  const bool is_done = metadata.witnessed.saved_tick >= publisher_.tick() || is_stopped_at_start() ||
                       (can_save_no_more() && context_.saved_is_witnessed());
  if (metadata.intent != Intent::stop || !is_done || inputs_.is_amid_parts() || !context_.is_safe_to_end())
    return false;
  if (is_halted_by_alarm()) return true;
  const RunPhase phase = diagnose(now).phase;
  return rests(phase) && (phase == RunPhase::halted || phase == RunPhase::finished);
}

bool Leader::may_cluster_leave() const {
  const auto& witnessed = context_.metadata().witnessed;
  const bool has_no_worker = context_.detector.workers().empty() && recovery_.cause();
  const bool cannot_step = has_no_worker || context_.awaits_upgrade() || context_.ends_too_soon();
  const bool is_done = witnessed.saved_tick >= tick_to_rest_on() || cannot_step || can_save_no_more();
  return is_done && witnessed.inputs >= context_.schedule().inputs().size() && context_.saved_is_witnessed() &&
         context_.is_safe_to_end();
}

Ending::Leavers Leader::leavers() const {
  using enum Ending::Leavers;
  if (is_cluster_leaving()) return (departure_ || knows_who_stays(context_)) && may_cluster_leave() ? everybody : all;
  if (!context_.detector.all_workers_are_leaving())
    return std::ranges::any_of(context_.detector.workers(), kLeaves) ? some : none;
  const bool is_saved = parting_tick_ && context_.metadata().witnessed.saved_tick >= *parting_tick_;
  return (is_saved || can_save_no_more()) && context_.saved_is_held() ? all_and_saved : all;
}

Ending::Kind Leader::kind_of_ending(Instant now) const {
  using enum Ending::Kind;
  // A stop comes first, since it also ends the machines that stay after the last tick.
  if (has_stopped(now) && !owes_answer_to_stop()) return stopped;
  const RunMetadata& metadata = context_.metadata();
  if (metadata.witnessed.saved_tick >= context_.last_tick() && !context_.awaits_upgrade() && !context_.ends_too_soon())
    return context_.is_safe_to_end() ? finished : undecided;
  return metadata.intent == Intent::stop || is_cluster_leaving() ? undecided : goes_on;
}

Ending Leader::ending(Instant now) const {
  if (!trust_.is_trusted()) return {.kind = Ending::Kind::undecided};
  const Ending::Kind kind = kind_of_ending(now);
  return {.term = context_.log.term(),
          .kind = kind,
          .saved_tick = context_.metadata().witnessed.saved_tick,
          .stop = kind == Ending::Kind::stopped ? context_.metadata().commanded.holder : 0,
          .leavers = leavers(),
          .has_begun = context_.begun(),
          .is_alarmed = is_halted_by_alarm()};
}

}  // namespace tickgrid::protocol
