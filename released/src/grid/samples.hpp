// The rows of a window that takes one cell from each patch, one block at a time.
#pragma once

#include "grid/window.hpp"

namespace tickgrid::grid {

/// Reads only activity masks.
RowCount count_samples(TileKey key, const Tiles::Block& block, const Schema& schema, const Window& window);

/// Writes the rows that count_samples() has counted.
void copy_samples(TileKey key, const Tiles::Block& block, const Schema& schema, const Window& window, RowCount count,
                  RowForm form, std::byte* to);

}  // namespace tickgrid::grid
