// The moisture of dead fuel in the shade, from a station's readings. Each size of fuel nears its equilibrium with the
// air at its own pace, which is the time lag that names it. The equilibria are those of the US fire danger rating
// system (Cohen and Deeming 1985), after Simard (1968).
#pragma once

#include <array>
#include <span>
#include <vector>

namespace tickgrid::models::fire {

struct Air {
  double time_s = 0;
  double temperature_c = 0;
  double humidity_pct = 0;
  double rain_mm = 0;  ///< since the reading before
};

/// Of 1-, 10- and 100-hour fuel at each reading, to a tenth of a percent. The readings are in order, and not none.
std::vector<std::array<double, 3>> dead_moistures_pct(std::span<const Air> readings);

}  // namespace tickgrid::models::fire
