// The timeouts of the leader, and of taking its place.
#pragma once

#include <algorithm>

#include "base/basics.hpp"
#include "protocol/timing/etcd.hpp"
#include "protocol/timing/heartbeats.hpp"
#include "protocol/timing/links.hpp"

namespace tickgrid::protocol {

// ---- The leader ----

/// The least time between two entries. When ticks are fast, several share one entry, which limits the load on etcd.
inline constexpr Duration kDraftEvery = 10ms;
/// The leader checks its timeouts at least this often.
inline constexpr Duration kLeaderReviewEvery = 50ms;
/// A load sample that has three quarters of its shards waits this long, from its first profile, for the rest.
inline constexpr Duration kWaitForLateProfiles = 200ms;
/// A store witnesses at once the entries that the leader is waiting for, and the others this often.
inline constexpr Duration kWitnessEvery = 200ms;

static_assert(kDraftEvery < kLeaderReviewEvery && kLeaderReviewEvery < kUsualPeriod);
static_assert(kWaitForLateProfiles < kDeadAfter && kWitnessEvery < kHeartbeatInterval);

// ---- Takeover ----

/// With nothing to log, the leader rewrites the log's head this often, so that standbys see that it is alive.
inline constexpr Duration kTouchHeadEvery = 125ms;
inline constexpr Duration kPollHeadEvery = 100ms;
/// While the leader tells a standby of its writes, the standby polls only once that has paused for the first of these,
/// or to check on etcd.
inline constexpr Duration kPollAfterNoWordFor = kTouchHeadEvery + 25ms;
inline constexpr Duration kLongestWithoutPoll = 1s;
/// A standby that suspects the leader polls this many more times before it claims the head.
inline constexpr u32 kConfirmingPolls = 4;
/// What a takeover is allowed from the claim until its first seal has reached the workers.
inline constexpr Duration kClaimToSeal = 80ms;
/// A gateway that has had no log update for this long tells its clients so.
inline constexpr Duration kGatewayOutOfTouchAfter = 2500ms;
/// The seal limit is raised when it is this close to the horizon, so the stores have this long to witness it.
inline constexpr Duration kSealLimitHeadroom = 2s;

struct TakeoverTiming {
  /// A paced run is sealed this far ahead, so that a takeover makes no tick late. It also delays inputs and moves.
  Duration lookahead;
  /// A standby suspects a leader that has not changed the head for this long.
  Duration suspect_after;
  Duration confirm_every;

  constexpr Duration confirmation() const { return kConfirmingPolls * confirm_every; }
  /// From the last seal of a leader that dies to the first of the next, even if etcd's leader dies with it.
  constexpr Duration longest_takeover() const {
    return kPollHeadEvery + std::max(suspect_after, kLongestEtcdElection) + confirmation() + kClaimToSeal;
  }
  /// An input is bound to the tick after the horizon, and may just have missed a seal.
  constexpr Duration longest_input_delay() const { return lookahead + 2 * kUsualPeriod; }
};

/// With one replica, live inputs must show sooner. That leaves less time, so a busy leader is more readily replaced.
inline constexpr TakeoverTiming kFastTakeover{.lookahead = 700ms, .suspect_after = 300ms, .confirm_every = 50ms};
inline constexpr TakeoverTiming kCautiousTakeover{.lookahead = 1200ms, .suspect_after = 500ms, .confirm_every = 75ms};

/// An unpaced run has no schedule to keep, so it gains nothing from a fast takeover.
constexpr TakeoverTiming takeover_timing(u32 replicas, Duration period) {
  return replicas == 1 && period > Duration{} ? kFastTakeover : kCautiousTakeover;
}

static_assert(kLongestAggregatorOutage < kSealLimitHeadroom);
static_assert(kFastTakeover.longest_input_delay() < 1s && kCautiousTakeover.longest_input_delay() < 1500ms);

consteval bool is_ordered(TakeoverTiming timing) {
  // The horizon is one tick further than the lookahead, and half of that tick is allowed for stepping it.
  const bool outlasts_takeover = timing.longest_takeover() < timing.lookahead + kUsualPeriod / 2;
  const bool spares_idle_leader =
      2 * kTouchHeadEvery < timing.suspect_after && kPollAfterNoWordFor < timing.suspect_after;
  // The confirming polls begin only when etcd answers again, and a live leader writes before they end.
  const bool survives_election = kEtcdRetryInterval + kTouchHeadEvery < timing.confirmation();
  // A leader that is cut off from the workers is replaced before it takes them for dead.
  const bool precedes_rollback =
      kHeardLately + kTouchHeadEvery + kPollHeadEvery + kLeaderDeafAfter + timing.confirmation() < kDeadAfter;
  return outlasts_takeover && spares_idle_leader && survives_election && precedes_rollback &&
         timing.longest_takeover() < kSealLimitHeadroom && timing.longest_takeover() < kGatewayOutOfTouchAfter;
}

static_assert(is_ordered(kFastTakeover) && is_ordered(kCautiousTakeover));

}  // namespace tickgrid::protocol
