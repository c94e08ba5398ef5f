#pragma once

#include "base/basics.hpp"

namespace tickgrid::sim {

/// Runs wide_plan(workers) under every checker, and prints what the control plane cost as a row of a Markdown table.
void measure_control_plane(u32 workers);
void print_control_plane_heading();

}  // namespace tickgrid::sim
