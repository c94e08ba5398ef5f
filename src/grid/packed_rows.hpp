// Rows on their way from an owner to a gateway. Where they are consecutive samples of one line, only the first keeps
// its position: the top bit of its x is set, a 16-bit count follows, and then the fields of so many rows. Other rows
// stay as they are, so packing never makes anything longer. join_rows() takes packed rows too.
#pragma once

#include <optional>

#include "grid/window.hpp"

namespace tickgrid::grid {

/// Packs the rows of a window in place, and returns their new size.
std::size_t pack_rows(std::span<std::byte> rows, std::size_t row_bytes, const Window& window);

/// How many rows there are, or nothing if the last is cut off.
std::optional<u64> count_rows(std::span<const std::byte> packed, std::size_t row_bytes);

/// Appends to a buffer what join_rows() returns.
void append_joined_rows(std::span<const Bytes> parts, const Schema& schema, const Window& window, Buffer& joined);

}  // namespace tickgrid::grid
