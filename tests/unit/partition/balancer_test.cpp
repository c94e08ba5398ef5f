// The balancer's contract, call by call. trials_test.cpp judges its decisions over whole runs.
#include "partition/balancer.hpp"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <functional>
#include <random>

#include "arbitrary.hpp"

namespace tickgrid::partition {
namespace {

/// Workers with tiles that never change, sampled in every tick.
class Cluster {
 public:
  Cluster(u32 workers, std::vector<RangeLoad> all_tiles, Table first)
      : tiles(std::move(all_tiles)), table(std::move(first)) {
    for (u32 id = 0; id < workers; ++id) capacities.push_back({ShardId{id}, 0, u64{1} << 50, MiB});
  }

  std::vector<RangeLoad> tiles_of(u32 worker) const {
    std::vector<RangeLoad> own = tiles;
    std::erase_if(own, [&](const RangeLoad& tile) { return table.owner_of(tile.range.from) != ShardId{worker}; });
    return own;
  }

  Situation situation() const {
    return {tick_ + 1, table, capacities, {.budget_ns = period_ns, .balance = balance, .shipping_ns = shipping_ns}};
  }

  /// Plans the next tick without a new sample.
  MovePlan& replan(std::span<const RangeLoad> activations = {}) {
    balancer.activate(tick_ + 1, activations);
    return plan = balancer.plan(situation(), plan);
  }

  u32 workers_needed(std::span<const RangeLoad> activations = {}) {
    return replan(activations).memory_fit(tick_ + 1, capacities).workers_needed(1 / 1.1);
  }

  std::vector<Move> advance(std::span<const RangeLoad> activations = {}) {
    LoadSample sample{tick_ + 1};
    for (const WorkerCapacity& capacity : capacities) {
      const auto summary = profile_of(tiles_of(raw(capacity.id)), table.ranges_of(capacity.id));
      const u64 busy_ns = preempted_ns ? total_of(summary).cost_ns + preempted_ns(raw(capacity.id)) : 0;
      sample.profiles.push_back({.worker = capacity.id, .busy_ns = busy_ns, .pieces = summary});
    }
    balancer.observe(sample);
    return advance_without_sample(activations);
  }

  std::vector<Move> advance_without_sample(std::span<const RangeLoad> activations) {
    std::vector<Move> moves = replan(activations).take_moves(situation());
    table = table.after(moves);
    ++tick_;
    return moves;
  }

  void settle(int ticks = 100) {
    while (ticks-- > 0) advance();
  }

  std::vector<RangeLoad> tiles;
  Table table;
  std::vector<WorkerCapacity> capacities;
  u64 period_ns = 0;
  bool balance = true;
  u64 shipping_ns = 25'000'000;
  /// If set, the time that a worker loses in a tick.
  std::function<u64(u32)> preempted_ns;
  Balancer balancer{64};
  MovePlan plan;

