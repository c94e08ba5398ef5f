// The timeouts by which a process is known to be alive.
#pragma once

#include "base/basics.hpp"

namespace tickgrid::protocol {

// ---- Failure detection ----

inline constexpr Duration kHeartbeatInterval = 250ms;
inline constexpr Duration kAskForEndingEvery = 4 * kHeartbeatInterval;
/// Coordinators compare how many processes they have heard within this time.
inline constexpr Duration kHeardLately = 3 * kHeartbeatInterval;
/// A standby takes over from a leader that has heard fewer processes than it has for this long.
inline constexpr Duration kLeaderDeafAfter = 500ms;
/// Real networks stall for a second now and then, so a process that is silent for less than this is not declared dead.
inline constexpr Duration kDeadAfter = 2500ms;
inline constexpr Duration kCheckForDeathsEvery = 50ms;
/// A worker whose reports arrive counts as alive for this long without a heartbeat. After that it is declared dead,
/// because the leader cannot manage it without heartbeats.
inline constexpr Duration kLongestWithoutHeartbeat = 5s;
/// A tick that has stood still for this long is explained to the operator. A death would have been noticed by then.
inline constexpr Duration kExplainStallAfter = kDeadAfter + 1s;
/// Long enough for a store to restart. The next checkpoint makes new copies anyway.
inline constexpr Duration kGiveUpOnStoreAfter = 20s;

static_assert(kHeardLately < kDeadAfter && kDeadAfter < kLongestWithoutHeartbeat && kDeadAfter < kGiveUpOnStoreAfter);
static_assert(kCheckForDeathsEvery < kHeartbeatInterval);

// ---- Aggregation ----

/// An aggregator holds a heartbeat for at most this long. It holds anything urgent only so that similar messages can
/// join the batch.
inline constexpr Duration kBatchDelay = kHeartbeatInterval;
inline constexpr Duration kUrgentBatchDelay = 20ms;
/// A coordinator answers every second batch, and an aggregator every second heartbeat.
inline constexpr Duration kConfirmAfter = kHeartbeatInterval * 3 / 2;
/// Without such an answer for this long, heartbeats bypass the aggregator, at every second interval.
inline constexpr Duration kAggregatorTimeout = 1s;
inline constexpr Duration kBypassInterval = kHeartbeatInterval * 3 / 2;
/// The leader gives an aggregator to a process that has been sending directly for this long.
inline constexpr Duration kOfferAggregatorAfter = 2 * kHeartbeatInterval;
/// The longest silence that a failed aggregator can cause: what it held, then the timeout, then the next heartbeat.
inline constexpr Duration kLongestAggregatorOutage =
    kHeartbeatInterval + kBatchDelay + kAggregatorTimeout + kHeartbeatInterval;

static_assert(kHeartbeatInterval + kBatchDelay < kHeardLately);
static_assert(kConfirmAfter + kHeartbeatInterval < kAggregatorTimeout);
static_assert(kLongestAggregatorOutage + 2 * kHeartbeatInterval < kDeadAfter, "there must be time to dial");
static_assert(kBypassInterval + kHeartbeatInterval < kHeardLately, "a bypass may last for ever");

}  // namespace tickgrid::protocol
