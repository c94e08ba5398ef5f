// What queries may cost a worker, on a clock by which every capture takes the same time.
#include "protocol/worker/pending_queries.hpp"

#include <gmock/gmock.h>

#include "grid/shard_stepper.hpp"
#include "tickgrid/model.hpp"
#include "unit/protocol/jobs.hpp"

namespace tickgrid::protocol {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Outcome = QueryPart::Outcome;

constexpr grid::Window kSmall{{0, 0, 8, 8}};
constexpr grid::Window kLarge{{0, 0, 1000, 1000}};
constexpr u64 kCells = kTileSide * kTileSide;
constexpr Duration kNoNextTick = Duration::max();

/// A model that fills the first tile of each of the first few blocks in the top row.
template <i64 kBlocks>
struct Blocks {
  static constexpr std::string_view name = "blocks";
  struct Cells {
    Plane<u64> value;
  };
  static constexpr std::tuple fields{Field{"value", &Cells::value}};
  static constexpr Neighbourhood neighbourhood = Neighbourhood::four;
  static constexpr std::array totals{Total{"none"}};
  static constexpr std::array omits{Optional::habitable, Optional::add_input, Optional::pages, Optional::describe};

  explicit Blocks(const tickgrid::Setup& /*setup*/) {}
  static bool ignites(Square square, Tick /*tick*/) {
    return square.y == 0 && square.x % grid::kBlockSide == 0 && square.x < kBlocks * grid::kBlockSide;
  }
  static void step(Tile<Blocks>& tile) { tile.active().fill(~u64{0}); }
};

/// A worker that holds one full tile of tick 0.
struct PendingQueriesTest : testing::Test {
  PendingQueriesTest() {
    context.schedule.apply(Restart{Generation{1}, Epoch{1}, 0, partition::Table{{{0, ShardId{}}}}, {Member{}}});
    context.schedule.apply(Seal{.horizon = 5});
    grid::step_and_wait(*grid::ShardStepper::create(shard), {0, context.kernel});
  }

  void ask(const grid::Window& window, int times = 1, Tick tick = 0) {
    for (int i = 0; i < times; ++i) queries.add("gateway", {.request = ++last_request, .tick = tick, .window = window});
  }

  /// Lets it answer all that it will, and returns the parts.
  std::vector<QueryPart> serve(Duration until_next_tick, u64 budget_bytes = 100 * MiB, Tick tick = 0) {
    while (queries.capture(shard, tick, {budget_bytes, until_next_tick})) {
      run_jobs(effects, queries);
      if (until_next_tick != kNoNextTick) until_next_tick -= capture_time;
    }
    std::vector<QueryPart> parts;
    for (Send& send : std::exchange(effects.sends, {})) parts.push_back(std::get<QueryPart>(std::move(send.message)));
    return parts;
  }

  static std::vector<u64> answered(const std::vector<QueryPart>& parts) {
    std::vector<u64> requests;
    for (const QueryPart& part : parts) {
      if (part.outcome == Outcome::rows) requests.push_back(part.request);
    }
    return requests;
  }

