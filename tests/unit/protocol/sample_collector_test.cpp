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

}  // namespace
}  // namespace tickgrid::protocol
