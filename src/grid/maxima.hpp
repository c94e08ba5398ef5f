// Windows with Reduce::max, in which a front one cell wide shows at any scale.
#pragma once

#include "grid/window.hpp"

namespace tickgrid {

/// As capture(). It reads every cell in the box once.
std::optional<Bytes> capture_maxima(const Tiles& tiles, const Schema& schema, const Window& window, u64 most_cells);

/// Raises each field of `row` to that of `other`.
void raise_row(std::byte* row, const std::byte* other, const Schema& schema);

}  // namespace tickgrid
