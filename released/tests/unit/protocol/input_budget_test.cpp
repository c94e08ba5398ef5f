// The room for new inputs, while the workers' heartbeats pass the tick of a large one.
#include <gtest/gtest.h>

#include "protocol/coordinator/commands/vetting.hpp"

namespace tickgrid::protocol {
namespace {

constexpr u64 kCapacityBytes = 100 * MiB;
constexpr u64 kShareBytes = 60 * MiB;
constexpr Tick kIgnition = 10;

/// Each of two workers gets kShareBytes of new tiles in tick kIgnition.
struct RoomForInputs : testing::Test {
  RoomForInputs() {
    Restart restart{.generation = Generation{1}, .epoch = Epoch{1}};
    restart.table.rows = {{0, ShardId{0}}, {1, ShardId{1}}};
    restart.roster = {{.id = WorkerId{0}}, {.id = WorkerId{1}, .shard = ShardId{1}}};
    Entry entry;
    entry.schedule.emplace_back(restart);
    entry.schedule.emplace_back(Seal{3 * kIgnition, kNoTick});
    entry.metadata.emplace_back(Reservation{kIgnition, 2 * kShareBytes});
    context.log.append(std::move(entry), std::nullopt);
    const Transaction write = context.log.next_transaction(0).value();
    context.log.handle(now, {write.id, TransactionResult::Outcome::applied, write.puts.back().second});
    detector.pass_time(now);
  }

  void hear(u32 worker, Tick tick, u64 share_bytes = kShareBytes) {
    WorkerHeartbeat heartbeat{.member = {.id = WorkerId{worker}}, .capacity_bytes = kCapacityBytes};
    heartbeat.generation = Generation{1};
    heartbeat.phase = WorkerHeartbeat::Phase::stepping;
    heartbeat.whole_tick = heartbeat.activity.stepped = tick;
    heartbeat.tile_bytes = tick >= kIgnition ? share_bytes : MiB;
    detector.hear(heartbeat);
  }

  Instant now{1h};
  CoordinatorOptions options;
  grid::Scenario scenario;
  Effects effects;
  FailureDetector detector;
  EtcdQuorum etcd{{"etcd"}, effects};
  Downlink downlink{options, detector, effects};
  LeaderContext context{options, scenario, detector, etcd, downlink, effects, StoredLog(now, {}, {})};
};

TEST_F(RoomForInputs, IsNotJudgedWhileTilesThatCountTwiceWouldFillIt) {
  hear(0, kIgnition - 1);
  hear(1, kIgnition - 1);
  EXPECT_GT(find_input_budget(context, {}).value().free_bytes, 32 * MiB);
  hear(0, 2 * kIgnition);
  EXPECT_FALSE(find_input_budget(context, {}));
  hear(1, 2 * kIgnition);
  EXPECT_GT(find_input_budget(context, {}).value().free_bytes, 32 * MiB);
}

TEST_F(RoomForInputs, IsNoneInWorkersThatReallyAreFull) {
  hear(0, kIgnition, kCapacityBytes);
  hear(1, 2 * kIgnition, kCapacityBytes);
  EXPECT_EQ(find_input_budget(context, {}).value().free_bytes, 0);
}

}  // namespace
}  // namespace tickgrid::protocol
