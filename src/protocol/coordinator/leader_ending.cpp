// When a run is over: it has finished, it has been stopped, or its whole cluster is leaving.
#include "protocol/coordinator/durability/failure_domains.hpp"
#include "protocol/coordinator/leader.hpp"

namespace tickgrid::protocol {
namespace {

/// For a worker that has died to be heard again. It is well within a machine's usual grace.
constexpr Duration kTimeToRestart = 10s;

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

/// A machine that is leaving starts a worker again if that dies.
bool may_worker_restart(const LeaderContext& context) {
  std::set<std::string_view> machines;
  for (const auto& [id, store] : context.detector.stores()) {
    if (store.heartbeat.leaving) machines.insert(store.heartbeat.location.machine);
  }
  return std::ranges::any_of(logged_workers(context),
                             [&](const Member& one) { return machines.contains(one.machine); });
}

/// A coordinator that has just started, or was cut off, may so far have heard only those that leave. And if some
/// machine stays, nobody has told them all to go, so a worker that has fallen silent may stay too.
bool knows_who_stays(const LeaderContext& context) {
  const FailureDetector& detector = context.detector;
  if (detector.may_silent_worker_stay() && !std::ranges::all_of(detector.stores(), kLeaves)) return false;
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
  using enum Parting::Stage;
  const FailureDetector& detector = context_.detector;
  const auto stays = [&](const auto& worker) {
    return !kLeaves(worker) && std::ranges::binary_search(parting_.workers, worker.first);
  };
  const bool stands =
      parting_.stage != none && (!is_parting_inherited_ || std::ranges::any_of(detector.stores(), kLeaves));
  const bool still_departs = stands && (parting_.stage == final || std::ranges::none_of(detector.workers(), stays));
  return (still_departs || do_all_workers_machines_leave(detector)) &&
         !do_enough_stores_stay(context_.metadata(), detector);
}

void Leader::note_departure(Entry& entry) {
  using enum Parting::Stage;
  if (!is_cluster_leaving()) {
    parting_ = {};
  } else if (parting_.stage == none && knows_who_stays(context_)) {
    parting_.stage = begun;
    for (const Member& worker : logged_workers(context_)) parting_.workers.push_back(worker.id);
    std::ranges::sort(parting_.workers);
  }
  is_parting_inherited_ = false;
  if (parting_.stage == begun && may_cluster_leave()) parting_.stage = final;
  if (parting_ != context_.metadata().parting) entry.metadata.emplace_back(parting_);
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
  const bool has_no_worker = context_.detector.workers().empty() && recovery_.cause() &&
                             (reviewed_at_ > recovery_.cause_since() + kTimeToRestart || !may_worker_restart(context_));
  const bool cannot_step = has_no_worker || context_.awaits_upgrade() || context_.ends_too_soon();
  const bool is_done = witnessed.saved_tick >= tick_to_rest_on() || cannot_step || can_save_no_more();
  return is_done && witnessed.inputs >= context_.schedule().inputs().size() && context_.saved_is_witnessed() &&
         context_.is_safe_to_end();
}

Ending::Leavers Leader::leavers() const {
  using enum Ending::Leavers;
  // A run that awaits its upgrade cannot log that, and no later leader could make it go on.
  const Parting& binding = context_.awaits_upgrade() ? parting_ : context_.metadata().parting;
  const bool is_let_go = parting_.stage == Parting::Stage::final && binding.stage == Parting::Stage::final;
  if (is_cluster_leaving()) return is_let_go && may_cluster_leave() ? everybody : all;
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

bool Leader::is_end_being_rechecked() const {
  const Ending& declared = declared_ending_;
  if (!declared.is_over() || declared.saved_tick != context_.metadata().witnessed.saved_tick) return false;
  if (declared.kind == Ending::Kind::stopped && intents_.intent() != Intent::stop) return false;
  if (declared.leavers == Ending::Leavers::everybody && !is_cluster_leaving()) return false;
  return owes_word_on_saved_tick() && !context_.saved_is_in_danger();
}

void Leader::note_ending(Instant now) { declared_ending_ = ending(now); }

Ending Leader::ending(Instant now) const {
  if (!trust_.is_trusted()) return {.kind = Ending::Kind::undecided};
  const bool stands = is_end_being_rechecked();
  const Ending::Kind afresh = kind_of_ending(now);
  const Ending::Kind kind = stands && afresh != Ending::Kind::stopped ? declared_ending_.kind : afresh;
  return {.term = context_.log.term(),
          .kind = kind,
          .saved_tick = context_.metadata().witnessed.saved_tick,
          .stop = kind == Ending::Kind::stopped ? context_.metadata().commanded.holder : 0,
          .leavers =
              stands && declared_ending_.leavers == Ending::Leavers::everybody ? declared_ending_.leavers : leavers(),
          .has_begun = context_.begun(),
          .is_alarmed = is_halted_by_alarm()};
}

}  // namespace tickgrid::protocol
