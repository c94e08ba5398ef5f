#pragma once

#include "grid/paged_file.hpp"
#include "tickgrid/kernel.hpp"

namespace tickgrid::sim {

/// A model that does what the bundled ones seldom do: its tiles sleep, are woken from afar and die, and its far
/// messages are of the widest kind. A scenario gives `x`, `y` and `side` of its land and a `reach`; an input, `x` and
/// `y`.
ModelEntry test_model();
/// What it imports, and its workers must fetch.
grid::ImportFiles import_soil();

}  // namespace tickgrid::sim
