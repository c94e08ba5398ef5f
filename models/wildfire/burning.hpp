// What becomes of a cell once it has caught. At each point the fine fuels flame as the front passes, and then the
// coarse fuels smoulder. So a cell's smoke is spread over the time that the front takes to cross it. Otherwise a front
// that lies along the grid would give off its smoke in pulses, a row at a time.
#pragma once

#include <algorithm>

#include "wildfire/fuel_models.hpp"
#include "wildfire/state.hpp"

namespace tickgrid::models::fire {

class Burning {
 public:
  /// `front_m_s` is zero for fuel that was lit while too wet.
  Burning(const FuelModel& fuel, double front_m_s, const Options& options)
      : crossing_s_(front_m_s > 0 ? std::min(options.cell_m / front_m_s, kLongestCrossing_s) : kWetCrossing_s) {
    const ByClass& load = fuel.load_lb_ft2;
    const double fine_kg_m2 = (load[kDead1h] + load[kLiveHerb] + load[kLiveWoody]) * kKgM2InOneLbFt2;
    const double coarse_kg_m2 = (load[kDead10h] + load[kDead100h]) * kKgM2InOneLbFt2;
    const double ug_for_kg_m2 = options.cell_m * options.cell_m * options.smoke.g_per_kg * 1e6;
    flaming_ug_ = fine_kg_m2 * ug_for_kg_m2;
    smouldering_ug_ = coarse_kg_m2 * ug_for_kg_m2;
  }

  Phase phase(double age_s) const {
    const double flaming_s = crossing_s_ + kFlaming_s;
    if (age_s < flaming_s) return kFlaming;
    return smouldering_ug_ > 0 && age_s < flaming_s + kSmouldering_s ? kSmouldering : kBurnt;
  }

  /// The smoke that it gives off between two ages.
  std::uint64_t emitted_ug(double from_s, double to_s) const {
    const std::uint64_t before_ug = emitted_by_ug(from_s);
    return std::max(emitted_by_ug(to_s), before_ug) - before_ug;
  }

 private:
  static constexpr double kKgM2InOneLbFt2 = 4.882428;
  static constexpr double kFlaming_s = 15;
  static constexpr double kSmouldering_s = 600;
  static constexpr double kWetCrossing_s = 3600;
  static constexpr double kLongestCrossing_s = 6 * 3600;

  std::uint64_t emitted_by_ug(double age_s) const {
    return std::uint64_t(flaming_ug_ * share_done(age_s, kFlaming_s) +
                         smouldering_ug_ * share_done(age_s - kFlaming_s, kSmouldering_s));
  }

  /// The mean over the cell, of a stage that lasts so long at each point, and began `age_s` ago at the first.
  double share_done(double age_s, double lasts_s) const {
    if (age_s >= crossing_s_ + lasts_s) return 1;
    const auto integral_s = [&](double time_s) {
      const double within_s = std::clamp(time_s, 0.0, lasts_s);
      return within_s * within_s * (0.5 / lasts_s) + std::max(0.0, time_s - lasts_s);
    };
    return (integral_s(age_s) - integral_s(age_s - crossing_s_)) / crossing_s_;
  }

  double crossing_s_;
  double flaming_ug_;
  double smouldering_ug_;
};

}  // namespace tickgrid::models::fire
