#include "protocol/coordinator/ticks/publisher.hpp"

#include "protocol/tree.hpp"

namespace tickgrid::protocol {
namespace {

/// Clocks that merely drift differ by far less.
constexpr Duration kClockStoodStill = kUsualPeriod / 2;
constexpr Duration kMostOffWallClock = 500ms;

}  // namespace

void Publisher::restart(Instant now) {
  closed_ = false;
  assembler_.skip_through(context_.schedule().recorded(), context_.metadata().last_summary);
  unrecorded_.clear();
  published_at_ = whole_at_ = now;
  make_replay_due(now);
}

void Publisher::add(Instant now, Report report) {
  if (report.pace) adopt(now, *report.pace, now);
  assembler_.add(std::move(report));
}

std::optional<Published> Publisher::take_next(Instant now) {
  if (closed_) return std::nullopt;
  const Tick whole_before = whole();
  assembler_.note_whole(now);
  if (whole() > whole_before) whole_at_ = now;
  const Instant since = waits_since();
  std::optional<Published> published = assembler_.take_next(now, clock_);
  if (!published) return std::nullopt;
  published->term = context_.log.term();
  published_at_ = now;
  interval_ += (std::clamp<Duration>(now - since, 0ns, 4 * interval_ + 1ms) - interval_) / 8;
  step_ = {};
  for (const WorkerTick& worker : published->all_reports())
    step_ = std::min(std::max(step_, worker.busy), rest_in(context_.options.period));
  if (!clock_.running()) set_pace(now);
  keep_to_wall_clock(now);
  unrecorded_.push_back(published->record);
  return published;
}

Instant Publisher::end_of_rest(Instant began, Tick next, Duration lead) const {
  if (!clock_.running()) return began;
  return std::clamp(clock_.due(next) - lead - kUsualPeriod, began, began + longest_rest());
}

/// A run that is ahead of its wall clock waits for that, however long.
Duration Publisher::longest_rest() const {
  const Tick ahead = context_.options.since_first_due ? tick() - context_.tick_of_wall_clock() : -1;
  return rest_in(context_.options.period) + std::max<Tick>(ahead + 1, 0) * context_.options.period;
}

Instant Publisher::waits_since() const { return std::min(rests_until() + step_, published_at_ + longest_rest()); }

bool Publisher::awaits(WorkerId worker) const {
  const Layout& layout = context_.schedule().layout_at(whole() + 1);
  const Member* member = find_member(*layout.roster, worker);
  return member != nullptr &&
         std::ranges::count(top_of_tree(*layout.shards, context_.options.ids_per_machine), member->shard,
                            &ReplicaSet::shard) > 0 &&
         std::ranges::count(assembler_.missing_replicas(whole() + 1), worker, &Member::id) > 0;
}

void Publisher::record(Entry& entry, Tick limit) {
  record_through(entry, std::min({assembler_.agreed(), tick(), limit}));
}

void Publisher::record_through(Entry& entry, Tick last) {
  Records agreed;
  for (; recorded() < last; unrecorded_.pop_front()) agreed.records.push_back(unrecorded_.front());
  if (!agreed.records.empty()) entry.metadata.emplace_back(std::move(agreed));
}

void Publisher::adopt(Instant now, const Pace& pace, Instant sent_at) {
  const bool newer = !clock_.running() || pace.id > clock_.id();
  // The gateways would go on publishing by the right time, and with that much less in reserve.
  const bool stood_still =
      pace.id == clock_.id() &&
      sent_at - pace.elapsed + pace.first_tick * pace.period + kClockStoodStill < clock_.due(pace.first_tick);
  if (!(newer || stood_still) || pace.period != context_.options.period) return;
  clock_.follow(sent_at, pace);
  make_replay_due(now);
  // Workers keep their pace through a spell of unpaced ticks, after which it would have the run wait for hours.
  if (clock_.due(tick()) > now + 2 * pace.period) set_pace(now);
}

void Publisher::set_pace(Instant now) { clock_ = wall_clock(now).value_or(new_clock(now)); }

std::optional<TickClock> Publisher::wall_clock(Instant now) const {
  const CoordinatorOptions& options = context_.options;
  if (!options.since_first_due) return std::nullopt;
  const Tick present = context_.tick_of_wall_clock();
  if (ticks_to_replay() > 0 && tick() + ticks_to_replay() > present) return std::nullopt;
  const Tick first = std::max<Tick>(present, 0);
  return new_clock(first, now - options.since_first_due() + first * options.period);
}

void Publisher::keep_to_wall_clock(Instant now) {
  const std::optional<TickClock> wall = wall_clock(now);
  const Tick later = std::max(tick(), context_.tick_of_wall_clock()) + 1;
  if (wall && std::chrono::abs(wall->due(later) - clock_.due(later)) > kMostOffWallClock) clock_ = *wall;
}

TickClock Publisher::new_clock(Tick tick, Instant due) const {
  const LogIndex id = std::max(context_.state().position().index, successor(clock_.id()));
  TickClock clock = clock_;
  clock.start(id, context_.options.period, tick, due);
  return clock;
}

TickClock Publisher::resumed_clock(Instant now) const {
  const Duration rest = rest_in(context_.options.period);
  // A run without a pace steps its first tick at once, be that a replay or not.
  if (!clock_.running()) return new_clock(ticks_to_replay() > 0 ? now : now - rest);
  if (const std::optional<TickClock> wall = wall_clock(now)) return *wall;
  return new_clock(std::clamp(clock_.due(tick() + ticks_to_replay()), now - rest, now));
}

Tick Publisher::horizon_within(Instant now, Duration span) const {
  if (context_.options.period == Duration{}) return std::numeric_limits<Tick>::max();
  // The entry that resumes a run is drafted before its pace starts.
  const bool has_pace = clock_.running() && context_.metadata().intent == Intent::run;
  const TickClock clock = has_pace ? clock_ : resumed_clock(now);
  // This machine's clock is behind the workers' if it has stood still, but a tick that is published was due.
  return clock.last_due_by(std::max(now, clock.due(tick())) + span) + 1;
}

void Publisher::make_replay_due(Instant now) {
  if (clock_.running() && ticks_to_replay() > 0 && clock_.due(tick() + ticks_to_replay()) > now) set_pace(now);
}

}  // namespace tickgrid::protocol
