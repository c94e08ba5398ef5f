// How a cell burns once it has caught fire. Its fine fuels flame while the front crosses it, and then its coarse fuels
// smoulder. Each phase emits smoke at a steady rate.
#pragma once

#include <algorithm>

#include "wildfire/fuel_models.hpp"
#include "wildfire/state.hpp"

namespace tickgrid::models::fire {

class Burning {
 public:
  Burning(const FuelModel& fuel, double intensity_kw_m, const Options& options) {
    const ByClass& load = fuel.load_lb_ft2;
    const double fine_kg_m2 = (load[kDead1h] + load[kLiveHerb] + load[kLiveWoody]) * kKgM2InOneLbFt2;
    const double coarse_kg_m2 = (load[kDead10h] + load[kDead100h]) * kKgM2InOneLbFt2;
    const double crossing_s = options.cell_m * fine_kg_m2 * kHeat_kj_kg / std::max(intensity_kw_m, 1.0);
    flaming_s_ = kLeastFlaming_s + std::min(crossing_s, kLongestCrossing_s);
    const double ug_for_kg_m2 = options.cell_m * options.cell_m * options.smoke.g_per_kg * 1e6;
    flaming_ug_ = fine_kg_m2 * ug_for_kg_m2;
    smouldering_ug_ = coarse_kg_m2 * ug_for_kg_m2;
  }

  Phase phase(double age_s) const {
    if (age_s < flaming_s_) return kFlaming;
    return smouldering_ug_ > 0 && age_s < flaming_s_ + kSmouldering_s ? kSmouldering : kBurnt;
  }

  /// The total smoke that the cell has emitted `age_s` after it caught fire.
  std::uint64_t emitted_ug(double age_s) const {
    const auto done = [](double share) { return std::clamp(share, 0.0, 1.0); };
    return std::uint64_t(flaming_ug_ * done(age_s / flaming_s_) +
                         smouldering_ug_ * done((age_s - flaming_s_) / kSmouldering_s));
  }

 private:
  static constexpr double kKgM2InOneLbFt2 = 4.882428;
  static constexpr double kHeat_kj_kg = 18'600;
  static constexpr double kLeastFlaming_s = 15;
  static constexpr double kLongestCrossing_s = 3600;
  static constexpr double kSmouldering_s = 600;

  double flaming_s_;
  double flaming_ug_;
  double smouldering_ug_;
};

}  // namespace tickgrid::models::fire