  Duration capture_time = 8ms;
  Instant now;
  WorkerContext context{.options = {.stopwatch = [this] { return now += capture_time; }},
                        .kernel = model<Blocks<1>>().create({.settings = Settings(nullptr)})};
  u64 large_bytes = kCells * grid::row_bytes(context.kernel->schema());
  std::shared_ptr<grid::Shard> shard = grid::Shard::create(context.kernel->schema(), 1);
  Effects effects;
  PendingQueries queries{context, effects, 0};
  u64 last_request = 0;
};

TEST_F(PendingQueriesTest, AnOwnerWithMoreThanItsShareSendsOnlyTheCount) {
  queries.add("gateway", {.window = kLarge, .most_cells = kCells - 1});
  const QueryPart part = serve(50ms).at(0);
  EXPECT_EQ(part.outcome, Outcome::too_large);
  EXPECT_EQ(part.cells, kCells);
  EXPECT_TRUE(part.rows.empty());
}

TEST_F(PendingQueriesTest, UnsentAnswersTogetherStayWithinTheBudget) {
  ask(kLarge, 3);
  const u64 budget_bytes = 2 * large_bytes + large_bytes / 2;
  std::vector<QueryPart> unsent = serve(kNoNextTick, budget_bytes);
  EXPECT_THAT(answered(unsent), ElementsAre(1, 2));
  ask(kSmall);
  EXPECT_THAT(answered(serve(kNoNextTick, budget_bytes)), ElementsAre(4));
  unsent.pop_back();
  EXPECT_THAT(answered(serve(kNoNextTick, budget_bytes)), ElementsAre(3));
}

TEST_F(PendingQueriesTest, ALongQueueOfAnswersMakesWayForACheckpointThatTheRunWaitsFor) {
  capture_time = 1us;
  ask(kLarge, 60);
  const PendingQueries::Budget shared{100 * MiB, kNoNextTick, true};
  while (queries.capture(shard, 0, shared)) run_jobs(effects, queries);
  std::vector<Send> unsent = std::exchange(effects.sends, {});
  EXPECT_EQ(unsent.size(), MiB / large_bytes + 1);
  unsent.clear();
  EXPECT_TRUE(queries.capture(shard, 0, shared));
}

TEST_F(PendingQueriesTest, AnAnswerThatCanNeverFitIsRefused) {
  ask(kLarge);
  EXPECT_EQ(serve(50ms, large_bytes - 1).at(0).outcome, Outcome::no_room);
}

TEST_F(PendingQueriesTest, LargeWindowsComeLastAndGetPartOfTheIdleTimeInEachTick) {
  ask(kLarge, 5);
  ask(kSmall, 4);
  const std::vector<QueryPart> parts = serve(90ms);
  EXPECT_THAT(answered(parts), ElementsAre(6, 7, 8, 9, 1, 2, 3));
  EXPECT_EQ(parts.back().outcome, Outcome::late);
  EXPECT_EQ(parts.back().earliest, 1);
  for (const QueryPart& part : parts) EXPECT_EQ(part.tick_delay, 0ms);

  queries.leave(0);
  ask(kLarge, 1, 1);
  EXPECT_THAT(answered(serve(90ms, large_bytes * 9, 1)), ElementsAre(10));
}

TEST_F(PendingQueriesTest, ARunAtRestAnswersEverything) {
  ask(kLarge, 20);
  EXPECT_EQ(answered(serve(kNoNextTick)).size(), 20);
}

TEST_F(PendingQueriesTest, ATickThatIsDueWaitsOnlySoLongAndTheGatewayIsToldHowLong) {
  ask(kSmall);
  ask(kLarge, 9);
  const std::vector<QueryPart> parts = serve(2ms);
  EXPECT_THAT(answered(parts), ElementsAre(1, 2, 3));
  EXPECT_EQ(parts.front().tick_delay, 0ms);
  EXPECT_EQ(parts.back().tick_delay, 16ms);
  queries.leave(0);
  EXPECT_EQ(effects.sends.size(), 7);
}

TEST_F(PendingQueriesTest, TheHighestPriorityIsAnsweredFirst) {
  ask(kLarge, 9);
  queries.add("gateway", {.request = 99, .window = kLarge, .priority = 1ms});
  EXPECT_THAT(answered(serve(90ms)), ElementsAre(99, 1, 2));
}

TEST_F(PendingQueriesTest, TheGatewayIsToldWhetherAQueryCameTooLateOrGotNoTime) {
  ask(kSmall);
  queries.leave(0);
  ask(kSmall);
  const std::vector<QueryPart> parts = serve(90ms);
  EXPECT_TRUE(parts.at(0).deferred);
  EXPECT_FALSE(parts.at(1).deferred);
}

TEST_F(PendingQueriesTest, ALargeWindowIsNotBegunWhileTheNextTickMayBecomeReady) {
  ask(kLarge);
  ask(kSmall);
  while (queries.capture(shard, 0, {100 * MiB, kNoNextTick, false, true})) run_jobs(effects, queries);
  ASSERT_EQ(effects.sends.size(), 1);
  EXPECT_THAT(answered(serve(90ms)), ElementsAre(2, 1));
}

/// Runs it, and returns how many tasks each stage has had.
std::vector<std::size_t> tasks_of_next_job(PendingQueries& queries, const std::shared_ptr<const grid::Shard>& shard,
                                           Effects& effects) {
  EXPECT_TRUE(queries.capture(shard, 0, {100 * MiB, Duration::max()}));
  std::vector<std::size_t> tasks;
  for (Stage& stage : effects.jobs.at(0).job.stages) {
    stage.prepare = [&tasks, prepare = stage.prepare](const JobThread& thread) {
      return tasks.emplace_back(prepare(thread));
    };
  }
  run_jobs(effects, queries);
  return tasks;
}

TEST_F(PendingQueriesTest, PointsShareOneTaskSoThatNoOtherThreadIsWoken) {
  for (i64 x = 0; x < 20; ++x) ask({{x, 0, 1, 1}});
  EXPECT_THAT(tasks_of_next_job(queries, shard, effects), ElementsAre(1, 1, 0));
  EXPECT_EQ(answered(serve(kNoNextTick)).size(), 20);
}

TEST_F(PendingQueriesTest, EachBlockOfAWindowIsATaskThatAnyThreadMayTake) {
  constexpr std::size_t kBlocks = 12;
  shard = grid::Shard::create(context.kernel->schema(), 4);
  grid::step_and_wait(*grid::ShardStepper::create(shard),
                      {0, model<Blocks<kBlocks>>().create({.settings = Settings(nullptr)})});
  for (const grid::Reduce reduce : {grid::Reduce::sample, grid::Reduce::max}) {
    const grid::Window window{{0, 0, kBlocks * grid::kBlockSide, grid::kBlockSide}, 32, reduce};
    ask(window);
    EXPECT_THAT(tasks_of_next_job(queries, shard, effects), ElementsAre(kBlocks, kBlocks, 0));
    EXPECT_EQ(serve(kNoNextTick).at(0).rows.size(), kBlocks * 4 * grid::row_bytes(context.kernel->schema()));
  }
}

TEST_F(PendingQueriesTest, AQueryThatIsSentAgainWhileItWaitsIsCapturedOnce) {
  for (int i = 0; i < 3; ++i) queries.add("gateway", {.request = 7, .window = kSmall});
  EXPECT_THAT(answered(serve(50ms)), ElementsAre(7));
  EXPECT_THAT(serve(50ms), IsEmpty());
}

TEST_F(PendingQueriesTest, OneSampleOfTheWholeMapIsALargeWindowAndIsCapturedAlone) {
  ask({{0, 0, kMapSide, kMapSide}, kMapSide}, 64);
  const std::vector<QueryPart> parts = serve(0ms);
  EXPECT_THAT(answered(parts), ElementsAre(1, 2));
  EXPECT_EQ(parts.back().tick_delay, 2 * capture_time);
}

TEST_F(PendingQueriesTest, AnAnswerIsSentAgainOnlyIfItsLinkHasBroken) {
  const auto ask_again = [&] {
    queries.add("gateway", {.request = 7, .window = kLarge});
    return answered(serve(kNoNextTick));
  };
  EXPECT_THAT(ask_again(), ElementsAre(7));
  EXPECT_THAT(ask_again(), IsEmpty());
  queries.handle(LinkBroken{"another", Lane::tick});
  EXPECT_THAT(ask_again(), IsEmpty());
  queries.handle(LinkBroken{"gateway", Lane::tick});
  EXPECT_THAT(ask_again(), ElementsAre(7));
}

}  // namespace
}  // namespace tickgrid::protocol
