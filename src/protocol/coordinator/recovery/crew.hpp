#pragma once

#include "protocol/coordinator/context.hpp"

namespace tickgrid::protocol {

/// A member holds its tiles twice at the end, and before that a little of the logs. The rest is for their growth.
inline constexpr u64 kCopiesInCrew = 3;
/// Each member has links to all the others.
inline constexpr std::size_t kMostCrew = 64;

/// What a worker can spare for a replay, as far as it can also keep the result.
u64 room_of(const WorkerHeartbeat& worker);

/// What a crew is chosen for, and from whom.
struct CrewNeeds {
  const Roster& lost;
  /// Of the shards that it is to replay.
  partition::RangeLoad load;
  std::size_t least_members = 1;
  /// Those with a shard that could be in it. There are at least `least_members`.
  std::vector<const WorkerHeartbeat*> survivors;
  /// Their links have failed. An idle one is never taken, and a survivor only to make up the number or the room.
  const Roster& avoided;
  /// Whether idle workers may join at all, and whether they do if they only add speed.
  bool may_take_idle = false;
  bool wants_idle = false;
};

struct Crew {
  std::vector<const WorkerHeartbeat*> members;
  Roster idle;
  /// Whether the others lack the room without those.
  bool needs_idle = false;
  /// It is less than the load needs only if nobody else could add any.
  u64 room_bytes = 0;
};

/// As many as make the replay quickest, and as many more as its memory takes. See journal/rebuilds-at-full-size.md.
Crew choose_crew(const LeaderContext& context, const CrewNeeds& needs);

}  // namespace tickgrid::protocol
