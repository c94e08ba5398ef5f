// The partition table, and the moves that change it.
#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "grid/keys.hpp"

namespace tickgrid {

enum class WorkerId : u32 {};

/// A seam is a key at which a node of the quadtree starts. Returns the seam of the largest node from `least` to `most`.
/// Ranges that end there have the
/// shortest borders.
constexpr TileKey coarsest_seam(TileKey least, TileKey most) {
  if (least == 0) return 0;
  return most & ~(std::bit_floor((least - 1) ^ most) - 1);
}

enum class MoveReason : u8 {
  time,       ///< the source is, or soon will be, busier than the rest
  memory,     ///< the source is near its memory limit
  ignition,   ///< keys that are about to ignite are shared out
  join,       ///< the target is new
  drain,      ///< the source is leaving
  merge,      ///< it makes a worker's region more compact
  requested,  ///< by an operator, or by --repartition-every
};

std::string_view name_of(MoveReason reason);

/// A range changes owner. `source` owns all of it beforehand.
struct Move {
  Range range;
  WorkerId source{};
  WorkerId target{};
  MoveReason reason = MoveReason::time;
  u64 expected_bytes = 0;
};

/// Gives every key exactly one owner, empty keys included. A table never changes; moves yield another.
struct Table {
  struct Row {
    TileKey from = 0;  ///< the range ends where the next row's begins, or at kEndKey
    WorkerId worker{};

    friend bool operator==(Row, Row) = default;
  };

  /// Ascending from key 0. Consecutive rows have different workers.
  std::vector<Row> rows;

  /// Whether `rows` is as described, which a table from outside the process may not be.
  bool valid() const;

  std::size_t row_at(TileKey key) const;
  Range range_of(std::size_t row) const {
    return {rows[row].from, row + 1 < rows.size() ? rows[row + 1].from : kEndKey};
  }
  WorkerId owner_of(TileKey key) const { return rows[row_at(key)].worker; }
  Ranges ranges_of(WorkerId worker) const;

  /// Throws a Violation if two moves overlap, or a source does not own its range.
  Table after(std::span<const Move> moves) const;

  friend bool operator==(const Table&, const Table&) = default;
};

}  // namespace tickgrid
