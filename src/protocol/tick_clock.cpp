#include "protocol/tick_clock.hpp"

namespace tickgrid::protocol {

void TickClock::start(LogIndex id, Duration period, Tick tick, Instant due, Term term, OrderMark order) {
  term_ = term;
  id_ = id;
  order_ = order;
  period_ = period;
  first_tick_ = tick;
  origin_ = due - tick * period;
}

void TickClock::follow(Instant now, const Pace& pace) {
  if (keeps(pace) || is_older_than(pace)) obey(now, pace);
}

void TickClock::obey(Instant now, const Pace& pace) {
  // Two clocks drift apart by far less than this share of the time that passes.
  const Duration drift = (now - followed_at_) / 1000;
  const Instant origin = keeps(pace) ? std::min(now - pace.elapsed, origin_ + drift) : now - pace.elapsed;
  const OrderMark order = keeps(pace) ? std::max(order_, pace.order) : pace.order;
  start(pace.id, pace.period, pace.first_tick, origin + pace.first_tick * pace.period, pace.term, order);
  followed_at_ = now;
}

std::optional<Pace> TickClock::pace(Instant now) const {
  if (!running()) return std::nullopt;
  return Pace{id_, now - origin_, period_, first_tick_, term_, order_};
}

}  // namespace tickgrid::protocol
