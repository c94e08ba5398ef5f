#include "protocol/coordinator/durability/retention.hpp"

#include <gtest/gtest.h>

namespace tickgrid::protocol {
namespace {

/// Saves a checkpoint of this size at every seventh tick, and returns the ticks of those that are kept in the end.
std::vector<Tick> kept_ticks(const CoordinatorOptions& options, u64 bytes, Tick ticks,
                             std::vector<Manifest> earlier = {}) {
  RunState log({.metadata = {.highest_recorded = ticks, .kept = std::move(earlier)}});
  for (Tick tick = 7; tick < ticks; tick += 7) {
    const Manifest manifest{.order = LogIndex(tick), .tick = tick, .chunks = {{.ref = {.size = bytes}}}};
    Entry entry{.index = successor(log.position().index), .previous_hash = log.position().hash, .metadata = {manifest}};
    if (const auto retention = plan_retention(options, log.metadata(), manifest))
      entry.metadata.emplace_back(*retention);
    log.apply(entry);
  }
  std::vector<Tick> kept;
  std::ranges::transform(log.metadata().kept, std::back_inserter(kept), &Manifest::tick);
  return kept;
}

TEST(Retention, KeepsTheFirstCheckpointFromEachMultiple) {
  EXPECT_EQ(kept_ticks({.keep_every = 20}, 1, 70), (std::vector<Tick>{21, 42, 63}));
  EXPECT_TRUE(kept_ticks({}, 1, 70).empty());
}

TEST(Retention, KeepsNothingThatExceedsTheBudgetByItself) {
  EXPECT_TRUE(kept_ticks({.keep_every = 20, .keep_bytes = 99}, 100, 70).empty());
}

TEST(Retention, ThinsTheWholePastEvenly) {
  const std::vector<Tick> kept = kept_ticks({.keep_every = 20, .keep_bytes = 1000}, 100, 10'000);
  ASSERT_EQ(kept.size(), 10U);
  for (Tick before = 0; const Tick tick : kept) EXPECT_LE(tick - std::exchange(before, tick), 2000);
}

TEST(Retention, BoundsTheNumberOfManifests) {
  EXPECT_EQ(kept_ticks({.keep_every = 1}, 1, 1000).size(), kMostKeptCheckpoints);
}

TEST(Retention, KeepsTheLastTicksByDefaultAndOneCheckpointBeforeThem) {
  const std::vector<Tick> kept = kept_ticks({.keep_last = 720}, MiB, 10'000);
  ASSERT_LE(kept.size(), 15U);
  EXPECT_LT(kept.front(), 10'000 - 720);
  for (Tick before = kept.front(); const Tick tick : kept) EXPECT_LE(tick - std::exchange(before, tick), 60 + 7);
  EXPECT_GE(kept.back(), 10'000 - 60 - 7);
  EXPECT_FALSE(is_due_to_be_kept({.keep_last = 720}, {}, 720));
}

TEST(Retention, KeepsFewOfALargerGridByDefaultAndNoneOfALargeOne) {
  const std::vector<Tick> kept = kept_ticks({.keep_last = 720}, 250 * MiB, 10'000);
  ASSERT_EQ(kept.size(), 4U);
  EXPECT_LT(kept.front(), 10'000 - 720);
  EXPECT_TRUE(kept_ticks({.keep_last = 720}, 257 * MiB, 1000).empty());
  const Manifest of_many_workers{.tick = 60, .chunks = std::vector<CheckpointChunk>(1000)};
  EXPECT_FALSE(plan_retention({.keep_last = 720}, {}, of_many_workers));
}

/// Checkpoints of these ticks, the last of which is the saved one. Each has 100 bytes on each of stores 0 to 2.
RunMetadata having_kept(const std::vector<Tick>& ticks, bool briefly) {
  RunMetadata metadata;
  for (const u32 id : {0, 1, 2, 3, 4, 5}) metadata.stores.push_back({.id = StoreId{id}, .is_lasting = id < 3});
  for (const Tick tick : ticks) {
    const ChunkRef chunk{.size = 100, .stores = {StoreId{0}, StoreId{1}, StoreId{2}}};
    metadata.saved =
        metadata.kept.emplace_back(Manifest{.order = LogIndex(tick), .tick = tick, .chunks = {{.ref = chunk}}});
    metadata.kept.back().is_kept_briefly = briefly;
  }
  return metadata;
}

std::vector<Tick> expired_ticks(const CoordinatorOptions& options, const RunMetadata& metadata,
                                const std::vector<u64>& free = {}) {
  std::map<StoreId, u64> free_bytes;
  for (const u64 bytes : free) free_bytes.emplace(StoreId(free_bytes.size()), bytes);
  std::vector<Tick> ticks;
  for (const LogIndex order : plan_expiry(options, metadata, free_bytes).value_or(Expiry{}).dropped)
    ticks.push_back(Tick(raw(order)));
  return ticks;
}

TEST(Retention, DropsByTodaysOptionsThoughNoneIsAdded) {
  EXPECT_EQ(expired_ticks({.keep_last = 0}, having_kept({10, 20}, true)), (std::vector<Tick>{10, 20}));
  EXPECT_TRUE(expired_ticks({.keep_last = 0}, having_kept({10, 20}, false)).empty());
  EXPECT_EQ(expired_ticks({.keep_every = 10, .keep_bytes = 250}, having_kept({10, 15, 30}, false)).size(), 1);
}

TEST(Retention, DropsByAgeOnceTheGridIsTooLargeToBeKept) {
  RunMetadata metadata = having_kept({10, 20, 30}, true);
  metadata.saved = Manifest{.order = LogIndex(95), .tick = 95, .chunks = {{.ref = {.size = 300 * MiB}}}};
  EXPECT_EQ(expired_ticks({.keep_last = 70}, metadata), (std::vector<Tick>{10}));
  metadata.saved->tick = 1000;
  EXPECT_EQ(expired_ticks({.keep_last = 70}, metadata), (std::vector<Tick>{10, 20}));
}

TEST(Retention, LeavesEachStoreTheRoomForOneMoreCheckpoint) {
  const RunMetadata metadata = having_kept({10, 20, 22, 40}, true);
  EXPECT_TRUE(expired_ticks({.keep_last = 70}, metadata, {100, 100, 100}).empty());
  EXPECT_EQ(expired_ticks({.keep_last = 70}, metadata, {100, 99, 100}), (std::vector<Tick>{20}));
  EXPECT_TRUE(expired_ticks({.keep_last = 70}, metadata, {100, 100, 100, 0}).empty()) << "the fourth has none of them";
  EXPECT_TRUE(expired_ticks({.keep_last = 70}, having_kept({40}, true), {0, 0, 0}).empty()) << "it would free nothing";
}

TEST(Retention, GivesUpThoseThatWereAskedForOnlyIfTheRunWouldHalt) {
  const RunMetadata metadata = having_kept({10, 20, 22, 40}, false);
  EXPECT_TRUE(expired_ticks({.keep_every = 10}, metadata, {100, 0, 100}).empty());
  EXPECT_EQ(expired_ticks({.keep_every = 10}, metadata, {0, 0, 100}), (std::vector<Tick>{20}));
  EXPECT_EQ(expired_ticks({.keep_every = 10}, metadata, {0, 0, 0, 100, 100, 100}), (std::vector<Tick>{20}));
  EXPECT_EQ(expired_ticks({.keep_every = 10}, metadata, {0, 100}), (std::vector<Tick>{20}));
  EXPECT_TRUE(expired_ticks({.keep_every = 10}, metadata, {0}).empty()) << "room would not bring a quorum back";
}

TEST(Retention, DropsNoneByDefaultThatAnOperatorHasAskedFor) {
  EXPECT_EQ(kept_ticks({.keep_last = 720}, 250 * MiB, 10'000, {{.order = LogIndex(1), .tick = 1}}).front(), 1);
}

}  // namespace
}  // namespace tickgrid::protocol
