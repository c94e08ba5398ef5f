#include "tickgrid/simd.hpp"

#include <algorithm>
#include <cstdlib>
#include <string_view>

namespace tickgrid::simd {
namespace {

Level supported() {
  if (!__builtin_cpu_supports("avx2") || !__builtin_cpu_supports("bmi2")) return Level::sse2;
  const bool avx512 = __builtin_cpu_supports("avx512f") && __builtin_cpu_supports("avx512vl") &&
                      __builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512dq");
  return avx512 ? Level::avx512 : Level::avx2;
}

/// TICKGRID_SIMD holds the program to a narrower instruction set. That gains only a check that all give the same bits,
/// so it is off; set it to test a model (journal/hotspot-kernel.md).
Level allowed() {
  const char* setting = std::getenv("TICKGRID_SIMD");
  const std::string_view name = setting != nullptr ? setting : "";
  if (name == "sse2") return Level::sse2;
  return name == "avx2" ? Level::avx2 : Level::avx512;
}

}  // namespace

Level level() { return std::min(supported(), allowed()); }

}  // namespace tickgrid::simd
