#pragma once

#include "protocol/messages.hpp"
#include "protocol/timing/links.hpp"

namespace tickgrid::protocol {

/// A long period is a usual one after a rest. No limit on how long some work may take counts that rest.
constexpr Duration rest_in(Duration period) { return std::max(period - kUsualPeriod, Duration{}); }

inline OrderMark last_order_in(const RunMetadata& log) { return {log.commanded.entry, log.intent == Intent::run}; }

/// The greater replaces the lesser.
inline auto rank_of(const Pace& pace) { return std::tuple(pace.term, pace.id, pace.order); }

/// Says when each tick of a paced run is due, by this process's own clock. No result depends on it.
class TickClock {
 public:
  /// Starts a new pace, in which `tick` and all the ticks before it are due at `due`.
  void start(LogIndex id, Duration period, Tick tick, Instant due, Term term = {}, OrderMark order = {});
  /// The pace holds under this order too.
  void renew(OrderMark order) { order_ = order; }
  /// Adopts a pace, unless it has a later one. Each Pace message is late by its transit time, so the one that gives the
  /// earliest due times is the most accurate.
  void follow(Instant now, const Pace& pace);
  /// The same for the leader's own word. It may never have heard of a later pace, which then counts no more.
  void obey(Instant now, const Pace& pace);

  bool running() const { return period_ > Duration{}; }
  LogIndex id() const { return id_; }
  OrderMark order() const { return order_; }
  bool keeps(const Pace& pace) const { return running() && pace.term == term_ && pace.id == id_; }
  bool is_older_than(const Pace& pace) const {
    return !running() || std::pair(term_, id_) < std::pair(pace.term, pace.id);
  }
  Duration period() const { return period_; }
  Instant due(Tick tick) const { return origin_ + std::max(tick, first_tick_) * period_; }
  Tick last_due_by(Instant when) const { return (when - origin_) / period_; }
  std::optional<Pace> pace(Instant now) const;

 private:
  Term term_{};
  LogIndex id_{};
  OrderMark order_;
  Duration period_{};
  Tick first_tick_ = 0;
  /// When tick 0 would have been due, had the pace begun with it.
  Instant origin_;
  Instant followed_at_;
};

}  // namespace tickgrid::protocol
