// The run-length format in which Life patterns are exchanged.
#pragma once

#include <cstdint>
#include <functional>
#include <string_view>

namespace tickgrid::models {

/// Calls alive(column, row) for each live cell, counted from the pattern's corner. Throws a UserError that names the
/// line if the text is not a B3/S23 pattern, or is larger than a billion cells across or 100 million cells in all.
void read_rle(std::string_view text, const std::function<void(std::uint32_t, std::uint32_t)>& alive);

}  // namespace tickgrid::models
