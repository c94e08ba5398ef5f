// The moisture of dead fuel in the shade, from a station's readings. Each size of fuel nears its equilibrium with the
// air at its own pace, which is the time lag that names it. The equilibria are those of the US fire danger rating
// system (Cohen and Deeming 1985), after Simard (1968).
#pragma once

#include <array>
#include <optional>
#include <span>
#include <vector>

namespace tickgrid::models::fire {

struct Rain {
  double mm = 0;                        ///< since the reading before
  std::optional<double> total_mm = {};  ///< what the gauge shows, if it keeps a running total
};

struct Air {
  double time_s = 0;
  double temperature_c = 0;
  double humidity_pct = 0;
  Rain rain = {};
};

/// Of 1-, 10- and 100-hour fuel.
using DeadFuel = std::array<double, 3>;

/// As the fuel was at some time.
struct EarlierFuel {
  double time_s = 0;
  DeadFuel moisture_pct = {};
  Rain rain = {};
};

/// At each reading. They are in order, and not none. `earlier` is before the first.
std::vector<DeadFuel> dead_moistures_pct(std::span<const Air> readings, const std::optional<EarlierFuel>& earlier = {});

/// What the fire is given of one of those.
double to_tenths(double moisture_pct);

}  // namespace tickgrid::models::fire
