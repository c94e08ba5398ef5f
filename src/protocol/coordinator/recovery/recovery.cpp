#include "protocol/coordinator/recovery/recovery.hpp"

#include <fmt/format.h>

#include <cmath>
#include "protocol/coordinator/recovery/first_start.hpp"

#include "protocol/coordinator/balance/spares.hpp"
#include "protocol/coordinator/health/replica_monitor.hpp"
#include "protocol/coordinator/recovery/load_order.hpp"
#include "protocol/coordinator/recovery/pairing.hpp"
#include "protocol/memory/budget.hpp"
#include "protocol/memory/margins.hpp"
#include "protocol/timing/heartbeats.hpp"
#include "protocol/timing/recovery.hpp"

namespace tickgrid::protocol {
namespace {

using Kind = HaltReason::Kind;

constexpr const char* kCuttingTable = "the leader is dividing the grid among the workers";

/// Whether a worker says that it has yet to load the generation's checkpoint.
bool is_loading(const LeaderContext& context) {
  const Schedule& schedule = context.schedule();
  if (!context.begun() || schedule.recorded() >= schedule.generation_first_tick()) return false;
  return std::ranges::any_of(*schedule.layouts().front().roster, [&](const Member& member) {
    const WorkerHeartbeat* heartbeat = context.current_heartbeat(member);
    return heartbeat != nullptr && !heartbeat->whole_tick;
  });
}

}  // namespace

void Recovery::restart() {
  cause_ = {};
  blocked_workers_.restart(rounds_);
  blockers_.clear();
  obstacle_ = {};
  chunk_lost_ = lacks_inheritance_ = false;
  cutter_.clear();
  overflowed_.clear();
  impasse_.restart();
  if (overflow_) overflow_->cut_for = !only_loads_ && context_.schedule().generation_first_tick() >= overflow_->tick;
  added_loads_.erase(added_loads_.begin(), added_loads_.lower_bound(context_.schedule().generation_first_tick()));
}

void Recovery::hear(Instant now, const WorkerHeartbeat& heartbeat) {
  if (blocked_workers_.catch_flapping(heartbeat.member))
    quarantine_.add_unable_to_save(now, heartbeat.member, SlowCause::silences);
  if (!context_.is_needed(heartbeat.member)) return blocked_workers_.forget(heartbeat.member.id);
  blocked_workers_.hear(now, heartbeat);
  sizes_[heartbeat.member.id] = heartbeat.most_input_bytes;
  const Generation generation = context_.schedule().generation();
  if (heartbeat.generation != generation) return;
  if (heartbeat.needs_load_order) send_load_order(heartbeat.member);
  // A load is part of the replay, as long as it gets on.
  if (heartbeat.activity.awaits_stores && context_.detector.workers().at(heartbeat.member.id).standstill == 0s)
    quarantine_.note_replay_progress(now);
  chunk_lost_ |= heartbeat.chunk_lost;
  lacks_inheritance_ |= heartbeat.lacks_inheritance;
  if (!heartbeat.overflow) return;
  impasse_.hear(heartbeat);
  if (context_.has_sound_partner(heartbeat.member)) return;

  const Tick tick = heartbeat.whole_tick.value_or(kNoTick) + 1;
  // The roster may lack workers that are leaving, and using those brings no new memory.
  const std::size_t workers = context_.detector.workers().size();
  if (overflow_ && overflow_->generation != generation) {
    // An overflow at an earlier tick only moves the barrier back. It is not counted, since the run might then halt
    // without saving the ticks that do fit.
    if (overflow_->first_tick != context_.schedule().generation_first_tick() || workers > overflow_->workers)
      attempts_ = 0;
    else if (tick >= overflow_->tick)
      ++attempts_;
  }
  if (!overflow_ || overflow_->generation != generation) ++overflowed_generations_;
  if (!overflow_ || tick < overflow_->tick || (tick > overflow_->tick && overflow_->cut_for))
    overflow_ = Overflow{tick};
  furthest_overflow_ = std::max(furthest_overflow_, overflow_->tick);
  overflow_->generation = generation;
  overflow_->first_tick = context_.schedule().generation_first_tick();
  overflow_->workers = workers;
  if (overflowed_.insert(heartbeat.member.id).second)
    added_loads_[tick].push_back(std::make_shared<const std::vector<RangeLoad>>(*heartbeat.overflow));
}

void Recovery::send_load_order(const Member& member) const {
  const Schedule& schedule = context_.schedule();
  const std::optional<Manifest>& saved = context_.metadata().saved;
  // Nobody steps the generation's first tick before it has loaded, so the first layout still stands.
  if (!saved || schedule.recorded() >= schedule.generation_first_tick()) return;
  if (saved->tick + 1 != schedule.generation_first_tick()) return;  // An alarm has withdrawn that checkpoint.
  const Ranges ranges = schedule.layouts().front().table.ranges_of(schedule.replicas_with(member.id)->shard);
  context_.downlink.send(member.address, load_order_for(context_, ranges));
}

void Recovery::propose_impasse(Entry& entry) const {
  if (impasse_.is_news()) entry.metadata.emplace_back(impasse_.tick());
}

bool Recovery::is_out_of_memory() const {
  if (!obstacle_.lasting || !overflow_) return false;
  return obstacle_.reason.kind == Kind::out_of_memory ||
         overflow_->tick == context_.metadata().witnessed.saved_tick + 1;
}

std::optional<Tick> Recovery::barrier() const {
  if (only_loads_) return context_.schedule().generation_first_tick();
  return overflow_ && !overflow_->cut_for ? std::optional(overflow_->tick) : std::nullopt;
}

void Recovery::examine(Instant now, bool outgrown, bool unpaired, bool leaving) {
  leaving_ = leaving;
  unpaired_ = unpaired;
  outgrown_ = outgrown;
  // A worker may have asked only the stores that the chunk used to have.
  chunk_lost_ &= context_.copy_counts.has_lost_saved_tick();
  chunk_lost_ |= context_.copy_counts.is_stranded(context_.state().saved_order()) && (cause_ || is_loading(context_));
  if (overflow_ && context_.state().saved_tick() >= overflow_->tick) {
    overflow_.reset();
    workers_advised_ = attempts_ = overflowed_generations_ = 0;
  }
  if (!cause_ && blockers_.empty()) evict_blockers(now);
  std::erase_if(blockers_, [&](const Member& blocker) { return !context_.is_needed(blocker); });
  if (!cause_) rebuilds_.review(now, blockers_);
  HaltReason cause = find_cause();
  if (cause) rebuilds_.abandon(cause.text);
  if (!cause) obstacle_ = {};
  if (cause && !cause_) {
    cause_since_ = now;
    if (!may_be_cold()) rebuilds_.explain_rollback();
    if (context_.begun()) context_.effects.warn("generation_over", cause);
    blocked_workers_.note_losses();
    for (const auto& [id, heard] : context_.detector.workers())
      context_.downlink.send(heard.heartbeat.member.address, HeartbeatRequest{});
  }
  cause_ = std::move(cause);
}

/// A worker that blocks a tick cannot hand over its tiles, so it takes a drop or a new generation to do without it.
void Recovery::evict_blockers(Instant now) {
  const auto has_loaded = [&](const Member& member) {
    const WorkerHeartbeat* heartbeat = context_.current_heartbeat(member);
    return heartbeat != nullptr && heartbeat->whole_tick;
  };
  const bool takes_turns = !passed_over_.empty() || rounds_ > 0;
  if (takes_turns && std::ranges::all_of(*context_.schedule().layouts().front().roster, has_loaded)) {
    passed_over_.clear();
    rounds_ = 0;
  }
  blocked_workers_.probe_stores(now);
  blocked_workers_.test_paths(now, quarantine_.paths());
  const std::optional<BlockedWorkers::Verdict> verdict = blocked_workers_.judge(now);
  if (!verdict || !plan_generation(Leavers::excluded)) return;
  Roster measured = verdict->remedies.front();
  std::erase_if(measured, [&](const Member& one) { return !failed_links_.contains(one.machine); });
  if (!measured.empty()) do_without(now, {.workers = std::move(measured), .is_out_of_time = true});
  if (!blockers_.empty()) return;
  const auto find_remedy = [&](Leavers leavers) {
    return std::ranges::find_if(verdict->remedies, [&](const Roster& workers) {
      return verdict->is_only_slow ? can_do_without_slow(workers) : can_do_without(workers, leavers);
    });
  };
  // A worker that is leaving or evicted counts as room only if nothing else would end the blockage.
  auto remedy = find_remedy(Leavers::excluded);
  if (remedy == verdict->remedies.end()) remedy = find_remedy(Leavers::included);
  if (remedy == verdict->remedies.end()) {
    if (!verdict->is_only_slow) quarantine_.note_no_remedy();
    // Once all have had their turn, the first may have theirs again.
    if (!verdict->is_only_slow && !std::exchange(passed_over_, {}).empty()) ++rounds_;
    return;
  }
  const WorkerId first = verdict->remedies.back().front().id;
  blockers_ = *remedy;
  if (verdict->blames) {
    for (const Member& worker : *remedy) quarantine_.add_unable_to_save(now, worker, verdict->cause);
    blocked_by_ = describe({.worker = first, .cause = verdict->cause, .share = 0});
  } else {
    for (const Member& worker : *remedy) passed_over_.insert(worker.incarnation);
    blocked_by_ = fmt::format("the stores do not answer worker {}, so other workers are tried", raw(first));
  }
}

/// If the rest needed a leaver, or another slow machine, the next generation might end in the same way.
bool Recovery::can_do_without_slow(Roster workers) const {
  std::ranges::copy_if(available_workers(Leavers::excluded), std::back_inserter(workers),
                       [&](const Member& one) { return quarantine_.doubts_link_of(one.machine); });
  return can_do_without(workers, Leavers::excluded);
}

void Recovery::do_without(Instant now, const PathWaits::Verdict& verdict) {
  if (cause_ || !blockers_.empty() || !can_do_without_slow(verdict.workers)) return;
  for (const Member& worker : verdict.workers) quarantine_.add_too_slow_to_save(now, worker.machine);
  // A drop undoes nothing, so there is no reason to wait for a hand-over through the slow link.
  if (!verdict.is_out_of_time && !can_drop(verdict.workers)) return;
  blockers_ = verdict.workers;
  blocked_by_ = describe({.machine = verdict.workers.front().machine, .cause = SlowCause::link, .share = 0});
}

bool Recovery::can_drop(const Roster& workers) const {
  return std::ranges::all_of(workers, [&](const Member& worker) {
    if (!context_.is_needed(worker)) return true;
    if (!context_.has_sound_partner(worker)) return false;
    const Member& partner = *context_.schedule().replicas_with(worker.id)->partner_of(worker.id);
    return !is_blocker(partner) && std::ranges::count(workers, partner.id, &Member::id) == 0;
  });
}

bool Recovery::propose_drops(Entry& entry) const {
  if (rebuilds_.is_under_way()) return false;
  for (const Member& blocker : blockers_) {
    const ReplicaSet& shard = *context_.schedule().replicas_with(blocker.id);
    drop_replica(**std::ranges::find(shard.members, blocker.id, &Member::id), "holds up the run", entry,
                 context_.effects);
  }
  return !blockers_.empty();
}

HaltReason Recovery::find_cause() const {
  if (!context_.begun()) return {Kind::in_progress, "the run has not begun"};
  const Schedule& schedule = context_.schedule();
  for (const Roster* roster : schedule.rosters()) {
    for (const Member& member : *roster) {
      const bool is_gone = context_.detector.is_dead(member) || rebuilds_.is_passed_over(member);
      if (is_gone && !context_.has_sound_partner(member) && !rebuilds_.covers(member))
        return {Kind::worker_lost, fmt::format("worker {} is gone", raw(member.id))};
    }
  }
  if (lacks_inheritance_) return {Kind::worker_lost, "a shard that has been rebuilt lacks what it needs to go on"};
  if (chunk_lost_ && !context_.saved_is_witnessed())
    return {Kind::chunk_lost, "the newest checkpoint lost its stores before it counted as saved"};
  if (chunk_lost_) return {Kind::chunk_lost, "a chunk of the saved tick is gone from all its stores"};
  if (overflow_ && overflow_->generation == schedule.generation()) {
    return {Kind::out_of_memory, fmt::format("tick {} does not fit in a worker's memory", overflow_->tick)};
  }

  const auto is_rebuilt = [&](const Member& blocker) { return rebuilds_.covers(blocker); };
  if (!can_drop(blockers_) && !std::ranges::all_of(blockers_, is_rebuilt)) return {Kind::worker_blocked, blocked_by_};

  // When the run is at rest on a saved tick, a new generation replays nothing. That is how tiles are moved when no tick
  // can run.
  if (context_.state().saved_tick() != context_.rest_tick()) return find_unsavable();
  if (context_.saved_is_in_danger()) return {};
  if (outgrown_ || barrier() == schedule.horizon())
    return {Kind::out_of_memory, "the grid is being spread to fit in memory"};
  if (unpaired_) return {Kind::pairing, "the workers are being paired anew"};
  const bool stays_at_rest =
      context_.metadata().intent == Intent::pause || context_.rest_tick() >= context_.last_tick();
  if (!stays_at_rest && !context_.drains_at_rest) return {};
  const auto asks_to_leave = [&](const Member& member) {
    const WorkerHeartbeat* heartbeat = context_.detector.heartbeat_of(member);
    return heartbeat != nullptr && heartbeat->leaving;
  };
  // One that is not in the next tick's roster is still needed for the tick on which the run rests.
  Roster leavers;
  for (const Roster* roster : schedule.rosters())
    std::ranges::copy_if(*roster, std::back_inserter(leavers), asks_to_leave);
  return find_dispensable(leavers) ? HaltReason{Kind::worker_leaving, "a worker is leaving"} : HaltReason{};
}

/// While ticks run, a worker that cannot reach the stores hands over its tiles. When the run is at rest, those tiles
/// can only be recomputed by a rollback.
HaltReason Recovery::find_unsavable() const {
  const Schedule& schedule = context_.schedule();
  const bool stays_at_rest = unpaired_ || leaving_ || context_.metadata().intent != Intent::run ||
                             context_.rest_tick() >= context_.last_tick();
  if (!stays_at_rest || schedule.recorded() < context_.rest_tick()) return {};
  Roster evicted;
  std::ranges::copy_if(*schedule.newest().roster, std::back_inserter(evicted), [&](const Member& one) {
    return context_.quarantine.is_unable_to_save(one) && !can_drop({one});
  });
  const std::optional<WorkerId> held = find_dispensable(evicted);
  if (!held) return {};
  return {Kind::worker_blocked,
          fmt::format("worker {} is evicted for its links, and cannot save its part", raw(*held))};
}

bool Recovery::may_be_cold() const {
  const auto ever_heard = [&](const Member& member) { return context_.detector.ever_heard(member); };
  return !context_.begun() || std::ranges::none_of(*context_.schedule().newest().roster, ever_heard);
}

bool Recovery::is_cold_start() const {
  const auto is_dead = [&](const Member& member) { return context_.detector.is_dead(member); };
  return !context_.begun() || (may_be_cold() && std::ranges::all_of(*context_.schedule().newest().roster, is_dead));
}

Roster Recovery::available_workers(Leavers leavers) const {
  Roster roster;
  for (const auto& [id, heard] : context_.detector.workers()) {
    // A worker that has never heard a leader may be unable to, and exits at once if it is told to stop.
    if (heard.heartbeat.term == Term{} || !context_.can_hold_inputs(heard.heartbeat)) continue;
    const Member& member = heard.heartbeat.member;
    const bool is_leaver = heard.heartbeat.leaving || !context_.quarantine.may_take_tiles(member) || is_blocker(member);
    if (leavers == Leavers::included || !is_leaver) roster.push_back(member);
  }
  return roster;
}

/// A log that shows no run may have been lost, and any machine may be the one that remembers.
bool Recovery::may_begin() {
  if (context_.begun()) return true;
  if (std::exchange(is_kept_from_beginning_, false)) obstacle_ = {};
  if (HaltReason refusal = find_refusal_to_begin(context_))
    obstacle_ = {std::move(refusal), true};
  else if (HaltReason wait = wait_before_first_start(context_))
    obstacle_ = {std::move(wait)};
  else
    return context_.detector.uptime() >= context_.options.wait_for_refusals;
  is_kept_from_beginning_ = true;
  return false;
}

/// Whether there are workers for the next generation, and each has been heard since this generation failed.
bool Recovery::has_workers(Instant now) {
  // Only a cold start clears a stop or an alarm, so nothing starts until it is known whether this is one.
  if (may_be_cold() && !is_cold_start()) return false;
  const FailureDetector& detector = context_.detector;
  const std::size_t present = available_workers(Leavers::included).size();
  const auto is_too_small = [&](const auto& worker) { return !context_.can_hold_inputs(worker.second.heartbeat); };
  if (present == 0 && std::ranges::any_of(detector.workers(), is_too_small)) {
    obstacle_ = {
        {Kind::out_of_memory,
         fmt::format("no worker has room for the run's inputs, which take {} MiB in each; raise --worker-memory",
                     context_.weight_of_inputs().memory_bytes / MiB + 1)},
        true};
    return false;
  }
  const bool expects_more = is_cold_start() && present < context_.options.expected_workers &&
                            now - detector.last_arrival() < kColdStartTimeout;
  if (present == 0 || (expects_more && could_use_more_workers())) {
    obstacle_ = {
        {Kind::too_few_workers, fmt::format("{} of {} workers are here", present, context_.options.expected_workers)},
        !is_cold_start()};
    return false;
  }
  // A tick that overflows one worker may lower the capacity of all, and only their heartbeats tell of that.
  const auto heard_since = [&](const auto& worker) {
    const WorkerHeartbeat& last = worker.second.heartbeat;
    const bool may_have_exited = last.leaving && !context_.is_needed(last.member);
    return may_have_exited || (overflow_ ? worker.second.heartbeat_at : worker.second.at) >= cause_since_;
  };
  const bool is_settled =
      now - detector.last_arrival() >= kWaitForMoreWorkers || (!is_cold_start() && are_dead_replaced());
  return is_settled && std::ranges::all_of(detector.workers(), heard_since);
}

bool Recovery::are_dead_replaced() const {
  const Roster available = available_workers(Leavers::included);
  const Roster& roster = *context_.schedule().newest().roster;
  return has_lost_a_worker() &&
         std::ranges::all_of(roster, [&](const Member& one) { return find_member(available, one.id) != nullptr; });
}

const std::optional<Manifest>& Recovery::starting_point() const {
  return chunk_lost_ ? context_.metadata().previous : context_.metadata().saved;
}

bool Recovery::could_use_more_workers() const {
  // Only a checkpoint says what the grid costs to step.
  const std::optional<NextGeneration> next = starting_point() ? plan_generation(Leavers::excluded) : std::nullopt;
  if (!next || is_crowded(next->fit()) || next->roster.size() < context_.options.replicas * next->capacities.size())
    return true;
  return WorkerDemand(context_.options).workers_that_help(next->load->total, next->capacities) >
         next->capacities.size();
}

bool Recovery::is_blocker(const Member& worker) const {
  return context_.quarantine.is_unable_to_save(worker) || passed_over_.contains(worker.incarnation);
}

bool Recovery::can_do_without(const Roster& workers, Leavers leavers) const {
  std::optional<NextGeneration> next = plan_generation(Leavers::excluded);
  if (!next) return false;
  Roster staying = available_workers(leavers);
  std::erase_if(staying, [&](const Member& one) {
    return is_blocker(one) || std::ranges::count(workers, one.id, &Member::id) > 0;
  });
  return on_workers(*std::move(next), staying, false).fit().fits();
}

std::optional<WorkerId> Recovery::find_dispensable(const Roster& workers) const {
  if (workers.empty()) return std::nullopt;
  const std::optional<NextGeneration> next = size_up_best();
  if (!next || !next->fit().fits()) return std::nullopt;
  const auto left_out =
      std::ranges::find_if(workers, [&](const Member& one) { return find_member(next->roster, one.id) == nullptr; });
  return left_out != workers.end() ? std::optional(left_out->id) : std::nullopt;
}

std::optional<Recovery::NextGeneration> Recovery::size_up_best() const {
  std::optional<NextGeneration> next = plan_generation(Leavers::excluded);
  if (!next || next->fit().fits()) return next;
  // A drain waits while the others have no room for its tiles, even with a single replica of each.
  NextGeneration singles = on_workers(*next, available_workers(Leavers::included), false);
  const ReplicaSets shards = replica_sets_of(singles.roster);
  const auto worker_of = [&](ShardId shard) -> const Member& { return *find_shard(shards, shard)->members.front(); };
  const Roster staying = available_workers(Leavers::excluded);
  for (partition::WorkerCapacity& shard : singles.capacities)
    shard.leaving = find_member(staying, worker_of(shard.id).id) == nullptr;
  ration_leaving(
      singles.capacities, [&](ShardId shard) { return is_blocker(worker_of(shard)); },
      [&] { return singles.fit().fits(); });
  Roster needed;
  for (const partition::WorkerCapacity& shard : singles.capacities) {
    if (!shard.leaving) needed.push_back(worker_of(shard.id));
  }
  return on_workers(*next, needed, can_pair(*next, needed));
}

std::optional<Recovery::NextGeneration> Recovery::plan_generation(Leavers leavers) const {
  const std::optional<Manifest>& saved = starting_point();
  NextGeneration next{.first_tick = saved ? saved->tick + 1 : 0};
  const std::shared_ptr<const ActivatedTiles> activations = model_.activations_to_start(next.first_tick);
  if (!activations) return std::nullopt;
  next.load = cutter_.load(saved, activations, overflows_in(next.first_tick));
  if (!next.load) return std::nullopt;
  const Roster available = available_workers(leavers);
  const bool in_pairs = can_pair(next, available);
  NextGeneration all = on_workers(next, available, in_pairs);

  // A generation that is started for lack of memory keeps no spares.
  if (outgrown_ || overflow_ || leavers == Leavers::included) return all;
  const std::size_t worth = WorkerDemand(context_.options).workers_worth_using(all.load->total, all.capacities);
  NextGeneration fewer = on_workers(next, available, in_pairs, worth);
  // The workers that are chosen may be smaller than the rest.
  return is_crowded(fewer.fit()) ? all : fewer;
}

OverflowReports Recovery::overflows_in(Tick tick) const {
  const auto added = added_loads_.find(tick);
  return added != added_loads_.end() ? added->second : OverflowReports{};
}

/// A halted run learns nothing, so it would stand for good on a wrong guess. Trying costs a rollback at worst, since no
/// worker goes beyond its memory.
std::optional<Recovery::NextGeneration> Recovery::size_up_last_resort() const {
  std::optional<NextGeneration> expected = plan_generation(Leavers::included);
  if (!expected || expected->fit().fits()) return expected;
  NextGeneration best = *expected;
  best.load = cutter_.least_load(starting_point(), model_.activations_to_start(best.first_tick),
                                 overflows_in(best.first_tick), model_.newest());
  if (!best.load) return std::nullopt;
  // Until somebody has stepped a tile, the room that the workers keep for messages is a guess too.
  if (!context_.detector.message_share() && !overflow_) {
    for (partition::WorkerCapacity& worker : best.capacities)
      worker.capacity_bytes = MemoryBudget::capacity_without_messages(worker.capacity_bytes, kUsualMessageShare);
  }
  return is_worth_trying(best) ? best : expected;
}

/// The sealer judges the ticks after a saved one by what they turn out to need. An overflow has already done so, unless
/// its tick has fitted under another table.
bool Recovery::is_worth_trying(const NextGeneration& next) const {
  return starting_point() && (!overflow_ || next.first_tick < furthest_overflow_) ? may_repeat(next.fit())
                                                                                  : next.fit().fits();
}

std::optional<bool> Recovery::next_tick_may_fit() const {
  const std::optional<NextGeneration> next = size_up_last_resort();
  return next ? std::optional(next->fit().fits()) : std::nullopt;
}

/// One overflow may be the fault of the table. After two, all the memory goes to a single copy of the grid. It does too
/// if the grid is about to outgrow its shards, which the forecast shows but the checkpoint does not.
bool Recovery::can_pair(const NextGeneration& next, const Roster& workers) const {
  return context_.options.replicas > 1 && !outgrown_ && overflowed_generations_ < 2 && most_pairs(workers) > 0 &&
         on_workers(next, workers, true).fit().fullness() <= kMostLoadToFormPairs;
}

Recovery::NextGeneration Recovery::on_workers(NextGeneration next, const Roster& workers, bool in_pairs,
                                              std::size_t most_shards) const {
  next.roster = in_pairs ? make_pairs(workers, most_shards, next_epoch(), {})
                         : make_singles(choose_spares(workers, {}, most_shards), next_epoch(), {});
  const ReplicaSets shards = replica_sets_of(next.roster);
  next.capacities = capacities_of(shards, context_.detector);
  // Each earlier overflow from this same first tick reduces the capacities, until the run halts and asks for more
  // workers.
  const double trusted =
      overflow_ && overflow_->first_tick == next.first_tick ? std::pow(kCapacityFactorPerOverflow, attempts_) : 1;
  for (partition::WorkerCapacity& shard : next.capacities) {
    for (const Member* replica : find_shard(shards, shard.id)->members)
      shard.share = std::min(shard.share, context_.quarantine.share_of(*replica));
    shard.leaving = false;
    shard.capacity_bytes = u64(double(shard.capacity_bytes) * trusted);
  }
  return next;
}

/// The ticks that entries lost by etcd may have sealed. Each may have had an epoch whose number clients have seen, so
/// those numbers are skipped.
Tick Recovery::possibly_sealed_ticks() const {
  return std::max<Tick>(context_.inherited_seal_limit - context_.schedule().horizon(), 0);
}

Epoch Recovery::next_epoch() const {
  return Epoch{(context_.begun() ? raw(context_.schedule().newest().epoch) : 0) + u64(possibly_sealed_ticks()) + 1};
}

/// After an overflow only part of the load is known: the workers that overflowed have reported theirs, for one tick. So
/// this asks for a wide margin, and does not change the number while it may still be enough.
u32 Recovery::workers_to_ask_for(const partition::MemoryFit& fit) {
  if (!overflow_) return fit.workers_needed(kAdvisedFullness);
  if (workers_advised_ < fit.workers_needed(1)) workers_advised_ = fit.workers_needed(kCrowdedFullness);
  return workers_advised_;
}

/// Whether the next generation would only replay up to the barrier, on workers that have just run those ticks. An
/// overflow lowers their capacities, so the estimate may say that the ticks do not fit. They are replayed all the same,
/// since they have been published and would otherwise stay unsaved. Each such replay is saved or moves the barrier
/// back. If they are all saved, the last is still loaded, or no query could be answered.
bool Recovery::repeats_ticks_that_fitted(const NextGeneration& next) const {
  const auto is_as_large = [&](const Member& before) {
    const Member* after = find_member(next.roster, before.id);
    if (after == nullptr) return false;
    const auto size = sizes_.find(before.id);
    return size == sizes_.end() || context_.detector.heartbeat_of(*after)->most_input_bytes >= size->second;
  };
  if (!overflow_ || chunk_lost_ || !std::ranges::all_of(*context_.schedule().newest().roster, is_as_large))
    return false;
  const bool has_ticks = next.first_tick < overflow_->tick;
  if (has_lost_a_worker()) return has_ticks || starting_point();
  return overflow_->generation == context_.schedule().generation() && (has_ticks || (starting_point() && !only_loads_));
}

bool Recovery::has_lost_a_worker() const {
  const auto is_dead = [&](const Member& member) { return context_.detector.is_dead(member); };
  return context_.begun() && std::ranges::any_of(*context_.schedule().newest().roster, is_dead);
}

/// Whether loading the saved tick would bring back the queries, which have been without some of its tiles.
bool Recovery::is_worth_loading(const NextGeneration& next) const {
  if (!starting_point() || chunk_lost_ || context_.last_owed_tick() >= next.first_tick || !has_lost_a_worker())
    return false;
  const std::shared_ptr<const StartingLoad> load = cutter_.resting_load(*starting_point());
  return load && may_repeat({double(load->total.bytes), next.capacities});
}

bool Recovery::propose(Instant now, Entry& entry) {
  // What the next generation owes depends on the impasse, so that goes first.
  if (impasse_.is_news()) return false;
  if (!cause_ || now < next_attempt_ || !may_begin() || !has_workers(now)) return false;
  std::optional<NextGeneration> planned = size_up_best();
  if (planned && !planned->fit().fits()) planned = size_up_last_resort();
  if (!planned) {
    const std::string wait = model_.describe_wait();
    obstacle_ = {{Kind::in_progress, wait.empty() ? kCuttingTable : wait}};
    return false;
  }
  NextGeneration& next = *planned;
  // A tile that is beyond a worker's capacity may still fit in its margin, so it is tried twice.
  const HaltReason oversized = find_oversized_tile(next.load->pieces, context_.detector);
  const bool fits = is_worth_trying(next) && !(oversized && attempts_ > 0);
  const bool repeats = !fits && repeats_ticks_that_fitted(next);
  if (!fits && !repeats && !is_worth_loading(next)) {
    obstacle_ = {oversized ? oversized : memory_shortage(workers_to_ask_for(next.fit()), next.capacities.size()), true};
    next_attempt_ = now + kHeartbeatInterval;
    return false;
  }
  const bool only_loads = !fits && (!repeats || next.first_tick >= overflow_->tick);
  if (only_loads) next.load = cutter_.resting_load(starting_point().value());
  if (next.load && (overflow_ || !next.fit().fits()))
    partition::share_headroom(next.load->pieces, std::max(next.fit().fullness(), kCrowdedFullness), next.capacities);
  const auto table = next.load ? cutter_.table(next.load, next.roster, next.capacities) : nullptr;
  if (!table) {
    obstacle_ = {{Kind::in_progress, kCuttingTable}};
    return false;
  }

  const Schedule& schedule = context_.schedule();
  if (chunk_lost_) entry.metadata.emplace_back(Previous::restored);
  if (possibly_sealed_ticks() > 0) entry.metadata.emplace_back(Replay{context_.must_reach()});
  entry.schedule.emplace_back(Restart{.generation = successor(schedule.generation()),
                                      .epoch = next_epoch(),
                                      .first_tick = next.first_tick,
                                      .table = *table,
                                      .roster = std::move(next.roster)});
  load_of_cut_ = std::move(next.load);
  only_loads_ = only_loads;
  return true;
}

}  // namespace tickgrid::protocol
