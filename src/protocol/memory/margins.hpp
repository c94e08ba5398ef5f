// The protocol's memory margins, with their order asserted. The balancer is in a lower layer, and so has two of its
// own: kMostFill in partition/memory_fit.hpp, and the levels at which it moves tiles in
// partition/planning/thresholds.hpp.
#pragma once

#include "partition/memory_fit.hpp"

namespace tickgrid::protocol {

// ---- One worker's headroom: the memory that is never given to tiles ----

/// For the program, its sockets, tiles on their way in or out, and the first thread.
inline constexpr u64 kBaseHeadroomBytes = 32 * MiB;
/// For each further thread's slab, outbox and scratch space.
inline constexpr u64 kHeadroomBytesPerThread = 8 * MiB;
/// The headroom covers this much of the inbox's index, of the live inputs, and of the connections. Any more is taken
/// from the tiles' room.
inline constexpr u64 kIndexBytesInHeadroom = 4 * MiB;
inline constexpr u64 kInputBytesInHeadroom = 2 * MiB;
inline constexpr u64 kConnectionBytesInHeadroom = 4 * MiB;
/// A worker does not start with less than this beyond its headroom.
inline constexpr u64 kLeastBytesBeyondHeadroom = 16 * MiB;

static_assert(kIndexBytesInHeadroom + kInputBytesInHeadroom + kConnectionBytesInHeadroom < kBaseHeadroomBytes);

// ---- The rest of one worker's memory (see MemoryBudget) ----

/// If the model imports data, the cache of its pages gets one part in this many of the worker's whole memory.
inline constexpr u64 kPageCacheDivisor = 16;
/// The index may take at most this share of the memory beyond the headroom, and so may the live inputs.
inline constexpr double kMostSetAsideShare = 0.5;

/// What one idle connection takes, with the kernel's 4 KiB for its socket, which a memory cgroup counts too.
inline constexpr u64 kPlainConnectionBytes = 6 * KiB;
inline constexpr u64 kTlsConnectionBytes = 38 * KiB;

/// A tile is held twice while a checkpoint is uploaded.
inline constexpr double kTileCopies = 2;
/// A chunk of a checkpoint has one part in this many of the memory beyond the headroom, within these bounds.
inline constexpr double kChunkDivisor = 16;
inline constexpr u64 kLeastChunkBytes = 1 * MiB;
inline constexpr u64 kUsualChunkBytes = 4 * MiB;
/// While some chunks are fetched, as many are in a job, and are unpacked there.
inline constexpr u64 kLoadedChunkCopies = 3;
/// Sent messages are held twice, because frames are kept for resending through the next tick.
inline constexpr double kSentCopies = 2;
/// Received messages are held three times: this tick's, the next one's, and a checkpoint's.
inline constexpr double kReceivedCopies = 3;

/// A message share is the bytes of messages in a tick for each byte of tiles. The first of these is assumed until a
/// tile has been stepped. The others cap each tile's allowance for sent and for received messages.
inline constexpr double kUsualMessageShare = 0.05;
inline constexpr double kMostMessageShare = 4;
inline constexpr double kMostReceivedShare = 0.25;

/// One part in this many of a worker's room for tiles is hidden from the balancer, for growth that it did not foresee.
inline constexpr u64 kUnforeseenGrowthDivisor = 16;
/// Messages that take less than one part in this many of a worker's memory are not reported as load.
inline constexpr double kNegligibleMessagesDivisor = 64;
/// Each kind of backlog may take one part in this many of the free memory, plus the fixed amount: unsent answers;
/// frames kept for a late replica, and again frames that come early; frames that are passed on for others.
inline constexpr u64 kAnswerDivisor = 3;
inline constexpr u64 kBacklogDivisor = 4;
inline constexpr u64 kRelayDivisor = 8;
static_assert(1.0 / kAnswerDivisor + 2.0 / kBacklogDivisor + 1.0 / kRelayDivisor <= 1);
/// Versions of the tiles share this much of the free memory with the frames that are kept or passed on. It leaves the
/// answers and a rebuild theirs, and one tick may still add to the tiles as much as ever. The versions then go at the
/// next boundary, before a checkpoint needs room for those.
inline constexpr double kVersionShare = 1 - 1.0 / kAnswerDivisor - 1.0 / kBacklogDivisor;
static_assert(kVersionShare + 1 / kTileCopies < 1);
inline constexpr u64 kLeastBacklogBytes = 2 * MiB;

static_assert(kUsualMessageShare < kMostReceivedShare && kMostReceivedShare < kMostMessageShare);

// ---- The whole cluster. These are values of MemoryFit::fullness(), above 1 of which the run halts ----

/// Above this an unpaced run seals fewer ticks ahead and samples the load more often, to foresee an overflow.
inline constexpr double kFillingFullness = 0.25;
/// Above this no worker is kept as a spare. It is also the target for a load that is only roughly known, such as that
/// of a tick which has overflowed.
inline constexpr double kCrowdedFullness = 0.5;
/// Pairs of replicas are formed up to the first of these, and given up above the second. The same two limits apply to
/// the share of the period that stepping takes.
inline constexpr double kMostLoadToFormPairs = 0.7;
inline constexpr double kMostLoadToKeepPairs = 0.9;
/// Forecasts vary, so a run that has halted for memory and has gained no workers goes on only at or below this.
inline constexpr double kMostFullnessToResume = 0.9;
/// Up to this no worker need be beyond its own limit. A run goes on from a saved tick that is so full, and replays such
/// ticks: the margins are for growth that nobody has seen, and two estimates of one grid never quite agree.
inline constexpr double kMostFullnessToRepeat =
    kUnforeseenGrowthDivisor / (kUnforeseenGrowthDivisor - 1.0) / partition::kMostFill;
/// The operator is asked for a tenth more workers than the least, so that the run does not halt again at once.
inline constexpr double kAdvisedFullness = 1 / 1.1;

/// Another spare is taken in once the grid fills this share of the capacity, or has this much for each thread.
inline constexpr double kCapacityShareToAddWorker = 0.25;
inline constexpr double kBytesPerThreadToAddWorker = 16 * MiB;
/// Each time that the same tick overflows again on the same workers, their capacities are multiplied by this.
inline constexpr double kCapacityFactorPerOverflow = 0.9;

static_assert(kFillingFullness < kCrowdedFullness &&
              kCapacityShareToAddWorker / partition::kMostFill < kCrowdedFullness);
static_assert(kCrowdedFullness < kMostLoadToFormPairs && kMostLoadToFormPairs < kMostLoadToKeepPairs);
static_assert(kMostLoadToKeepPairs < 1 && kMostFullnessToResume < 1 && kAdvisedFullness < 1);
static_assert(kMostFullnessToRepeat > 1);

inline bool is_crowded(const partition::MemoryFit& fit) { return fit.fullness() > kCrowdedFullness; }
inline bool may_repeat(const partition::MemoryFit& fit) { return fit.fits(kMostFullnessToRepeat); }

}  // namespace tickgrid::protocol
