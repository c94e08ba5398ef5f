// Random numbers that do not depend on who draws them, or in which order cells are stepped.
#pragma once

#include <cstdint>

#include "tickgrid/geometry.hpp"

namespace tickgrid {

/// The stream of numbers that belongs to one cell in one tick: SplitMix64, started from a hash of the three.
class Random {
 public:
  constexpr Random(std::uint32_t seed, Point cell, Tick tick)
      : counter_(mix(mix(std::uint64_t(tick) << 32 | seed) ^ (std::uint64_t{cell.y} << 32 | cell.x))) {}

  constexpr std::uint64_t bits() { return mix(counter_ += 0x9e3779b97f4a7c15); }

  /// At least 0 and less than 1.
  constexpr double uniform() { return double(bits() >> 11) * 0x1p-53; }

 private:
  static constexpr std::uint64_t mix(std::uint64_t word) {
    word = (word ^ word >> 30) * 0xbf58476d1ce4e5b9;
    word = (word ^ word >> 27) * 0x94d049bb133111eb;
    return word ^ word >> 31;
  }

  std::uint64_t counter_;
};

}  // namespace tickgrid
