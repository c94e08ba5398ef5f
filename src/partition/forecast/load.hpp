// The load that workers measure, summarised so that its size does not grow with the number of cells.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "partition/table.hpp"

namespace tickgrid::partition {

/// The load of some tiles that are consecutive along the Morton curve. The range starts at the first tile and ends just
/// after the last. Keys that receive many messages count as tiles that cost nothing. A list of these describes a load
/// piecewise, so each element is called a piece.
struct RangeLoad {
  Range range;
  u64 cost_ns = 0;  ///< to step them once, at their worker's usual speed; 0 for sleeping tiles
  u64 bytes = 0;    ///< to hold them, and to ship them
};

inline constexpr std::size_t kProfilePieces = 64;

/// Merges pieces (ascending and disjoint, typically one for each tile) into about `limit`, keeping the most detail
/// where cost and bytes are. No merged piece spans two of `ranges`, so there may be one more for each of those.
std::vector<RangeLoad> summarise(std::span<const RangeLoad> pieces, std::span<const Range> ranges, std::size_t limit);

/// A move is planned as if each piece were spread evenly over its keys. No part of a piece of a profile holds more than
/// this beyond its even share.
inline constexpr u64 kMostHiddenBytes = 512 * KiB;

/// A summary from which moves can be planned: kProfilePieces, and as many more as it takes to hide no lump of tiles.
std::vector<RangeLoad> profile_of(std::span<const RangeLoad> pieces, std::span<const Range> ranges);

/// Adds a range that starts no earlier than any in `ranges`, and joins it to the last if the two touch.
void extend(Ranges& ranges, Range range);
/// The same keys, ascending, with the ranges that touch joined.
Ranges united(Ranges ranges);

/// The pieces' costs and bytes, added up.
RangeLoad total_of(std::span<const RangeLoad> pieces);

/// The sum of two loads, each ascending and disjoint. A piece that has to be divided is taken to be uniform.
std::vector<RangeLoad> overlay(std::span<const RangeLoad> a, std::span<const RangeLoad> b);

/// Moves all of each piece's load onto those of its keys that lie in the ranges.
std::vector<RangeLoad> confine(std::span<const RangeLoad> pieces, std::span<const Range> ranges);

/// One worker's load in one tick.
struct Profile {
  ShardId worker{};
  /// How fast one of its threads did a fixed piece of work lately. Only ratios between workers mean anything; 0 is
  /// unknown.
  double speed = 0;
  /// The processor time that a tick takes it at its usual speed, added up over its threads. This exceeds the costs of
  /// its tiles by the time spent on messages, and by the time that other processes take from it.
  u64 busy_ns = 0;
  std::vector<RangeLoad> pieces;
};

/// The profiles of all the workers. Each describes the tiles that its worker held when it was about to step `tick`.
struct LoadSample {
  Tick tick = 0;
  std::vector<Profile> profiles;
};

/// How much load a worker can take.
struct WorkerCapacity {
  ShardId id{};
  u32 machine = 0;         ///< equal for workers that share one
  u64 capacity_bytes = 0;  ///< the most that its pieces may ever add up to
  u64 slice_bytes = 0;     ///< what it may normally send, and what it may normally receive, in one tick
  bool leaving = false;
  u32 threads = 1;  ///< they share each tick's work evenly
  /// It gets only this fraction of the load that its speed would otherwise give it.
  double share = 1;
  /// Its link is far slower than the others', so its own slice_bytes alone limit what it sends.
  bool slow_link = false;
  /// Its machine's place in a cluster that is too large for all machines to be linked. See seats.hpp.
  std::optional<u32> seat;
};

}  // namespace tickgrid::partition

// Every layer above uses this name, so it needs no qualifier.
namespace tickgrid {
using partition::RangeLoad;
}  // namespace tickgrid
