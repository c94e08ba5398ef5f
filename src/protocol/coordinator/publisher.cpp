#include "protocol/coordinator/publisher.hpp"

#include <fmt/format.h>

namespace tickgrid {

void Publisher::restart(Instant now) {
  closed_ = false;
  tick_ = context_.schedule().recorded();
  tally_ = context_.books().last_tally;
  reports_.clear();
  published_at_ = now;
  make_replay_due(now);
}

void Publisher::add(Report report) {
  const Schedule& schedule = context_.schedule();
  if (report.generation != schedule.generation() || report.tick <= tick_ || report.tick >= schedule.horizon()) return;
  auto& sum = reports_[report.tick];
  sum.add(std::move(report));
}

std::optional<Published> Publisher::take_next(Instant now) {
  const auto next = reports_.find(tick_ + 1);
  if (closed_ || next == reports_.end()) return std::nullopt;
  const Layout& layout = context_.schedule().layout_at(next->first);
  if (!next->second.has_all(top_of_tree(*layout.roster))) return std::nullopt;
  // The reports of a tick that is refused are kept, or their senders would seem to owe them.
  const Report sum = next->second.sum();
  check(sum);
  reports_.erase(next);

  tick_ = sum.tick;
  tally_ = sum.tally;
  interval_ += (std::min<Duration>(now - std::exchange(published_at_, now), 4 * interval_ + 1ms) - interval_) / 8;
  const Duration lateness = metronome_.running() ? now - metronome_.due(tick_) : Duration{};
  if (!metronome_.running()) set_pace(now);
  unrecorded_.push_back({.tick = tick_,
                         .epoch = layout.epoch,
                         .generation = sum.generation,
                         .replay = tick_ <= context_.books().replay_through,
                         .saved_tick = context_.books().witnessed.saved_tick,
                         .tally = sum.tally,
                         .cross_worker = sum.cross_worker,
                         .moved_bytes = sum.moved_bytes});
  return Published{context_.log.term(), unrecorded_.back(), lateness, sum.workers};
}

bool Publisher::awaits(WorkerId worker) const {
  const auto next = reports_.find(tick_ + 1);
  if (next != reports_.end() && next->second.has(worker)) return false;
  return std::ranges::count(top_of_tree(*context_.schedule().layout_at(tick_ + 1).roster), worker, &Member::id) > 0;
}

WorkerId Publisher::awaited_reporter() const {
  const std::vector<const Member*> top = top_of_tree(*context_.schedule().layout_at(tick_ + 1).roster);
  const auto awaited = std::ranges::find_if(top, [&](const Member* one) { return awaits(one->id); });
  return (awaited != top.end() ? *awaited : top.front())->id;
}

void Publisher::check(const Report& sum) const {
  const auto refuse = [&](std::string_view why) {
    throw Violation(fmt::format("tick {} was not published: {}", sum.tick, why));
  };
  if (sum.coverage != coverage_of({&kAllKeys, 1})) refuse("its reports do not cover every key exactly once");
  if (sum.tally.applied != tally_.sent) {
    refuse(fmt::format("the {} messages applied are not the {} that were sent", sum.tally.applied.count,
                       tally_.sent.count));
  }
  if (sum.inherited_digest != tally_.digest) refuse("it did not begin with the tiles that the tick before ended with");
  const std::optional<u64> original = context_.state().original(sum.tick);
  if (original && *original != fingerprint(sum.tally))
    refuse("its replay differs from the original; is the model deterministic?");
}

void Publisher::record(Entry& entry) {
  if (!unrecorded_.empty()) entry.books.emplace_back(Records{std::exchange(unrecorded_, {})});
}

void Publisher::adopt(Instant now, const Pace& pace) {
  const bool newer = !metronome_.running() || pace.id > metronome_.id();
  if (!newer || pace.period != context_.options.period) return;
  metronome_.follow(now, pace);
  make_replay_due(now);
  // Workers keep their pace through a spell of unpaced ticks, after which it would have the run wait for hours.
  if (metronome_.due(tick_) > now + 2 * pace.period) set_pace(now);
}

void Publisher::set_pace(Instant now) {
  const LogIndex id = std::max(context_.state().position().index, successor(metronome_.id()));
  metronome_.start(id, context_.options.period, tick_ + ticks_to_replay(), now);
}

void Publisher::make_replay_due(Instant now) {
  if (metronome_.running() && ticks_to_replay() > 0 && metronome_.due(tick_ + ticks_to_replay()) > now) set_pace(now);
}

}  // namespace tickgrid
