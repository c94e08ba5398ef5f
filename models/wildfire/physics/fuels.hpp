// The fuel models of one scenario: the standard ones, and those of its file of custom fuels.
#pragma once

#include <span>

#include "tickgrid/settings.hpp"
#include "wildfire/physics/fuel_models.hpp"

namespace tickgrid::models::fire {

class Fuels {
 public:
  /// Reads `custom_fuels`, which names one of FARSITE's .fmd files.
  explicit Fuels(const Setup& setup);

  /// Null for a code that has no model. Each burnable plot of a landscape has one.
  const FuelModel* find(std::uint8_t code) const;
  std::span<const FuelModel> custom() const { return *custom_; }

 private:
  std::shared_ptr<const std::vector<FuelModel>> custom_;
};

}  // namespace tickgrid::models::fire
