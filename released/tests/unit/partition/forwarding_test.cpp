#include "partition/forwarding.hpp"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "arbitrary.hpp"
#include "partition/neighbours.hpp"

namespace tickgrid::partition {
namespace {

struct Routes {
  std::vector<ShardId> receivers;
  Forwarding forwarding;
};

std::map<ShardId, Routes> routes_of_all(u32 shards, const Table& now, const Table& next, u32 reach,
                                        const ForwardingOptions& options) {
  std::map<ShardId, Routes> all;
  for (u32 id = 0; id < shards; ++id) {
    const ShardId shard{id};
    std::vector<ShardId> receivers = owners_within_reach(next, now.ranges_of(shard), reach);
    std::erase(receivers, shard);
    all[shard] = {receivers, find_forwarding(now, next, reach, shard, receivers, options)};
  }
  return all;
}

/// A square of 32 by 32 shards, each with one block.
Table square_table() {
  Table table;
  for (u32 id = 0; id < 1024; ++id) table.rows.push_back({id * grid::kBlockTiles, ShardId{id}});
  return table;
}

RC_GTEST_PROP(Forwarding, EveryShardWaitsForExactlyWhatTheOthersSendIt, ()) {
  constexpr u32 kShards = 24;
  const Range district{grid::kEndKey / 4 - 1024, grid::kEndKey / 4};
  const Table now = any_table(kShards, 60, district);
  const Table next = *rc::gen::arbitrary<bool>() ? now : any_table(kShards, 60, district);
  const ForwardingOptions options{u32(any_up_to(4)), u32(1 + any_up_to(6))};
  const auto all = routes_of_all(kShards, now, next, u32(any_up_to(600)), options);

  std::map<ShardId, std::vector<ShardId>> feeders;
  for (const auto& [shard, routes] : all) {
    for (const ShardId forwarder : routes.forwarding.forwarders()) feeders[forwarder].push_back(shard);
    for (const auto& [receiver, forwarder] : routes.forwarding.forwarder_of) {
      RC_ASSERT(receiver == forwarder || std::ranges::count(all.at(forwarder).forwarding.group, receiver) == 1);
      // Otherwise a marker of the first hop would wait for the second.
      RC_ASSERT(std::ranges::count(routes.forwarding.group, forwarder) == 0);
    }
    for (const ShardId member : routes.forwarding.group)
      RC_ASSERT(std::ranges::count(all.at(member).forwarding.group, shard) == 1);
  }
  for (const auto& [shard, routes] : all) RC_ASSERT(routes.forwarding.feeders == feeders[shard]);
}

TEST(Forwarding, IsNotUsedWhereShardsHaveFewNeighbours) {
  for (const auto& [shard, routes] : routes_of_all(1024, square_table(), square_table(), 2 * grid::kBlockSide, {})) {
    EXPECT_THAT(routes.forwarding.group, testing::IsEmpty());
    EXPECT_THAT(routes.forwarding.forwarder_of, testing::IsEmpty());
  }
}

TEST(Forwarding, SavesMostPacketsWhereShardsHaveManyNeighbours) {
  std::size_t direct = 0;
  std::size_t forwarded = 0;
  for (const auto& [shard, routes] : routes_of_all(1024, square_table(), square_table(), 5 * grid::kBlockSide, {})) {
    direct += routes.receivers.size();
    forwarded += routes.forwarding.forwarders().size() + routes.forwarding.group.size();
  }
  EXPECT_GT(direct, 100 * 1024);
  EXPECT_LT(forwarded, direct / 3);
}

}  // namespace
}  // namespace tickgrid::partition
