#include "wildfire/valleys.hpp"

#include <algorithm>
#include <numeric>

#include "tickgrid/random.hpp"
#include "wildfire/vector.hpp"

namespace tickgrid::models::fire {
namespace {

constexpr double kLakeLevel_m = 300;
constexpr int kOctaves = 6;

enum Pattern { kBendX = kOctaves, kBendY, kBasins, kStands, kPatches };

struct Vegetation {
  double above_m;
  std::uint8_t fuel;
  std::uint8_t canopy_cover_pct;
  std::uint8_t canopy_height_m;
};
/// From rock on the peaks down through timber and chaparral to grass.
constexpr std::array<Vegetation, 7> kBelts{{
    {1500, 99, 0, 0},
    {1150, 165, 35, 18},
    {900, 147, 0, 0},
    {680, 145, 0, 0},
    {520, 122, 0, 0},
    {400, 102, 0, 0},
    {-1000, 104, 0, 0},
}};

}  // namespace

double Valleys::noise(double x, double y, int layer) const {
  const double west = std::floor(x);
  const double north = std::floor(y);
  const auto corner = [&](int dx, int dy) {
    const Point at{std::uint32_t(std::int64_t(west) + dx), std::uint32_t(std::int64_t(north) + dy)};
    const std::uint64_t bits = Random(seed_, at, layer).bits();
    return dot({std::int16_t(bits) / 16384.0, std::int16_t(bits >> 16) / 16384.0}, {x - west - dx, y - north - dy});
  };
  const auto blend = [](double a, double b, double t) { return a + (b - a) * t * t * t * (t * (6 * t - 15) + 10); };
  return blend(blend(corner(0, 0), corner(1, 0), x - west), blend(corner(0, 1), corner(1, 1), x - west), y - north);
}

double Valleys::elevation_m(std::int64_t column, std::int64_t row) const {
  const Vector plain = Vector{double(column), double(row)} * (kPlot_m / 9000);
  Vector at = plain + Vector{noise(2 * plain.x, 2 * plain.y, kBendX), noise(2 * plain.x, 2 * plain.y, kBendY)} * 0.12;
  // Valley floors lie where the broadest pattern crosses zero. Gullies are cut deeper the higher the ground.
  const double broad = noise(at.x, at.y, 0);
  const double upland = broad * broad / (0.12 + std::abs(broad)) * 1.5;
  double gullies = 0;
  double depth = 1;
  for (int octave = 1; octave < kOctaves; ++octave, depth *= 0.47) {
    at = Vector{1.6 * at.x + 1.3 * at.y, 1.6 * at.y - 1.3 * at.x} + Vector{0.37, 0.61};
    gullies += depth * (std::abs(noise(at.x, at.y, octave)) - 0.3);
  }
  const double floor_m = 370 + 90 * noise(plain.x * 0.9 + 0.5, plain.y * 0.9 + 0.5, kBasins);
  return std::max(kLakeLevel_m, floor_m + 900 * upland + gullies * (50 + 520 * upland / (0.35 + upland)));
}

std::vector<Ground> Valleys::fastest() {
  constexpr std::uint8_t kSteepest_deg = 60;  // The steepest of eight million plots, from eight seeds.
  std::vector<Ground> grounds;
  for (const Vegetation& belt : kBelts) {
    grounds.push_back({belt.fuel, kSteepest_deg, 0, belt.canopy_cover_pct, belt.canopy_height_m});
  }
  return grounds;
}

Ground Valleys::ground(std::int64_t column, std::int64_t row) const {
  const double here_m = elevation_m(column, row);
  if (here_m == kLakeLevel_m) return {.fuel = 98};
  const Vector uphill =
      Vector{elevation_m(column + 1, row) - here_m, elevation_m(column, row + 1) - here_m} * (1 / kPlot_m);

  // Shaded slopes, which rise to the south, carry the plants of higher ground.
  const double variety = noise(double(column) / 45, double(row) / 45, kStands) * 0.22 +
                         noise(double(column) / 9, double(row) / 9, kPatches) * 0.1;
  const double feels_like_m = here_m * (1 + variety) + 260 * uphill.y;
  const Vegetation& belt = *std::ranges::find_if(kBelts, [&](const Vegetation& b) { return feels_like_m > b.above_m; });
  return {.fuel = belt.fuel,
          .slope_deg = std::uint8_t(std::lround(maths::atan2_degrees(length(uphill), 1))),
          .aspect_deg = std::uint16_t(int(maths::atan2_degrees(-uphill.x, uphill.y) + 360.5) % 360),
          .canopy_cover_pct = belt.canopy_cover_pct,
          .canopy_height_m = belt.canopy_height_m};
}

}  // namespace tickgrid::models::fire
