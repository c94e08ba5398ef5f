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

Status status_of(WatchedRun& run) { return run.cluster().posts_of(Role::gateway).front()->gateway->overview().status; }

bool comes(WatchedRun& run, const std::function<bool()>& holds) {
  return run.world().timeline.run_until(run.now() + 30s, holds);
}

void restart_a_worker(WatchedRun& run) {
  run.plan().severity = Severity::rough;
  const Generation generation = run.checker().state().schedule().generation();
  run.cluster().posts_of(Role::worker).back()->process.kill();
  EXPECT_TRUE(comes(run, [&] { return run.checker().state().schedule().generation() > generation; }))
      << status_of(run).reason.text;
}

/// It looks for the least memory with which the run keeps going, and restarts a worker with each amount that will do.
TEST(FullMemory, ASteadyRunThatOnlyJustFitsGoesOnAfterAWorkerRestarts) {
  Plan plan = steady_plan(4, 30, 600);
  plan.run.checkpoint_every = 1s;
  u64 enough_bytes = 4 * MiB;
  for (u64 too_few_bytes = 2 * MiB; enough_bytes - too_few_bytes > 8 * KiB;) {
    plan.scarce_memory_bytes = (too_few_bytes + enough_bytes) / 2;
    SCOPED_TRACE(plan.scarce_memory_bytes);
    WatchedRun run(plan);
    run.plan().severity = Severity::rough;
    const auto passes = [&](Tick tick) {
      comes(run, [&] { return run.checker().highest_published() > tick || status_of(run).phase == RunPhase::halted; });
      return run.checker().highest_published() > tick;
    };
    run.world().timeline.run_until(1s, [] { return false; });
    const bool fits = passes(35);
    (fits ? enough_bytes : too_few_bytes) = plan.scarce_memory_bytes;
    if (!fits) continue;
    restart_a_worker(run);
    EXPECT_TRUE(comes(run, [&] { return run.checker().highest_published() > 70; })) << status_of(run).reason.text;
  }
  ASSERT_LT(enough_bytes, 4 * MiB);

  // With a little less room than that, the ticks that have been published are still replayed and saved.
  plan.scarce_memory_bytes = enough_bytes;
  WatchedRun run(plan);
  run.run_ticks(35);
  run.cluster().posts_of(Role::worker).back()->memory_bytes -= enough_bytes / 8;
  restart_a_worker(run);
  EXPECT_TRUE(comes(run, [&] { return run.checker().state().saved_tick() >= 34; })) << status_of(run).reason.text;
}

TEST(FullMemory, ARunThatHasOutgrownItsWorkersAnswersAgainAfterEachRestart) {
  Plan plan = brief_growth_plan();
  plan.scarce_memory_bytes = 8 * MiB;
  WatchedRun run(plan);
  run.plan().severity = Severity::rough;
  for (int restarts = 0; restarts < 4; ++restarts) {
    SCOPED_TRACE(restarts);
    if (restarts > 0) restart_a_worker(run);
    run.world().timeline.run_until(run.now() + 40s, [] { return false; });
    ASSERT_EQ(status_of(run).reason.kind, HaltReason::Kind::out_of_memory);
    EXPECT_EQ(run.checker().state().saved_tick(), run.checker().highest_published());
    EXPECT_TRUE(run.cluster().posts_of(Role::gateway).front()->gateway->can_answer_queries());
  }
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

TEST(OversizedTile, HaltsTheRunUntilALargerWorkerComes) {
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
  EXPECT_LE(run.checker().state().schedule().generation(), Generation{6});

  const Tick saved = run.checker().state().saved_tick();
  run.cluster().add_worker(true);
  EXPECT_TRUE(
      run.world().timeline.run_until(run.now() + 10s, [&] { return run.checker().highest_published() > saved; }));
}

}  // namespace
}  // namespace tickgrid::sim
