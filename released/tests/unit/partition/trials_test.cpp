// The balancer's decisions over whole runs, against the small fires of bench/balancer. All times are simulated.
#include <gtest/gtest.h>

#include "balancer/trial.hpp"

namespace tickgrid::balancing {
namespace {

constexpr u32 kWorkers = 6;
constexpr double kTiles = 3000;

Conditions small() { return {.workers = kWorkers, .budget_ns = 0, .uncontended_speed = 1.1}; }

double peak_bytes(const Outcome& outcome) { return outcome.quantile(1, &TickOutcome::state_bytes); }

struct Family {
  const char* name;
  Fire (*make)(double tiles);

  friend void PrintTo(const Family& family, std::ostream* out) { *out << family.name; }
};

class EveryFire : public testing::TestWithParam<Family> {};

TEST_P(EveryFire, IsKeptEvenWithFewRanges) {
  const Outcome outcome = run_trial(GetParam().make(kTiles), small());
  EXPECT_LT(outcome.quantile(0.8, balance_of), 1.15);
  EXPECT_LE(outcome.quantile(0.9, &TickOutcome::ranges), 6 * kWorkers);
}

INSTANTIATE_TEST_SUITE_P(Trials, EveryFire,
                         testing::Values(Family{"wandering", wandering}, Family{"costly_specks", with_costly_specks},
                                         Family{"scattered", scattered}, Family{"thin_front", thin_front},
                                         Family{"scar", with_scar}, Family{"sudden", sudden},
                                         Family{"steady_source", with_steady_source},
                                         Family{"pulsing_source", with_pulsing_source}));

TEST(Trials, TheLandAroundASpreadingCostlyPlaceIsSharedOutBeforehand) {
  constexpr double kAt = 1'048'000;
  const Fire fire{
      .ticks = 90,
      .spots = {{16, {{0, kAt, kAt, 5000, 0}}}, {1200, {{20, kAt, kAt, 0, 0}, {90, kAt + 900, kAt, 1500, 0}}}}};
  const auto usual_balance = [&](const Tuning& tuning) {
    return run_trial(fire, {.workers = 100, .sample_every = 4, .sample_age = 8, .tuning = tuning})
        .quantile(0.5, balance_of, 45);
  };
  EXPECT_LT(usual_balance({}), 0.7 * usual_balance({.surge_contrast = 1e9}));
}

TEST(Trials, AChangeOfWeatherThatIsForeseenFindsTheLoadSpreadAlready) {
  Fire fire = in_a_gale(20'000);
  fire.ticks = fire.gale.from + 8;
  const auto onset_balance = [&] {
    const Outcome outcome = run_trial(fire, {.workers = 24, .sample_age = 8});
    return outcome.quantile(0.5, balance_of, std::size_t(fire.gale.from));
  };
  EXPECT_LT(onset_balance(), 1.4);
  fire.gale.warning_ticks = 0;
  EXPECT_GT(onset_balance(), 1.8);
}

TEST(Trials, NoiseAloneMovesLittleEvenBetweenUnequalWorkers) {
  Conditions conditions = small();
  conditions.speed_spread = 2;
  Outcome outcome = run_trial(steady(kTiles), conditions);
  EXPECT_LT(outcome.quantile(0.95, balance_of), 1.1);
  outcome.ticks.erase(outcome.ticks.begin(), outcome.ticks.begin() + 100);
  EXPECT_LT(outcome.unforced_bytes(), 0.2 * peak_bytes(outcome));
}

TEST(Trials, StolenTimeIsNotTakenForAChangeOfLoad) {
  Fire fire = steady(24'000);
  fire.ticks = 200;
  const Outcome outcome = run_trial(fire, {.workers = 60, .sample_every = 4, .sample_age = 8, .theft = 1});
  EXPECT_LT(outcome.unforced_bytes(), 1.3 * peak_bytes(outcome));  // 1.9 if the timer believes each stall seen twice
}

TEST(Trials, MemoryIsNeverExceededInANearlyFullCluster) {
  for (const Fire& fire : {with_scar(kTiles), sudden(kTiles)}) {
    for (const bool balance : {true, false}) {
      Conditions conditions = small();
      conditions.capacity_bytes = static_cast<u64>(kTiles / kWorkers * 1.3) * fire.tile_bytes;
      conditions.balance = balance;
      const Outcome outcome = run_trial(fire, conditions);
      EXPECT_EQ(std::ssize(outcome.ticks), fire.ticks);
      EXPECT_LE(outcome.quantile(1, &TickOutcome::fullest, 0), 1);
    }
  }
}

TEST(Trials, PlansThatComeLateKeepTheBalanceAndTheMemoryLimit) {
  for (const Fire& fire : {with_scar(kTiles), sudden(kTiles)}) {
    Conditions conditions = small();
    conditions.capacity_bytes = static_cast<u64>(kTiles / kWorkers * 1.3) * fire.tile_bytes;
    const double prompt_balance = run_trial(fire, conditions).quantile(0.8, balance_of);
    conditions.planning_ticks = 4;
    const Outcome outcome = run_trial(fire, conditions);
    EXPECT_EQ(std::ssize(outcome.ticks), fire.ticks);
    EXPECT_LE(outcome.quantile(1, &TickOutcome::fullest, 0), 1);
    EXPECT_LT(outcome.quantile(0.8, balance_of), 1.1 * prompt_balance);
  }
}

TEST(Trials, ASourceThatKeepsActivatingTakesMemoryOnlyOnce) {
  for (const Fire& fire : {with_steady_source(kTiles), with_pulsing_source(kTiles)}) {
    Conditions conditions = small();
    conditions.capacity_bytes = static_cast<u64>(kTiles / kWorkers * 1.3) * fire.tile_bytes;
    const Outcome outcome = run_trial(fire, conditions);
    EXPECT_EQ(std::ssize(outcome.ticks), fire.ticks);
    EXPECT_LT(outcome.unforced_bytes(), 2 * peak_bytes(outcome));
  }
}

TEST(Trials, AClusterThatIsTooSmallHaltsBeforeItOverflows) {
  const Fire fire = with_scar(kTiles);
  Conditions conditions = small();
  conditions.capacity_bytes = static_cast<u64>(kTiles / kWorkers * 0.7) * fire.tile_bytes;
  const Outcome outcome = run_trial(fire, conditions);
  EXPECT_GT(outcome.ticks.back().workers_needed, kWorkers);
  EXPECT_LE(outcome.quantile(1, &TickOutcome::fullest, 0), 1);
}

TEST(Trials, WorkersJoinAndLeaveInMidRun) {
  Conditions conditions = small();
  conditions.scaling = {{100, 2 * kWorkers}, {200, kWorkers}, {300, 1}};
  const Outcome outcome = run_trial(steady(kTiles), conditions);
  EXPECT_EQ(outcome.ticks[150].holders, 2 * kWorkers);
  EXPECT_LT(balance_of(outcome.ticks[150]), 1.15);
  EXPECT_EQ(outcome.ticks[250].workers, kWorkers);
  EXPECT_LT(balance_of(outcome.ticks[250]), 1.15);
  EXPECT_EQ(outcome.ticks.back().workers, 1u);
}

TEST(Trials, RequestsMoveATenthEachAndLeaveTheTableSmall) {
  Conditions conditions = small();
  conditions.repartition_every = 10;
  const Outcome outcome = run_trial(steady(kTiles), conditions);
  EXPECT_NEAR(outcome.moved_bytes(MoveReason::requested) / peak_bytes(outcome) / 39, 0.1, 0.02);
  EXPECT_LT(outcome.quantile(0.95, balance_of), 1.2);
  EXPECT_LE(outcome.quantile(1, &TickOutcome::ranges), 6 * kWorkers);
}

TEST(Trials, WorkersFollowAFireWithoutBecomingEverybodysNeighbours) {
  const auto growing = [](double x, double from, double to) {
    return Spot{16, {{0, x, 1e6, from}, {400, x, 1e6, to}}};
  };
  const Fire fire{.ticks = 400, .reach = 2048, .spots = {growing(1e6, 4000, 4000), growing(2e6, 2000, 4000)}};
  const Outcome outcome = run_trial(fire, {.workers = 100, .budget_ns = 0, .uncontended_speed = 1.1});
  EXPECT_LT(outcome.neighbours, 39);  // 29 with one range each, cut afresh
  EXPECT_LT(outcome.quantile(0.8, balance_of), 1.3);
}

TEST(Trials, WorkersThatMoveHouseJoinTheirGroups) {
  const auto run = [](u32 seated) {
    return run_trial(coarsened(explosive(60'000), 2), {.workers = 192, .sample_every = 4, .seated = seated});
  };
  const Outcome blind = run(0);
  const Outcome seated = run(1);
  EXPECT_LT(seated.neighbouring_groups, 0.9 * blind.neighbouring_groups);
  EXPECT_LT(seated.unlinked_bytes, 0.9 * blind.unlinked_bytes);
  EXPECT_LT(seated.quantile(0.8, balance_of), 1.1 * blind.quantile(0.8, balance_of));
}

struct Obstacle {
  const char* name;
  double link_mbit_s;
  double contention;

  friend void PrintTo(const Obstacle& obstacle, std::ostream* out) { *out << obstacle.name; }
};

class FastGrowth : public testing::TestWithParam<Obstacle> {};

TEST_P(FastGrowth, NeverOutrunsTheBalancer) {
  const Outcome outcome =
      run_trial(coarsened(explosive(60'000), 2),
                {.workers = 100, .link_mbit_s = GetParam().link_mbit_s, .contention = GetParam().contention});
  EXPECT_LT(outcome.quantile(1, &TickOutcome::fullest_over_median), 2.5);
  EXPECT_LT(outcome.quantile(0.8, balance_of), 2.2);
  EXPECT_LT(outcome.unforced_bytes(), 2 * peak_bytes(outcome));
}

INSTANTIATE_TEST_SUITE_P(Trials, FastGrowth,
                         testing::Values(Obstacle{"slow_links", 200, 1}, Obstacle{"busy_workers", 2000, 20}));

TEST(Trials, PausesAreFew) {
  Conditions conditions = small();
  conditions.sliced = false;
  const Outcome outcome = run_trial(wandering(kTiles), conditions);
  EXPECT_LE(std::ranges::count_if(outcome.ticks, [](const TickOutcome& tick) { return tick.moves > 0; }), 40);
  EXPECT_LT(outcome.quantile(0.8, balance_of), 1.25);
}

TEST(Trials, NothingMovesWithBalanceOff) {
  Conditions conditions = small();
  conditions.balance = false;
  EXPECT_EQ(run_trial(wandering(kTiles), conditions).quantile(1, &TickOutcome::moves, 0), 0);
}

TEST(Trials, WorkersMayOutnumberTilesOrHaveNoneAtAll) {
  for (const double tiles : {0, 1}) {
    Conditions conditions = small();
    conditions.repartition_every = 50;
    conditions.scaling = {{100, 2 * kWorkers}, {200, 2}};
    EXPECT_EQ(run_trial(steady(tiles), conditions).ticks.back().workers, 2u);
  }
}

}  // namespace
}  // namespace tickgrid::balancing
