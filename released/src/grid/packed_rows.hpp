// Rows on their way from an owner to a gateway. Where they are consecutive samples of one line, only the first keeps
// its position: the top bit of its x is set, a 16-bit count follows, and then the fields of so many rows. Other rows
// stay as they are, so packing never makes anything longer. join_rows() takes packed rows too.
#pragma once

#include <optional>

#include "grid/window.hpp"

namespace tickgrid::grid {

using RunLength = std::uint16_t;
inline constexpr u32 kPackedBit = kMapSide;
inline constexpr std::size_t kRunHeadBytes = sizeof(Point) + sizeof(RunLength);
/// Shorter runs would save next to nothing.
inline constexpr u32 kLeastPackedRows = 3;

constexpr std::size_t run_bytes(std::size_t rows, std::size_t row_bytes) {
  return kRunHeadBytes + rows * (row_bytes - sizeof(Point));
}

inline void write_run_head(Point first, RunLength rows, std::byte* to) {
  first.x |= kPackedBit;
  std::memcpy(to, &first, sizeof first);
  std::memcpy(to + sizeof first, &rows, sizeof rows);
}

/// How many rows there are, or nothing if the last is cut off.
std::optional<u64> count_rows(std::span<const std::byte> packed, std::size_t row_bytes);

/// Appends to a buffer what join_rows() returns.
void append_joined_rows(std::span<const Bytes> parts, const Schema& schema, const Window& window, Buffer& joined);

}  // namespace tickgrid::grid
