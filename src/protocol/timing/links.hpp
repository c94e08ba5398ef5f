// The timeouts of links and relays.
//
// This folder has the protocol's timeouts, with their order asserted. The thresholds and rates by which one part tunes
// itself stay in that part's file. No result depends on any of these values: a bad one costs only time. See
// journal/takeover.md.
#pragma once

#include "base/basics.hpp"

namespace tickgrid::protocol {

/// The period for which the values below are chosen. Any other works too.
inline constexpr Duration kUsualPeriod = 100ms;

// ---- Links ----

inline constexpr Duration kPollLinksEvery = 5ms;
/// A busy machine often acknowledges nothing for a few tens of milliseconds, and copies then add to its work.
inline constexpr Duration kStalledAfter = 40ms;
/// A link that has had unacknowledged bytes for this long without a break has a queue.
inline constexpr Duration kBackloggedAfter = kStalledAfter / 2;
/// A link whose peer has acknowledged nothing for this long is broken.
inline constexpr Duration kLinkSilenceTimeout = 3s;
/// A link on which nothing has been sent for this long is closed.
inline constexpr Duration kLinkIdleTimeout = 60s;

static_assert(kPollLinksEvery < kBackloggedAfter && kStalledAfter < kUsualPeriod);
static_assert(kLinkSilenceTimeout < kLinkIdleTimeout);

// ---- Relays ----

/// Most peers that are slow to acknowledge are only busy, and catch up by themselves. So the first copy through a relay
/// waits for this long after the step, but leaves at least kTimeToRelay before the next tick is due.
inline constexpr Duration kMostWaitToRelay = 60ms;
inline constexpr Duration kTimeToRelay = 15ms;
/// On a crowded link, copies of frames wait up to this much longer, whether they would go through a relay or to the
/// other side. That outlasts the retransmission of a packet which a full queue has dropped.
inline constexpr Duration kMostAllowanceForQueues = 400ms;
/// A path that has held a tick up for this long seems to be cut. Its copies then no longer wait for credit, and any
/// worker may relay them. Until then only the neighbours of both ends do, since they notice if the target itself has
/// stopped.
inline constexpr Duration kPathCutAfter = 2s;
/// A path counts as cut until it has needed no copy for this long. Moves take it in and out of use, and to find the cut
/// again holds up every worker.
inline constexpr Duration kPathStaysCutFor = 60s;

static_assert(kStalledAfter < kMostWaitToRelay && kMostWaitToRelay + kTimeToRelay < kUsualPeriod);
static_assert(kMostAllowanceForQueues < kPathCutAfter);
static_assert(kPathCutAfter < kLinkSilenceTimeout && kLinkSilenceTimeout < kPathStaysCutFor);

}  // namespace tickgrid::protocol
