// Windows with Reduce::max, in which a front one cell wide shows at any scale.
#pragma once

#include "grid/window.hpp"

namespace tickgrid::grid {

/// Counts the window's patches in which one block has an active cell.
u64 count_maxima(TileKey key, const Tiles::Block& block, const Window& window);

/// Writes a row for each of those patches. It reads each of the block's cells in the box once. Working block by block
/// keeps its memory independent of the window's shape.
void copy_maxima(TileKey key, const Tiles::Block& block, const Schema& schema, const Window& window, std::byte* rows);

/// Raises each field of `row` to that of `other`.
void raise_row(std::byte* row, const std::byte* other, const Schema& schema);

}  // namespace tickgrid::grid
