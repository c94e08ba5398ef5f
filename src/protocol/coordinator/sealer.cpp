#include "protocol/coordinator/sealer.hpp"

#include <fmt/format.h>

namespace tickgrid {
namespace {

/// A paced run is sealed this far ahead, so that an election in etcd makes no tick late. It also delays inputs and
/// moves.
constexpr Duration kPacedLead = 500ms;
/// An unpaced run loses nothing but a moment if etcd stalls, and gains from moves that come sooner.
constexpr Duration kUnpacedLead = 80ms;
constexpr Tick kLeastLead = 4;
constexpr Tick kMostLead = 64;

constexpr Duration kSurveyEvery = 40ms;
/// Beyond this many workers, profiles are asked for half as often.
constexpr std::size_t kFewWorkers = 64;

/// A run that is expected to outgrow its workers waits this long for more, and then goes on for as far as it really
/// fits.
constexpr Duration kWaitForWorkers = 10s;

Tick ticks_in(Duration span, Duration tick) { return (span + tick) / (tick + 1ns); }

}  // namespace

Sealer::Sealer(const LeaderContext& context, const Publisher& publisher, LeaderModel& model, Instant now)
    : context_(context),
      publisher_(publisher),
      model_(model),
      next_repartition_(now + context.options.repartition_every) {
  restart(std::make_shared<const std::vector<RangeLoad>>(saved_load(context.books().saved)));
}

void Sealer::restart(std::shared_ptr<const std::vector<RangeLoad>> load) {
  const Schedule& schedule = context_.schedule();
  balancer_.emplace(context_.effects, context_.scenario.kernel->schema().reach, std::move(load));
  horizon_ = schedule.horizon();
  if (context_.begun()) layout_ = schedule.newest();
  workers_.clear();
  awaits_plan_ = false;
  surveys_.clear();
  surveyed_ = schedule.generation_first_tick();
  surveys_seen_ = 0;
  workers_needed_ = 0;
  short_since_.reset();
  tried_tick_.reset();
  if (owes_repartition_) request_repartition();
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
  budgets_.observe(published.workers, context_.options.period);
}

void Sealer::observe(ProfileReport report) {
  const Schedule& schedule = context_.schedule();
  if (report.generation != schedule.generation() || report.tick <= surveyed_) return;
  if (report.tick < schedule.layouts().front().first_tick || report.tick > schedule.horizon()) return;
  LoadSample& survey = surveys_[report.tick];
  if (std::ranges::count(survey.profiles, report.profile.worker, &Profile::worker) > 0) return;
  survey.tick = report.tick;
  survey.profiles.push_back(std::move(report.profile));
  if (survey.profiles.size() == schedule.layout_at(report.tick).roster->size()) {
    std::ranges::sort(survey.profiles, {}, &Profile::worker);
    balancer_->observe(std::move(survey));
    plan_if_due();
    surveyed_ = report.tick;
    ++surveys_seen_;
  }
  surveys_.erase(surveys_.begin(), surveys_.upper_bound(std::max(surveyed_, report.tick - 2 * kMostLead)));
}

/// An overflow that is sealed before it is foreseen costs a rollback. So an unpaced run takes short steps, and looks
/// often, while memory is filling or it has not yet seen how fast the grid grows.
bool Sealer::is_wary() const {
  const bool unpaced = context_.options.period == Duration{} || publisher_.ticks_to_replay() > 0;
  return unpaced && (filling_ || surveys_seen_ < 2);
}

Tick Sealer::lead() const {
  const auto lead_for = [](Duration span, Duration tick) {
    return std::clamp(ticks_in(span, tick), kLeastLead, kMostLead);
  };
  const Tick unpaced = is_wary() ? kLeastLead : lead_for(kUnpacedLead, publisher_.interval());
  if (context_.options.period == Duration{}) return unpaced;
  // A replay is unpaced, but its longer lead must not reach into the new ticks, where it would delay inputs.
  return std::max(lead_for(kPacedLead, context_.options.period), std::min(unpaced, publisher_.ticks_to_replay()));
}

Tick Sealer::survey_every() const {
  // A power of two, so that workers which have not all heard of a change still meet on most surveys.
  const u64 least = context_.roll.workers().size() > kFewWorkers ? 4 : 2;
  if (is_wary()) return Tick(least);
  return Tick(std::clamp<u64>(std::bit_ceil(u64(ticks_in(kSurveyEvery, publisher_.interval()))), least, 16));
}

Tick Sealer::extend(Instant now, Tick limit, Entry& entry) {
  const Schedule& schedule = context_.schedule();
  ensure(horizon_ == schedule.horizon(), "a seal was drafted, but is not in the log");
  const Tick wanted = std::min(limit, publisher_.tick() + 1 + lead());
  awaits_plan_ = false;
  if (horizon_ >= wanted || !context_.hears_whole_roster()) return horizon_;
  if (schedule.awaits_commit()) {
    if (!cutover_prepared()) return horizon_;
    context_.effects.debug("cutover_committing", fmt::format("epoch {}", raw(schedule.newest().epoch)));
  }
  if (context_.options.repartition_every > Duration{} && now >= next_repartition_) {
    next_repartition_ = now + context_.options.repartition_every;
    balancer_->request_repartition();
  }
  if (workers_.empty()) workers_ = capacities_for(*layout_.roster);
  seal_through(now, wanted, entry);

  // The next entry will probably seal as many ticks as this one, so their ignitions are planned meanwhile.
  const Tick next_wanted = workers_needed_ > 0 ? horizon_ : wanted + (horizon_ - schedule.horizon());
  for (Tick tick = horizon_ + 1; tick <= next_wanted; ++tick) {
    if (auto tiles = model_.ignitions_ahead(tick)) balancer_->expect(tick, std::move(tiles));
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
    std::shared_ptr<const IgnitedTiles> tiles = model_.ignitions_to_seal(tick);
    if (!tiles) return;
    balancer_->expect(tick, std::move(tiles));

    // Whether the grid fits can only be said once the forecast has the new tiles.
    awaits_plan_ = !is_small(balancer_->uncounted_bytes(tick), tick);
    if (awaits_plan_) return;
    std::vector<Member> joining = choose_workers(tick);
    check_memory(now, tick, !joining.empty());
    awaits_plan_ = workers_needed_ == 0 && should_await_plan(tick, wanted);
    if (awaits_plan_ || workers_needed_ > 0) return;

    const std::optional<Cutover> cutover = next_cutover(std::move(joining));
    horizon_ = tick;
    if (!cutover) continue;
    if (!repartitioned_at_ && std::ranges::count(cutover->moves, MoveReason::requested, &Move::reason) > 0)
      repartitioned_at_ = tick;
    layout_ = layout_.after(*cutover);
    entry.schedule.emplace_back(*cutover);
    if (cutover->pauses) return;
  }
}

/// Most plans take a few milliseconds, and a tick that is sealed without one has its moves a whole entry later. So a
/// seal is put off for a small part of the lead. After that, sealing goes on with the current plan, unless a worker
/// could then run out of memory.
bool Sealer::should_await_plan(Tick tick, Tick wanted) const {
  if (!is_small(balancer_->unplanned_bytes(tick, workers_), tick)) return true;
  const bool is_outdated = balancer_->lacks_sample() || !balancer_->plan().is_for(workers_);
  const bool is_overdue = wanted - context_.schedule().horizon() > lead() / 4;
  return is_outdated && (is_wary() || !is_overdue);
}

Situation Sealer::situation() const {
  return {.tick = horizon_ + 1,
          .table = layout_.table,
          .workers = workers_,
          .policy = {.budget_ns = u64(context_.options.period.count()),
                     .sliced = context_.options.cutover == CutoverMode::slices,
                     .balance = context_.options.balance,
                     .shipping_ns = u64(budgets_.shipping_time().count())}};
}

void Sealer::plan_if_due() {
  if (!workers_.empty()) balancer_->plan_if_due(situation());
}

bool Sealer::cutover_prepared() const {
  return std::ranges::all_of(*context_.schedule().newest().roster, [&](const Member& member) {
    const WorkerBeat* beat = context_.current_beat(member);
    return beat != nullptr && beat->whole_tick >= context_.rest_tick();
  });
}

/// As many as the grid is worth of the spare workers that have shown that they can hear the leader.
std::vector<Member> Sealer::joiners(const Layout& layout, std::span<const WorkerCapacity> capacities,
                                    std::size_t worth) const {
  const std::size_t staying = std::ranges::count(capacities, false, &WorkerCapacity::leaving);
  const bool short_of_room = is_short_of_room();
  if (worth <= staying && !short_of_room) return {};

  std::vector<Member> members;
  for (const auto& [id, heard] : context_.roll.workers()) {
    const WorkerBeat& beat = heard.beat;
    const bool follows = beat.term == context_.log.term() && beat.generation == context_.schedule().generation();
    const auto has_id = [id = id](const Layout& each) { return find_member(*each.roster, id) != nullptr; };
    if (follows && (beat.links_ready || short_of_room) && context_.can_hold_inputs(beat) && !beat.leaving &&
        !context_.quarantine.is_evicted(beat.member) && beat.phase == WorkerBeat::Phase::idle && !has_id(layout) &&
        std::ranges::none_of(context_.schedule().layouts(), has_id)) {
      members.push_back(beat.member);
    }
  }
  return short_of_room ? members : choose_spares(members, *layout.roster, worth - staying);
}

std::vector<WorkerCapacity> Sealer::capacities_for(const Roster& roster) const {
  std::vector<WorkerCapacity> capacities = capacities_of(roster, context_.roll);
  for (WorkerCapacity& worker : capacities) {
    worker.slice_bytes = budgets_.of(worker);
    worker.leaving |= demand_.is_surplus(worker.id);
    context_.quarantine.restrict(*find_member(roster, worker.id), worker);
  }
  return capacities;
}

/// Sets `workers_`, and returns those of them that have yet to join.
std::vector<Member> Sealer::choose_workers(Tick tick) {
  const MovePlan& plan = balancer_->plan();
  workers_ = capacities_for(*layout_.roster);
  const std::size_t worth = demand_.workers_worth_using(plan.expected_load(tick), workers_);
  const std::size_t helpful = demand_.workers_that_help(plan.expected_load(tick), workers_);
  demand_.review(*layout_.roster, plan.measured() && !is_short_of_room() ? helpful : SIZE_MAX);
  const Cutover cutover{
      .epoch = successor(layout_.epoch), .first_tick = tick, .joining = joiners(layout_, workers_, worth)};
  if (!cutover.joining.empty()) workers_ = capacities_for(*layout_.after(cutover).roster);
  return cutover.joining;
}

/// Whether so many new tiles would neither slow a worker much nor overflow it, even if all fell to that one.
bool Sealer::is_small(u64 ignited_bytes, Tick tick) const {
  if (ignited_bytes == 0) return true;
  u64 bytes_each = balancer_->plan().expected_load(tick).bytes / layout_.roster->size();
  for (const WorkerCapacity& worker : workers_) bytes_each = std::min(bytes_each, worker.capacity_bytes);
  return double(ignited_bytes) <= (1 - kMostFill) * double(bytes_each);
}

void Sealer::check_memory(Instant now, Tick tick, bool has_joiners) {
  // A drain waits while the others have no room for its tiles.
  MemoryFit fit = balancer_->plan().memory_fit(tick, workers_);
  if (!fit.fits() || total_capacity_bytes(workers_) == 0) {
    const auto cannot_save = [&](WorkerId id) {
      const Member* member = find_member(*layout_.roster, id);
      return member != nullptr && context_.quarantine.is_unable_to_save(*member);
    };
    ration_leaving(workers_, cannot_save, [&] { return balancer_->plan().memory_fit(tick, workers_).fits(); });
    fit = balancer_->plan().memory_fit(tick, workers_);
  }
  // Forecasts waver, so without newcomers it takes a margin to go on.
  room_found_ = fit.fits() && (has_joiners || fit.fullness() <= 0.9);
  crowded_ = fit.is_crowded();
  filling_ = fit.fullness() > 0.25;
  if (!fit.fits() && tick != tried_tick_) workers_needed_ = fit.workers_needed();
  // Newcomers get their share in a new generation, since the full workers have no room to step a tick that ships it.
  if (tick == tried_tick_ && has_joiners) {
    workers_needed_ = u32(workers_.size());
    room_found_ = true;
  }
  if (!fit.fits() && !short_since_) short_since_ = now;
  if (!room_found_ || workers_needed_ > 0) return;
  short_since_.reset();
  tried_tick_.reset();
}

std::optional<Cutover> Sealer::next_cutover(std::vector<Member> joining) {
  const Situation next = situation();
  Cutover cutover{.epoch = successor(layout_.epoch),
                  .first_tick = next.tick,
                  .moves = balancer_->take_moves(next),
                  .joining = std::move(joining)};
  cutover.pauses = !next.policy.sliced && !cutover.moves.empty();
  std::optional<Table> table;
  for (const WorkerCapacity& worker : workers_) {
    if (!worker.leaving) continue;
    if (!table) table = layout_.table.after(cutover.moves);
    if (table->ranges_of(worker.id).empty()) cutover.leaving.push_back(worker.id);
  }
  if (cutover.moves.empty() && cutover.joining.empty() && cutover.leaving.empty()) return std::nullopt;
  return cutover;
}

}  // namespace tickgrid
