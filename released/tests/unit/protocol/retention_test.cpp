#include "protocol/coordinator/durability/retention.hpp"

#include <gtest/gtest.h>

namespace tickgrid::protocol {
namespace {

/// Saves a checkpoint of this size at every seventh tick, and returns the ticks of those that are kept in the end.
std::vector<Tick> kept_ticks(const CoordinatorOptions& options, u64 bytes, Tick ticks) {
  RunState log({.metadata = {.highest_recorded = ticks}});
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

}  // namespace
}  // namespace tickgrid::protocol
