#include "protocol/tree.hpp"

#include <gtest/gtest.h>

namespace tickgrid::protocol {
namespace {

TEST(Tree, ReachesEveryMemberOnceAndStaysShallow) {
  for (const u32 size : {1U, 24U, 25U, 48U, 49U, 400U, 600U, 601U, 2000U, 5000U}) {
    ReplicaSets shards;
    for (u32 id = 0; id < size; ++id) shards.push_back({ShardId{id}});
    std::vector<int> visits(size);
    const auto visit = [&](auto& self, const ReplicaSet* parent, const ReplicaSet* member, int depth) -> void {
      const TreePlace place = place_in_tree(shards, member->shard);
      ++visits[member - shards.data()];
      EXPECT_EQ(place.parent, parent);
      EXPECT_LE(place.children.size(), kTreeFanOut);
      EXPECT_LE(depth, size <= 600 ? 2 : 3);
      for (const ReplicaSet* child : place.children) self(self, member, child, depth + 1);
    };
    for (const ReplicaSet* member : top_of_tree(shards)) visit(visit, nullptr, member, 1);
    EXPECT_EQ(visits, std::vector<int>(size, 1));
  }
}

TEST(Tree, OfALargeClusterLeavesAGroupOfSeatsOnlyThroughItsFirstShard) {
  const auto group_of = [](const ReplicaSet* one) {
    return partition::SeatPlan{}.group_of(raw(one->shard) / partition::kWorkerIdsPerMachine);
  };
  for (const auto& [machines, workers_each] : {std::pair(101U, 1U), {300, 4}, {1003, 1}, {12'000, 1}}) {
    ReplicaSets shards;
    for (u32 seat = 3; seat < machines; ++seat) {
      for (u32 worker = 0; worker < workers_each && seat % 37 != 0; ++worker)
        shards.push_back({ShardId{seat * partition::kWorkerIdsPerMachine + worker}});
    }
    std::vector<int> visits(shards.size());
    const auto visit = [&](auto& self, const ReplicaSet* parent, const ReplicaSet* member, int depth) -> void {
      const TreePlace place = place_in_tree(shards, member->shard);
      ++visits[member - shards.data()];
      EXPECT_EQ(place.parent, parent);
      EXPECT_EQ(place.opposite, nullptr);
      const bool is_first = member == shards.data() || group_of(member - 1) != group_of(member);
      EXPECT_EQ(parent == nullptr || group_of(parent) != group_of(member), is_first);
      EXPECT_LE(place.children.size(), shards.size() <= 1000 ? 17 : 2 * kTreeFanOut);
      EXPECT_LE(depth, shards.size() <= 5000 ? 3 : 4);
      for (const ReplicaSet* child : place.children) self(self, member, child, depth + 1);
    };
    EXPECT_LE(top_of_tree(shards).size(), kTreeFanOut);
    for (const ReplicaSet* member : top_of_tree(shards)) visit(visit, nullptr, member, 1);
    EXPECT_EQ(visits, std::vector<int>(shards.size(), 1));
  }
}

TEST(Coverage, TellsAGapAndAnOverlapOfEqualWidthFromAWhole) {
  const Coverage whole = coverage_of({&grid::kAllKeys, 1});
  EXPECT_EQ(coverage_of(Ranges{{9, grid::kEndKey}, {0, 4}, {4, 9}}), whole);
  EXPECT_NE(coverage_of(Ranges{{0, 5}, {4, 8}, {9, grid::kEndKey}}), whole);
}

}  // namespace
}  // namespace tickgrid::protocol
