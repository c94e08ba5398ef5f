// Reading cells out of the grid, for queries.
#pragma once

#include "base/bytes.hpp"
#include "grid/keys.hpp"
#include "tickgrid/kernel.hpp"

namespace tickgrid {

/// What stands for each patch of `step` x `step` cells.
enum class Reduce : u8 {
  sample,  ///< its north-west cell, if that is active
  max,     ///< a row at its north-west cell with each field's greatest value, if any of its cells is active
};

inline constexpr u64 kSmallWindowCells = u64{512} * 512;

/// A box, divided from its corner into patches of `step` x `step` cells.
struct Window {
  Box box;
  i64 step = 1;
  Reduce reduce = Reduce::sample;

  constexpr u64 columns() const { return (box.width - 1) / step + 1; }
  constexpr u64 rows() const { return (box.height - 1) / step + 1; }
  constexpr u64 patches() const { return columns() * rows(); }
  /// Whether capturing it may read so many cells that it takes more than a millisecond or two.
  constexpr bool is_large() const {
    return (reduce == Reduce::max ? u64(box.width) * u64(box.height) : patches()) > kSmallWindowCells;
  }

  friend constexpr auto operator<=>(const Window&, const Window&) = default;
};

/// No answer holds more cells than this, however large or small its window.
inline constexpr u64 kMaxWindowCells = u64{1} << 22;
/// A window that is reduced to maxima has no more patches than this.
inline constexpr u64 kMaxReducedPatches = u64{1} << 21;

/// A row is one active cell: x and y as 32-bit integers, then each field in the order declared, with no padding.
inline std::size_t row_bytes(const Schema& schema) {
  std::size_t bytes = 2 * sizeof(u32);
  for (const FieldLayout& field : schema.fields) bytes += field.value_bytes;
  return bytes;
}

class Tiles;

// The next two functions only read the tiles, so any number of threads may call them at once.

/// How many rows capture() would return: exactly for samples, and at most for maxima. It reads only activity masks.
u64 count_rows(const Tiles& tiles, const Window& window);

/// The window's rows among these tiles, in no promised order. A patch of maxima may have a row for each block that it
/// touches. Given count_rows() as `expected_rows`, it allocates the answer once, and at most 300 KiB besides.
Bytes capture(const Tiles& tiles, const Schema& schema, const Window& window, u64 expected_rows = 0);

/// Joins what several owners have captured into rows that are sorted by y, then x, with one for each patch.
Bytes join_rows(std::span<const Bytes> parts, const Schema& schema, const Window& window);

}  // namespace tickgrid
