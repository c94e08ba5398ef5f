// The protocol's timeouts, with their order asserted. The thresholds and rates by which one part tunes itself stay in
// that part's file. No result depends on any of these values: a bad one costs only time. See journal/takeover.md.
#pragma once

#include <algorithm>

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
/// A path that has held a tick up for this long seems to be cut. Its copies then no longer wait for credit, and any
/// worker may relay them. Until then only the neighbours of both ends do, since they notice if the target itself has
/// stopped.
inline constexpr Duration kPathCutAfter = 2s;
/// A path counts as cut until it has needed no copy for this long. Moves take it in and out of use, and to find the cut
/// again holds up every worker.
inline constexpr Duration kPathStaysCutFor = 60s;

static_assert(kStalledAfter < kMostWaitToRelay && kMostWaitToRelay + kTimeToRelay < kUsualPeriod);
static_assert(kPathCutAfter < kLinkSilenceTimeout && kLinkSilenceTimeout < kPathStaysCutFor);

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

static_assert(kLeastWaitToCover < kMostWaitToCover && kMostWaitToCover + kTimeToCover < kUsualPeriod);
static_assert(kMostWaitToCover <= kRequestFramesAfter && kRequestFramesAfter < kRequestFramesBothLackAfter);
static_assert(kRequestFramesBothLackAfter < kDropBlockingLaggardAfter && kDropBlockingLaggardAfter < kDropLaggardAfter);

// ---- Rebuilding a shard ----

/// When a tick is this much overdue, the leader asks those for whom it waits whether they are there. A worker's event
/// loop runs no model code, so one that is only slow answers at once.
inline constexpr Duration kAskOverdueAfter = 80ms;
/// A wrong suspicion costs only some work, so it needs no more silence than this.
inline constexpr Duration kSuspectAfter = 80ms;
inline constexpr Duration kRepeatRebuildOrderEvery = kHeartbeatInterval;
/// A rebuild fails if nobody has got any further for the first of these, or if it has taken the second in all.
inline constexpr Duration kRebuildStallsAfter = kDeadAfter + 2 * kHeartbeatInterval;
inline constexpr Duration kLongestRebuild = 20s;

static_assert(kAskOverdueAfter + kSuspectAfter < kDeadAfter && kRepeatRebuildOrderEvery < kRebuildStallsAfter);
static_assert(kDeadAfter < kRebuildStallsAfter, "a second death must be noticed, and be rebuilt with the first");
static_assert(kRebuildStallsAfter < kLongestRebuild);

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

// ---- etcd ----

/// For the members that tickgrid runs itself. A member stands for election after one to two election timeouts.
inline constexpr Duration kEtcdHeartbeatInterval = 25ms;
inline constexpr Duration kEtcdElectionTimeout = 150ms;
/// A request that reaches etcd as its leader dies is lost without an answer, so a slow one is made again this often.
inline constexpr Duration kEtcdRetryInterval = 50ms;
/// For how long etcd may answer nothing after it has lost its leader.
inline constexpr Duration kLongestEtcdElection = 2 * kEtcdElectionTimeout + kEtcdRetryInterval;
/// The leader tells the operator that etcd does not answer after this long.
inline constexpr Duration kReportEtcdSilenceAfter = 1500ms;
/// After this long, the outcome of a transaction is unknown. One that reads every key gets longer.
inline constexpr Duration kEtcdTransactionTimeout = 2s;
inline constexpr Duration kEtcdReadAllTimeout = 5s;

static_assert(kEtcdElectionTimeout >= 5 * kEtcdHeartbeatInterval, "etcd refuses to start otherwise");
static_assert(kLongestEtcdElection < kReportEtcdSilenceAfter);
static_assert(kLongestEtcdElection < kEtcdTransactionTimeout && kEtcdTransactionTimeout < kEtcdReadAllTimeout);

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

// ---- Chunks and pages ----

