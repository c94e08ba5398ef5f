#include <gtest/gtest.h>

#include "protocol/coordinator/failure_detector.hpp"
#include "protocol/memory/budget.hpp"

namespace tickgrid::protocol {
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

TEST(MemoryBudget, ConnectionsBeyondTheHeadroomComeOutOfTheRoomForTiles) {
  MemoryBudget budget(256 * MiB, 1);
  const u64 capacity_bytes = budget.capacity_bytes();
  budget.set_aside_for_connections(kConnectionBytesInHeadroom);
  EXPECT_EQ(budget.capacity_bytes(), capacity_bytes);
  budget.set_aside_for_connections(kConnectionBytesInHeadroom + 64 * MiB);
  EXPECT_EQ(budget.capacity_bytes(), MemoryBudget(192 * MiB, 1).capacity_bytes());
}

TEST(MemoryBudget, RelayedFramesGetOnlyWhatTheVersionsLeave) {
  const MemoryBudget budget(1024 * MiB, 1);
  const u64 shared_bytes = budget.version_bytes(100 * MiB, 0);
  EXPECT_GT(budget.relay_bytes(100 * MiB, 0, 0), 64 * MiB);
  EXPECT_EQ(budget.relay_bytes(100 * MiB, 0, shared_bytes - MiB), MiB + kLeastBacklogBytes);
}

TEST(MemoryBudget, TheGridsShareOfMessagesIsWeightedByTiles) {
  FailureDetector detector;
  detector.pass_time(Instant{});
  detector.hear(WorkerHeartbeat{.member = {WorkerId{0}}, .tile_bytes = 3 * MiB, .message_share = 1});
  detector.hear(WorkerHeartbeat{.member = {WorkerId{1}}, .tile_bytes = MiB, .message_share = 3});
  detector.hear(WorkerHeartbeat{.member = {WorkerId{2}}, .tile_bytes = 0, .message_share = kUsualMessageShare});
  detector.pass_time(Instant{} + 100ms);
  EXPECT_EQ(detector.message_share(), 1.5);
}

}  // namespace
}  // namespace tickgrid::protocol
