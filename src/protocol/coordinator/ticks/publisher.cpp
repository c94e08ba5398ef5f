#include "protocol/coordinator/ticks/publisher.hpp"

#include "protocol/tree.hpp"

namespace tickgrid::protocol {

void Publisher::restart(Instant now) {
  closed_ = false;
  assembler_.skip_through(context_.schedule().recorded(), context_.metadata().last_summary);
  unrecorded_.clear();
  published_at_ = now;
  make_replay_due(now);
}

std::optional<Published> Publisher::take_next(Instant now) {
  const Instant since = waits_since();
  std::optional<Published> published = closed_ ? std::nullopt : assembler_.take_next();
  if (!published) return std::nullopt;
  published->term = context_.log.term();
  published->lateness = clock_.running() ? now - clock_.due(tick()) : Duration{};
  published_at_ = now;
  interval_ += (std::clamp<Duration>(now - since, 0ns, 4 * interval_ + 1ms) - interval_) / 8;
  step_ = {};
  for (const WorkerTick& worker : published->all_reports())
    step_ = std::min(std::max(step_, worker.busy), rest_in(context_.options.period));
  // Reports can reach a new leader before any heartbeat, and only those tell of a pace that the workers have already.
  const auto is_heard = [&](const Member& worker) { return context_.detector.heartbeat_of(worker) != nullptr; };
  if (!clock_.running() && std::ranges::any_of(*context_.schedule().newest().roster, is_heard)) set_pace(now);
  unrecorded_.push_back(published->record);
  return published;
}

Instant Publisher::rests_until() const {
  if (!clock_.running()) return published_at_;
  return std::clamp(clock_.due(tick() + 1) - kUsualPeriod, published_at_, published_at_ + rest_in(clock_.period()));
}

Instant Publisher::waits_since() const {
  return std::min(rests_until() + step_, published_at_ + rest_in(context_.options.period));
}

bool Publisher::awaits(WorkerId worker) const {
  const Layout& layout = context_.schedule().layout_at(tick() + 1);
  const Member* member = find_member(*layout.roster, worker);
  return member != nullptr &&
         std::ranges::count(top_of_tree(*layout.shards, context_.options.ids_per_machine), member->shard,
                            &ReplicaSet::shard) > 0 &&
         std::ranges::count(assembler_.missing_replicas(tick() + 1), worker, &Member::id) > 0;
}

void Publisher::record(Entry& entry, Tick limit) {
  Records agreed;
  for (const Tick last = std::min(assembler_.agreed(), limit); recorded() < last; unrecorded_.pop_front())
    agreed.records.push_back(unrecorded_.front());
  if (!agreed.records.empty()) entry.metadata.emplace_back(std::move(agreed));
}

void Publisher::adopt(Instant now, const Pace& pace) {
  const bool newer = !clock_.running() || pace.id > clock_.id();
  if (!newer || pace.period != context_.options.period) return;
  clock_.follow(now, pace);
  make_replay_due(now);
  // Workers keep their pace through a spell of unpaced ticks, after which it would have the run wait for hours.
  if (clock_.due(tick()) > now + 2 * pace.period) set_pace(now);
}

void Publisher::set_pace(Instant now) { clock_ = new_clock(now); }

TickClock Publisher::new_clock(Instant last_due) const {
  const LogIndex id = std::max(context_.state().position().index, successor(clock_.id()));
  TickClock clock = clock_;
  clock.start(id, context_.options.period, tick() + ticks_to_replay(), last_due);
  return clock;
}

TickClock Publisher::resumed_clock(Instant now) const {
  const Duration rest = rest_in(context_.options.period);
  // A run without a pace steps its first tick at once, be that a replay or not.
  if (!clock_.running()) return new_clock(ticks_to_replay() > 0 ? now : now - rest);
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
