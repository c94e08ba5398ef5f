// Windows with Reduce::place. A named place's history travels as rows do, so that it is as surely of one published
// tick. Its bytes fill the fields of as many rows as they need, which are numbered in place of their cells. Each other
// block of its area may add an arrival in the same way.
#pragma once

#include "grid/windows/window.hpp"
#include "tickgrid/extras.hpp"

namespace tickgrid::grid {

Window window_of_place(const Watching& model, std::size_t place);

/// What one block has of it. There are no rows if that is nothing.
std::vector<std::byte> history_rows(TileKey key, const Tiles::Block& block, const Schema& schema, const Window& window,
                                    Historian historian);

/// From what the owners have captured. Throws a std::logic_error if the model threw there.
PlaceHistory join_history(std::span<const Bytes> parts, const Schema& schema, const Window& window,
                          Historian historian);

}  // namespace tickgrid::grid
