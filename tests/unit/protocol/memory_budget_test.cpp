#include <gtest/gtest.h>

#include "protocol/coordinator/roll.hpp"
#include "protocol/memory/budget.hpp"

namespace tickgrid {
namespace {

TEST(MemoryBudget, OnlyAWorkerWithoutTilesTakesTheGridsShareOfMessages) {
  MemoryBudget veteran(64 * MiB, 1);
  veteran.observe(4 * MiB, 4 * MiB);
  veteran.assume_message_share(0);
  MemoryBudget newcomer(64 * MiB, 1);
  ASSERT_GT(newcomer.capacity_bytes(), veteran.capacity_bytes());

  newcomer.assume_message_share(veteran.message_share());
  EXPECT_EQ(newcomer.capacity_bytes(), veteran.capacity_bytes());
}

TEST(MemoryBudget, TheGridsShareOfMessagesIsWeightedByTiles) {
  Roll roll;
  roll.pass_time(Instant{});
  roll.hear(WorkerBeat{.member = {WorkerId{0}}, .tile_bytes = 3 * MiB, .message_share = 1});
  roll.hear(WorkerBeat{.member = {WorkerId{1}}, .tile_bytes = MiB, .message_share = 3});
  roll.hear(WorkerBeat{.member = {WorkerId{2}}, .tile_bytes = 0, .message_share = kUsualMessageShare});
  roll.pass_time(Instant{} + 100ms);
  EXPECT_EQ(roll.message_share(), 1.5);
}

}  // namespace
}  // namespace tickgrid
