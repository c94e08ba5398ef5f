// Sampling the cells that a live input may undo. See Weighing.
#pragma once

#include "grid/windows/window.hpp"

namespace tickgrid::grid {

/// Samples a grid that has about so many active cells.
Window window_of_survey(u64 cells);
/// Around the cells that were found, if they are too few to judge by and a finer step is to be had there.
std::optional<Window> closer_window(const Survey& survey, const Window& window, u64 cells);
/// `parts` are that window's rows, from each owner.
Survey survey_from(std::span<const Bytes> parts, const Window& window, const Kernel& model, Tick tick);
/// Of the whole grid, as that tick has left it.
Survey survey_of(const Tiles& tiles, u64 cells, const Kernel& model, Tick tick);

}  // namespace tickgrid::grid
