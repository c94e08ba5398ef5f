#include "protocol/coordinator/ticks/publisher.hpp"

#include "protocol/timing/leader.hpp"
#include "protocol/tree.hpp"

namespace tickgrid::protocol {
namespace {

/// Clocks that merely drift differ by far less.
constexpr Duration kClockStoodStill = kUsualPeriod / 2;
constexpr Duration kMostOffWallClock = 10ms;

/// No tick that is below the seal limit is due later than this from now.
Duration furthest_seal(const CoordinatorOptions& options) {
  const Duration lookahead = std::max(takeover_timing(options.replicas, options.period).lookahead, options.lead);
  return lookahead + kUsualPeriod + kSealLimitHeadroom * 3 / 2;
}

}  // namespace

void Publisher::restart(Instant now) {
  closed_ = false;
  assembler_.skip_through(context_.schedule().recorded(), context_.metadata().last_summary);
  unrecorded_.clear();
  published_at_ = whole_at_ = now;
}

void Publisher::add(Instant now, Report report) {
  if (report.pace) adopt(now, *report.pace, now);
  assembler_.add(std::move(report));
}

std::optional<Published> Publisher::take_next(Instant now) {
  if (closed_) return std::nullopt;
  start_pace_unless_due(now);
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
  if (!clock_.running() && context_.options.period > Duration{}) {
    const bool is_new = tick() > std::max(last_logged(), context_.must_reach());
    clock_ = is_new ? wall_clock().value_or(new_clock(tick(), now)) : resumed_clock(now);
  }
  times_.note(tick(), now);
  unrecorded_.push_back(published->record);
  return published;
}

Instant Publisher::end_of_rest(Instant began, Tick next, Duration lead) const {
  if (!clock_.running()) return began;
  return std::clamp(clock_.due(next) - lead - kUsualPeriod, began, latest_end_of_rest(began));
}

/// A run that is ahead of its wall clock waits for that, however long.
Instant Publisher::latest_end_of_rest(Instant began) const {
  const Duration period = context_.options.period;
  const std::optional<Instant> first_due = context_.wall_clock.first_due();
  return (first_due ? std::max(began, *first_due + (tick() + 1) * period) : began) + rest_in(period);
}

Instant Publisher::waits_since() const { return std::min(rests_until() + step_, latest_end_of_rest(published_at_)); }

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
  // The gateways would go on publishing by the right time, and with that much less in reserve.
  const bool stood_still =
      clock_.keeps(pace) &&
      sent_at - pace.elapsed + pace.first_tick * pace.period + kClockStoodStill < clock_.due(pace.first_tick);
  if (!(clock_.is_older_than(pace) || stood_still)) return;
  if (pace.period != context_.options.period || pace.term > context_.log.term()) return;
  clock_.follow(sent_at, pace);
  // Workers keep their pace through a spell of unpaced ticks, after which it would have the run wait for hours.
  if (clock_.due(last_published()) > now + 2 * pace.period) clock_ = cautious_clock();
  if (clock_.order() != last_order_in(context_.metadata())) clock_ = resumed_clock(now);
}

void Publisher::inherit_pace(Instant now) {
  const FailureDetector::Heard<WorkerHeartbeat>* latest = nullptr;
  for (const auto& [id, heard] : context_.detector.workers()) {
    if (heard.heartbeat.pace &&
        (latest == nullptr || rank_of(*heard.heartbeat.pace) > rank_of(*latest->heartbeat.pace)))
      latest = &heard;
  }
  if (latest != nullptr) adopt(now, *latest->heartbeat.pace, latest->heartbeat_at);
  for (const auto& [id, heard] : context_.detector.workers()) {
    if (heard.heartbeat.pace) adopt(now, *heard.heartbeat.pace, heard.heartbeat_at);
  }
  start_pace_unless_due(now);
}

void Publisher::hear(Instant now, const WorkerHeartbeat& worker, Instant sent_at) {
  if (worker.pace) adopt(now, *worker.pace, sent_at);
  start_pace_unless_due(now);
}

void Publisher::review_pace(Instant now) {
  start_pace_unless_due(now);
  const std::optional<TickClock> wall = wall_clock();
  // A leader that has only just started may know no clock but its own.
  if (!wall || !clock_.running() || !context_.hears_every_shard()) return;
  const Tick later = std::max(last_published(), context_.tick_of_wall_clock()) + 1;
  if (std::chrono::abs(wall->due(later) - clock_.due(later)) > kMostOffWallClock) clock_ = *wall;
}

