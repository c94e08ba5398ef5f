// A model's description, for those who draw or export by it.
#pragma once

#include "tickgrid/kernel.hpp"

namespace tickgrid::grid {

/// Throws a UserError if the description contradicts itself or the model's fields.
Description checked_description(const Kernel& model);

}  // namespace tickgrid::grid
