// Runs that nearly fill their workers.
#include <gmock/gmock.h>

#include "scenarios/watched_run.hpp"
#include "tickgrid/model.hpp"

namespace tickgrid::sim {
namespace {

/// A second's ticks are sealed ahead, so the trend goes on well past the tick at which the fire stops growing.
TEST(FullMemory, AFireThatStopsGrowingInTimeDoesNotHaltTheRun) {
  Plan plan = brief_growth_plan();
  plan.scarce_memory_bytes = 11'300 * KiB;
  WatchedRun run(plan);
  run.run_ticks(30);
  EXPECT_LT(run.run_ticks(100), 1000);
  EXPECT_EQ(run.checker().state().schedule().generation(), Generation{1});
}

/// Its only tile keeps a memo that grows by 1 MiB in each tick.
struct Swelling {
  static constexpr std::string_view name = "swelling";
  struct Cells {
    Plane<u32> unused;
  };
  static constexpr std::tuple fields{Field{"unused", &Cells::unused}};
  static constexpr Neighbourhood neighbourhood = Neighbourhood::four;
  static constexpr TileSize tile_size = TileSize::varying;
  static constexpr std::array totals{Total{"nothing"}};
  static constexpr std::array omits{Optional::habitable, Optional::add_input, Optional::pages, Optional::describe};

  explicit Swelling(const Setup& /*setup*/) {}
  static bool ignites(Square square, Tick tick) { return tick == 0 && square.x == 0 && square.y == 0; }
  static void step(Tile<Swelling>& tile) {
    tile.active()[0] = 1;
    tile.keep<u8>(std::vector<u8>(std::size_t(tile.tick()) * MiB));
  }
};

TEST(KnownIssue, ATileThatOutgrowsAWorkerAsksForLargerWorkers) {
  Plan plan = steady_plan(3, 1);
  plan.run.ticks = 60;
  plan.scenario = grid::read_scenario("test", "model = 'swelling'\nseed = 1\nticks = 60\n[swelling]",
                                      std::array{model<Swelling>()}, {});
  plan.scarce_memory_bytes = 8 * MiB;
  plan.clients = false;
  WatchedRun run(plan);
  run.run_ticks(1);
  run.plan().severity = Severity::rough;
  run.world().timeline.run_until(run.now() + 60s, [] { return false; });
  const HaltReason reason = run.cluster().posts_of(Role::gateway).front()->gateway->overview().status.reason;
  ASSERT_EQ(reason.kind, HaltReason::Kind::out_of_memory) << reason.text;
  EXPECT_THAT(reason.text, testing::HasSubstr("--worker-memory"))
      << "more workers cannot help, in generation " << raw(run.checker().state().schedule().generation());
}

}  // namespace
}  // namespace tickgrid::sim
