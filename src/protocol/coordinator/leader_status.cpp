// How the run is doing, and why, in words for its operator.
#include <fmt/format.h>

#include "protocol/coordinator/leader.hpp"
#include "protocol/coordinator/stall.hpp"

namespace tickgrid {
namespace {

constexpr Duration kEtcdSilence = 1500ms;
constexpr const char* kTooFewStores = "too few stores are up and able to write";
constexpr const char* kNearlyFull = "the workers are nearly full, so ticks may have to wait for saves; add workers";
constexpr const char* kEmptyStores =
    "most stores are empty, and cannot confirm the log that etcd holds; give a new run its own --etcd-prefix, or bring "
    "back the stores' disks, or run `tickgrid trust-log` if they are lost and etcd has not gone back";
constexpr const char* kStopped = "stopped by the operator";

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

bool is_loading(const LeaderContext& context) {
  const Schedule& schedule = context.schedule();
  const auto has_loaded = [&](const Member& member) {
    const WorkerBeat* beat = context.current_beat(member);
    return beat != nullptr && beat->whole_tick;
  };
  return context.books().saved && schedule.recorded() < schedule.generation_first_tick() &&
         !std::ranges::all_of(*schedule.layouts().front().roster, has_loaded);
}

std::string describe_replay(const LeaderContext& context) {
  const Tick first = context.schedule().generation_first_tick();
  const std::string replay = fmt::format("replaying from tick {} to tick {}", first, context.books().replay_through);
  return is_loading(context) ? fmt::format("loading tick {} from the stores, before {}", first - 1, replay) : replay;
}

}  // namespace

Status Leader::status(Instant now) const {
  auto [phase, reason] = diagnose(now);
  if (context_.saved_is_in_danger() && !alarmed() && notary_.has_witnesses())
    reason += (reason.empty() ? "" : "; ") + context_.census.danger();
  if (reason.empty()) reason = context_.etcd.describe_damage();
  if (reason.empty()) reason = describe_strangers();
  if (reason.empty() && phase == RunPhase::running) reason = describe_slow_members(context_.etcd.slow_members());
  Status status{.phase = phase,
                .reason = std::move(reason),
                .tick = publisher_.tick(),
                .caught_up = !doubt_ && notary_.has_witnesses() && publisher_.tick() >= context_.must_reach(),
                .at_rest = rests(phase) && !owes_answer_to_stop(),
                .last_tick = context_.last_tick(),
                .ticks_needed = context_.ends_too_soon() ? context_.must_reach() + 1 : 0,
                .period = context_.options.period,
                .damaged_etcd_members = context_.etcd.damaged_members(),
                .missing_etcd_members = context_.etcd.missing_members(),
                .slow_machines = slow_machines(context_.quarantine, context_.etcd),
                .cores_needed = health_.too_small ? health_.threads_needed : 0,
                .missing_copies = context_.census.missing_copies(),
                .saved_tick_is_held = context_.saved_is_held(),
                .everyone_is_leaving = context_.roll.everyone_is_leaving(),
                .credit = credit()};
  for (const GivenUp& lost : context_.books().given_up)
    status.given_up_tick = std::max(status.given_up_tick, lost.tick);
  for (const auto& [id, heard] : context_.roll.workers()) {
    if (heard.beat.leaving) status.leaving.push_back(id);
    if (heard.beat.phase == WorkerBeat::Phase::idle) status.spare.push_back({id, heard.beat.member.machine});
  }
  return status;
}

bool Leader::rests(RunPhase phase) const {
  if (recovery_.may_be_cold()) return is_stopped_at_start() && is_intent_witnessed();
  const bool held =
      phase == RunPhase::halted || sealer_.workers_needed() > 0 || context_.schedule().horizon() >= seal_limit();
  return (publisher_.tick() == context_.rest_tick() || recovery_.is_out_of_memory()) && held;
}

bool Leader::has_stopped(Instant now) const {
  const Books& books = context_.books();
  const bool is_saved = books.witnessed.saved_tick >= publisher_.tick();
  const bool can_save_no_more = is_saved || recovery_.is_out_of_memory() || is_stopped_at_start();
  if (books.intent != Intent::stop || !can_save_no_more || !context_.saved_is_held()) return false;
  const RunPhase phase = diagnose(now).first;
  return rests(phase) && (phase == RunPhase::halted || phase == RunPhase::finished);
}

Ending::Leavers Leader::leavers() const {
  using enum Ending::Leavers;
  if (!context_.roll.all_workers_are_leaving()) {
    const auto leaves = [](const auto& worker) { return worker.second.beat.leaving; };
    return std::ranges::any_of(context_.roll.workers(), leaves) ? some : none;
  }
  const bool is_saved = parting_tick_ && context_.books().witnessed.saved_tick >= *parting_tick_;
  if (!is_saved || !context_.saved_is_held()) return all;
  return do_enough_stores_stay(context_.books(), context_.roll) ? all_and_saved : everybody;
}

std::optional<Ending> Leader::ending(Instant now) const {
  if (doubt_ || !notary_.has_trusted_log()) return std::nullopt;
  const Books& books = context_.books();
  const Term term = context_.log.term();
  const Tick saved = books.witnessed.saved_tick;
  const bool is_finished = saved >= context_.last_tick() && !context_.awaits_upgrade() && !context_.ends_too_soon();
  if (!is_finished && books.intent != Intent::stop) {
    const Ending::Leavers who = leavers();
    return Ending{.term = term, .saved_tick = who >= Ending::Leavers::all_and_saved ? saved : kNoTick, .leavers = who};
  }
  if (!context_.saved_is_held()) return std::nullopt;
  // A stop comes first, since it also ends the machines that stay after the last tick.
  if (has_stopped(now) && !owes_answer_to_stop())
    return Ending{term, Ending::Kind::stopped, saved, books.commanded.holder};
  return is_finished ? std::optional(Ending{term, Ending::Kind::finished, saved}) : std::nullopt;
}

void Leader::add_readings(std::vector<Reading>& readings) const {
  u64 missing_copies = 0;
  for (const auto& [id, heard] : context_.roll.stores()) missing_copies += heard.beat.missing_chunks;
  readings.push_back({"tickgrid_leader_sealed_ticks", "How far the horizon is ahead of the published tick.",
                      double(context_.schedule().horizon() - publisher_.tick())});
  readings.push_back({"tickgrid_leader_checkpoint_seconds", "How long the checkpoint under way has taken.",
                      in_ms(checkpoints_.age(reviewed_at_)) / 1000});
  readings.push_back({"tickgrid_leader_missing_copies", "Copies of chunks that live stores have yet to fetch.",
                      double(missing_copies)});
}

LogCredit Leader::credit() const {
  if (doubt_ && context_.log.writes_confirmed() >= doubt_->settled_by_write) return LogCredit::contradicted;
  return notary_.has_trusted_log() ? LogCredit::confirmed : LogCredit::unconfirmed;
}

std::string Leader::describe_strangers() const {
  if (context_.roll.strangers().empty()) return {};
  const StoreLocation& store = context_.roll.strangers().begin()->second.beat.location;
  return fmt::format("store {} on {} holds the data of another run, and is left out", raw(store.id), store.machine);
}

std::string Leader::describe_health() const {
  if (health_.too_small) {
    return fmt::format("the cluster is too small to keep the pace: it needs {} cores, and is stepping on {}",
                       health_.threads_needed, health_.threads);
  }
  if (checkpoints_.arrears(reviewed_at_) > context_.options.checkpoint_every) {
    const std::string shortage = describe_lasting_shortage(context_.books(), context_.roll);
    if (!shortage.empty()) return "the saving is late" + shortage;
  }
  const std::vector<SlowMachine> slow = context_.quarantine.list();
  if (slow.empty()) return sealer_.is_trying() ? kNearlyFull : "";
  const std::string worst = describe(std::ranges::min(slow, {}, &SlowMachine::share));
  return slow.size() == 1 ? worst : fmt::format("{}; {} more are in quarantine", worst, slow.size() - 1);
}

std::string Leader::describe_unrecorded_ticks() const {
  return fmt::format(
      "the run was not stopped, so ticks {} to {} may have been published without a record to compare with; start it "
      "with build {} and stop it first, or use `tickgrid upgrade --force` or `up --force-upgrade`",
      context_.books().highest_recorded + 1, context_.must_reach(), context_.books().builds.back().id);
}

std::pair<RunPhase, std::string> Leader::diagnose(Instant now) const {
  using enum RunPhase;
  if (credit() == LogCredit::contradicted) {
    const std::string strangers = describe_strangers();
    return {halted, fmt::format("etcd has lost or changed entry {} of the log; restore it from its newest disk{}",
                                raw(doubt_->position.index), strangers.empty() ? "" : ". Or else " + strangers)};
  }
  // What an unconfirmed log says of the run may be out of date.
  const bool is_confirmed = notary_.has_trusted_log();
  if (is_confirmed && is_stopped_at_start()) return {halted, kStopped};
  if (is_confirmed && context_.ends_too_soon()) {
    return {halted, fmt::format("the run may have published tick {0} already, so it cannot end sooner; start it with "
                                "--ticks {1} or more",
                                context_.must_reach(), context_.must_reach() + 1)};
  }
  if (is_confirmed && context_.awaits_upgrade()) {
    const std::string mend =
        context_.lacks_records() ? describe_unrecorded_ticks() : "run `tickgrid upgrade`, or go back to that build";
    return {halted, fmt::format("the run was computed by build {}, and this is build {}, whose model may differ; {}",
                                context_.books().builds.back().id, context_.options.build, mend)};
  }
  if (alarmed() && !recovery_.may_be_cold()) return {halted, alarm_};
  if (!is_confirmed || context_.books().witnessed.saved_tick < context_.last_tick()) return diagnose_progress(now);
  // A finished run answers no query while its last tick cannot be loaded again.
  const bool can_answer = notary_.has_witnesses() && recovery_.cause().empty() && !recovery_.may_be_cold() &&
                          explain_missing_state(now, context_, publisher_).empty();
  return {finished, can_answer ? "" : diagnose_progress(now).second};
}

std::pair<RunPhase, std::string> Leader::diagnose_progress(Instant now) const {
  using enum RunPhase;
  const Schedule& schedule = context_.schedule();
  const Tick saved = context_.books().witnessed.saved_tick;
  const bool cold = recovery_.cause().empty() ? started_cold_ && publisher_.tick() < schedule.generation_first_tick()
                                              : recovery_.may_be_cold();

  if (!context_.etcd.obstacle().empty()) return {halted, context_.etcd.obstacle()};
  if (now - context_.log.confirmed_at() > kEtcdSilence) return {halted, "etcd does not answer, or has no quorum"};
  if (notary_.finds_stores_empty()) return {halted, kEmptyStores};
  if (const std::vector<u32> awaited = notary_.stores_awaited(); !awaited.empty()) {
    return {cold ? starting : halted,
            fmt::format("too few stores are up to confirm the log, since those that have restarted may have old disks "
                        "(if none was restored, run `tickgrid trust-log`); waiting for store {}",
                        fmt::join(awaited, ", "))};
  }
  if (!notary_.has_witnesses() || !stores_have_quorum())
    return {cold ? starting : halted, kTooFewStores + describe_lasting_shortage(context_.books(), context_.roll)};
  if (!recovery_.cause().empty()) {
    if (rollback_limit_.halts(now) && !cold) return {halted, rollback_limit_.describe()};
    const Recovery::Obstacle& obstacle = recovery_.obstacle();
    if (obstacle.lasting) return {halted, obstacle.reason};
    if (!cold) return {recovering, recovery_.cause() + (obstacle.reason.empty() ? "" : "; " + obstacle.reason)};
    return {starting, obstacle.reason.empty() ? "waiting for the workers to report" : obstacle.reason};
  }
  if (recovery_.may_be_cold()) return {starting, "no worker has been heard yet"};
  if (saved == context_.rest_tick()) {
    const bool goes_on = sealer_.is_trying() && recovery_.next_tick_may_fit().value_or(true);
    if (sealer_.workers_needed() > 0 && !goes_on)
      return {halted, describe_shortage(sealer_.workers_needed(), schedule.newest().roster->size())};
    const std::string missing = explain_missing_state(now, context_, publisher_);
    if (intents_.intent() != Intent::run && schedule.horizon() >= seal_limit()) {
      const std::string order = intents_.intent() == Intent::pause ? "paused by the operator" : kStopped;
      return {halted, missing.empty() ? order : fmt::format("{}; {}", order, missing)};
    }
    if (saved >= context_.last_tick() && !missing.empty()) return {halted, missing};
  }
  const std::optional<Stall> stall = find_stall(now, context_, publisher_, notary_, checkpoints_, model_, sealer_);
  const bool is_stuck = stall && stall->is_unusual;
  if (is_stuck && stall->is_blocked) return {halted, stall->reason};
  // A blockage is named only as the reason for a halt. Until then the gateway says that the tick is overdue.
  const auto stall_or = [&](const std::string& usual) {
    return is_stuck || (stall && !stall->is_blocked && usual.empty()) ? stall->reason : usual;
  };
  const std::string beginning =
      saved == kNoTick ? "stepping the first tick" : fmt::format("loading tick {} from the stores", saved);
  if (cold) return {starting, stall_or(beginning)};
  if (publisher_.tick() < context_.books().replay_through) {
    return {recovering, stall_or(describe_replay(context_))};
  }
  // A checkpoint may only be waiting for the tick that stands still.
  if (is_stuck && publisher_.tick() < context_.rest_tick()) return {running, stall->reason};
  std::string trouble = checkpoints_.trouble(now);
  const bool begins = publisher_.tick() < schedule.generation_first_tick();
  if (trouble.empty()) return {running, stall_or(begins ? beginning : describe_health())};
  trouble += describe_lasting_shortage(context_.books(), context_.roll);
  return {publisher_.tick() == context_.rest_tick() && schedule.horizon() >= seal_limit() ? halted : running,
          std::move(trouble)};
}

}  // namespace tickgrid
