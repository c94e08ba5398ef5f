#include "protocol/coordinator/balance/sample_collector.hpp"

#include <gmock/gmock.h>

namespace tickgrid::protocol {
namespace {

constexpr u32 kShards = 4;
constexpr TileKey kWidth = 100;

struct SampleCollectorTest : testing::Test {
  SampleCollectorTest() {
    Restart restart{.generation = Generation{1}, .epoch = Epoch{1}};
    for (u32 id = 0; id < kShards; ++id) {
      restart.table.rows.push_back({id * kWidth, ShardId{id}});
      restart.roster.push_back({.id = WorkerId{id}, .shard = ShardId{id}});
    }
    schedule.apply(restart);
    schedule.apply(Seal{5, kNoTick});
  }

  /// Each shard has two pieces, and the first `count` shards send them.
  void send_profiles(Tick tick, u32 count) {
    for (u32 id = 0; id < count; ++id) {
      const TileKey from = id * kWidth;
      const partition::Profile profile{
          ShardId{id}, 1, 1, {{{from, from + 10}, 1, 10}, {{from + 50, from + 60}, 1, 20}}};
      collector.add(now, schedule, {Generation{1}, tick, profile, WorkerId{id}});
    }
  }

  Instant now;
  Schedule schedule;
  SampleCollector collector{0, std::make_shared<const std::vector<RangeLoad>>()};
};

TEST_F(SampleCollectorTest, ALaggardIsTakenToHoldWhatItsRangesLastHeld) {
  send_profiles(2, kShards);
  ASSERT_TRUE(collector.take(now, 2));
  schedule.apply(Cutover{.epoch = Epoch{2}, .first_tick = 6, .moves = {{{250, 300}, ShardId{2}, ShardId{3}}}});
  schedule.apply(Seal{10, kNoTick});

  send_profiles(8, kShards - 1);
  EXPECT_FALSE(collector.take(now, 8));
  const std::optional<partition::LoadSample> sample = collector.take(now + 1s, 8);
  ASSERT_TRUE(sample);
  std::vector<TileKey> starts;
  for (const RangeLoad& piece : sample->profiles.at(3).pieces) starts.push_back(piece.range.from);
  EXPECT_THAT(starts, testing::ElementsAre(250, 300, 350));
}

TEST_F(SampleCollectorTest, HalfOfTheShardsMakeNoSample) {
  send_profiles(2, kShards / 2);
  EXPECT_FALSE(collector.take(now + 1h, 2));
}

TEST(SampleCollector, AReplicaThatHasFallenBehindStillCountsAsTheSlower) {
  const WorkerId quick{0};
  const WorkerId slow{1};
  Schedule schedule;
  Restart restart{.generation = Generation{1}, .epoch = Epoch{1}};
  restart.table.rows.push_back({0, ShardId{0}});
  restart.roster = {{.id = quick}, {.id = slow, .side = 1}};
  schedule.apply(restart);
  schedule.apply(Seal{20, kNoTick});
  SampleCollector collector{0, nullptr};
  const auto send = [&](WorkerId sender, Tick tick, u64 ns) {
    collector.add({}, schedule, {Generation{1}, tick, {ShardId{0}, 1, ns, {{{0, 10}, ns, 10}}}, sender});
  };
  const auto sampled_ns = [&](Tick tick, u64 quick_ns) {
    send(quick, tick, quick_ns);
    const partition::Profile profile = collector.take({}, tick).value().profiles.at(0);
    EXPECT_EQ(profile.pieces.at(0).cost_ns, profile.busy_ns);
    return profile.busy_ns;
  };

  EXPECT_EQ(sampled_ns(2, 40), 40);
  send(slow, 2, 120);
  EXPECT_EQ(sampled_ns(4, 30), 90);
  EXPECT_EQ(sampled_ns(6, 20), 60);
  send(slow, 4, 30);
  EXPECT_EQ(sampled_ns(8, 20), 20) << "it is still behind, but no longer slow";
  send(slow, 8, 60);
  send(slow, 10, 25);
  EXPECT_EQ(sampled_ns(10, 20), 25);
  EXPECT_EQ(sampled_ns(12, 20), 20) << "it had caught up";
}

}  // namespace
}  // namespace tickgrid::protocol
