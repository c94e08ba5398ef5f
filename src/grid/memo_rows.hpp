// Windows with Reduce::memo. A memo travels as rows do, so that it is as surely of one published tick. Its size and
// then its bytes fill the fields of as many rows as they need, whose cells go east from the window's.
#pragma once

#include "grid/window.hpp"

namespace tickgrid::grid {

/// The block is the one that holds the window.
u64 count_memo_rows(const Tiles::Block& block, const Schema& schema, const Window& window);
void copy_memo_rows(const Tiles::Block& block, const Schema& schema, const Window& window, std::byte* rows);

/// From what the owner has captured. Empty if it has no such tile.
std::vector<std::byte> join_memo(std::span<const Bytes> parts, const Schema& schema, const Window& window);

}  // namespace tickgrid::grid
