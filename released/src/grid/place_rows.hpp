// Windows with Reduce::place. A named place's history travels as rows do, so that it is as surely of one published
// tick. Its bytes fill the fields of as many rows as they need, whose cells go east from the place's.
#pragma once

#include "grid/window.hpp"
#include "tickgrid/extras.hpp"

namespace tickgrid::grid {

Window window_of_place(const Watching& model, std::size_t place);

/// The block is the one that holds the window. There are no rows if the place's tile has no memo.
std::vector<std::byte> history_rows(const Tiles::Block& block, const Schema& schema, const Window& window,
                                    Historian historian);

/// From what the owner has captured. Throws a std::logic_error if the model threw there.
PlaceHistory join_history(std::span<const Bytes> parts, const Schema& schema, const Window& window,
                          Historian historian);

}  // namespace tickgrid::grid
