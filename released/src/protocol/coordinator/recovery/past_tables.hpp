#pragma once

#include <deque>

#include "protocol/messages.hpp"

namespace tickgrid::protocol {

/// The tables of the ticks since the saved one, which the schedule forgets. An idle worker needs them to help with a
/// replay. They are kept only in memory, so a new leader lacks them until the next save.
class PastTables {
 public:
  /// Call it before the `published` tick is recorded.
  void note(const Schedule& schedule, Tick saved, Tick published);
  /// Those of the ticks from `first` through `last`, or none if any is missing.
  std::vector<PastTable> between(Tick first, Tick last) const;

 private:
  Generation generation_{};
  /// Ascending. The last holds through `known_through_`.
  std::deque<PastTable> tables_;
  Tick known_through_ = kNoTick;
};

}  // namespace tickgrid::protocol
