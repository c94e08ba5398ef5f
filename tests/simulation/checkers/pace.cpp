#include "checkers/pace.hpp"

#include "checkers/promise.hpp"

namespace tickgrid::sim {
namespace {

/// Queries wait for the ticks that a takeover has left in doubt, so a resume may fit those into this time.
constexpr Duration kLongestDoubt = 3800ms;

}  // namespace

void PaceChecker::see_pace(Duration now, const protocol::Pace& pace, Tick published, Tick runnable) {
  if (std::exchange(period_, pace.period) != pace.period)
    floors_ = {{pace.first_tick + 1, now - pace.elapsed + (pace.first_tick + 1) * pace.period, now}};
  Duration& origin = origins_.try_emplace({pace.term, pace.id, pace.first_tick}, Duration::max()).first->second;
  origin = std::min(origin, now - pace.elapsed);
  for (Tick tick = published + 1; tick <= runnable; ++tick) {
    Due& due = due_[tick];
    // Two simulated clocks differ in their rates by up to a thousandth.
    due = {std::min(due.at, origin + std::max(tick, pace.first_tick) * pace.period), 10ms + pace.period / 1000};
  }
}

void PaceChecker::see_log(Duration now, const protocol::RunState& log) {
  const bool ran = std::exchange(runs_, log.metadata().intent == protocol::Intent::run);
  // A new leader owes the ticks below the seal limit that it finds, so a pause comes to rest only after those.
  const protocol::Author author = log.author_of(log.position().index);
  if (std::exchange(author_, author) != author) inherited_ = seal_limit_ - 1;
  seal_limit_ = log.metadata().seal_limit;
  const Tick owed = std::max(std::exchange(runnable_, log.highest_runnable()), log.metadata().replay_through);
  const Tick in_doubt = std::max<Tick>(std::min(inherited_, log.metadata().overflowed_tick.tick - 1) - owed, 0);
  if (runs_ && !ran) floors_.push_back({owed + in_doubt + 1, now + std::min(in_doubt * period_, kLongestDoubt), now});
}

void PaceChecker::see_new_tick(Duration now, const protocol::TickRecord& record) {
  const auto demand_due = [&](Duration at, Duration margin, std::string_view by) {
    demand(now + margin >= at, "not-early", "tick {} shows {:.0f} ms before it is due by {}", record.tick,
           in_ms(at - now), by);
  };
  if (const auto due = due_.find(record.tick); due != due_.end())
    demand_due(due->second.at, due->second.margin, "any leader's pace");
  for (const Floor& floor : floors_) {
    if (record.tick < floor.first_tick) continue;
    demand_due(floor.at + (record.tick - floor.first_tick) * period_, 10ms + (now - floor.set_at) / 1000,
               "the first pace, or the last resume");
  }
  due_.erase(due_.begin(), due_.upper_bound(record.tick));
}

}  // namespace tickgrid::sim
