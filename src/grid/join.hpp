#pragma once

#include "grid/window.hpp"

namespace tickgrid::grid {

/// Appends to a buffer what join_rows() returns, which is no more than the size of the parts.
void append_joined_rows(std::span<const Bytes> parts, const Schema& schema, const Window& window, Buffer& joined);

}  // namespace tickgrid::grid
