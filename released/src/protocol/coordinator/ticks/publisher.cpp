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
  std::optional<Published> published = closed_ ? std::nullopt : assembler_.take_next();
  if (!published) return std::nullopt;
  published->term = context_.log.term();
  published->lateness = clock_.running() ? now - clock_.due(tick()) : Duration{};
  interval_ += (std::min<Duration>(now - std::exchange(published_at_, now), 4 * interval_ + 1ms) - interval_) / 8;
  // Reports can reach a new leader before any heartbeat, and only those tell of a pace that the workers have already.
  const auto is_heard = [&](const Member& worker) { return context_.detector.heartbeat_of(worker) != nullptr; };
  if (!clock_.running() && std::ranges::any_of(*context_.schedule().newest().roster, is_heard)) set_pace(now);
  unrecorded_.push_back(published->record);
  return published;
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

void Publisher::set_pace(Instant now) {
  const LogIndex id = std::max(context_.state().position().index, successor(clock_.id()));
  clock_.start(id, context_.options.period, tick() + ticks_to_replay(), now);
}

void Publisher::make_replay_due(Instant now) {
  if (clock_.running() && ticks_to_replay() > 0 && clock_.due(tick() + ticks_to_replay()) > now) set_pace(now);
}

}  // namespace tickgrid::protocol
