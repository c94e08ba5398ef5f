// The partition table, and the moves that change it.
#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "grid/keys.hpp"

namespace tickgrid::partition {

/// The owner of some ranges. One worker steps a shard, or two replicas do. This layer does not know of replicas: where
/// it speaks of a worker, it means a shard, with the speed and the memory of the lesser of its replicas.
enum class ShardId : u32 {};

/// A seam is a key at which a node of the quadtree starts. Returns the seam of the largest node from `least` to `most`.
/// Ranges that end there have the shortest borders.
constexpr TileKey coarsest_seam(TileKey least, TileKey most) {
  if (least == 0) return 0;
  return most & ~(std::bit_floor((least - 1) ^ most) - 1);
}

enum class MoveReason : u8 {
  time,        ///< the source is, or soon will be, busier than the rest
  memory,      ///< the source is near its memory limit
  activation,  ///< keys that are about to activate are shared out
  join,        ///< the target is new
  drain,       ///< the source is leaving
  merge,       ///< it makes a worker's region more compact
  requested,   ///< by an operator, or by --repartition-every
};

std::string_view name_of(MoveReason reason);

/// A range changes owner between two ticks. `source` owns all of it beforehand. It may be one slice of a Transfer.
struct Move {
  Range range;
  ShardId source{};
  ShardId target{};
  MoveReason reason = MoveReason::time;
  u64 expected_bytes = 0;
};

/// Gives every key exactly one owner, empty keys included. A table never changes; moves yield another.
struct Table {
  struct Row {
    TileKey from = 0;  ///< the range ends where the next row's begins, or at kEndKey
    ShardId worker{};

    friend bool operator==(Row, Row) = default;
  };

  /// Ascending from key 0. Consecutive rows have different workers.
  std::vector<Row> rows;

  /// Whether `rows` is as described, which a table from outside the process may not be.
  bool valid() const;

  std::size_t row_at(TileKey key) const;
  Range range_of(std::size_t row) const {
    return {rows[row].from, row + 1 < rows.size() ? rows[row + 1].from : grid::kEndKey};
  }
  ShardId owner_of(TileKey key) const { return rows[row_at(key)].worker; }
  Ranges ranges_of(ShardId worker) const;

  /// Throws a Violation if two moves overlap, or a source does not own its range.
  Table after(std::span<const Move> moves) const;

  friend bool operator==(const Table&, const Table&) = default;
};

}  // namespace tickgrid::partition

// Every layer above uses this name, so it needs no qualifier.
namespace tickgrid {
using partition::ShardId;
}  // namespace tickgrid
