#pragma once

#include <map>

#include "protocol/roster.hpp"

namespace tickgrid::protocol {

/// For how long a worker must have been suspected before a rebuild begins. A rebuild that is called off has taken the
/// processors and the links of a cluster that was short of them, and so makes the next workers late. Each one therefore
/// doubles the wait, and a quiet spell halves it. See journal/the-crew-keeps-it.md.
class Patience {
 public:
  /// Takes all the suspects, and returns those that have been so for long enough.
  Roster filter(Instant now, Roster suspects);
  /// When the next of the others will have been.
  Instant next_end() const { return next_end_; }
  void note_false_alarm(Instant now);

 private:
  Duration wait() const;

  /// The false alarms that still count.
  u32 alarms_ = 0;
  Instant changed_at_;
  std::map<Incarnation, Instant> suspected_since_;
  Instant next_end_ = kNever;
};

}  // namespace tickgrid::protocol
