#pragma once

#include <string_view>

#include "tickgrid/extras.hpp"

namespace tickgrid::grid {

/// Throws a UserError if the model, which has just taken the input, finds by its pages that it makes no sense.
void judge_input(const Kernel& kernel, std::string_view json, Tick tick);

/// Whether weigh_inputs() may want a survey for it. False of one that the model cannot read.
bool may_undo(const Kernel& kernel, std::string_view json);

/// Why the model's inputs of that tick should be refused, if they should. See Weighing.
std::optional<std::string> weigh_inputs(
    const Kernel& kernel, Tick tick, const std::function<Survey()>& survey = [] { return Survey{}; });

}  // namespace tickgrid::grid
