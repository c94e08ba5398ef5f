#include "grid/step/tile_timer.hpp"

#include <gtest/gtest.h>

namespace tickgrid::grid {
namespace {

/// A thousand tiles that take 20 microseconds each at the usual speed, and made-up times.
class TileTimerTest : public testing::Test {
 protected:
  struct Tile {
    double work_ns = 20'000;
    u32 cost_ns = 0;
    u32 last_step_ns = 0;
  };

  TileTimerTest() { run(200); }

  void run(int ticks, double slowdown = 1) {
    while (ticks-- > 0) {
      double busy_ns = 1e6;
      TileTimer::Sums sums;
      for (Tile& tile : tiles) {
        sums += thread.charge(timer, tile.cost_ns, tile.last_step_ns, tile.work_ns * slowdown,
                              1000 * (1 + (slowdown - 1) / 0.8));
        busy_ns += tile.work_ns;
      }
      timer.end_tick(sums, busy_ns * slowdown);
    }
  }

  double total_ms() const {
    double ns = timer.overhead_ns();
    for (const Tile& tile : tiles) ns += tile.cost_ns;
    return ns / 1e6;
  }

  std::vector<Tile> tiles{1000};
  TileTimer timer;
  TileTimer::PerThread thread;
};

TEST_F(TileTimerTest, ABriefChangeOfSpeedChangesNothing) {
  const double speed = timer.speed();
  run(10, 0.6);
  EXPECT_NEAR(total_ms(), 21, 0.7);
  EXPECT_NEAR(timer.speed() / speed, 1, 0.03);
}

TEST_F(TileTimerTest, ALastingChangeOfSpeedShows) {
  run(40, 1.5);
  EXPECT_NEAR(total_ms(), 1.5 * 21, 1.5);
  run(200, 0.8);
  EXPECT_NEAR(total_ms(), 0.8 * 21, 1);
}

TEST_F(TileTimerTest, ASlowdownBeyondAnyContentionShowsWithinTwoTicks) {
  run(1, 3);
  EXPECT_LT(total_ms(), 1.5 * 21);
  for (const int ticks : {1, 10, 40}) {
    run(ticks, 3);
    EXPECT_NEAR(total_ms(), 3 * 21, 4);
  }
}

TEST_F(TileTimerTest, ATileThatChangesShowsWithinTwoTicksEvenWhileTheCoreIsFaster) {
  tiles[500].work_ns = 100'000;
  tiles[600].work_ns = 5000;
  run(2, 0.6);
  EXPECT_NEAR(tiles[500].cost_ns, 100'000, 5000);
  EXPECT_NEAR(tiles[600].cost_ns, 5000, 250);
}

TEST_F(TileTimerTest, ARegionThatGrowsCostlierByDegreesIsNotTakenForASlowCore) {
  for (int tick = 0; tick < 10; ++tick) {
    for (std::size_t tile = 0; tile < 500; ++tile) tiles[tile].work_ns += 2000;
    run(1);
  }
  EXPECT_NEAR(total_ms(), 31, 1.5);
}

TEST_F(TileTimerTest, ATileIsNotBlamedForOnePreemption) {
  tiles[500].work_ns = 4e6;
  run(1);
  EXPECT_LT(tiles[500].cost_ns, 26'000u);
  EXPECT_NEAR(total_ms(), 21, 0.5);
}

TEST_F(TileTimerTest, NorIsANewTile) {
  tiles[500] = {.work_ns = 8e6};
  run(1);
  EXPECT_LT(tiles[500].cost_ns, 200'000u);
}

TEST_F(TileTimerTest, ANewTileMayCostAsMuchAsThoseBeforeIt) {
  for (Tile& tile : tiles) tile.work_ns = 3e6;
  run(4);
  tiles[500] = {.work_ns = 3e6};
  run(1);
  EXPECT_NEAR(tiles[500].cost_ns, 3e6, 0.1e6);
}

TEST_F(TileTimerTest, ALoneTileIsBelievedOnlyByDegrees) {
  tiles[500].work_ns = 4e6;
  run(2);
  EXPECT_LT(tiles[500].cost_ns, 250'000u);
  run(6);
  EXPECT_NEAR(tiles[500].cost_ns, 4e6, 0.2e6);
}

TEST_F(TileTimerTest, TilesThatRiseTogetherAreBelievedAtOnce) {
  for (std::size_t tile = 500; tile < 510; ++tile) tiles[tile].work_ns = 1e6;
  run(1);
  EXPECT_NEAR(tiles[501].cost_ns, 1e6, 0.05e6);
  EXPECT_NEAR(tiles[510].cost_ns, 20'000, 1000);
}

TEST_F(TileTimerTest, AHostThatBeginsToTakeTheCoresShowsInTheSecondTick) {
  for (const double expected_ms : {21, 61}) {
    const std::vector<Tile> usual = tiles;
    for (std::size_t tile = std::size_t(expected_ms); tile < tiles.size(); tile += 100) tiles[tile].work_ns += 4e6;
    run(1);
    EXPECT_NEAR(total_ms(), expected_ms, 2);
    for (std::size_t tile = 0; tile < tiles.size(); ++tile) tiles[tile].work_ns = usual[tile].work_ns;
  }
}

TEST_F(TileTimerTest, TimeThatIsStolenInEveryTickCounts) {
  for (int tick = 0; tick < 200; ++tick) {
    tiles[tick].work_ns += 10e6;
    run(1);
    tiles[tick].work_ns -= 10e6;
  }
  EXPECT_NEAR(total_ms(), 31, 1.5);
}

}  // namespace
}  // namespace tickgrid::grid
