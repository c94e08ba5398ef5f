#pragma once

#include "protocol/messages.hpp"

namespace tickgrid::protocol {

/// Says when each tick of a paced run is due, by this process's own clock. No result depends on it.
class TickClock {
 public:
  /// Starts a new pace, in which `tick` and all the ticks before it are due at `due`.
  void start(LogIndex id, Duration period, Tick tick, Instant due);
  /// Adopts the leader's pace. Each Pace message is late by its transit time, so the one that gives the earliest due
  /// times is the most accurate.
  void follow(Instant now, const Pace& pace);

  bool running() const { return period_ > Duration{}; }
  LogIndex id() const { return id_; }
  Duration period() const { return period_; }
  Instant due(Tick tick) const { return origin_ + std::max(tick, first_tick_) * period_; }
  std::optional<Pace> pace(Instant now) const;

 private:
  LogIndex id_{};
  Duration period_{};
  Tick first_tick_ = 0;
  /// When tick 0 would have been due, had the pace begun with it.
  Instant origin_;
  Instant followed_at_;
};

}  // namespace tickgrid::protocol
