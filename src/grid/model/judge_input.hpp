#pragma once

#include <string_view>

#include "grid/step/tick_summary.hpp"
#include "tickgrid/kernel.hpp"

namespace tickgrid::grid {

/// Throws a UserError if the model, which has just taken the input, finds by its pages that it makes no sense.
void judge_input(const Kernel& kernel, std::string_view json, Tick tick);

/// Why the model's inputs of that tick should be refused, if they should, by the totals of a tick shortly before.
std::optional<std::string> weigh_inputs(const Kernel& kernel, Tick tick, const Totals& totals = {});

}  // namespace tickgrid::grid
