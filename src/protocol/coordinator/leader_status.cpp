// How the run is doing, and why, in words for its operator.
#include <fmt/format.h>

#include "protocol/coordinator/health/stall.hpp"
#include "protocol/coordinator/health/unheard_machines.hpp"
#include "protocol/coordinator/leader.hpp"
#include "protocol/timing/etcd.hpp"

namespace tickgrid::protocol {
namespace {

using Kind = HaltReason::Kind;

/// It has the kind of the first, if there is one.
HaltReason joined(const HaltReason& first, const HaltReason& second) {
  return first ? HaltReason{first.kind, first.text + "; " + second.text} : second;
}

constexpr const char* kNearlyFull = "the workers are nearly full, so ticks may have to wait for saves; add workers";
constexpr const char* kEmptyStores =
    "most stores are empty, and cannot confirm the log that etcd holds; give a new run its own --etcd-prefix, or bring "
    "back the stores' disks, or run `tickgrid trust-log` if they are lost and etcd has not gone back";
constexpr const char* kStopped = "stopped by the operator";

std::string describe_suspect_log(std::string_view grounds, const RunState& log) {
  const std::string saved =
      log.saved_tick() == kNoTick ? "no saved tick" : fmt::format("saved tick {}", log.saved_tick());
  return fmt::format(
      "{}, so the stores cannot confirm the log; it has {} and {} inputs, and anything later may be lost; bring back a "
      "newer disk, or run `tickgrid trust-log` to go on from there",
      grounds, saved, log.schedule().inputs().size());
}

/// Empty unless the alarm in the log has led to a Withdrawal.
std::string describe_withdrawal(const RunState& log) {
  const std::vector<Build>& builds = log.metadata().builds;
  if (builds.empty() || builds.back().basis != Build::Basis::recomputed ||
      log.metadata().highest_recorded >= builds.back().first_tick || log.metadata().first_in_doubt == Alarm::kNoDoubt)
    return {};
  const bool replaces_more = std::ranges::count(builds, builds.back().forced_at, &Build::forced_at) > 1;
  return fmt::format(
      ". The ticks from {} on are withdrawn, and no restart resumes from them: it computes from tick {} again. "
      "Discard any snapshot that you have taken of them{}",
      builds.back().first_tick, log.saved_tick() + 1,
      replaces_more ? ". A restart also replaces ticks from before a forced upgrade; to keep those, start a new run "
                      "--from a snapshot that is left"
                    : "");
}

/// Those in quarantine, and then any other whose member of etcd is slow.
std::vector<SlowMachine> slow_machines(const Quarantine& quarantine, const EtcdQuorum& etcd) {
  std::vector<SlowMachine> slow = quarantine.list();
  for (const Address& member : etcd.slow_members()) {
    const std::string host = member.substr(0, member.rfind(':'));
    if (std::ranges::count(slow, host, &SlowMachine::machine) == 0)
      slow.push_back({host, std::nullopt, SlowCause::etcd});
  }
  return slow;
}

std::string describe_slow_members(const std::vector<Address>& slow) {
  if (slow.empty()) return {};
  return fmt::format("etcd at {} answers slowly; check that machine's disk and link", fmt::join(slow, " and "));
}

std::vector<Status::AilingStore> ailing_stores(const LeaderContext& context) {
  using enum Status::AilingStore::State;
  const FailureDetector& detector = context.detector;
  std::vector<Status::AilingStore> ailing;
  for (const StoreLocation& store : context.metadata().stores) {
    if (!detector.is_usable(store))
      ailing.push_back({store.id, store.machine, detector.stores().contains(store.id) ? failing : silent});
    else if (detector.is_leaving(store.id))
      ailing.push_back({store.id, store.machine, leaving});
  }
  return ailing;
}

/// What to add to the reason for a halt, once stores have been away for longer than a restart takes.
std::string describe_lost_witnesses(const LeaderContext& context) {
  constexpr std::size_t kMostNamed = 8;
  std::vector<std::string_view> machines;
  for (const auto* list : {&context.metadata().stores, &context.metadata().witness_change.left}) {
    for (const StoreLocation& store : *list) {
      if (store.is_lasting && context.detector.has_given_up_on(store.id)) machines.push_back(store.machine);
    }
  }
  if (machines.empty()) return {};
  if (machines.size() > kMostNamed) {
    machines.resize(kMostNamed);
    machines.back() = "and others";
  }
  return fmt::format("; bring back {}, or `tickgrid forget` the machines that are gone for good",
                     fmt::join(machines, ", "));
}

bool is_loading(const LeaderContext& context) {
  const Schedule& schedule = context.schedule();
  const auto has_loaded = [&](const Member& member) {
    const WorkerHeartbeat* heartbeat = context.current_heartbeat(member);
    return heartbeat != nullptr && heartbeat->whole_tick;
  };
  return context.metadata().saved && schedule.recorded() < schedule.generation_first_tick() &&
         !std::ranges::all_of(*schedule.layouts().front().roster, has_loaded);
}

std::string describe_replay(const LeaderContext& context) {
  const Tick first = context.schedule().generation_first_tick();
  const std::string replay = fmt::format("replaying from tick {} to tick {}", first, context.metadata().replay_through);
  return is_loading(context) ? fmt::format("loading tick {} from the stores, before {}", first - 1, replay) : replay;
}

HaltReason compare_with_wall_clock(const LeaderContext& context, const Publisher& publisher) {
  constexpr Duration kNotable = 5s;
  if (!context.options.first_due) return {};
  const Tick behind = context.tick_of_wall_clock() - publisher.tick();
  const bool is_held_back = publisher.rests_until() - publisher.published_at() > context.options.period + 1s;
  if ((std::abs(behind) - 1) * context.options.period < kNotable && !is_held_back) return {};
  return {Kind::in_progress, behind > 0
                                 ? "catching up with the clock"
                                 : "the run is ahead of the clock, and waits for it; check the machines' clocks"};
}

/// A gateway that named an amended run before it had its founding would pass it for a stranger to the old one's
/// clients.
LogCredit credit_for_gateways(const LeaderContext& context, LogCredit credit) {
  if (!context.awaits_founding()) return credit;
  const std::optional<Origin>& origin = context.options.beginning->founding.origin;
  return origin && !origin->superseded.empty() ? std::max(credit, LogCredit::unconfirmed) : credit;
}

}  // namespace

Status Leader::status(Instant now) const {
  auto [run_phase, reason] = diagnose(now);
  if (context_.saved_is_in_danger() && !alarmed() && loss_guard_.has_witnesses())
    reason = joined(reason, {Kind::copies_lost, context_.copy_counts.danger()});
  if (!reason) reason = reason_if_any(Kind::etcd_damaged, context_.etcd.describe_damage());
  if (!reason) reason = reason_if_any(Kind::foreign_store, describe_strangers());
  if (!reason && run_phase == RunPhase::running)
    reason = reason_if_any(Kind::slow_machine, describe_slow_members(context_.etcd.slow_members()));
  if (!reason && run_phase == RunPhase::running) reason = compare_with_wall_clock(context_, publisher_);
  Status status{.phase = run_phase,
                .reason = std::move(reason),
                .tick = publisher_.tick(),
                .caught_up = loss_guard_.has_witnesses() && publisher_.tick() >= context_.must_reach(),
                .at_rest = rests(run_phase) && !owes_answer_to_stop(),
                .last_tick = context_.last_tick(),
                .ticks_needed = context_.ends_too_soon() ? context_.must_reach() + 1 : 0,
                .must_reach = context_.must_reach(),
                .period = context_.options.period,
                .lead = context_.options.period > Duration{} ? context_.options.lead : Duration{},
                .damaged_etcd_members = context_.etcd.damaged_members(),
                .missing_etcd_members = context_.etcd.missing_members(),
                .slow_machines = slow_machines(context_.quarantine, context_.etcd),
                .cores_needed = health_.too_small ? health_.threads_needed : health_.threads_advised,
                .missing_copies = context_.copy_counts.missing_copies(),
                .saved_tick_is_held = context_.saved_is_held(),
                .everyone_is_leaving = context_.detector.everyone_is_leaving(),
                .ending = ending(now),
                .credit = credit_for_gateways(context_, trust_.credit()),
                .roll_call = loss_guard_.roll_call_id(),
                .replicas = context_.options.replicas,
                .withholds_ticks = alarmed() || trust_.is_in_doubt() || context_.awaits_upgrade(),
                .awaits_founding = context_.awaits_founding(),
                .ailing_stores = ailing_stores(context_),
                .etcd_members = context_.options.etcd_members,
                .cells = publisher_.reports().summary().cells,
                .clock_tick = context_.tick_of_wall_clock()};
  checkpoints_.describe(now, status);
  status.lacks_owners = status.at_rest && context_.begun() && !explain_missing_state(now, context_, publisher_).empty();
  if (run_phase == RunPhase::starting) status.awaited_machines = unheard_machines(context_.options, context_.detector);
  for (const GivenUp& lost : context_.metadata().given_up)
    status.given_up_tick = std::max(status.given_up_tick, lost.tick);
  for (const auto& [id, heard] : context_.detector.workers()) {
    if (heard.heartbeat.leaving) status.leaving.push_back(id);
    // A worker that is about to join has no shard until the published tick reaches its epoch.
    const bool is_in_use = heard.heartbeat.phase != WorkerHeartbeat::Phase::idle && context_.begun() &&
                           find_member(*context_.schedule().layouts().front().roster, id) != nullptr;
    if (!is_in_use) status.spare.push_back({id, heard.heartbeat.member.machine});
  }
  return status;
}

bool Leader::rests(RunPhase phase) const {
  // A branch saves the tick of its snapshot first, or it would have none to end on.
  const bool awaits_copies = !context_.saved_is_witnessed() && context_.copy_counts.obstacle().empty();
  if (founder_.is_getting_on() || (!context_.begun() && awaits_copies)) return false;
  if (recovery_.may_be_cold()) return is_stopped_at_start() && is_intent_witnessed();
  const bool held =
      phase == RunPhase::halted || sealer_.workers_needed() > 0 || context_.schedule().horizon() >= furthest_horizon();
  return (publisher_.tick() == context_.rest_tick() || can_replay_no_more()) && held;
}

void Leader::add_metrics(std::vector<Metric>& metrics) const {
  u64 missing_copies = 0;
  for (const auto& [id, heard] : context_.detector.stores()) missing_copies += heard.heartbeat.missing_chunks;
  metrics.push_back({"tickgrid_leader_sealed_ticks", "How far the horizon is ahead of the published tick.",
                     double(context_.schedule().horizon() - publisher_.tick())});
  metrics.push_back({"tickgrid_leader_checkpoint_seconds", "How long the checkpoint under way has taken.",
                     in_ms(checkpoints_.age(reviewed_at_)) / 1000});
  metrics.push_back({"tickgrid_leader_missing_copies", "Copies of chunks that live stores have yet to fetch.",
                     double(missing_copies)});
}

std::string Leader::describe_strangers() const {
  if (context_.detector.strangers().empty()) return {};
  const StoreLocation& store = context_.detector.strangers().begin()->second.heartbeat.location;
  return fmt::format("store {} on {} holds the data of another run, and is left out", raw(store.id), store.machine);
}

HaltReason Leader::describe_protection() const {
  const ReplicaSets& shards = *context_.schedule().layouts().front().shards;
  const u32 unpaired = context_.options.replicas > 1 ? count_unpaired(shards) : 0;
  if (unpaired == 0) return {};
  const auto unprotected = [&](Kind kind, std::string_view outlook) {
    return HaltReason{kind, fmt::format("{} of {} shards have only one replica; {}", unpaired, shards.size(), outlook)};
  };
  if (protection_.needs_restart())
    return unprotected(Kind::pairing, "the run is saving, and will then restart with the workers paired");
  if (protection_.wants_pairs()) return unprotected(Kind::pairing, "their ranges are moving to shards that have two");
  return unprotected(Kind::cannot_pair, "there are too few workers, or pairs of them would lack time or memory");
}

HaltReason Leader::describe_health() const {
  if (health_.too_small) {
    return {Kind::cluster_too_small,
            fmt::format("the cluster is too small to keep the pace: it needs {} cores, and is stepping on {}",
                        health_.threads_needed, health_.threads)};
  }
  if (checkpoints_.arrears(reviewed_at_) > context_.options.checkpoint_every) {
    const std::string shortage = describe_lasting_shortage(context_.metadata(), context_.detector);
    if (!shortage.empty()) return {Kind::waiting_for_stores, "the saving is late" + shortage};
  }
  if (HaltReason unprotected = describe_protection()) return unprotected;
  const std::vector<SlowMachine> slow = context_.quarantine.list();
  if (slow.empty()) return sealer_.is_trying() ? HaltReason{Kind::nearly_full, kNearlyFull} : HaltReason{};
  const std::string worst = describe(std::ranges::min(slow, {}, &SlowMachine::share));
  return {Kind::slow_machine,
          slow.size() == 1 ? worst : fmt::format("{}; {} more are in quarantine", worst, slow.size() - 1)};
}

std::string Leader::describe_unrecorded_ticks() const {
  return fmt::format(
      "the run was not stopped, so ticks {} to {} may have been published without a record to compare with; start it "
      "with build {} and stop it first, or use `tickgrid upgrade --force` or `up --force-upgrade`",
      context_.metadata().highest_recorded + 1, context_.must_reach(), context_.metadata().builds.back().id);
}

Leader::Diagnosis Leader::diagnose(Instant now) const {
  using enum RunPhase;
  if (trust_.credit() == LogCredit::contradicted) {
    const std::string strangers = describe_strangers();
    return {
        halted,
        {Kind::log_lost, fmt::format("etcd has lost or changed entry {} of the log; restore it from its newest disk{}",
                                     raw(trust_.missing_entry()), strangers.empty() ? "" : ". Or else " + strangers)}};
  }
  const Phase current = phase(now);
  const bool is_finished = may_compute(current) && !std::holds_alternative<Alarmed>(current) && trust_.is_trusted() &&
                           context_.metadata().witnessed.saved_tick >= context_.last_tick();
  if (!is_finished) return diagnose_phase(now, current);
  // A finished run answers no query while its last tick cannot be loaded again.
  const bool can_answer = loss_guard_.has_witnesses() && !recovery_.cause() && !recovery_.may_be_cold() &&
                          explain_missing_state(now, context_, publisher_).empty();
  return {finished, can_answer ? HaltReason{} : diagnose_phase(now, current).reason};
}

Leader::Diagnosis Leader::diagnose_phase(Instant now, const Phase& current) const {
  const auto halted = [](Kind kind, std::string text) { return Diagnosis{RunPhase::halted, {kind, std::move(text)}}; };
  return std::visit(
      Overloaded{
          [&](StoppedAtStart) { return halted(Kind::requested, kStopped); },
          [&](BeyondLastTick) {
            return halted(
                Kind::past_last_tick,
                fmt::format("the run may have published tick {} already, so it cannot end sooner; start it with "
                            "--ticks {} or more",
                            context_.must_reach(), context_.must_reach() + 1));
          },
          [&](AwaitingUpgrade) {
            const std::string fix = context_.lacks_records() ? describe_unrecorded_ticks()
                                                             : "run `tickgrid upgrade`, or go back to that build";
            return halted(
                Kind::other_build,
                fmt::format("the run was computed by build {}, and this is build {}, whose model may differ; {}",
                            context_.metadata().builds.back().id, context_.options.build, fix));
          },
          [&](Alarmed) {
            HaltReason reason = reason_for_alarm(alarm_.reason);
            reason.text += describe_withdrawal(context_.state());
            return Diagnosis{RunPhase::halted, std::move(reason)};
          },
          [&](AtRollbackLimit) {
            return diagnose_common(now, false).value_or(halted(Kind::rollback_limit, rollback_limit_.describe()));
          },
          [&](Restarting restarting) { return diagnose(now, restarting); },
          [&](InGeneration generation) { return diagnose(now, generation); },
      },
      current);
}

std::optional<Leader::Diagnosis> Leader::diagnose_common(Instant now, bool is_cold_start) const {
  using enum RunPhase;
  if (!context_.etcd.obstacle().empty()) return Diagnosis{halted, {Kind::etcd_unavailable, context_.etcd.obstacle()}};
  if (now - context_.log.confirmed_at() > kReportEtcdSilenceAfter)
    return Diagnosis{halted, {Kind::etcd_unavailable, "etcd does not answer, or has no quorum"}};
  if (loss_guard_.finds_stores_empty()) return Diagnosis{halted, {Kind::log_unconfirmed, kEmptyStores}};
  if (const std::string_view grounds = loss_guard_.grounds_for_suspicion(); !grounds.empty())
    return Diagnosis{halted, {Kind::log_unconfirmed, describe_suspect_log(grounds, context_.state())}};
  if (const std::vector<u32> awaited = loss_guard_.stores_awaited(); !awaited.empty()) {
    return Diagnosis{
        is_cold_start ? starting : halted,
        {Kind::log_unconfirmed,
         fmt::format("too few stores are up to confirm the log, since those that have restarted may have old disks "
                     "(if none was restored, run `tickgrid trust-log`); waiting for store {}",
                     fmt::join(awaited, ", "))}};
  }
  if (!loss_guard_.has_witnesses() || !stores_have_quorum())
    return Diagnosis{is_cold_start ? starting : halted,
                     {Kind::too_few_stores, "too few stores are up and able to write" +
                                                describe_lasting_shortage(context_.metadata(), context_.detector) +
                                                describe_lost_witnesses(context_)}};
  return std::nullopt;
}

Leader::Diagnosis Leader::diagnose(Instant now, Restarting restarting) const {
  using enum RunPhase;
  if (auto common = diagnose_common(now, restarting.is_cold_start)) return *common;
  if (context_.awaits_founding()) {
    HaltReason wait = founder_.describe();
    return {wait.kind == Kind::in_progress ? starting : halted, std::move(wait)};
  }
  const Recovery::Obstacle& obstacle = recovery_.obstacle();
  if (obstacle.lasting) return {halted, obstacle.reason};
  if (restarting.is_cold_start)
    return {starting,
            obstacle.reason ? obstacle.reason : HaltReason{Kind::in_progress, "waiting for the workers to report"}};
  HaltReason cause = recovery_.cause();
  if (obstacle.reason) cause.text += "; " + obstacle.reason.text;
  return {recovering, std::move(cause)};
}

HaltReason Leader::explain_rest(Instant now) const {
  const Schedule& schedule = context_.schedule();
  const Tick saved = context_.metadata().witnessed.saved_tick;
  if (saved != context_.rest_tick()) return {};
  const bool goes_on = sealer_.is_trying() && recovery_.next_tick_may_fit().value_or(true);
  if (sealer_.workers_needed() > 0 && !goes_on)
    return memory_shortage(sealer_.workers_needed(), schedule.newest().roster->size());
  const std::string missing = explain_missing_state(now, context_, publisher_);
  if (intents_.intent() != Intent::run && schedule.horizon() >= furthest_horizon()) {
    const std::string order = intents_.intent() == Intent::pause ? "paused by the operator" : kStopped;
    return {Kind::requested, missing.empty() ? order : fmt::format("{}; {}", order, missing)};
  }
  return saved >= context_.last_tick() ? reason_if_any(Kind::stalled, missing) : HaltReason{};
}

Leader::Diagnosis Leader::diagnose(Instant now, InGeneration generation) const {
  using enum RunPhase;
  if (auto common = diagnose_common(now, generation.is_cold_start)) return *common;
  if (recovery_.may_be_cold()) return {starting, {Kind::in_progress, "no worker has been heard yet"}};
  const Schedule& schedule = context_.schedule();
  const Tick saved = context_.metadata().witnessed.saved_tick;
  if (HaltReason rest = explain_rest(now)) return {halted, std::move(rest)};
  if (HaltReason rebuild = rebuilds_.describe()) return {recovering, std::move(rebuild)};
  const std::optional<Stall> stall = find_stall(now, context_, publisher_, loss_guard_, checkpoints_, model_, sealer_);
  const bool is_stuck = stall && stall->is_unusual;
  if (is_stuck && stall->is_blocked) return {halted, stall->reason};
  // A blockage is named only as the reason for a halt. Until then the gateway says that the tick is overdue.
  const auto stall_or = [&](const HaltReason& usual) {
    return is_stuck || (stall && !stall->is_blocked && !usual) ? stall->reason : usual;
  };
  const bool awaits_start = context_.options.first_due && context_.tick_of_wall_clock() == kNoTick;
  const char* first_tick =
      awaits_start ? "waiting for the clock to reach the scenario's start" : "stepping the first tick";
  const HaltReason beginning{Kind::in_progress,
                             saved == kNoTick ? first_tick : fmt::format("loading tick {} from the stores", saved)};
  // A pace that has started before the first tick leaves the time to load.
  const bool is_loaded = saved != kNoTick && publisher_.clock().running() && !is_loading(context_);
  if (generation.is_cold_start && !is_loaded) return {starting, stall_or(beginning)};
  if (publisher_.tick() < context_.metadata().replay_through) {
    return {recovering, stall_or({Kind::in_progress, describe_replay(context_)})};
  }
  // A checkpoint may only be waiting for the tick that stands still.
  if (is_stuck && publisher_.tick() < context_.rest_tick()) return {running, stall->reason};
  if (HaltReason unsaved = reason_if_any(Kind::waiting_for_stores, checkpoints_.problem(now))) {
    unsaved.text += describe_lasting_shortage(context_.metadata(), context_.detector);
    const bool is_held = publisher_.tick() == context_.rest_tick() && schedule.horizon() >= furthest_horizon();
    if (stall && stall->reason.kind == Kind::waiting_for_stores) unsaved = joined(unsaved, stall->reason);
    return {is_held ? halted : running, std::move(unsaved)};
  }
  HaltReason health = describe_health();
  if (checkpoints_.is_far_behind(now))
    health = joined(health, {Kind::waiting_for_stores, "saving is far behind the ticks"});
  const bool rests = now < publisher_.rests_until() && !is_loading(context_);
  return {running, stall_or(publisher_.tick() < schedule.generation_first_tick() && !rests ? beginning : health)};
}

}  // namespace tickgrid::protocol
