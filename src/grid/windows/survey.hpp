// Sampling the cells that a live input may undo. See Weighing.
#pragma once

#include "grid/windows/window.hpp"

namespace tickgrid::grid {

/// Samples a grid that has about so many active cells.
Window window_of_survey(u64 cells);
/// Around the cells that were found, if they are too few to judge by and a finer step is to be had there. They have one
/// step, and do not overlap.
std::vector<Window> closer_windows(const Survey& survey, const Window& window, u64 cells);
/// All the cells that a window has found. `parts` are its rows, from each owner.
Survey survey_from(std::span<const Bytes> parts, const Window& window, const Kernel& model, Tick tick);
/// As many of their cells as it takes to judge by, as of the earliest of their ticks.
Survey sample_of(std::span<const Survey> surveys);
/// Of the whole grid, as that tick has left it.
Survey survey_of(const Tiles& tiles, u64 cells, const Kernel& model, Tick tick);

}  // namespace tickgrid::grid
