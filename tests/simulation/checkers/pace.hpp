#pragma once

#include <map>

#include "protocol/messages.hpp"

namespace tickgrid::sim {

/// Nothing shows before it is due, however far ahead the workers are. It goes by true time, and by the paces that
/// leaders send. A process may not have heard of the latest, so any counts that was sent while the tick could run.
///
/// But no leader may bring the ticks forward: the run's first pace binds all later ones, and a resume in the log voids
/// all before it.
class PaceChecker {
 public:
  /// A leader has sent this pace, while the ticks after `published` and through `runnable` could run.
  void see_pace(Duration now, const protocol::Pace& pace, Tick published, Tick runnable);
  /// etcd has taken an entry.
  void see_log(Duration now, const protocol::RunState& log);
  /// A run that is restarted unpaced owes nothing to its old pace.
  void see_unpaced_tick() { *this = {}; }
  /// A leader or a gateway has let a tick out that none has before.
  void see_new_tick(Duration now, const protocol::TickRecord& record);

 private:
  struct Due {
    Duration at = Duration::max();
    Duration margin{};
  };

  /// No tick from `first_tick` on is due before its turn, and that one is due `at` this time.
  struct Floor {
    Tick first_tick = 0;
    Duration at{};
    Duration set_at{};
  };

  /// The last tick below the seal limit at the last takeover.
  Tick inherited_ = kNoTick;
  /// These four are of the last entry.
  protocol::Author author_{};
  Tick seal_limit_ = kNoTick;
  bool runs_ = true;
  Tick runnable_ = kNoTick;
  Duration period_{};
  std::vector<Floor> floors_;
  /// By a pace's term, id and first tick, the earliest time that it has given for tick 0. A clock may stand still.
  std::map<std::tuple<protocol::Term, protocol::LogIndex, Tick>, Duration> origins_;
  std::map<Tick, Due> due_;
};

}  // namespace tickgrid::sim
