// The timeouts of saving and loading, and of quarantine.
#pragma once

#include "base/basics.hpp"
#include "protocol/timing/heartbeats.hpp"
#include "protocol/timing/links.hpp"

namespace tickgrid::protocol {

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
/// A part of a checkpoint ends within this time or its order's spread, if that needs no long queue on its link. The
/// saved tick is then at most twice as old, and about two seconds more.
inline constexpr Duration kSaveWithin = 7500ms;
/// On a link that the ticks fill, it takes at most this much longer than the spread, unless the link or its stores are
/// too slow even for that.
inline constexpr Duration kLongestYield = 15s;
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
static_assert(kSaveWithin < kLongestYield);
static_assert(kLongestYield < kReportSlowSavingAfter && kReportSlowSavingAfter < kCheckpointTimeout);
static_assert(kQuarantineTrialStep < kFirstQuarantine && kFirstQuarantine < kLongestQuarantine);

}  // namespace tickgrid::protocol
