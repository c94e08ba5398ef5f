#pragma once

#include <string_view>

#include "tickgrid/kernel.hpp"

namespace tickgrid::grid {

/// Throws a UserError if the model, which has just taken the input, finds by its pages that it makes no sense.
void judge_input(const Kernel& kernel, std::string_view json, Tick tick);

}  // namespace tickgrid::grid
