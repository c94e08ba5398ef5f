#include "protocol/tick_clock.hpp"

namespace tickgrid::protocol {

void TickClock::start(LogIndex id, Duration period, Tick tick, Instant due) {
  id_ = id;
  period_ = period;
  first_tick_ = tick;
  origin_ = due - tick * period;
}

void TickClock::follow(Instant now, const Pace& pace) {
  if (pace.id < id_) return;
  // Two clocks drift apart by far less than this share of the time that passes.
  const Duration drift = (now - followed_at_) / 1000;
  Instant origin = now - pace.elapsed;
  if (running() && pace.id == id_) origin = std::min(origin, origin_ + drift);
  start(pace.id, pace.period, pace.first_tick, origin + pace.first_tick * pace.period);
  followed_at_ = now;
}

std::optional<Pace> TickClock::pace(Instant now) const {
  if (!running()) return std::nullopt;
  return Pace{id_, now - origin_, period_, first_tick_};
}

}  // namespace tickgrid::protocol
