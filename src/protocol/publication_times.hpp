#pragma once

#include <map>

#include "protocol/chunks.hpp"

namespace tickgrid::protocol {

/// Since when there has been a tick after the saved one. A process may have missed that moment, so it goes by the
/// earliest of which it has heard, and never by a count of ticks.
class PublicationTimes {
 public:
  /// This tick, or a later one, had been published by then.
  void note(Tick tick, Instant by);
  /// What another process has said of age_after().
  void note_age(Instant now, Tick saved, Duration age) {
    if (age > Duration{}) note(saved + 1, now - age);
  }
  void forget_through(Tick saved) { times_.erase(times_.begin(), times_.upper_bound(saved)); }

  /// 0 if no later tick is known.
  Duration age_after(Instant now, Tick saved) const;

 private:
  /// The times rise with the ticks.
  std::map<Tick, Instant> times_;
};

}  // namespace tickgrid::protocol
