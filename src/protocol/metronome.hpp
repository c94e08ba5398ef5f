#pragma once

#include "protocol/messages.hpp"

namespace tickgrid {

/// The fixed schedule of ticks, kept on this process's own clock. No answer depends on it.
class Metronome {
 public:
  /// Starts a new schedule, in which `tick` and all the ticks before it are due at `due`.
  void start(LogIndex id, Duration period, Tick tick, Instant due);
  /// A pace is always late by the time that it travelled, so the earliest of those heard is the best.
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
  /// When tick 0 would have been due, had the schedule begun with it.
  Instant origin_;
  Instant followed_at_;
};

}  // namespace tickgrid
