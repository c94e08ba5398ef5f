#include "checkers/pace.hpp"

#include "checkers/promise.hpp"

namespace tickgrid::sim {

void PaceChecker::see_pace(Duration now, const protocol::Pace& pace, Tick published, Tick runnable) {
  Duration& origin = origins_.try_emplace({pace.id, pace.first_tick}, Duration::max()).first->second;
  origin = std::min(origin, now - pace.elapsed);
  for (Tick tick = published + 1; tick <= runnable; ++tick) {
    Due& due = due_[tick];
    // Two simulated clocks differ in their rates by up to a thousandth.
    due = {std::min(due.at, origin + std::max(tick, pace.first_tick) * pace.period), 10ms + pace.period / 1000};
  }
}

void PaceChecker::see_new_tick(Duration now, const protocol::TickRecord& record) {
  const auto due = due_.find(record.tick);
  // A replay is not paced.
  if (due != due_.end() && !record.replay) {
    demand(now + due->second.margin >= due->second.at, "not-early", "tick {} shows {:.0f} ms before it is due",
           record.tick, in_ms(due->second.at - now));
  }
  due_.erase(due_.begin(), due_.upper_bound(record.tick));
}

}  // namespace tickgrid::sim
