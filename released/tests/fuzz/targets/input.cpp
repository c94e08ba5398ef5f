// A live input, as it comes from POST /v1/inputs.
#include "fuzz/fuzz.hpp"
#include "grid/reference.hpp"

namespace tickgrid::fuzz {
namespace {

/// So small that any input can be stepped too.
constexpr std::string_view kSmallFire = R"(
model = "wildfire"
seed = 1
ticks = 9
[wildfire]
cell_m = 12
tick_s = 20
landscape = { generate = "uniform", fuel = 4, side_m = 900 }
weather = { wind_m_s = 9, wind_from_deg = 0, m1_pct = 3, m10_pct = 4, m100_pct = 5, mherb_pct = 30, mwoody_pct = 60 }
ignitions = [{ x = 60, y = 60 }]
)";

}  // namespace

std::vector<std::string> seeds() {
  return {R"({"spot": {"rounds": 2, "keys": [[0, 5000, 6000, 12, 0], [40, 5030, 6000, 30, 5]]}})",
          R"({"kind": "ignite", "x": 1.5, "y": 70, "radius_m": 30})",
          R"({"kind": "ignite", "perimeter": [[[-5, 1], [70, 3], [20, 90]]]})",
          R"({"kind": "firebreak", "line": [[0, 62], [70, 62]], "width_m": 5})",
          R"({"kind": "wind", "speed_m_s": 30, "from_deg": 45})"};
}

void try_input(std::string_view input) {
  for (const Scenario& scenario : scenarios()) {
    try {
      grid::add_input(*scenario.kernel->clone(), input, 3);
    } catch (const UserError&) {
    }
  }
  static const Scenario small_fire = scenario_of(kSmallFire);
  try {
    grid::Reference fire(*small_fire.kernel);
    fire.add_input(input, 1);
    for (Tick tick = 0; tick < 3; ++tick) fire.step();
  } catch (const UserError&) {
  }
}

}  // namespace tickgrid::fuzz
