// How the run is doing, and why, in words for its operator.
#include <fmt/format.h>

#include "protocol/coordinator/leader.hpp"
#include "protocol/coordinator/stall.hpp"

namespace tickgrid::protocol {
namespace {

using Kind = HaltReason::Kind;

HaltReason too_few_stores() { return {Kind::too_few_stores, "too few stores are up and able to write"}; }

}  // namespace

Status Leader::status(Instant now) const {
  auto [run_phase, reason] = diagnose(now);
  if (!reason) reason = reason_if_any(Kind::etcd_damaged, context_.etcd.describe_damage());
  const bool held = run_phase == RunPhase::halted || sealer_.workers_needed() > 0 ||
                    context_.schedule().horizon() >= furthest_horizon();
  Status status{.phase = run_phase,
                .reason = std::move(reason),
                .tick = publisher_.tick(),
                .caught_up = !conflict_ && loss_guard_.has_witnesses() &&
                             publisher_.tick() >= std::min(context_.must_reach(), context_.last_tick()),
                .at_rest = !recovery_.may_be_cold() && publisher_.tick() == context_.rest_tick() && held,
                .last_tick = context_.last_tick(),
                .period = context_.options.period,
                .damaged_etcd_members = context_.etcd.damaged_members(),
                .slow_machines = context_.quarantine.list(),
                .cores_needed = health_.too_small ? health_.threads_needed : 0,
                .replicas = context_.options.replicas,
                .withholds_ticks = alarmed() || conflict_ || context_.awaits_upgrade()};
  for (const auto& [id, heard] : context_.detector.workers()) {
    if (heard.heartbeat.leaving) status.leaving.push_back(id);
    // A worker that is about to join has no shard until the published tick reaches its epoch.
    const bool is_in_use = heard.heartbeat.phase != WorkerHeartbeat::Phase::idle && context_.begun() &&
                           find_member(*context_.schedule().layouts().front().roster, id) != nullptr;
    if (!is_in_use) status.spare.push_back({id, heard.heartbeat.member.machine});
  }
  return status;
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
  if (HaltReason unprotected = describe_protection()) return unprotected;
  const std::vector<SlowMachine> slow = context_.quarantine.list();
  if (slow.empty()) return {};
  const std::string worst = describe(std::ranges::min(slow, {}, &SlowMachine::share));
  return {Kind::slow_machine,
          slow.size() == 1 ? worst : fmt::format("{}; {} more are in quarantine", worst, slow.size() - 1)};
}

Leader::Diagnosis Leader::diagnose(Instant now) const {
  using enum RunPhase;
  if (conflict_ && context_.log.writes_confirmed() >= conflict_->settled_by_write) {
    return {
        halted,
        {Kind::log_lost, fmt::format("etcd has lost or changed entry {} of the log; restore it from its newest disk",
                                     raw(conflict_->position.index))}};
  }
  return std::visit(
      Overloaded{
          [&](AwaitingUpgrade) -> Diagnosis {
            return {halted,
                    {Kind::other_build,
                     fmt::format("the run was computed by build {}, and this is build {}, whose model may differ; "
                                 "run `tickgrid upgrade`, or go back to that build",
                                 context_.metadata().builds.back().id, context_.options.build)}};
          },
          [&](Alarmed) -> Diagnosis {
            return {halted, reason_for_alarm(alarm_)};
          },
          [&](AtRollbackLimit) -> Diagnosis {
            if (auto common = diagnose_common(now, false)) return *common;
            return {halted, {Kind::rollback_limit, rollback_limit_.describe()}};
          },
          [&](Restarting restarting) { return diagnose(now, restarting); },
          [&](InGeneration generation) { return diagnose(now, generation); },
      },
      phase(now));
}

std::optional<Leader::Diagnosis> Leader::diagnose_common(Instant now, bool is_cold_start) const {
  using enum RunPhase;
  if (const Tick published = context_.state().highest_runnable(); published > context_.last_tick()) {
    return Diagnosis{halted,
                     {Kind::past_last_tick,
                      fmt::format("the run may already have published tick {}, and so cannot end after {} ticks; "
                                  "start it with `ticks` of at least {}",
                                  published, context_.options.ticks, published + 1)}};
  }
  if (context_.metadata().witnessed.saved_tick >= context_.last_tick())
    return Diagnosis{finished, loss_guard_.has_witnesses() ? HaltReason{} : too_few_stores()};
  if (!context_.etcd.obstacle().empty()) return Diagnosis{halted, {Kind::etcd_unavailable, context_.etcd.obstacle()}};
  if (now - context_.log.confirmed_at() > kReportEtcdSilenceAfter)
    return Diagnosis{halted, {Kind::etcd_unavailable, "etcd does not answer, or has no quorum"}};
  if (!loss_guard_.has_witnesses() || !stores_have_quorum())
    return Diagnosis{is_cold_start ? starting : halted, too_few_stores()};
  return std::nullopt;
}

Leader::Diagnosis Leader::diagnose(Instant now, Restarting restarting) const {
  using enum RunPhase;
  if (auto common = diagnose_common(now, restarting.is_cold_start)) return *common;
  const Recovery::Obstacle& obstacle = recovery_.obstacle();
  if (obstacle.lasting) return {halted, obstacle.reason};
  if (restarting.is_cold_start)
    return {starting,
            obstacle.reason ? obstacle.reason : HaltReason{Kind::in_progress, "waiting for the workers to report"}};
  HaltReason cause = recovery_.cause();
  if (obstacle.reason) cause.text += "; " + obstacle.reason.text;
  return {recovering, std::move(cause)};
}

Leader::Diagnosis Leader::diagnose(Instant now, InGeneration generation) const {
  using enum RunPhase;
  if (auto common = diagnose_common(now, generation.is_cold_start)) return *common;
  if (recovery_.may_be_cold()) return {starting, {Kind::in_progress, "no worker has been heard yet"}};
  const Schedule& schedule = context_.schedule();
  const Tick saved = context_.metadata().witnessed.saved_tick;
  if (saved == context_.rest_tick()) {
    if (sealer_.workers_needed() > 0)
      return {halted, memory_shortage(sealer_.workers_needed(), schedule.newest().roster->size())};
    if (intent_ != Intent::run && schedule.horizon() >= furthest_horizon())
      return {halted,
              {Kind::requested, intent_ == Intent::pause ? "paused by the operator" : "stopped by the operator"}};
  }
  const std::optional<Stall> stall = find_stall(now, context_, publisher_, loss_guard_, checkpoints_, model_, sealer_);
  if (stall && stall->is_blocked) return {halted, stall->reason};
  const auto stall_or = [&](const HaltReason& usual) { return stall ? stall->reason : usual; };
  const HaltReason beginning{Kind::in_progress,
                             saved == kNoTick ? "stepping the first tick" : fmt::format("loading tick {}", saved)};
  if (generation.is_cold_start) return {starting, stall_or(beginning)};
  if (publisher_.tick() < context_.metadata().replay_through) {
    return {recovering, stall_or({Kind::in_progress,
                                  fmt::format("replaying from tick {} to tick {}", schedule.generation_first_tick(),
                                              context_.metadata().replay_through)})};
  }
  if (HaltReason unsaved = reason_if_any(Kind::waiting_for_stores, checkpoints_.problem())) {
    const bool rests = publisher_.tick() == context_.rest_tick() && schedule.horizon() >= furthest_horizon();
    return {rests ? halted : running, std::move(unsaved)};
  }
  HaltReason health = describe_health();
  if (checkpoints_.is_far_behind(now)) {
    health = {health ? health.kind : Kind::waiting_for_stores,
              fmt::format("{}{}saving is far behind the ticks", health.text, health ? "; " : "")};
  }
  return {running, stall_or(publisher_.tick() < schedule.generation_first_tick() ? beginning : health)};
}

}  // namespace tickgrid::protocol
