#pragma once

#include <map>

#include "protocol/messages.hpp"

namespace tickgrid::sim {

/// Nothing shows before it is due, however far ahead the workers are. It goes by true time, and by the paces that
/// leaders send. A process may not have heard of the latest, so any counts that was sent while the tick could run.
class PaceChecker {
 public:
  /// A leader has sent this pace, while the ticks after `published` and through `runnable` could run.
  void see_pace(Duration now, const protocol::Pace& pace, Tick published, Tick runnable);
  /// A leader or a gateway has let a tick out that none has before.
  void see_new_tick(Duration now, const protocol::TickRecord& record);

 private:
  struct Due {
    Duration at = Duration::max();
    Duration margin{};
  };

  /// By a pace's id and first tick, the earliest time that it has given for tick 0. A clock may stand still.
  std::map<std::pair<protocol::LogIndex, Tick>, Duration> origins_;
  std::map<Tick, Due> due_;
};

}  // namespace tickgrid::sim
