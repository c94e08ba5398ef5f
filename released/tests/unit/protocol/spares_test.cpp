#include "protocol/coordinator/balance/spares.hpp"

#include <gmock/gmock.h>

namespace tickgrid::protocol {
namespace {

constexpr u64 kRoomy = 4096 * MiB;

std::size_t worth(const WorkerDemand& demand, RangeLoad load, u64 capacity_bytes = kRoomy, u32 threads = 1) {
  const partition::WorkerCapacity worker{.capacity_bytes = capacity_bytes, .threads = threads};
  return demand.workers_worth_using(load, {&worker, 1});
}

TEST(Spares, BytesTimeOrMemoryEachCallUpMoreWorkers) {
  const CoordinatorOptions options;
  const WorkerDemand paced(options);
  EXPECT_EQ(worth(paced, {.cost_ns = 1'000'000, .bytes = 100 * MiB}), options.always_used_workers);
  EXPECT_GE(worth(paced, {.bytes = 16'000 * MiB}), 400);
  EXPECT_GE(worth(paced, {.cost_ns = 8'000'000'000}), 400);
  EXPECT_GE(worth(paced, {.bytes = 800 * MiB}, 8 * MiB), 400);
}

TEST(Spares, WorkersWithMoreThreadsAreNeededInSmallerNumbers) {
  const CoordinatorOptions options;
  const WorkerDemand paced(options);
  for (const RangeLoad load : {RangeLoad{.bytes = 16'000 * MiB}, RangeLoad{.cost_ns = 8'000'000'000}})
    EXPECT_NEAR(double(worth(paced, load, kRoomy, 5)), double(worth(paced, load)) / 5, 1);
}

TEST(Spares, OneInAHundredIsKeptToInheritUnlessTheLoadNeedsIt) {
  const CoordinatorOptions options{.recovery = RecoveryMode::rebuild};
  const std::array worker{partition::WorkerCapacity{.capacity_bytes = kRoomy, .threads = 1}};
  const WorkerDemand demand(options);
  const auto on_one = [](std::size_t workers) { return std::vector<std::string_view>(workers, "a"); };
  EXPECT_EQ(demand.workers_beside_heirs({"a", "b", "c", "d", "a", "b", "c", "d"}, {}, worker), 6);
  EXPECT_EQ(demand.workers_beside_heirs(on_one(3), {}, worker), SIZE_MAX);
  EXPECT_EQ(demand.workers_beside_heirs(on_one(8), {.cost_ns = 400'000'000}, worker), 7);
  EXPECT_EQ(demand.workers_beside_heirs(on_one(8), {.cost_ns = 500'000'000}, worker), SIZE_MAX);
  EXPECT_EQ(demand.workers_beside_heirs(on_one(8), {.bytes = 3 * kRoomy}, worker), SIZE_MAX);
  EXPECT_EQ(demand.workers_beside_heirs(on_one(1000), {}, worker), 990);
  EXPECT_EQ(demand.workers_beside_heirs(on_one(31), {.cost_ns = 3'000'000'000}, worker), SIZE_MAX);
  EXPECT_EQ(demand.workers_beside_heirs(on_one(32), {.cost_ns = 3'000'000'000}, worker), 31);
}

TEST(Spares, NoneIsKeptIfTheOperatorAsksForAllWorkers) {
  const CoordinatorOptions options{.use_all_workers = true};
  EXPECT_EQ(worth(WorkerDemand(options), {.cost_ns = 1, .bytes = 1}), SIZE_MAX);
}

TEST(Spares, AnUnpacedRunSettlesNearTheNumberThatMakesItFastest) {
  const CoordinatorOptions options{.period = {}};
  constexpr Duration kWork = 400ms;
  for (const Duration exchange_for_each : {10us, 250us, 1000us}) {
    const auto tick_with = [&](i64 workers) { return kWork / workers + exchange_for_each * workers; };
    WorkerDemand demand(options);
    i64 workers = options.always_used_workers;
    Instant now;
    for (int tick = 0; tick < 50; ++tick) {
      demand.observe(now += tick_with(workers), std::vector(workers, WorkerTick{.busy = kWork / workers}));
      workers = std::max(workers, i64(worth(demand, {.cost_ns = u64(kWork.count())})));
    }
    Duration best = Duration::max();
    for (i64 count = 1; count < 1000; ++count) best = std::min(best, tick_with(count));
    EXPECT_LT(in_ms(tick_with(workers)), 1.1 * in_ms(best));
  }
}

TEST(Spares, WorkersLeaveAfterALongLullUnlessTheLoadReturns) {
  const CoordinatorOptions options;
  WorkerDemand demand(options);
  Roster roster;
  for (u32 id = 0; id < 40; ++id) roster.push_back({.id = WorkerId{id}});
  Instant now;
  const auto surplus_after = [&](Duration time, std::size_t worth_using) {
    for (const Instant end = now + time; now < end; demand.review(roster, worth_using)) demand.observe(now += 1s, {});
    return std::ranges::count_if(roster, [&](const Member& worker) { return demand.is_surplus(worker.id); });
  };
  EXPECT_EQ(surplus_after(60s, 20), 0);
  EXPECT_EQ(surplus_after(5s, 12), 0);
  EXPECT_EQ(surplus_after(10s, 12), 25);
  EXPECT_EQ(surplus_after(1s, 16), 0);
  EXPECT_EQ(surplus_after(60s, 20), 0);
  EXPECT_EQ(surplus_after(15s, options.always_used_workers), 32);
}

TEST(Spares, EveryMachineGivesOneWorkerBeforeAnyGivesTwo) {
  const auto on = [](u32 id, const char* machine) { return Member{.id = WorkerId{id}, .machine = machine}; };
  const Roster called = choose_spares({on(1, "a"), on(2, "b"), on(3, "b"), on(4, "c")}, {on(0, "a")}, 2);
  EXPECT_THAT(called,
              testing::ElementsAre(testing::Field(&Member::id, WorkerId{2}), testing::Field(&Member::id, WorkerId{4})));
}

TEST(SparesOfALargeCluster, JoinInWholeGroupsOfSeats) {
  constexpr u32 kIds = partition::kWorkerIdsPerMachine;
  Roster spares;
  for (u32 seat = 3; seat < 170; ++seat)
    spares.push_back({.id = WorkerId{seat * kIds}, .machine = std::to_string(seat)});
  const Roster serving{{.id = WorkerId{170 * kIds}}};
  for (const auto& [count, whole] : {std::pair(0U, 0U), {1, 10}, {10, 10}, {11, 26}, {160, 167}, {500, 500}})
    EXPECT_EQ(round_up_to_group(spares, serving, count, kIds), whole);
  spares.resize(50);
  EXPECT_EQ(round_up_to_group(spares, {{.id = WorkerId{0}}}, 1, kIds), 1);
}

}  // namespace
}  // namespace tickgrid::protocol
