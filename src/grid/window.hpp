// Reading cells out of the grid, for queries.
#pragma once

#include <optional>

#include "base/bytes.hpp"
#include "grid/keys.hpp"
#include "tickgrid/kernel.hpp"

namespace tickgrid {

/// What stands for each patch of `step` x `step` cells.
enum class Reduce : u8 {
  sample,  ///< its north-west cell, if that is active
  max,     ///< a row at its north-west cell with each field's greatest value, if any of its cells is active
};

/// A box, divided from its corner into patches of `step` x `step` cells.
struct Window {
  Box box;
  i64 step = 1;
  Reduce reduce = Reduce::sample;

  constexpr u64 columns() const { return (box.width - 1) / step + 1; }
  constexpr u64 rows() const { return (box.height - 1) / step + 1; }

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

/// The window's rows among these tiles, in no promised order; nothing if there are more than `most_cells`.
std::optional<Bytes> capture(const Tiles& tiles, const Schema& schema, const Window& window, u64 most_cells);

/// Joins what several owners have captured into rows that are sorted by y, then x, with one for each patch.
Bytes join_rows(std::span<const Bytes> parts, const Schema& schema, const Window& window);

}  // namespace tickgrid
