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

Tick ticks_in(Duration span, Duration tick) { return (span + tick) / (tick + 1ns); }

}  // namespace

Sealer::Sealer(const LeaderContext& context, const Publisher& publisher, LeaderModel& model, Instant now)
    : context_(context),
      publisher_(publisher),
      model_(model),
      balancer_(context.scenario.kernel->schema().reach),
      surveyed_(context.schedule().generation_first_tick()),
      next_repartition_(now + context.options.repartition_every) {
  balancer_.assume(saved_load(context.books().saved));
}

void Sealer::restart(std::span<const RangeLoad> load) {
  balancer_ = Balancer(context_.scenario.kernel->schema().reach);
  balancer_.assume(load);
  surveys_.clear();
  surveyed_ = context_.schedule().generation_first_tick();
  surveys_seen_ = 0;
  workers_needed_ = 0;
}

void Sealer::observe(Instant now, const Published& published) {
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
    balancer_.observe(survey);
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
  Tick horizon = schedule.horizon();
  const Tick wanted = std::min(limit, publisher_.tick() + 1 + lead());
  if (horizon >= wanted || !context_.hears_whole_roster()) return horizon;
  if (schedule.awaits_commit()) {
    if (!cutover_prepared()) return horizon;
    context_.effects.debug("cutover_committing", fmt::format("epoch {}", raw(schedule.newest().epoch)));
  }
  if (context_.options.repartition_every > Duration{} && now >= next_repartition_) {
    next_repartition_ = now + context_.options.repartition_every;
    request_repartition();
  }

  Layout layout = schedule.newest();
  while (horizon < wanted) {
    // The tick after the last is sealed only so that the last may run.
    if (horizon == context_.last_tick()) return horizon + 1;
    const std::optional<std::vector<RangeLoad>> ignitions = model_.ignitions_to_seal(horizon + 1);
    if (!ignitions) break;
    std::optional<Cutover> cutover = plan(layout, horizon + 1, *ignitions);
    if (workers_needed_ > 0) break;
    ++horizon;
    if (!cutover) continue;
    layout = layout.after(*cutover);
    entry.schedule.emplace_back(*cutover);
    if (cutover->pauses) break;
  }
  return horizon;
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
    if (follows && context_.can_hold_inputs(beat) && !beat.leaving && !context_.quarantine.is_evicted(beat.member) &&
        beat.phase == WorkerBeat::Phase::idle && !has_id(layout) &&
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

std::optional<Cutover> Sealer::plan(const Layout& layout, Tick tick, std::span<const RangeLoad> ignitions) {
  std::vector<WorkerCapacity> capacities = capacities_for(*layout.roster);
  const std::size_t worth = demand_.workers_worth_using(balancer_.expected_load(tick, ignitions), capacities);
  demand_.review(*layout.roster, surveys_seen_ > 0 && !is_short_of_room() ? worth : SIZE_MAX);
  Cutover cutover{.epoch = successor(layout.epoch), .first_tick = tick, .joining = joiners(layout, capacities, worth)};
  if (!cutover.joining.empty()) capacities = capacities_for(*layout.after(cutover).roster);
  const Situation situation{.tick = tick,
                            .table = layout.table,
                            .workers = capacities,
                            .ignitions = ignitions,
                            .budget_ns = u64(context_.options.period.count()),
                            .sliced = context_.options.cutover == CutoverMode::slices,
                            .balance = context_.options.balance,
                            .shipping_ns = u64(budgets_.shipping_time().count())};
  // A drain waits while the others have no room for its tiles.
  MemoryFit fit = balancer_.memory_fit(situation);
  if (!fit.fits() || total_capacity_bytes(capacities) == 0) {
    for (WorkerCapacity& worker : capacities) worker.leaving = false;
    fit = balancer_.memory_fit(situation);
  }
  // Forecasts waver, so without newcomers it takes a margin to go on.
  room_found_ = fit.fits() && (!cutover.joining.empty() || fit.fullness() <= 0.9);
  crowded_ = fit.is_crowded();
  filling_ = fit.fullness() > 0.25;
  if (!fit.fits()) workers_needed_ = fit.workers_needed();
  if (workers_needed_ > 0) return std::nullopt;

  cutover.moves = balancer_.plan(situation);
  cutover.pauses = !situation.sliced && !cutover.moves.empty();
  std::optional<Table> next;
  for (const WorkerCapacity& worker : capacities) {
    if (!worker.leaving) continue;
    if (!next) next = layout.table.after(cutover.moves);
    if (next->ranges_of(worker.id).empty()) cutover.leaving.push_back(worker.id);
  }
  if (cutover.moves.empty() && cutover.joining.empty() && cutover.leaving.empty()) return std::nullopt;
  return cutover;
}

}  // namespace tickgrid