 private:
  Tick tick_ = 0;
};

std::vector<RangeLoad> row_of_tiles(TileKey from, u64 count, u64 cost_ns) {
  std::vector<RangeLoad> tiles;
  for (TileKey key = from; key < from + count; ++key) tiles.push_back({{key, key + 1}, cost_ns, 32 * KiB});
  return tiles;
}

const Table kAllOnOne{{{0, ShardId{0}}}};
const Table kHalves{{{0, ShardId{0}}, {100, ShardId{1}}}};

RC_GTEST_PROP(Balancer, ReturnsOnlyPossibleMovesWhateverItIsTold, ()) {
  const u32 workers = 1 + static_cast<u32>(any_up_to(6));
  Table table = any_table(workers, 12);
  Balancer balancer(static_cast<u32>(any_magnitude(15)));
  std::vector<WorkerCapacity> capacities(workers);
  MovePlan plan;
  std::optional<MovePlan> next_plan;
  std::vector<Move> moves_since;
  for (Tick tick = 0; tick < 12; ++tick) {
    for (u32 id = 0; id < workers; ++id) {
      if (tick == 0 || any_up_to(9) == 0)
        capacities[id] = {ShardId{id}, id % 2, any_magnitude(62), any_magnitude(30), any_up_to(4) == 0};
    }
    LoadSample sample{tick - static_cast<Tick>(any_up_to(3))};
    for (u64 left = any_up_to(3); left > 0; --left) {
      const double speed = *rc::gen::element(0.0, 1.0, 2.0, -1.0, 1e300, 1e-300, std::nan(""));
      sample.profiles.push_back({ShardId{static_cast<u32>(any_up_to(9))}, speed, any_magnitude(62), any_pieces(12)});
    }
    if (any_up_to(1) == 0) balancer.observe(sample);
    if (any_up_to(4) == 0) balancer.request_repartition();
    const std::vector<RangeLoad> activations = any_pieces(any_up_to(3) == 0 ? 8 : 0);
    const Situation situation{tick, table, capacities, {any_magnitude(30), any_up_to(5) > 0, any_up_to(5) > 0}};
    balancer.activate(tick + static_cast<Tick>(any_up_to(2)), activations);
    if (!next_plan) next_plan = balancer.plan(situation, plan);
    if (any_up_to(2) > 0) {
      plan = *std::exchange(next_plan, std::nullopt);
      plan.catch_up(tick, table, std::exchange(moves_since, {}));
    }
    const u32 needed = plan.memory_fit(tick, capacities).workers_needed(1 / 1.1);
    RC_ASSERT(needed == 0 || needed > std::ranges::count(capacities, false, &WorkerCapacity::leaving));
    const std::vector<Move> moves = plan.take_moves(situation);
    if (next_plan) moves_since.insert(moves_since.end(), moves.begin(), moves.end());
    for (const Move& move : moves) RC_ASSERT(move.source != move.target && !capacities.at(raw(move.target)).leaving);
    table = table.after(moves);
    RC_ASSERT(table.valid());
  }
}

RC_GTEST_PROP(Balancer, EmptiesLeavingWorkersHoweverSmallTheSlices, ()) {
  std::vector<RangeLoad> tiles;
  for (const TileKey key : any_keys(150)) tiles.push_back({{key, key + 1}, any_magnitude(24), 5000});
  Cluster cluster(5, tiles, any_table(5, 12));
  cluster.balance = any_up_to(1) == 0;
  const u64 staying = any_up_to(4);
  for (WorkerCapacity& capacity : cluster.capacities) {
    capacity.slice_bytes = any_magnitude(18);
    capacity.leaving = raw(capacity.id) != staying && any_up_to(2) > 0;
  }
  const auto drained = [&] {
    return std::ranges::none_of(cluster.table.rows,
                                [&](Table::Row row) { return cluster.capacities[raw(row.worker)].leaving; });
  };
  for (int tick = 0; tick < 600 && !drained(); ++tick) cluster.advance();
  RC_ASSERT(drained());
}

RC_GTEST_PROP(Balancer, MovesATileOnRequestIfThereIsAny, ()) {
  std::vector<RangeLoad> tiles;
  for (const TileKey key : any_keys(30)) tiles.push_back({{key, key + 1}, any_magnitude(16), 5000});
  RC_PRE(!tiles.empty());
  const u32 workers = 2 + static_cast<u32>(any_up_to(6));
  Cluster cluster(workers, tiles, any_table(workers, 12));
  cluster.balance = false;
  cluster.balancer.request_repartition();
  u64 moved = 0;
  for (const Move& move : cluster.advance()) {
    moved += std::ranges::count_if(tiles, [&](const RangeLoad& tile) { return move.range.overlaps(tile.range); });
  }
  RC_ASSERT(moved > 0u);
  RC_ASSERT(moved <= 3 + tiles.size() / 3);
}

TEST(Balancer, RelievesAWorkerWhoseLoadGrowsInsideARequestedMove) {
  constexpr u32 kWorkers = 8;
  constexpr u64 kTilesEach = 1024;
  Table table;
  for (u32 id = 0; id < kWorkers; ++id) table.rows.push_back({id * kTilesEach, ShardId{id}});
  Cluster cluster(kWorkers, row_of_tiles(0, kWorkers * kTilesEach, 50'000), table);
  for (WorkerCapacity& worker : cluster.capacities) worker.slice_bytes = 64 * KiB;
  cluster.settle(5);
  cluster.balancer.request_repartition();
  cluster.advance();
  const Move move = cluster.plan.transfers().front().move;
  ASSERT_EQ(move.reason, MoveReason::requested);
  for (RangeLoad& tile : cluster.tiles) tile.cost_ns *= move.range.overlaps(tile.range) ? 30 : 1;
  const auto times_the_mean = [&] {
    return double(total_of(cluster.tiles_of(raw(move.source))).cost_ns * kWorkers) /
           double(total_of(cluster.tiles).cost_ns);
  };
  ASSERT_GT(times_the_mean(), 2.5);
  cluster.settle(25);
  EXPECT_LT(times_the_mean(), 1.5);
}

TEST(Balancer, UsesUpTheBudgetOfASlowLinkThatIsBeingEmptied) {
  const std::vector<RangeLoad> tiles = row_of_tiles(0, 60, 50'000);
  Cluster cluster(2, tiles, kAllOnOne);
  cluster.capacities[0].leaving = cluster.capacities[0].slow_link = true;
  cluster.capacities[0].slice_bytes = tiles.front().bytes * 19 / 10;
  for (int tick = 0; tick < 35; ++tick) cluster.advance();
  EXPECT_EQ(cluster.tiles_of(1).size(), tiles.size());
}

TEST(Balancer, KeepsSlicesWithinBothWorkersBudgets) {
  Cluster cluster(3, row_of_tiles(0, 900, 50'000), kAllOnOne);
  cluster.capacities[1].slice_bytes = 100 * KiB;
  cluster.shipping_ns = 1'000'000'000'000;  // so that the overload adds nothing to the budgets
  for (int tick = 0; tick < 100; ++tick) {
    std::array<u64, 3> received{};
    for (const Move& move : cluster.advance()) received[raw(move.target)] += move.expected_bytes;
    EXPECT_LE(received[1], 100 * KiB);
    EXPECT_LE(received[0] + received[1] + received[2], MiB);
  }
  EXPECT_NEAR(cluster.tiles_of(1).size(), 300, 30);
}

TEST(Balancer, AnOverloadedSourceRaisesASmallTargetsBudgetByNoMoreThanItsOwn) {
  // The source is 30 ms above an even share, so it may ship for 55 ms in place of 25.
  Cluster cluster(3, row_of_tiles(0, 900, 50'000), kAllOnOne);
  cluster.capacities[1].slice_bytes = 100 * KiB;
  for (int tick = 0; tick < 100; ++tick) {
    u64 received = 0;
    for (const Move& move : cluster.advance()) received += move.target == ShardId{1} ? move.expected_bytes : 0;
    EXPECT_LE(received, 220 * KiB);
  }
  EXPECT_NEAR(cluster.tiles_of(1).size(), 300, 30);
}

TEST(Balancer, DoesNotLeaveASourceOverloadedForATargetWithASlowLink) {
  Cluster cluster(4, row_of_tiles(0, 1200, 100'000),
                  {{{0, ShardId{0}}, {480, ShardId{1}}, {600, ShardId{2}}, {900, ShardId{3}}}});
  cluster.capacities[1].slice_bytes = 4 * KiB;
  cluster.capacities[1].slow_link = true;
  cluster.settle(30);
  // Without worker 1, the other three would have 360 tiles each.
  EXPECT_LT(cluster.tiles_of(0).size(), 400);
}

TEST(Balancer, GivesEachWorkerLoadInProportionToItsThreads) {
  Cluster cluster(3, row_of_tiles(0, 3000, 200'000), kAllOnOne);
  cluster.capacities[1].threads = 24;
  cluster.capacities[2].threads = 5;
  cluster.settle(200);
  for (const WorkerCapacity& worker : cluster.capacities) {
    EXPECT_LE(cluster.tiles_of(raw(worker.id)).size(), 104 * worker.threads);
    EXPECT_GE(cluster.tiles_of(raw(worker.id)).size(), 90 * worker.threads);
  }
}

TEST(Balancer, ShipsForLongerByAsMuchAsTheSourceIsOverloaded) {
  // With half of the tiles too many, the source is 25, 75 and 225 ms above an even share.
  for (const auto& [cost_ns, budgets] : {std::pair(50'000, 2), std::pair(150'000, 4), std::pair(450'000, 10)}) {
    Cluster cluster(2, row_of_tiles(0, 1000, cost_ns), kAllOnOne);
    u64 bytes = 0;
    for (const Move& move : cluster.advance()) bytes += move.expected_bytes;
    EXPECT_LE(bytes, budgets * MiB);
    EXPECT_GE(bytes, 0.9 * budgets * MiB);
  }
}

TEST(Balancer, ChargesAMoveOnlyForTheTilesThatExistAlready) {
  // Every hundredth key has a sleeping tile, and all the others activate.
  std::vector<RangeLoad> activation = row_of_tiles(0, 4000, 50'000);
  std::erase_if(activation, [](const RangeLoad& tile) { return tile.range.from % 100 == 0; });
  Cluster cluster(2, {}, kAllOnOne);
  for (TileKey key = 0; key < 4000; key += 100) cluster.tiles.push_back({{key, key + 1}, 0, 32 * KiB});
  cluster.balance = false;
  cluster.advance();
  cluster.balance = true;
  u64 bytes = 0;
  for (const Move& move : cluster.advance(activation)) bytes += move.expected_bytes;
  EXPECT_LE(bytes, 40 * 32 * KiB);
  cluster.tiles = activation;
  EXPECT_NEAR(cluster.tiles_of(1).size(), 2000, 200);
}

TEST(Balancer, BringsWorkersThatAreInTwoPlacesIntoOne) {
  // Two distant fires of equal size, with each of the 16 workers holding a part of both.
  constexpr TileKey kSecondFire = TileKey{1} << 30;
  Table split;
  for (const TileKey fire : {TileKey{0}, kSecondFire}) {
    for (u32 id = 0; id < 16; ++id) split.rows.push_back({fire + id * 256, ShardId{id}});
  }
  Cluster cluster(16, overlay(row_of_tiles(0, 4096, 50'000), row_of_tiles(kSecondFire, 4096, 50'000)), split);
  cluster.settle(600);
  int in_both = 0;
  for (u32 id = 0; id < 16; ++id) {
    const std::vector<RangeLoad> tiles = cluster.tiles_of(id);
    in_both += tiles.front().range.from < kSecondFire && tiles.back().range.from >= kSecondFire;
    EXPECT_LE(tiles.size(), 512 * 1.06);
  }
  EXPECT_LE(in_both, 2);
  const Table settled = cluster.table;
  cluster.settle(50);
  EXPECT_EQ(cluster.table, settled);
}

TEST(Balancer, LeavesLargeWorkersInTwoPlacesSinceShippingWouldCostMoreThanTheirNeighbours) {
  // As above, but each worker holds 128 MiB of each fire.
  constexpr TileKey kSecondFire = TileKey{1} << 30;
  Table split;
  for (const TileKey fire : {TileKey{0}, kSecondFire}) {
    for (u32 id = 0; id < 16; ++id) split.rows.push_back({fire + id * 256, ShardId{id}});
  }
  Cluster cluster(16, overlay(row_of_tiles(0, 4096, 50'000), row_of_tiles(kSecondFire, 4096, 50'000)), split);
  for (RangeLoad& tile : cluster.tiles) tile.bytes = 512 * KiB;
  for (WorkerCapacity& capacity : cluster.capacities) capacity.slice_bytes = 16 * MiB;
  cluster.settle();
  EXPECT_EQ(cluster.table, split);
}

/// Two workers step for 25 ms, and one has a scrap of four tiles within the other's range.
bool merges_a_scrap(u64 tile_bytes, u64 period_ns) {
  Cluster cluster(2, row_of_tiles(0, 1000, 50'000),
                  {{{0, ShardId{0}}, {200, ShardId{1}}, {204, ShardId{0}}, {504, ShardId{1}}}});
  for (RangeLoad& tile : cluster.tiles) tile.bytes = tile_bytes;
  cluster.period_ns = period_ns;
  cluster.settle();
  return cluster.table.rows.size() == 2;
}

TEST(Balancer, MergesNoRangeWhoseShippingCostsMoreThanTheRangeDoes) {
  EXPECT_TRUE(merges_a_scrap(32 * KiB, 100'000'000));
  EXPECT_FALSE(merges_a_scrap(2 * MiB, 100'000'000));
}

TEST(Balancer, ShipsLessToTidyWhileTheRunHasNoSlack) {
  EXPECT_TRUE(merges_a_scrap(256 * KiB, 100'000'000));
  EXPECT_FALSE(merges_a_scrap(256 * KiB, 25'000'000));
  EXPECT_FALSE(merges_a_scrap(256 * KiB, 0));
}

TEST(Balancer, IgnoresDifferencesTooSmallToMatter) {
  Cluster cluster(2, row_of_tiles(0, 110, 2000), kHalves);
  cluster.settle();
  EXPECT_EQ(cluster.table, kHalves);
}

/// Eight workers whose steps take half a millisecond, which is less than one preemption.
Cluster light_cluster() {
  Cluster cluster(8, row_of_tiles(0, 8 * 22, 25'000), kAllOnOne);
  cluster.settle();
  return cluster;
}

TEST(Balancer, LeavesSomeTilesToAWorkerThatLosesMoreTimeThanAStepTakes) {
  Cluster cluster = light_cluster();
  cluster.preempted_ns = [](u32 worker) -> u64 { return worker == 0 ? 4'000'000 : 0; };
  cluster.settle();
  EXPECT_GE(cluster.tiles_of(0).size(), 1u);
  EXPECT_LE(cluster.tiles_of(0).size(), 3u);
}

TEST(Balancer, TakesWorkAtOnceFromAMachineWhoseHostTakesItsCoresAndGivesItBackSlowly) {
  Cluster cluster(8, row_of_tiles(0, 8 * 200, 100'000), kAllOnOne);
  double taken = 0;
  cluster.preempted_ns = [&](u32 worker) {
    return worker == 0 ? u64(taken * double(total_of(cluster.tiles_of(0)).cost_ns)) : 0;
  };
  cluster.settle();
  taken = 2;
  cluster.settle(8);
  EXPECT_LT(cluster.tiles_of(0).size(), 200u / 3);
  taken = 0;
  cluster.settle(8);
  EXPECT_LT(cluster.tiles_of(0).size(), 200u / 2) << "such a spell often comes back";
  cluster.settle(200);
  EXPECT_GT(cluster.tiles_of(0).size(), 150u);
}

TEST(Balancer, EmptiesNoWorkerForPreemptionsThatComeAndGo) {
  Cluster cluster = light_cluster();
  std::mt19937 dice;
  cluster.preempted_ns = [&](u32) -> u64 { return dice() % 8 == 0 ? dice() % 4'000'000 : 0; };
  int empty = 0;
  for (int tick = 0; tick < 2000; ++tick) {
    cluster.advance();
    for (u32 worker = 0; worker < 8; ++worker) empty += cluster.tiles_of(worker).empty() ? 1 : 0;
  }
  EXPECT_EQ(empty, 0);
}

TEST(Balancer, GivesANewcomerTilesEvenInATinyRun) {
  Cluster cluster(3, row_of_tiles(96, 8, 2000), kHalves);
  const std::vector<Move> moves = cluster.advance();
  ASSERT_FALSE(moves.empty());
  EXPECT_EQ(moves.front().reason, MoveReason::join);
  EXPECT_FALSE(cluster.tiles_of(2).empty());
}

TEST(Balancer, LeavesATileThatOutweighsAllElseAlone) {
  Cluster cluster(4, row_of_tiles(0, 400, 50'000), kAllOnOne);
  cluster.tiles[200].cost_ns = 60'000'000;
  cluster.settle();
  EXPECT_LE(cluster.tiles_of(raw(cluster.table.owner_of(200))).size(), 20u);
  const Table settled = cluster.table;
  for (int tick = 0; tick < 50; ++tick) cluster.advance();
  EXPECT_EQ(cluster.table, settled);
}

TEST(Balancer, MovesTilesThatAreCostlierThanAnybodysRoom) {
  Cluster cluster(4, row_of_tiles(0, 307, 90'000),
                  {{{0, ShardId{0}}, {7, ShardId{1}}, {107, ShardId{2}}, {207, ShardId{3}}}});
  for (RangeLoad& tile : std::span(cluster.tiles).first(7)) tile.cost_ns = 2'000'000;
  cluster.settle();
  EXPECT_EQ(cluster.tiles_of(0).size(), 5u);
}

TEST(Balancer, SpreadsAnActivationInItsOwnTickWithoutShippingAnything) {
  Cluster cluster(4, row_of_tiles(0, 400, 50'000), kAllOnOne);
  cluster.settle();
  const std::vector<RangeLoad> activation = row_of_tiles(1 << 20, 4000, 0);
  for (const Move& move : cluster.advance(activation)) {
    EXPECT_EQ(move.reason, MoveReason::activation);
    EXPECT_EQ(move.expected_bytes, 0u);
  }
  cluster.tiles = activation;
  for (u32 worker = 0; worker < 4; ++worker) EXPECT_NEAR(cluster.tiles_of(worker).size(), 1000, 100);
}

TEST(Balancer, MovesNothingButAnActivationUntilItHasMeasuredTheLoad) {
  const Table quarters{{{0, ShardId{0}}, {100, ShardId{1}}, {200, ShardId{2}}, {300, ShardId{0}}}};
  Cluster cluster(3, row_of_tiles(0, 400, 50'000), quarters);
  // The unknown tiles lie between two activations, as well as before them.
  cluster.tiles.push_back({{500'000, 500'001}, 50'000, 32 * KiB});
  const std::vector<RangeLoad> activation = overlay(row_of_tiles(4096, 1000, 0), row_of_tiles(1 << 20, 2000, 0));
  cluster.advance_without_sample(activation);
  for (const RangeLoad& tile : cluster.tiles)
    EXPECT_EQ(cluster.table.owner_of(tile.range.from), quarters.owner_of(tile.range.from));
  cluster.tiles = activation;
  for (u32 worker = 0; worker < 3; ++worker) EXPECT_NEAR(cluster.tiles_of(worker).size(), 1000, 100);
}

/// One tile in each of many blocks that are far apart.
std::vector<RangeLoad> scattered_tiles(TileKey from, u64 count) {
  std::vector<RangeLoad> tiles;
  for (u64 n = 0; n < count; ++n) tiles.push_back(row_of_tiles(from + n * 4096, 1, 0).front());
  return tiles;
}

TEST(Balancer, SpreadsScatteredActivationsWithoutARangeForEach) {
  for (const bool measured : {false, true}) {
    Cluster cluster(8, row_of_tiles(0, 8, 50'000), kAllOnOne);
    if (measured) cluster.settle(3);
    // The second set of tiles falls between those of the first, which no sample has shown yet.
    for (const TileKey from : {1 << 20, (1 << 20) + 1024}) {
      const std::vector<RangeLoad> scattered = scattered_tiles(from, 600);
      cluster.advance_without_sample(scattered);
      cluster.tiles = overlay(cluster.tiles, scattered);
      EXPECT_LE(cluster.table.rows.size(), 2 * 8 * kProfilePieces / 3);
      for (u32 worker = 0; worker < 8; ++worker)
        EXPECT_LE(cluster.tiles_of(worker).size(), 1.2 * double(cluster.tiles.size()) / 8);
    }
  }
}

TEST(Balancer, ATargetReceivesNoMoreForAPlanThatCameLate) {
  // Both plans fill worker 1 up to half of the tiles, but from opposite ends.
  Cluster cluster(2, row_of_tiles(0, 1000, 50'000), kAllOnOne);
  cluster.capacities[0].slice_bytes = cluster.capacities[1].slice_bytes = 1;
  cluster.advance();
  MovePlan late = cluster.balancer.plan(cluster.situation(), cluster.plan);
  const Range planned = late.transfers().at(0).move.range;
  const Range other_end = planned.contains(200) ? Range{700, 1000} : Range{0, 300};
  const std::vector<Move> meanwhile{{other_end, ShardId{0}, ShardId{1}}};
  cluster.table = cluster.table.after(meanwhile);
  late.catch_up(cluster.situation().tick, cluster.table, meanwhile);
  while (!late.transfers().empty()) cluster.table = cluster.table.after(late.take_moves(cluster.situation()));
  EXPECT_NEAR(cluster.tiles_of(1).size(), 470, 40);
}

TEST(Balancer, GivesAnEarlyActivationToTheWorkersThatACheckpointLeftRoomOn) {
  Cluster cluster(2, row_of_tiles(0, 500, 50'000), kHalves);
  cluster.balancer.assume(cluster.tiles);
  const std::vector<RangeLoad> activation = row_of_tiles(1 << 20, 300, 0);
  cluster.advance_without_sample(activation);
  cluster.tiles = overlay(cluster.tiles, activation);
  EXPECT_NEAR(cluster.tiles_of(0).size(), 400, 40);
}

TEST(Balancer, KnowsFromACheckpointThatASourceHasItsTilesAlready) {
  Cluster cluster(2, row_of_tiles(0, 500, 50'000), kHalves);
  cluster.balancer.assume(cluster.tiles);
  EXPECT_TRUE(cluster.advance_without_sample(row_of_tiles(0, 500, 0)).empty());
}

TEST(Balancer, TakesNoNoticeOfAnActivationThatIsPromisedInEveryTickAndNeverComes) {
  Cluster cluster(2, row_of_tiles(0, 200, 50'000), kHalves);
  const std::vector<RangeLoad> promised = row_of_tiles(1 << 20, 1000, 0);
  for (int tick = 0; tick < 5; ++tick) cluster.advance(promised);
  for (WorkerCapacity& worker : cluster.capacities) worker.capacity_bytes = 200 * 32 * KiB;
  EXPECT_EQ(cluster.workers_needed(promised), 0u);
}

TEST(Balancer, DoesNotHaltForScatteredTilesThatIgniteAgain) {
  std::vector<RangeLoad> tiles;
  for (TileKey key = 0; key < 100'000; key += 100) tiles.push_back(row_of_tiles(key, 1, 1000).front());
  Cluster cluster(1, tiles, kAllOnOne);
  cluster.capacities[0].capacity_bytes = 1500 * 32 * KiB;
  cluster.advance();
  EXPECT_EQ(cluster.workers_needed(tiles), 0u);
}

TEST(Balancer, SlicesAFireThatHasASpotFireSomeWayOff) {
  for (const u64 fires : {64, 300}) {
    std::vector<RangeLoad> tiles;
    for (TileKey from = 0; from < fires << 32; from += u64{1} << 32) {
      std::ranges::copy(row_of_tiles(from + 4096, 200, 50'000), std::back_inserter(tiles));
      tiles.push_back(row_of_tiles(from + (1 << 20), 1, 50'000).front());
    }
    Cluster cluster(2, tiles, kAllOnOne);
    cluster.shipping_ns = UINT64_MAX;  // so that no overload is a reason to hurry
    std::size_t held = 0;
    for (int tick = 0; tick < 30; ++tick) {
      cluster.advance();
      const std::size_t before = std::exchange(held, cluster.tiles_of(1).size());
      ASSERT_LE(held * 32 * KiB, before * 32 * KiB + cluster.capacities[1].slice_bytes + 2 * kMostHiddenBytes);
    }
    EXPECT_GT(held, 400u);
  }
}

TEST(Balancer, ShedsSleepingTilesForMemoryEvenWithBalanceOff) {
  Cluster cluster(2, row_of_tiles(0, 120, 0), kHalves);
  cluster.balance = false;
  for (WorkerCapacity& capacity : cluster.capacities) capacity.capacity_bytes = 102 * 32 * KiB;
  const std::vector<Move> moves = cluster.advance();
  ASSERT_FALSE(moves.empty());
  EXPECT_EQ(moves.front().reason, MoveReason::memory);
  EXPECT_LE(cluster.tiles_of(0).size(), 90u);
}

TEST(Balancer, SaysHowManyWorkersAFullClusterNeeds) {
  Cluster cluster(2, row_of_tiles(0, 200, 1000), kHalves);
  for (WorkerCapacity& capacity : cluster.capacities) capacity.capacity_bytes = 128 * 32 * KiB;
  cluster.advance();
  EXPECT_EQ(cluster.workers_needed(), 0u);
  const std::vector<RangeLoad> activation = row_of_tiles(1000, 200, 0);
  ASSERT_EQ(cluster.workers_needed(activation), 4u);
  for (const u32 id : {2, 3}) cluster.capacities.push_back({ShardId{id}, 0, 128 * 32 * KiB, MiB});
  EXPECT_EQ(cluster.workers_needed(activation), 0u);
  cluster.advance(activation);
  cluster.tiles.insert(cluster.tiles.end(), activation.begin(), activation.end());
  for (u32 worker = 0; worker < 4; ++worker) EXPECT_LE(cluster.tiles_of(worker).size(), 128u);
}

TEST(Balancer, MergesScrapsIntoTheirNeighbours) {
  Table scraps{{{0, ShardId{0}}}};
  for (TileKey key = 20; key < 480; key += 20) {
    scraps.rows.insert(scraps.rows.end(), {{key, ShardId{1}}, {key + 1, ShardId{0}}});
  }
  scraps.rows.push_back({510, ShardId{1}});
  Cluster cluster(2, row_of_tiles(0, 1000, 50'000), scraps);
  cluster.settle();
  EXPECT_LE(cluster.table.rows.size(), 4u);
}

}  // namespace
}  // namespace tickgrid::partition
