// The dead fuels' moistures as the weather gave them, before any rounding or variation, and before the run's start too.
// A station's new table goes on from them.
#pragma once

#include <algorithm>
#include <memory>

#include "wildfire/physics/dead_fuel.hpp"

namespace tickgrid::models::fire {

/// The line that is under way then begins then.
inline void drop_before(double time_s, std::vector<EarlierFuel>& lines) {
  if (const auto later = std::ranges::upper_bound(lines, time_s, {}, &EarlierFuel::time_s); later != lines.begin())
    lines.erase(lines.begin(), std::prev(later))->time_s = time_s;
}

class FuelHistory {
 public:
  /// A line of that very time is about to be replaced.
  std::optional<EarlierFuel> latest_before(double time_s) const {
    const auto later = first_from(time_s);
    return later != lines_->begin() ? std::optional(*std::prev(later)) : std::nullopt;
  }
  /// That of the line of that very time. Without one, none has fallen since the line before.
  Rain rain_at(double time_s) const {
    if (const auto line = first_from(time_s); line != lines_->end() && line->time_s == time_s) return line->rain;
    return {0, latest_before(time_s).value_or(EarlierFuel{}).rain.total_mm};
  }

  /// These are in order, and take the place of all from the first of them on.
  void replace_by(std::span<const EarlierFuel> later) {
    if (later.empty()) return;
    std::vector lines(lines_->begin(), first_from(later.front().time_s));
    lines.insert(lines.end(), later.begin(), later.end());
    lines_ = std::make_shared<const std::vector<EarlierFuel>>(std::move(lines));
  }

 private:
  std::vector<EarlierFuel>::const_iterator first_from(double time_s) const {
    return std::ranges::lower_bound(*lines_, time_s, {}, &EarlierFuel::time_s);
  }

  std::shared_ptr<const std::vector<EarlierFuel>> lines_ = std::make_shared<const std::vector<EarlierFuel>>();
};

}  // namespace tickgrid::models::fire