/// A store that has not answered an upload for this long is asked again. The answers travel on the store's own link,
/// which can break without the uploader being told.
inline constexpr Duration kUploadAckTimeout = 1500ms;
inline constexpr Duration kResendUploadAfterBreak = 50ms;
inline constexpr Duration kResendUploadAfterFailure = 200ms;
/// Once a quorum has synced a chunk, any copy that is still missing after
/// this long is left to the stores' own repair.
inline constexpr Duration kLeaveCopyToRepairAfter = 2s;
/// A store discards a partly uploaded chunk when its sender has sent nothing of that checkpoint for this long.
inline constexpr Duration kAbandonUploadAfter = 4s;
/// A fetch moves on to the next store after a timeout that grows from the first of these to the second.
inline constexpr Duration kFirstFetchTimeout = 1s;
inline constexpr Duration kLongestFetchTimeout = 5s;
/// A store that has not answered a fetch is asked last for this long.
inline constexpr Duration kAvoidSilentStoreFor = 5s;
/// When every store of a chunk has been tried, they are tried again after this long.
inline constexpr Duration kRetryFetchAfter = 250ms;
/// The time that the leader has to upload an archive, and that a gateway has to fetch one.
inline constexpr Duration kArchiveTimeout = 10s;
/// A worker that gets no imported pages asks the next coordinator, with a timeout that doubles from the first of these
/// to the second.
inline constexpr Duration kFirstPageTimeout = 100ms;
inline constexpr Duration kLongestPageTimeout = 1s;

static_assert(kResendUploadAfterBreak < kResendUploadAfterFailure && kResendUploadAfterFailure < kUploadAckTimeout);
static_assert(kUploadAckTimeout < kLeaveCopyToRepairAfter && kUploadAckTimeout < kAbandonUploadAfter);
static_assert(kRetryFetchAfter < kFirstFetchTimeout && kFirstFetchTimeout < kLongestFetchTimeout);
static_assert(kLongestFetchTimeout < kArchiveTimeout);
static_assert(kLinkSilenceTimeout < kAbandonUploadAfter && kAbandonUploadAfter < kArchiveTimeout);
static_assert(kFirstPageTimeout < kLongestPageTimeout && kLongestPageTimeout < kExplainStallAfter);

// ---- Checkpoints and quarantine ----

/// A worker tells the leader that it cannot reach its stores when they have owed it an answer for this long.
inline constexpr Duration kStoresUnreachableAfter = 5s;
/// A saved tick is normally less than two intervals old. The status reports one that is this much older.
inline constexpr Duration kReportSlowSavingAfter = 20s;
/// If a checkpoint makes no progress for this long, it is tried again on other copysets, with twice
/// the timeout. A checkpoint that is merely slow is left to finish, since starting again would only add to the load on
/// its links.
inline constexpr Duration kCheckpointTimeout = 40s;
/// A slow machine's share of the load doubles after this long without a symptom, which is time for a checkpoint or two.
inline constexpr Duration kQuarantineTrialStep = 10s;
/// A machine's time in quarantine doubles with each relapse, from the first of these to the second, since every failed
/// trial delays some ticks and moves tiles there and back.
inline constexpr Duration kFirstQuarantine = 20s;
inline constexpr Duration kLongestQuarantine = 320s;

static_assert(2 * kUploadAckTimeout < kStoresUnreachableAfter && kStoresUnreachableAfter < kReportSlowSavingAfter);
static_assert(kReportSlowSavingAfter < kCheckpointTimeout);
static_assert(kQuarantineTrialStep < kFirstQuarantine && kFirstQuarantine < kLongestQuarantine);

// ---- Clients' queries and commands ----

/// A query fails after this long. That outlasts the detection of a death, and a takeover.
inline constexpr Duration kQueryTimeout = 5s;
/// A query for a future tick may wait this long instead, provided that ticks keep being published.
inline constexpr Duration kFutureQueryTimeout = 120s;
inline constexpr Duration kExpireQueriesEvery = 100ms;
/// A query is sent again to the owners that have not answered, at intervals that double from the first to the second.
inline constexpr Duration kFirstQueryResend = 400ms;
inline constexpr Duration kLongestQueryResend = kQueryTimeout / 4;
inline constexpr Duration kQueryResendAfterBreak = 20ms;
/// Large windows are paused after they have delayed a tick, but for no longer than this.
inline constexpr Duration kLongestLargeWindowPause = kQueryTimeout / 2;

static_assert(kDeadAfter < kQueryTimeout && kCautiousTakeover.longest_takeover() < kQueryTimeout);
static_assert(kExpireQueriesEvery < kQueryTimeout && kQueryTimeout < kFutureQueryTimeout);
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
