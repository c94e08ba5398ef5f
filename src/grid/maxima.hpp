// Windows with Reduce::max, in which a front one cell wide shows at any scale.
#pragma once

#include "grid/window.hpp"

namespace tickgrid {

/// As count_rows().
u64 count_maxima(const Tiles& tiles, const Window& window);

/// Appends a row for each block and each patch in which that block has an active cell. It reads every cell in the box
/// once. Working block by block keeps its memory independent of the window's shape.
void append_maxima(const Tiles& tiles, const Schema& schema, const Window& window, Buffer& rows);

/// Raises each field of `row` to that of `other`.
void raise_row(std::byte* row, const std::byte* other, const Schema& schema);

}  // namespace tickgrid
