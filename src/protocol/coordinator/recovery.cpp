#include "protocol/coordinator/recovery.hpp"

#include <fmt/format.h>

#include <cmath>

#include "protocol/coordinator/spares.hpp"
#include "protocol/memory/budget.hpp"

namespace tickgrid {
namespace {

/// Processes that die together are started again together. Waiting a little saves a second rollback.
constexpr Duration kSettle = 100ms;
/// A start from cold goes ahead without the workers that are still expected once none has come for this long.
constexpr Duration kLastCall = 10s;
constexpr const char* kCuttingTable = "the leader is dividing the grid among the workers";

/// A cut for even work fills some workers nearly to their capacity while others have room. The load of a tick that has
/// never run whole is only roughly known, so this lowers all the capacities until every worker keeps a like share free.
void share_headroom(const MemoryFit& fit, std::span<WorkerCapacity> capacities) {
  const double share = std::max(fit.fullness(), MemoryFit::kCrowded);
  for (WorkerCapacity& worker : capacities) worker.capacity_bytes = u64(share * double(worker.capacity_bytes));
}

}  // namespace

void Recovery::restart() {
  cause_.clear();
  blockage_.restart(rounds_);
  blocked_by_.clear();
  obstacle_ = {};
  chunk_lost_ = false;
  cutter_.clear();
  overflowed_.clear();
  impasse_ = {};
  if (overflow_) overflow_->cut_for = context_.schedule().generation_first_tick() >= overflow_->tick;
  added_loads_.erase(added_loads_.begin(), added_loads_.lower_bound(context_.schedule().generation_first_tick()));
}

void Recovery::hear(Instant now, const WorkerBeat& beat) {
  if (blockage_.catch_flapping(beat.member)) quarantine_.add_unable_to_save(now, beat.member, SlowCause::silences);
  if (!context_.is_needed(beat.member)) return;
  blockage_.hear(now, beat);
  const Generation generation = context_.schedule().generation();
  if (beat.generation != generation) return;
  if (beat.needs_load_order) send_load_order(beat.member);
  chunk_lost_ |= beat.chunk_lost;
  if (!beat.overflow) return;

  impasse_.tick = std::min(impasse_.tick, beat.impasse.tick);
  const Tick tick = beat.whole_tick.value_or(kNoTick) + 1;
  const std::size_t workers = context_.schedule().newest().roster->size();
  if (overflow_ && overflow_->generation != generation) {
    const bool in_vain =
        overflow_->first_tick == context_.schedule().generation_first_tick() && workers <= overflow_->workers;
    attempts_ = in_vain ? attempts_ + 1 : 0;
  }
  if (!overflow_ || tick < overflow_->tick || (tick > overflow_->tick && overflow_->cut_for))
    overflow_ = Overflow{tick};
  overflow_->generation = generation;
  overflow_->first_tick = context_.schedule().generation_first_tick();
  overflow_->workers = workers;
  if (overflowed_.insert(beat.member.id).second)
    added_loads_[tick].push_back(std::make_shared<const std::vector<RangeLoad>>(*beat.overflow));
}

void Recovery::send_load_order(const Member& member) const {
  const Schedule& schedule = context_.schedule();
  const std::optional<Manifest>& saved = context_.books().saved;
  // Nobody steps the generation's first tick before it has loaded, so the first layout and the manifest still stand.
  if (!saved || schedule.recorded() >= schedule.generation_first_tick()) return;
  const Ranges ranges = schedule.layouts().front().table.ranges_of(member.id);
  LoadOrder order{.generation = schedule.generation()};
  std::set<StoreId> stores;
  for (const CheckpointChunk& chunk : saved->chunks) {
    if (chunk.ref.size == 0 || !overlaps(ranges, chunk.range)) continue;
    order.chunks.push_back(chunk.ref);
    stores.insert(chunk.ref.stores.begin(), chunk.ref.stores.end());
  }
  std::ranges::copy_if(context_.books().stores, std::back_inserter(order.stores),
                       [&](const StoreLocation& store) { return stores.contains(store.id); });
  context_.effects.send(member.address, Lane::control, std::move(order));
}

void Recovery::propose_impasse(Entry& entry) const {
  if (impasse_.tick < context_.books().impasse.tick) entry.books.emplace_back(impasse_);
}

bool Recovery::is_out_of_memory() const {
  return obstacle_.lasting && overflow_ && overflow_->tick == context_.books().witnessed.saved_tick + 1;
}

std::optional<Tick> Recovery::barrier() const {
  return overflow_ && !overflow_->cut_for ? std::optional(overflow_->tick) : std::nullopt;
}

void Recovery::examine(Instant now, bool outgrown) {
  outgrown_ = outgrown;
  // A worker may have asked only the stores that the chunk used to have.
  chunk_lost_ &= context_.census.has_lost_saved_tick();
  if (overflow_ && context_.state().saved_tick() >= overflow_->tick) {
    overflow_.reset();
    workers_advised_ = attempts_ = 0;
  }
  if (cause_.empty()) evict_blockers(now);
  std::string cause = find_cause();
  if (cause.empty()) obstacle_ = {};
  if (!cause.empty() && cause_.empty()) {
    cause_since_ = now;
    if (context_.begun()) context_.effects.warn("generation_over", cause);
    blockage_.note_losses();
  }
  cause_ = std::move(cause);
}

/// A worker that blocks a tick cannot hand over its tiles, so it takes a new generation to do without it.
void Recovery::evict_blockers(Instant now) {
  const auto has_loaded = [&](const Member& member) {
    const WorkerBeat* beat = context_.current_beat(member);
    return beat != nullptr && beat->whole_tick;
  };
  const bool takes_turns = !passed_over_.empty() || rounds_ > 0;
  if (takes_turns && std::ranges::all_of(*context_.schedule().layouts().front().roster, has_loaded)) {
    passed_over_.clear();
    rounds_ = 0;
  }
  blockage_.probe_stores(now);
  const std::optional<Blockage::Verdict> verdict = blockage_.judge(now);
  if (!verdict || !size_up(Leavers::excused)) return;
  const auto remedy = std::ranges::find_if(verdict->remedies, [&](const Roster& workers) {
    return verdict->is_only_slow ? can_do_without_slow(workers) : can_do_without(workers, Leavers::called);
  });
  if (remedy == verdict->remedies.end()) {
    // Once all have had their turn, the first may have theirs again.
    if (!verdict->is_only_slow && !std::exchange(passed_over_, {}).empty()) ++rounds_;
    return;
  }
  const WorkerId first = verdict->remedies.back().front().id;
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
  std::ranges::copy_if(volunteers(Leavers::excused), std::back_inserter(workers),
                       [&](const Member& one) { return quarantine_.doubts_link_of(one.machine); });
  return can_do_without(workers, Leavers::excused);
}

void Recovery::do_without(Instant now, const Holdups::Verdict& verdict) {
  if (!cause_.empty() || !can_do_without_slow(verdict.workers)) return;
  for (const Member& worker : verdict.workers) quarantine_.add_too_slow_to_save(now, worker.machine);
  if (verdict.is_out_of_time)
    blocked_by_ = describe({.machine = verdict.workers.front().machine, .cause = SlowCause::link, .share = 0});
}

std::string Recovery::find_cause() const {
  if (!context_.begun()) return "the run has not begun";
  const Schedule& schedule = context_.schedule();
  for (const Roster* roster : schedule.rosters()) {
    for (const Member& member : *roster) {
      if (context_.roll.is_dead(member)) return fmt::format("worker {} is gone", raw(member.id));
    }
  }
  if (chunk_lost_) return "a chunk of the saved tick is gone from all its stores";
  if (overflow_ && overflow_->generation == schedule.generation()) {
    return fmt::format("tick {} does not fit in a worker's memory", overflow_->tick);
  }

  if (!blocked_by_.empty()) return blocked_by_;

  // At rest on a saved tick, a new generation replays nothing. It is how tiles move when no tick can run.
  if (context_.state().saved_tick() != context_.rest_tick()) return find_unsavable();
  if (context_.saved_is_in_danger()) return {};
  if (outgrown_ || barrier() == schedule.horizon()) return "the grid is being spread to fit in memory";
  const bool stays_at_rest = context_.books().intent == Intent::pause || context_.rest_tick() >= context_.last_tick();
  if (!stays_at_rest) return {};
  const auto asks_to_leave = [&](const Member& member) {
    const WorkerBeat* beat = context_.roll.beat_of(member);
    return beat != nullptr && beat->leaving;
  };
  // One that is not in the next tick's roster is still needed for the tick on which the run rests.
  Roster leavers;
  for (const Roster* roster : schedule.rosters())
    std::ranges::copy_if(*roster, std::back_inserter(leavers), asks_to_leave);
  return find_dispensable(leavers) ? "a worker is leaving" : "";
}

/// While ticks run, a worker that cannot save hands over its tiles. At rest they can only be computed again.
std::string Recovery::find_unsavable() const {
  const Schedule& schedule = context_.schedule();
  const bool stays_at_rest = context_.books().intent != Intent::run || context_.rest_tick() >= context_.last_tick();
  if (!stays_at_rest || schedule.recorded() < context_.rest_tick()) return {};
  Roster evicted;
  std::ranges::copy_if(*schedule.newest().roster, std::back_inserter(evicted),
                       [&](const Member& one) { return context_.quarantine.is_unable_to_save(one); });
  const std::optional<WorkerId> held = find_dispensable(evicted);
  return held ? fmt::format("worker {} is evicted for its links, and cannot save its part", raw(*held)) : "";
}

bool Recovery::may_be_cold() const {
  const auto ever_heard = [&](const Member& member) { return context_.roll.ever_heard(member); };
  return !context_.begun() || std::ranges::none_of(*context_.schedule().newest().roster, ever_heard);
}

bool Recovery::from_cold() const {
  const auto is_dead = [&](const Member& member) { return context_.roll.is_dead(member); };
  return !context_.begun() || (may_be_cold() && std::ranges::all_of(*context_.schedule().newest().roster, is_dead));
}

Roster Recovery::volunteers(Leavers leavers) const {
  Roster roster;
  for (const auto& [id, heard] : context_.roll.workers()) {
    // One that has never heard a leader may not be able to, and exits at once if it is told to stop.
    if (heard.beat.term == Term{} || !context_.can_hold_inputs(heard.beat)) continue;
    const Member& member = heard.beat.member;
    const bool is_leaver = heard.beat.leaving || context_.quarantine.is_evicted(member) || is_blocker(member);
    if (leavers == Leavers::called || !is_leaver) roster.push_back(member);
  }
  return roster;
}

/// Whether there are workers for the next generation, and each has been heard since the trouble began.
bool Recovery::muster(Instant now) {
  // Only a start from cold lifts a stop or an alarm, so it must be known whether this is one.
  if (may_be_cold() && !from_cold()) return false;
  const Roll& roll = context_.roll;
  const std::size_t present = volunteers(Leavers::called).size();
  const auto is_too_small = [&](const auto& worker) { return !context_.can_hold_inputs(worker.second.beat); };
  if (present == 0 && std::ranges::any_of(roll.workers(), is_too_small)) {
    obstacle_ = {
        fmt::format("no worker has room for the run's inputs, which take {} MiB in each; raise --worker-memory",
                    context_.schedule().input_memory_bytes() / MiB + 1),
        true};
    return false;
  }
  const bool expects_more =
      from_cold() && present < context_.options.expected_workers && now - roll.last_arrival() < kLastCall;
  if (present == 0 || (expects_more && could_use_more_workers())) {
    obstacle_ = {fmt::format("{} of {} workers are here", present, context_.options.expected_workers), !from_cold()};
    return false;
  }
  // A tick that overflows one worker may lower the capacity of all, and only their heartbeats tell of that.
  const auto heard_since = [&](const auto& worker) {
    return (overflow_ ? worker.second.beat_at : worker.second.at) >= cause_since_;
  };
  return now - roll.last_arrival() >= kSettle && std::ranges::all_of(roll.workers(), heard_since);
}

const std::optional<Manifest>& Recovery::starting_point() const {
  return chunk_lost_ ? context_.books().previous : context_.books().saved;
}

bool Recovery::could_use_more_workers() const {
  // Only a checkpoint says what the grid costs to step.
  const std::optional<Prospect> next = starting_point() ? size_up(Leavers::excused) : std::nullopt;
  if (!next || next->fit().is_crowded()) return true;
  return WorkerDemand(context_.options).workers_that_help(next->load->total, next->capacities) > next->roster.size();
}

bool Recovery::is_blocker(const Member& worker) const {
  return context_.quarantine.is_unable_to_save(worker) || passed_over_.contains(worker.incarnation);
}

bool Recovery::can_do_without(const Roster& workers, Leavers leavers) const {
  std::optional<Prospect> next = size_up(Leavers::excused);
  if (!next) return false;
  Roster staying = volunteers(leavers);
  std::erase_if(staying, [&](const Member& one) {
    return is_blocker(one) || std::ranges::count(workers, one.id, &Member::id) > 0;
  });
  next->capacities = capacities_in(staying, next->first_tick);
  return next->fit().fits();
}

std::optional<WorkerId> Recovery::find_dispensable(const Roster& workers) const {
  if (workers.empty()) return std::nullopt;
  const std::optional<Prospect> next = size_up_best();
  if (!next || !next->fit().fits()) return std::nullopt;
  const auto left_out =
      std::ranges::find_if(workers, [&](const Member& one) { return find_member(next->roster, one.id) == nullptr; });
  return left_out != workers.end() ? std::optional(left_out->id) : std::nullopt;
}

std::optional<Recovery::Prospect> Recovery::size_up_best() const {
  std::optional<Prospect> next = size_up(Leavers::excused);
  if (!next || next->fit().fits()) return next;
  // A drain waits while the others have no room for its tiles.
  next = size_up(Leavers::called);
  const Roster staying = volunteers(Leavers::excused);
  for (WorkerCapacity& worker : next->capacities) worker.leaving = find_member(staying, worker.id) == nullptr;
  ration_leaving(
      next->capacities, [&](WorkerId id) { return is_blocker(*find_member(next->roster, id)); },
      [&] { return next->fit().fits(); });
  std::erase_if(next->capacities, [](const WorkerCapacity& worker) { return worker.leaving; });
  std::erase_if(next->roster, [&](const Member& one) {
    return std::ranges::count(next->capacities, one.id, &WorkerCapacity::id) == 0;
  });
  return next;
}

std::vector<WorkerCapacity> Recovery::capacities_in(const Roster& roster, Tick first_tick) const {
  std::vector<WorkerCapacity> capacities = capacities_of(roster, context_.roll);
  // If cuts from this very tick have overflowed before, the capacities count for less, until it needs more workers.
  const double trusted = overflow_ && overflow_->first_tick == first_tick ? std::pow(0.9, attempts_) : 1;
  for (WorkerCapacity& worker : capacities) {
    worker.share = context_.quarantine.share_of(*find_member(roster, worker.id));
    worker.leaving = false;
    worker.capacity_bytes = u64(double(worker.capacity_bytes) * trusted);
  }
  return capacities;
}

std::optional<Recovery::Prospect> Recovery::size_up(Leavers leavers) const {
  const std::optional<Manifest>& saved = starting_point();
  Prospect next{.roster = volunteers(leavers), .first_tick = saved ? saved->tick + 1 : 0};
  const std::shared_ptr<const IgnitedTiles> ignitions = model_.ignitions_to_start(next.first_tick);
  if (!ignitions) return std::nullopt;
  next.load = cutter_.load(saved, ignitions, overflows_in(next.first_tick));
  if (!next.load) return std::nullopt;
  next.capacities = capacities_in(next.roster, next.first_tick);

  // A generation that is started for want of memory keeps nobody in reserve.
  if (outgrown_ || overflow_ || leavers == Leavers::called) return next;
  const std::size_t worth = WorkerDemand(context_.options).workers_worth_using(next.load->total, next.capacities);
  Prospect fewer = next;
  fewer.roster = choose_spares(next.roster, {}, worth);
  std::erase_if(fewer.capacities,
                [&](const WorkerCapacity& worker) { return find_member(fewer.roster, worker.id) == nullptr; });
  // The workers that are chosen may be smaller than the rest.
  return fewer.fit().is_crowded() ? next : fewer;
}

OverflowReports Recovery::overflows_in(Tick tick) const {
  const auto added = added_loads_.find(tick);
  return added != added_loads_.end() ? added->second : OverflowReports{};
}

/// A halted run learns nothing, so it would stand for good on a wrong guess. Trying costs a rollback at worst, since no
/// worker goes beyond its memory.
std::optional<Recovery::Prospect> Recovery::size_up_last_resort() const {
  std::optional<Prospect> expected = size_up(Leavers::called);
  if (!expected || expected->fit().fits()) return expected;
  Prospect best = *expected;
  best.load = cutter_.least_load(starting_point(), model_.ignitions_to_start(best.first_tick),
                                 overflows_in(best.first_tick), model_.newest());
  if (!best.load) return std::nullopt;
  // Until somebody has stepped a tile, the room that the workers keep for messages is a guess too.
  if (!context_.roll.message_share() && !overflow_) {
    for (WorkerCapacity& worker : best.capacities)
      worker.capacity_bytes = MemoryBudget::capacity_without_messages(worker.capacity_bytes, kUsualMessageShare);
  }
  return best.fit().fits() ? best : expected;
}

std::optional<bool> Recovery::next_tick_may_fit() const {
  const std::optional<Prospect> next = size_up_last_resort();
  return next ? std::optional(next->fit().fits()) : std::nullopt;
}

/// After an overflow only part of the load is known: the workers that overflowed have told of theirs, for one tick. So
/// this asks for a wide margin, and keeps to its number for as long as that may be enough.
u32 Recovery::workers_to_ask_for(const MemoryFit& fit) {
  if (!overflow_) return fit.workers_needed();
  if (workers_advised_ < fit.workers_needed(1)) workers_advised_ = fit.workers_needed(MemoryFit::kCrowded);
  return workers_advised_;
}

bool Recovery::propose(Instant now, Entry& entry) {
  // What the next generation owes depends on the impasse, so that goes first.
  if (impasse_.tick < context_.books().impasse.tick) return false;
  if (cause_.empty() || now < next_attempt_ || !muster(now)) return false;
  std::optional<Prospect> prospect = size_up_best();
  if (prospect && !prospect->fit().fits()) prospect = size_up_last_resort();
  if (!prospect) {
    const std::string wait = model_.describe_wait();
    obstacle_ = {wait.empty() ? kCuttingTable : wait};
    return false;
  }
  Prospect& next = *prospect;
  if (!next.fit().fits()) {
    obstacle_ = {describe_shortage(workers_to_ask_for(next.fit()), next.capacities.size()), true};
    next_attempt_ = now + kBeatEvery;
    return false;
  }
  if (overflow_) share_headroom(next.fit(), next.capacities);
  const std::shared_ptr<const Table> table = cutter_.table(next.load, next.roster, next.capacities);
  if (!table) {
    obstacle_ = {kCuttingTable};
    return false;
  }

  const Schedule& schedule = context_.schedule();
  if (chunk_lost_) entry.books.emplace_back(Previous::restored);
  // Each tick that a lost entry may have sealed may have had an epoch, and clients may have seen its number.
  const Tick doubtful_ticks = std::max<Tick>(context_.inherited_ceiling - schedule.horizon(), 0);
  if (doubtful_ticks > 0) entry.books.emplace_back(Replay{context_.must_reach()});
  const Epoch used{(context_.begun() ? raw(schedule.newest().epoch) : 0) + u64(doubtful_ticks)};
  entry.schedule.emplace_back(Restart{.generation = successor(schedule.generation()),
                                      .epoch = successor(used),
                                      .first_tick = next.first_tick,
                                      .table = *table,
                                      .roster = std::move(next.roster)});
  load_of_cut_ = std::move(next.load);
  return true;
}

}  // namespace tickgrid
