#include "partition/forecast/forecaster.hpp"

#include <gtest/gtest.h>

namespace tickgrid::partition {
namespace {

/// Some tiles, and messages that land to one side of them and to the other by turns.
LoadSample sample_of(Tick tick, u64 tile_bytes) {
  const RangeLoad tiles{{1000, 1100}, 1000, tile_bytes};
  const RangeLoad few{{0, 100}, 0, MiB};
  const RangeLoad many{{2000, 2100}, 0, 10 * MiB};
  Profile profile{.pieces = {few, tiles, many}};
  if (tick % 4 == 0) std::swap(profile.pieces.front().bytes, profile.pieces.back().bytes);
  for (RangeLoad& piece : profile.pieces) piece.cost_ns = piece.bytes;
  return {tick, {profile}};
}

TEST(Forecaster, ExpectsNoGrowthOfALoadThatOnlyMovesAbout) {
  Forecaster forecaster{Tuning{}};
  for (Tick tick = 2; tick <= 40; tick += 2) forecaster.observe(sample_of(tick, MiB));
  EXPECT_NEAR(forecaster.forecast(50).firm_bytes(50), 12 * MiB, KiB);
}

TEST(Forecaster, StillExpectsTheGrowthOfSuchALoad) {
  Forecaster forecaster{Tuning{}};
  for (Tick tick = 2; tick <= 40; tick += 2) forecaster.observe(sample_of(tick, u64(tick) * MiB));
  EXPECT_GT(forecaster.forecast(50).firm_bytes(50), 61 * MiB);
}

}  // namespace
}  // namespace tickgrid::partition
