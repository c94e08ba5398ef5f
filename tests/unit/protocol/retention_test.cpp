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

TEST(Retention, DropsNoneByDefaultThatAnOperatorHasAskedFor) {
  EXPECT_EQ(kept_ticks({.keep_last = 720}, 250 * MiB, 10'000, {{.order = LogIndex(1), .tick = 1}}).front(), 1);
}

}  // namespace
}  // namespace tickgrid::protocol
