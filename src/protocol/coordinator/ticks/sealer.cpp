#include "protocol/coordinator/ticks/sealer.hpp"

#include <fmt/format.h>

#include <ranges>

#include "protocol/coordinator/recovery/pairing.hpp"
#include "protocol/coordinator/ticks/starved.hpp"
#include "protocol/memory/margins.hpp"
#include "protocol/routing/router.hpp"
#include "protocol/timing/leader.hpp"

namespace tickgrid::protocol {
namespace {

/// For each thread. In a large cluster every tick waits for the slowest of dozens of shipments, whose ends share their
/// cores with the network. See journal/router.md.
constexpr u64 kMostRoutedSliceBytes = 384 * KiB;
/// A shard that has lost a replica may ship so many such slices, to as many others, since it is unprotected until it is
/// empty. See journal/two-replicas-at-full-size.md.
constexpr u64 kSlicesOfUnprotected = 3;
/// An overloaded pair enlarges its slices by a quarter as much as a single worker would, since a replica's link must
/// keep the room to cover for its partner.
constexpr u64 kUrgencyDivisorOfPairs = 4;
/// The lookahead of an unpaced run is short, because a stall of etcd only pauses it briefly, and moves take effect
/// sooner.
constexpr Duration kUnpacedLookahead = 80ms;
constexpr int kEntriesInUnpacedLookahead = 2;
constexpr Tick kLeastLookaheadTicks = 4;
/// Slow ticks shorten a paced run's lookahead no further (journal/bugs/bug-full-links-starve-the-saving.md).
constexpr Tick kLeastShortenedLookaheadTicks = 5;
constexpr Tick kMostLookaheadTicks = 64;
/// Enough to outlast a takeover with a period of 10 ms.
constexpr Tick kMostPacedLookaheadTicks = kCautiousTakeover.lookahead / 10ms;

constexpr Duration kSampleEvery = 40ms;
/// Beyond this many workers, profiles are asked for half as often.
constexpr std::size_t kFewWorkers = 64;

/// A run that is expected to outgrow its workers waits this long for more, and then goes on for as far as it really
/// fits.
constexpr Duration kWaitForWorkers = 10s;

Tick ticks_in(Duration span, Duration tick) { return (span + tick) / (tick + 1ns); }

Roster one_of_each(const ReplicaSets& shards) {
  Roster members;
  for (const ReplicaSet& shard : shards) members.push_back(*shard.members.front());
  std::ranges::sort(members, {}, &Member::id);
  return members;
}

}  // namespace

Sealer::Sealer(const LeaderContext& context, const Publisher& publisher, LeaderModel& model, Protection& protection,
               Instant now)
    : context_(context),
      publisher_(publisher),
      model_(model),
      protection_(protection),
      next_repartition_(now + context.options.repartition_every) {
  restart(std::make_shared<const std::vector<RangeLoad>>(saved_load(context.metadata().saved)), false);
  owes_repartition_ = context.metadata().owes_repartition;
  if (!owes_repartition_) return;
  // An earlier leader may have sealed the move already.
  const ScheduleImage schedule = context.schedule().image();
  for (const Cutover& cutover : schedule.cutovers) {
    if (cutover.first_tick > context.schedule().recorded()) note_requested_moves(cutover);
  }
  if (!repartitioned_at_) request_repartition();
}

void Sealer::note_requested_moves(const Cutover& cutover) {
  if (!repartitioned_at_ &&
      std::ranges::count(cutover.moves, partition::MoveReason::requested, &partition::Move::reason) > 0)
    repartitioned_at_ = cutover.first_tick;
}

void Sealer::restart(std::shared_ptr<const std::vector<RangeLoad>> load, bool has_barrier) {
  has_barrier_ = has_barrier;
  const Schedule& schedule = context_.schedule();
  samples_.emplace(schedule.generation_first_tick(), load);
  balancer_.emplace(context_.effects, context_.scenario.kernel->schema().reach, std::move(load));
  horizon_ = schedule.horizon();
  if (context_.begun()) layout_ = schedule.newest();
  workers_.clear();
  awaits_plan_ = false;
  workers_needed_ = 0;
  short_since_.reset();
  tried_tick_.reset();
  if (owes_repartition_) request_repartition();
}

void Sealer::note_rebuild() {
  const auto load = std::make_shared<std::vector<RangeLoad>>(known_load().begin(), known_load().end());
  std::ranges::sort(*load, {}, &RangeLoad::range);
  restart(load, has_barrier_);
  samples_.emplace(horizon_, load);
}

void Sealer::request_repartition() {
  owes_repartition_ = true;
  repartitioned_at_.reset();
  balancer_->request_repartition();
  plan_if_due();
}

bool Sealer::doubts_forecast(Instant now) const {
  return workers_needed_ > 0 && short_since_ && now >= *short_since_ + kWaitForWorkers;
}

void Sealer::try_next_tick() {
  tried_tick_ = horizon_ + 1;
  workers_needed_ = 0;
}

void Sealer::handle(const JobDone& done) {
  balancer_->handle(done, horizon_ + 1, layout_.table);
  plan_if_due();
}

void Sealer::observe(Instant now, const Published& published) {
  if (repartitioned_at_ && published.record.tick >= *repartitioned_at_) owes_repartition_ = false;
  demand_.observe(now, published.workers);
  budgets_.observe(published.all_reports(), context_.options.period);
  take_sample(now);
}

void Sealer::observe(Instant now, ProfileReport report) {
  samples_->add(now, context_.schedule(), std::move(report));
  take_sample(now);
}

void Sealer::take_sample(Instant now) {
  std::optional<partition::LoadSample> sample = samples_->take(now, publisher_.whole());
  if (!sample) return;
  context_.effects.debug("sampled", fmt::format("tick {}", sample->tick));
  budgets_.add_link_time(*sample, workers_);
  balancer_->observe(*std::move(sample));
  plan_if_due();
}

/// An overflow that is sealed before it is foreseen costs a rollback. So an unpaced run seals few ticks ahead, and
/// samples the load often, while memory is filling or it has not yet seen how fast the grid grows.
bool Sealer::is_cautious() const { return is_unpaced() && (filling_ || samples_->taken() < 2); }

bool Sealer::is_unpaced() const { return context_.options.period == Duration{} || publisher_.ticks_to_catch_up() > 0; }

Duration Sealer::lookahead() const {
  const CoordinatorOptions& options = context_.options;
  return std::max(takeover_timing(options.replicas, options.period).lookahead, options.lead);
}

Tick Sealer::lookahead_ticks() const {
  const Tick unpaced = is_cautious() ? kLeastLookaheadTicks
                                     : std::clamp(ticks_in(kUnpacedLookahead, publisher_.interval()),
                                                  kLeastLookaheadTicks, kMostLookaheadTicks);
  const Duration period = context_.options.period;
  if (period == Duration{}) return unpaced;
  // While ticks are very slow, fewer sealed ticks are enough to outlast a takeover, and the moves that would speed them
  // up then take effect sooner.
  const Duration tick = publisher_.interval() > period * 3 / 2 ? publisher_.interval() : period;
  const Tick least = std::min(kLeastShortenedLookaheadTicks, ticks_in(lookahead(), period) + 1);
  // A replay is unpaced, but its longer lookahead must not reach into the new ticks, where it would delay inputs.
  return std::max({least, std::min(ticks_in(lookahead(), tick), kMostPacedLookaheadTicks),
                   std::min(unpaced, publisher_.ticks_to_catch_up())});
}

Tick Sealer::timely_horizon(Instant now, Duration later) const {
  return publisher_.horizon_within(now, lookahead() + kUsualPeriod + later);
}

Tick Sealer::sample_every() const {
  // A power of two, so that workers which have not all heard of a change still sample the same ticks most of the time.
  const u64 least = context_.detector.workers().size() > kFewWorkers ? 4 : 2;
  if (is_cautious()) return Tick(least);
  return Tick(std::clamp<u64>(std::bit_ceil(u64(ticks_in(kSampleEvery, publisher_.interval()))), least, 16));
}

Duration Sealer::draft_every() const {
  if (context_.options.period > Duration{} || is_cautious()) return kDraftEvery;
  const Duration ahead = std::min(lookahead_ticks() * publisher_.interval(), kUnpacedLookahead);
  return std::max(ahead / kEntriesInUnpacedLookahead, kDraftEvery);
}

Tick Sealer::extend(Instant now, Tick limit, Entry& entry) {
  const Schedule& schedule = context_.schedule();
  ensure(horizon_ == schedule.horizon(), "a seal was drafted, but is not in the log");
  // Replicas may have been dropped from the layout since the last entry.
  layout_ = schedule.newest();
  // With no clock to hold them back, the faster replicas would leave their partners ever further behind.
  const Tick reached = is_unpaced() ? publisher_.recorded() : publisher_.tick();
  const Tick wanted = std::min({limit, reached + 1 + lookahead_ticks(), timely_horizon(now)});
  awaits_plan_ = false;
  if (horizon_ >= wanted || !context_.hears_every_shard()) return horizon_;
  if (schedule.awaits_commit()) {
    if (!cutover_prepared()) return horizon_;
    context_.effects.debug("cutover_committing", fmt::format("epoch {}", raw(schedule.newest().epoch)));
  }
  if (context_.options.repartition_every > Duration{} && now >= next_repartition_) {
    next_repartition_ = now + context_.options.repartition_every;
    balancer_->request_repartition();
  }
  if (workers_.empty()) workers_ = capacities_for(layout_);
  seal_through(now, wanted, entry);

  // The next entry will probably seal as many ticks as this one, so their activations are planned meanwhile.
  const Tick next_wanted = workers_needed_ > 0 ? horizon_ : wanted + (horizon_ - schedule.horizon());
  for (Tick tick = horizon_ + 1; tick <= next_wanted; ++tick) {
    if (auto tiles = model_.activations_ahead(tick)) balancer_->expect(tick, std::move(tiles));
  }
  plan_if_due();
  return horizon_;
}

void Sealer::seal_through(Instant now, Tick wanted, Entry& entry) {
  while (horizon_ < wanted) {
    const Tick tick = horizon_ + 1;
    // The tick after the last is sealed only so that the last may run.
    if (tick > context_.last_tick()) {
      horizon_ = tick;
      return;
    }
    std::shared_ptr<const ActivatedTiles> tiles = model_.activations_to_seal(tick);
    if (!tiles) return;
    balancer_->expect(tick, std::move(tiles));

    // Whether the grid fits can only be said once the forecast has the new tiles.
    awaits_plan_ = !is_small(balancer_->uncounted_bytes(tick), tick);
    if (awaits_plan_) return;
    Roster joining = choose_workers(now, tick);
    // A run that was short of memory has no witnessed seal limit to go on with, so it resumes in a later entry.
    const bool was_short = workers_needed_ > 0;
    const bool has_room = check_memory(now, tick, !joining.empty());
    if (!has_room || was_short || workers_needed_ > 0) return;
    awaits_plan_ = should_await_plan(now, tick, wanted);
    if (awaits_plan_) return;

    const std::optional<Cutover> cutover = next_cutover(std::move(joining));
    horizon_ = tick;
    if (!cutover) continue;
    note_requested_moves(*cutover);
    layout_ = layout_.after(*cutover);
    entry.schedule.emplace_back(*cutover);
    if (cutover->pauses) return;
  }
}

/// Most plans take a few milliseconds, and a tick that is sealed without one has its moves a whole entry later. So a
/// seal is put off for a small part of the lookahead. After that, sealing goes on with the current plan, unless a
/// worker could then run out of memory.
bool Sealer::should_await_plan(Instant now, Tick tick, Tick wanted) const {
  if (!is_small(balancer_->unplanned_bytes(tick, workers_), tick)) return true;
  const bool is_outdated = balancer_->lacks_sample() || !balancer_->plan().is_for(workers_);
  const Tick sealed = context_.schedule().horizon();
  const bool is_overdue = wanted - sealed > lookahead_ticks() / 4 && timely_horizon(now, -lookahead() / 4) > sealed;
  return is_outdated && (is_cautious() || !is_overdue);
}

partition::Situation Sealer::situation() const {
  const u64 urgency_divisor = protection_.wants_pairs() ? kUrgencyDivisorOfPairs : 1;
  return {.tick = horizon_ + 1,
          .table = layout_.table,
          .workers = workers_,
          .policy = {.budget_ns = u64(context_.options.period.count()),
                     .sliced = context_.options.cutover == CutoverMode::slices,
                     .balance = context_.options.balance,
                     .shipping_ns = u64(budgets_.shipping_time().count()) * urgency_divisor}};
}

void Sealer::plan_if_due() {
  if (!workers_.empty()) balancer_->plan_if_due(situation());
}

bool Sealer::cutover_prepared() const {
  const auto is_prepared = [&](const Member* replica) {
    const WorkerHeartbeat* heartbeat = context_.current_heartbeat(*replica);
    return heartbeat != nullptr && heartbeat->whole_tick >= context_.rest_tick();
  };
  return std::ranges::all_of(*context_.schedule().newest().shards,
                             [&](const ReplicaSet& shard) { return std::ranges::any_of(shard.members, is_prepared); });
}

/// The spare workers that have shown that they can hear the leader, and whose hosts let them run.
Roster Sealer::idle_spares() const {
  const std::vector<const Roster*> rosters = context_.schedule().rosters();
  Roster members;
  for (const auto& [id, heard] : context_.detector.workers()) {
    const WorkerHeartbeat& heartbeat = heard.heartbeat;
    const bool follows =
        heartbeat.term == context_.log.term() && heartbeat.generation == context_.schedule().generation();
    const auto has_id = [id = id](const Roster* roster) { return find_member(*roster, id) != nullptr; };
    if (heartbeat.phase == WorkerHeartbeat::Phase::idle && follows && (heartbeat.links_ready || is_short_of_memory()) &&
        context_.can_hold_inputs(heartbeat) && !heartbeat.leaving &&
        context_.detector.was_heard_lately(heartbeat.member) && context_.quarantine.may_take_tiles(heartbeat.member) &&
        !has_id(layout_.roster.get()) && std::ranges::none_of(rosters, has_id)) {
      members.push_back(heartbeat.member);
    }
  }
  const CoordinatorOptions& options = context_.options;
  // An unpaced run has work for every core, and a partner covers for a replica that stalls.
  const bool may_choose = options.period > Duration{} && options.replicas == 1 && !options.use_all_workers;
  if (members.empty() || !may_choose || is_short_of_memory()) return members;
  std::vector<const WorkerHeartbeat*> all;
  for (const auto& [id, heard] : context_.detector.workers()) all.push_back(&heard.heartbeat);
  const std::set<WorkerId> starved = starved_workers(all, demand_.workers_kept_busy({}, workers_));
  std::erase_if(members, [&](const Member& spare) { return starved.contains(spare.id); });
  return members;
}

/// Adds as many new shards as the load can use. If pairs are wanted, the unprotected shards do not count.
Roster Sealer::choose_joiners(const Roster& spares, std::size_t worth) const {
  if (spares.empty()) return {};
  const bool in_pairs = protection_.wants_pairs();
  std::size_t staying = 0;
  for (const partition::WorkerCapacity& shard : workers_)
    staying += !shard.leaving && (!in_pairs || layout_.replicas_of(shard.id).is_pair()) ? 1 : 0;
  const std::size_t count = is_short_of_memory() ? SIZE_MAX : worth - std::min(worth, staying);
  ShardIds ids;
  ids.reserve(*layout_.roster);
  for (const Roster* roster : context_.schedule().rosters()) ids.reserve(*roster);
  const Epoch epoch = successor(layout_.epoch);
  if (in_pairs) return make_pairs(spares, count, epoch, std::move(ids));
  const std::size_t whole = round_up_to_group(spares, *layout_.roster, count, context_.options.ids_per_machine);
  return make_singles(choose_spares(spares, *layout_.roster, whole), epoch, std::move(ids));
}

std::vector<partition::WorkerCapacity> Sealer::capacities_for(const Layout& layout) const {
  const bool is_routed = context_.options.router != nullptr && context_.options.router->is_routing();
  std::vector<partition::WorkerCapacity> capacities = capacities_of(*layout.shards, context_.detector);
  for (partition::WorkerCapacity& shard : capacities) {
    const auto& replicas = layout.replicas_of(shard.id).members;
    const u64 slices =
        budgets_.stretch() * (replicas.size() == 1 && protection_.wants_pairs() ? kSlicesOfUnprotected : 1);
    for (const Member* replica : replicas) {
      const WorkerHeartbeat* heard = context_.detector.heartbeat_of(*replica);
      const u64 free_bytes =
          heard != nullptr ? heard->capacity_bytes - std::min(heard->tile_bytes, heard->capacity_bytes) : 0;
      shard.slice_bytes = std::min(shard.slice_bytes, budgets_.of(*replica, free_bytes));
      if (is_routed) shard.slice_bytes = std::min(shard.slice_bytes, slices * kMostRoutedSliceBytes * replica->threads);
      shard.leaving |= demand_.is_surplus(replica->id);
    }
    apply_quarantine(context_.quarantine, layout.replicas_of(shard.id), shard);
  }
  return capacities;
}

/// Sets `workers_`, and returns the members of those shards that have yet to join.
Roster Sealer::choose_workers(Instant now, Tick tick) {
  const partition::MovePlan& plan = balancer_->plan();
  workers_ = capacities_for(layout_);
  const RangeLoad load = plan.expected_load(tick);
  const std::size_t worth = demand_.workers_worth_using(load, workers_);
  const std::size_t helpful = demand_.workers_that_help(load, workers_);
  demand_.review(one_of_each(*layout_.shards), plan.measured() && !is_short_of_memory() ? helpful : SIZE_MAX);

  std::vector<partition::WorkerCapacity> all = workers_;
  for (partition::WorkerCapacity& shard : all) shard.leaving = false;
  protection_.review(now, layout_,
                     {.by_time = plan.measured() ? demand_.workers_kept_busy(load, all) : 0,
                      .by_memory = plan.memory_fit(tick, all).fullness() * double(all.size())});

  const Cutover cutover{
      .epoch = successor(layout_.epoch), .first_tick = tick, .joining = choose_joiners(idle_spares(), worth)};
  const Layout next = cutover.joining.empty() ? layout_ : layout_.after(cutover);
  if (!cutover.joining.empty()) workers_ = capacities_for(next);
  protection_.drain_unpaired(*next.shards, workers_);
  return cutover.joining;
}

/// Whether so many new tiles would neither slow a worker much nor overflow it, even if all fell to that one.
bool Sealer::is_small(u64 activated_bytes, Tick tick) const {
  if (activated_bytes == 0) return true;
  u64 bytes_each = balancer_->plan().expected_load(tick).bytes / layout_.shards->size();
  for (const partition::WorkerCapacity& worker : workers_) bytes_each = std::min(bytes_each, worker.capacity_bytes);
  return double(activated_bytes) <= (1 - partition::kMostFill) * double(bytes_each);
}

bool Sealer::check_memory(Instant now, Tick tick, bool has_joiners) {
  // A drain waits while the others have no room for its tiles.
  partition::MemoryFit fit = balancer_->plan().memory_fit(tick, workers_);
  const bool drains_are_blocked = !fit.fits() || total_capacity_bytes(workers_) == 0;
  if (!has_joiners && (drains_are_blocked || workers_.size() == 1)) protection_.note_blocked_drains(*layout_.shards);
  if (drains_are_blocked) {
    const auto cannot_save = [&](ShardId id) {
      const ReplicaSet* shard = find_shard(*layout_.shards, id);
      const auto is_unable = [&](const Member* replica) { return context_.quarantine.is_unable_to_save(*replica); };
      return shard != nullptr && std::ranges::all_of(shard->members, is_unable);
    };
    ration_leaving(workers_, cannot_save, [&] { return balancer_->plan().memory_fit(tick, workers_).fits(); });
    fit = balancer_->plan().memory_fit(tick, workers_);
  }
  // Forecasts vary, so a halted run that has gained no workers resumes only with a margin.
  has_gained_memory_ = fit.fits() && (has_joiners || fit.fullness() <= kMostFullnessToResume);
  // It then needs no new generation, which would forget how fast the grid grows, and seal a whole lookahead blindly.
  if (has_gained_memory_ && !has_joiners) workers_needed_ = 0;
  crowded_ = is_crowded(fit);
  filling_ = fit.fullness() > kFillingFullness;
  const bool is_replay = tick <= context_.must_reach() + 1;
  const bool has_room = fit.fits() || has_barrier_ || tick == tried_tick_ || (is_replay && may_repeat(fit));
  // The ticks that are sealed may yet refute the trend, so the run halts only once it has seen them.
  const bool may_learn_more = publisher_.tick() < horizon_ - 1 || balancer_->lacks_sample();
  if (!has_room && !may_learn_more) workers_needed_ = fit.workers_needed(kAdvisedFullness);
  // Newcomers get their share in a new generation, since the full workers have no room to step a tick that ships it.
  if (tick == tried_tick_ && has_joiners) {
    workers_needed_ = u32(workers_.size());
    has_gained_memory_ = true;
  }
  if (!fit.fits() && !may_learn_more && !short_since_) short_since_ = now;
  if (has_gained_memory_ && workers_needed_ == 0) {
    short_since_.reset();
    tried_tick_.reset();
  }
  return has_room;
}

std::optional<Cutover> Sealer::next_cutover(std::vector<Member> joining) {
  const partition::Situation next = situation();
  Cutover cutover{.epoch = successor(layout_.epoch),
                  .first_tick = next.tick,
                  .moves = balancer_->take_moves(next),
                  .joining = std::move(joining)};
  cutover.pauses = !next.policy.sliced && !cutover.moves.empty();
  std::optional<partition::Table> table;
  for (const partition::WorkerCapacity& worker : workers_) {
    if (!worker.leaving) continue;
    if (!table) table = layout_.table.after(cutover.moves);
    if (table->ranges_of(worker.id).empty()) cutover.leaving.push_back(worker.id);
  }
  if (cutover.moves.empty() && cutover.joining.empty() && cutover.leaving.empty()) return std::nullopt;
  return cutover;
}

}  // namespace tickgrid::protocol
