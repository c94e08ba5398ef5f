// Rings as runs' logs hold them. Each is a mark, and then the steps from corner to corner, the first from the origin.
// A step is two whole numbers, each with a comma after it.
#pragma once

#include <algorithm>
#include <charconv>
#include <cmath>
#include <string>

#include "tickgrid/geometry.hpp"
#include "wildfire/geojson.hpp"

namespace tickgrid::models::fire {

constexpr char kBeforeRing = '~';
constexpr double kRingStepsInCell = 1024;
/// Numbers are padded with commas, so that the memory that is set aside for a text has room for its corners.
constexpr std::size_t kFewestLettersOfStep = 4;

inline void append_ring(const std::vector<Vector>& ring, std::string& text) {
  const auto append_step = [&](double from, double to) {
    std::string number = std::to_string(std::llround(to * kRingStepsInCell) - std::llround(from * kRingStepsInCell));
    number.resize(std::max(number.size() + 1, kFewestLettersOfStep), ',');
    text += number;
  };
  text += kBeforeRing;
  Vector last;
  for (const Vector corner : ring) {
    append_step(last.x, corner.x);
    append_step(last.y, corner.y);
    last = corner;
  }
}

/// Nothing unless it is such a text.
inline std::optional<Rings> rings_in(std::string_view text) {
  const auto take_step = [&](double& along) {
    std::int64_t step = 0;
    const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), step);
    const std::size_t letters = std::max(std::size_t(end - text.data()) + 1, kFewestLettersOfStep);
    if (error != std::errc{} || letters > text.size() || *end != ',') return false;
    text.remove_prefix(letters);
    along += double(step) / kRingStepsInCell;
    return std::abs(along) <= 2 * double(kMapSide);
  };
  Rings rings;
  while (!text.empty()) {
    text.remove_prefix(1);
    std::vector<Vector>& ring = rings.emplace_back();
    for (Vector corner; !text.empty() && text.front() != kBeforeRing; ring.push_back(corner)) {
      if (!take_step(corner.x) || !take_step(corner.y)) return std::nullopt;
    }
    if (ring.size() < 3) return std::nullopt;
  }
  return rings;
}

}  // namespace tickgrid::models::fire
