// What becomes of a cell once it has caught. At each point the fine fuels flame as the front passes, and then the
// coarse fuels smoulder. So a cell's smoke is spread over the time that the front takes to cross it. Otherwise a front
// that lies along the grid would give off its smoke in pulses, a row at a time.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "wildfire/fuel_models.hpp"
#include "wildfire/smoke.hpp"

namespace tickgrid::models::fire {

/// A cell that flames or smoulders.
struct Alight {
  float arrival_s;
  float crossing_s;
  std::uint8_t row;
  std::uint8_t column;
  std::uint8_t fuel;
  std::uint8_t phase;
};

/// The cells that are alight in one tile at a time. It is inline, so that it is compiled for each instruction set.
class Burning {
 public:
  explicit Burning(const Options& options) : cell_m_(options.cell_m) {
    const double ug_for_lb_ft2 = kKgM2InOneLbFt2 * options.cell_m * options.cell_m * options.smoke.g_per_kg * 1e6;
    for (std::size_t code = 0; code < yields_.size(); ++code) {
      const FuelModel* fuel = find_fuel_model(std::uint8_t(code));
      if (fuel == nullptr) continue;
      const ByClass& load = fuel->load_lb_ft2;
      yields_[code] = {(load[kDead1h] + load[kLiveHerb] + load[kLiveWoody]) * ug_for_lb_ft2,
                       (load[kDead10h] + load[kDead100h]) * ug_for_lb_ft2};
    }
  }

  /// `front_m_s` is zero for fuel that was lit while too wet.
  float crossing_s(double front_m_s) const {
    return float(front_m_s > 0 ? std::min(cell_m_ / front_m_s, kLongestCrossing_s) : kWetCrossing_s);
  }

  void begin(std::span<const Alight> kept) {
    cells_.assign(kept.begin(), kept.end());
    old_cells_ = kept.size();
  }
  /// One that has just caught shows as flaming for this tick, however long that is.
  void add(Alight caught) { cells_.push_back(caught); }

  /// Takes the cells from one time to another. Returns whether that changed any cell's phase.
  bool burn(double from_s, double to_s, Smoke& smoke, Plane<std::uint8_t>& phases) {
    bool any_changed = false;
    std::size_t still_alight = 0;
    for (std::size_t first = 0; first < cells_.size(); first += kBatch) {
      const std::span batch = std::span(cells_).subspan(first, std::min(kBatch, cells_.size() - first));
      const Shares shares = shares_between(batch, from_s, to_s);
      for (std::size_t n = 0; n < batch.size(); ++n) {
        Alight& cell = batch[n];
        const auto [flaming_ug, smouldering_ug] = yields_[cell.fuel];
        const double mass_ug = flaming_ug * shares.flaming[n] + smouldering_ug * shares.smouldering[n];
        if (mass_ug > 0) smoke.emit(cell.row, cell.column, mass_ug);
        if (const Phase phase = phase_at(to_s, cell); phase != cell.phase && first + n < old_cells_) {
          phases[cell.row][cell.column] = cell.phase = phase;
          any_changed = true;
        }
        if (cell.phase != kBurnt) cells_[still_alight++] = cell;
      }
    }
    cells_.resize(still_alight);
    return any_changed;
  }

  std::span<const Alight> cells() const { return cells_; }

 private:
  static constexpr double kKgM2InOneLbFt2 = 4.882428;
  static constexpr double kFlaming_s = 15;
  static constexpr double kSmouldering_s = 600;
  static constexpr double kWetCrossing_s = 3600;
  static constexpr double kLongestCrossing_s = 6 * 3600;
  static constexpr std::size_t kBatch = 128;

  /// The smoke of a whole cell.
  struct Yield {
    double flaming_ug = 0;
    double smouldering_ug = 0;
  };
  struct Shares {
    std::array<double, kBatch> flaming;
    std::array<double, kBatch> smouldering;
  };

  /// How much of each stage is done between two times, as the mean over each cell. It has no branch, to be vectorised.
  static Shares shares_between(std::span<const Alight> batch, double from_s, double to_s) {
    Shares shares;
    for (std::size_t n = 0; n < batch.size(); ++n) {
      const double crossing_s = batch[n].crossing_s;
      const auto area = [](double s) { return (s + std::abs(s)) * s * 0.25; };  // under max(s, 0)
      // For how much of the time the cell's points are older than this, on average.
      const auto older_s = [&, per_s = 1 / crossing_s](double age_s) {
        const double first_s = batch[n].arrival_s + age_s;
        const double last_s = first_s + crossing_s;
        return ((area(to_s - first_s) - area(to_s - last_s)) - (area(from_s - first_s) - area(from_s - last_s))) *
               per_s;
      };
      shares.flaming[n] = (older_s(0) - older_s(kFlaming_s)) * (1 / kFlaming_s);
      shares.smouldering[n] = (older_s(kFlaming_s) - older_s(kFlaming_s + kSmouldering_s)) * (1 / kSmouldering_s);
    }
    return shares;
  }

  Phase phase_at(double time_s, const Alight& cell) const {
    const double last_age_s = time_s - cell.arrival_s - cell.crossing_s;
    const double lasts_s = yields_[cell.fuel].smouldering_ug > 0 ? kFlaming_s + kSmouldering_s : kFlaming_s;
    return Phase(kBurnt + int{last_age_s < lasts_s} + int{last_age_s < kFlaming_s});
  }

  double cell_m_;
  std::array<Yield, UINT8_MAX + 1> yields_;  ///< by fuel
  std::vector<Alight> cells_;
  std::size_t old_cells_ = 0;
};

}  // namespace tickgrid::models::fire
