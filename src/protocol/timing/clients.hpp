// The timeouts of clients' queries and commands.
#pragma once

#include "base/basics.hpp"
#include "protocol/timing/heartbeats.hpp"
#include "protocol/timing/leader.hpp"

namespace tickgrid::protocol {

/// A query fails after this long. That outlasts the detection of a death, and a takeover.
inline constexpr Duration kQueryTimeout = 5s;
/// A query for a future tick may wait this long instead, provided that ticks keep being published.
inline constexpr Duration kFutureQueryTimeout = 120s;
inline constexpr Duration kExpireQueriesEvery = 100ms;
/// A query is sent again to the owners that have not answered, at intervals that double from the first to the second.
inline constexpr Duration kFirstQueryResend = 400ms;
inline constexpr Duration kLongestQueryResend = kQueryTimeout / 4;
inline constexpr Duration kQueryResendAfterBreak = 20ms;
/// An owner that sends nothing for this long after a query's tick is published is asked through a store too.
inline constexpr Duration kDetourAfter = 1s;
/// Large windows are paused after they have delayed a tick, but for no longer than this.
inline constexpr Duration kLongestLargeWindowPause = kQueryTimeout / 2;

static_assert(kDeadAfter < kQueryTimeout && kCautiousTakeover.longest_takeover() < kQueryTimeout);
static_assert(kExpireQueriesEvery < kQueryTimeout && kQueryTimeout < kFutureQueryTimeout);
static_assert(2 * (kDetourAfter + kLongestQueryResend) < kQueryTimeout, "a second store must get its turn");
static_assert(kQueryResendAfterBreak < kFirstQueryResend && kFirstQueryResend < kLongestQueryResend);

/// A gateway repeats a command until the leader answers it, or until its timeout has passed.
inline constexpr Duration kResendCommandEvery = 500ms;
inline constexpr Duration kResendCommandAfterBreak = 50ms;
inline constexpr Duration kCommandTimeout = 8s;
inline constexpr Duration kSaveCommandTimeout = 60s;
/// The leader forgets a command, and its answer, when the gateway has not repeated it for this long.
inline constexpr Duration kRememberCommandFor = 10s;

static_assert(kCautiousTakeover.longest_takeover() + kResendCommandEvery < kCommandTimeout);
static_assert(kResendCommandAfterBreak < kResendCommandEvery);
static_assert(kCommandTimeout < kRememberCommandFor && kCommandTimeout < kSaveCommandTimeout);

}  // namespace tickgrid::protocol
