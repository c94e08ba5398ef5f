// Reading cells out of the grid, for queries.
#pragma once

#include <optional>

#include "base/bytes.hpp"
#include "grid/keys.hpp"
#include "tickgrid/kernel.hpp"

namespace tickgrid {

/// The cells of a box in every `step`th row and column, counted from its corner.
struct Window {
  Box box;
  i64 step = 1;

  friend constexpr auto operator<=>(const Window&, const Window&) = default;
};

/// No answer holds more cells than this, however large or small its window.
inline constexpr u64 kMaxWindowCells = u64{1} << 22;

/// A row is one active cell: x and y as 32-bit integers, then each field in the order declared, with no padding.
inline std::size_t row_bytes(const Schema& schema) {
  std::size_t bytes = 2 * sizeof(u32);
  for (const FieldLayout& field : schema.fields) bytes += field.value_bytes;
  return bytes;
}

class Tiles;

/// The window's rows among these tiles, in no promised order; nothing if there are more than `most_cells`.
std::optional<Bytes> capture(const Tiles& tiles, const Schema& schema, const Window& window, u64 most_cells);

}  // namespace tickgrid
