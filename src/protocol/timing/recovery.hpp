// The timeouts of starting, covering for a replica, and rebuilding.
#pragma once

#include "base/basics.hpp"
#include "protocol/timing/heartbeats.hpp"
#include "protocol/timing/links.hpp"

namespace tickgrid::protocol {

// ---- Starting a generation ----

/// Workers that are started together arrive at slightly different times. A generation waits until none has arrived for
/// this long, so that its table is cut for all of them.
inline constexpr Duration kWaitForMoreWorkers = 100ms;
/// A cold start goes ahead without the workers that are still expected once none has arrived for this long.
inline constexpr Duration kColdStartTimeout = 10s;
/// After too many rollbacks in a row, the run halts for this long before it tries again. Each further halt is doubled.
inline constexpr Duration kFirstRollbackBackoff = 30s;

static_assert(kWaitForMoreWorkers < kDeadAfter && kDeadAfter < kColdStartTimeout);
static_assert(kColdStartTimeout < kFirstRollbackBackoff);

// ---- Replicas ----

/// A replica that has finished a tick covers for its partner if that has not finished by kTimeToCover before the next
/// tick is due. Replicas seldom finish together, and covering doubles a worker's packets, so the wait has these bounds.
inline constexpr Duration kTimeToCover = 15ms;
inline constexpr Duration kLeastWaitToCover = 20ms;
inline constexpr Duration kMostWaitToCover = 60ms;
/// A replica that lacks frames asks the other side for them after this long, by when a sender that is merely late has
/// been covered for. It waits longer if its partner lacks them too, and then repeats the request now and then.
inline constexpr Duration kRequestFramesAfter = kMostWaitToCover;
inline constexpr Duration kRequestFramesBothLackAfter = 2 * kMostWaitToCover;
inline constexpr Duration kRequestFramesEvery = kHeartbeatInterval;
/// A replica is dropped once it is this far behind its partner, plus two ticks. The shorter time applies while some
/// worker has no memory left for the frames that it keeps, because ticks are then waiting.
inline constexpr Duration kDropLaggardAfter = kDeadAfter;
inline constexpr Duration kDropBlockingLaggardAfter = kHeartbeatInterval;
/// Pairs that have proved too small are not tried again for this long, since each switch moves half of the grid.
inline constexpr Duration kRetryPairsAfter = 60s;
/// The check of a lone replica's ticks gets a crew that should need no more than the first of these, if there is one.
/// The save goes on without it after the second.
inline constexpr Duration kQuickSaveCheck = 1s;
inline constexpr Duration kLongestSaveCheck = 5s;

static_assert(kLeastWaitToCover < kMostWaitToCover && kMostWaitToCover + kTimeToCover < kUsualPeriod);
static_assert(kRequestFramesBothLackAfter + kMostAllowanceForQueues < kDropLaggardAfter);
static_assert(kMostWaitToCover <= kRequestFramesAfter && kRequestFramesAfter < kRequestFramesBothLackAfter);
static_assert(kRequestFramesBothLackAfter < kDropBlockingLaggardAfter && kDropBlockingLaggardAfter < kDropLaggardAfter);

// ---- Rebuilding a shard ----

/// When a tick is this much overdue, the leader asks those for whom it waits whether they are there. A worker's event
/// loop runs no model code, so one that is only slow answers at once.
inline constexpr Duration kAskOverdueAfter = 80ms;
/// A wrong suspicion costs only some work, so it needs no more silence than this.
inline constexpr Duration kSuspectAfter = 80ms;
inline constexpr Duration kRepeatRebuildOrderEvery = kHeartbeatInterval;
/// An attempt fails if nobody has got any further for the first of these. One that only spares a slow link its
/// hand-over is given up after the second.
inline constexpr Duration kRebuildStallsAfter = kDeadAfter + 2 * kHeartbeatInterval;
inline constexpr Duration kLongestRebuild = 20s;

static_assert(kAskOverdueAfter + kSuspectAfter < kDeadAfter && kRepeatRebuildOrderEvery < kRebuildStallsAfter);
static_assert(kDeadAfter < kRebuildStallsAfter, "a second death must be noticed, and be rebuilt with the first");
static_assert(kRebuildStallsAfter < kLongestRebuild);

}  // namespace tickgrid::protocol
