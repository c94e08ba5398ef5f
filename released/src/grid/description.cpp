#include "grid/description.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace tickgrid::grid {

Description checked_description(const Kernel& model) {
  const auto refuse = [](const std::string& fault) { throw UserError("the model's describe() gives " + fault); };
  Description description = model.describe();
  for (const Layer& layer : description.layers) {
    if (std::ranges::count(model.schema().fields, layer.field, &FieldLayout::name) == 0)
      refuse(fmt::format("a layer of \"{}\", which is not one of its fields", layer.field));
    if (layer.outlined && layer.stops.empty())
      refuse(fmt::format("an outlined layer of \"{}\" with no stops", layer.field));
  }
  if (const auto& backdrop = description.backdrop) {
    const auto& [cells_per_pixel, width, height, rgb] = *backdrop;
    if (width <= 0 || height <= 0 || rgb.size() != std::size_t{3} * width * height)
      refuse(fmt::format("a backdrop of {} x {} pixels with {} bytes; it needs pixels, and 3 bytes for each", width,
                         height, rgb.size()));
  }
  return description;
}

}  // namespace tickgrid::grid