/// Workers that have no pace step a generation's first tick at once. If that is due, the pace starts with it, so that
/// the time to load it is not made up.
void Publisher::start_pace_unless_due(Instant now) {
  if (clock_.running() || context_.options.period == Duration{} || !context_.begun()) return;
  const auto is_heard = [&](const Member& member) { return context_.detector.heartbeat_of(member) != nullptr; };
  if (std::ranges::none_of(*context_.schedule().newest().roster, is_heard)) return;
  if (tick() >= context_.schedule().generation_first_tick() || cautious_clock().due(tick() + 1) > now)
    clock_ = resumed_clock(now);
}

void Publisher::committed(Instant now, const Entry& entry) {
  times_.forget_through(context_.metadata().witnessed.saved_tick);
  if (!clock_.running()) return;
  const auto* intent = find_change<Intent>(entry.metadata);
  if (intent != nullptr && *intent == Intent::run) clock_ = resumed_clock(now);
  clock_.renew(last_order_in(context_.metadata()));
}

Tick Publisher::last_logged() const {
  const RunMetadata& log = context_.metadata();
  return std::max(log.highest_recorded, log.is_amended() ? log.origin->superseded.back().last_tick : kNoTick);
}

TickClock Publisher::new_clock(Tick tick, Instant due) const {
  const LogIndex id = std::max(context_.state().position().index, successor(clock_.id()));
  TickClock clock = clock_;
  clock.start(id, context_.options.period, tick, due, context_.log.term(), last_order_in(context_.metadata()));
  return clock;
}

/// If the clock has been set back, a replay of what was published does not wait for it.
std::optional<TickClock> Publisher::wall_clock() const {
  const std::optional<Instant> first_due = context_.wall_clock.first_due();
  if (!first_due) return std::nullopt;
  const Tick present = context_.tick_of_wall_clock();
  if (last_published() > std::max(tick(), present)) return new_clock(last_published(), began_);
  const Tick first = std::max<Tick>(present, 0);
  return new_clock(first, *first_due + first * context_.options.period);
}

TickClock Publisher::cautious_clock() const {
  if (const std::optional<TickClock> wall = wall_clock()) return *wall;
  const CoordinatorOptions& options = context_.options;
  const Tick published = last_logged();
  // What was published was due when this leader began, and so was a run's very first tick. What could be sealed was due
  // soon after that.
  const Tick due = context_.metadata().is_amended() ? published : std::max(published, context_.metadata().first_tick());
  const Duration in_doubt = (context_.must_reach() - due) * options.period;
  return new_clock(due, began_ - std::max<Duration>(in_doubt - furthest_seal(options), 0s));
}

TickClock Publisher::resumed_clock(Instant now) const {
  if (const std::optional<TickClock> wall = wall_clock()) return *wall;
  const TickClock before = clock_.running() ? clock_ : cautious_clock();
  const Tick published = last_published();
  const Duration period = before.period();
  // A launch with a shorter period may have left more ticks in doubt than queries can wait for at this one.
  const Duration in_doubt = (context_.must_reach() - published) * period;
  const Instant earliest = now - std::max(rest_in(period), in_doubt - furthest_seal(context_.options));
  const Instant due = std::clamp(before.due(published + 1) - period, earliest, now);
  const Tick overdue = (now - due) / period;
  return new_clock(published + overdue, due + overdue * period);
}

Tick Publisher::horizon_within(Instant now, Duration span) const {
  if (context_.options.period == Duration{}) return std::numeric_limits<Tick>::max();
  if (const std::optional<Instant> first_due = context_.wall_clock.first_due()) {
    const Duration since = now + span - *first_due;
    return std::max(since < Duration{} ? kNoTick : since / context_.options.period, last_published()) + 1;
  }
  // The entry that resumes a run is drafted before its pace starts.
  const bool has_pace = clock_.running() && context_.metadata().intent == Intent::run;
  const TickClock clock = has_pace ? clock_ : resumed_clock(now);
  // This machine's clock is behind the workers' if it has stood still, but a tick that is published was due.
  return clock.last_due_by(std::max(now, clock.due(tick())) + span) + 1;
}

}  // namespace tickgrid::protocol
