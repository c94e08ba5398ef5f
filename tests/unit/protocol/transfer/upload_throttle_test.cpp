#include "protocol/transfer/upload_throttle.hpp"

#include <gtest/gtest.h>

#include "protocol/transfer/timeouts.hpp"

namespace tickgrid {
namespace {

constexpr u64 kNoCap = 1024 * MiB;
constexpr Instant kBusy = Instant::min();

struct UploadThrottleTest : testing::Test {
  u64 permitted(Instant idle_until, double sent_fraction = 0) {
    demand.idle_until = idle_until;
    throttle.observe(now, demand);
    return throttle.permit(now, deadline, sent_fraction, kNoCap).bytes;
  }

  /// Sends all that is permitted while the ticks are busy, and returns how much that is.
  u64 fill_window() {
    const u64 before = offset;
    while (const u64 bytes = permitted(kBusy)) throttle.sent(now, {}, offset += bytes, bytes);
    return offset - before;
  }

  /// A tick whose frames keep the link's queue long throughout.
  void pass_tick(Duration length, u64 frame_bytes) {
    now += length;
    throttle.arrived(now, {}, offset);
    ++demand.tick;
    demand.frame_bytes += frame_bytes;
  }

  Instant now{1h};
  UploadDeadline deadline;
  TickDemand demand{.paced = true, .frame_bytes = 1};
  UploadThrottle throttle;
  u64 offset = 0;
};

TEST(UploadSchedule, ReleasesChunksOverTheSpreadAndWantsTheLastByteByTheEndOfTheGrace) {
  const Instant start{1h};
  UploadSchedule schedule(start, 100 * MiB, 4s, 10s);
  EXPECT_EQ(schedule.next_chunk(50 * MiB).not_before, start);
  EXPECT_EQ(schedule.next_chunk(25 * MiB).not_before, start + 2s);
  EXPECT_EQ(schedule.next_chunk(25 * MiB).last_byte, start + 13s);
}

TEST_F(UploadThrottleTest, UsesOnlyIdleTimeUntilTheBytesAreDue) {
  deadline = {now + 1s, now + 2s, now + 3s};
  EXPECT_EQ(permitted(now + 1h), 0);
  EXPECT_GT(permitted(kNever), 0) << "a run that is at rest is waiting for this checkpoint";
  now += 1s;
  EXPECT_GT(permitted(now + 1ms), 0);
  EXPECT_EQ(permitted(kBusy), 0);
  EXPECT_EQ(throttle.permit(now, deadline, 0, kNoCap).retry_at, deadline.first_byte);
  now += 1s;
  EXPECT_GT(permitted(kBusy), 0);
}

TEST_F(UploadThrottleTest, KeepsAChunkThatIsBegunAliveAtItsStore) {
  deadline = {now, now + 1h, now + 1h};
  throttle.sent(now, {}, 1, 1);
  throttle.arrived(now, {}, 1);
  EXPECT_EQ(permitted(kBusy, 0.5), 0);
  now += kStoreTimeout;
  EXPECT_GT(permitted(kBusy, 0.5), 0);
}

TEST_F(UploadThrottleTest, GivesOverdueBytesAShareOfTheTimeInAPacedRunAndAllOfItInAnUnpacedOne) {
  const auto permitted_ms_in_a_second = [&] {
    u64 total_ms = 0;
    for (const Instant end = now + 1s; now < end; now += 1ms) total_ms += permitted(kBusy) > 0 ? 1 : 0;
    return double(total_ms);
  };
  EXPECT_NEAR(permitted_ms_in_a_second(), 1000.0 / UploadThrottle::kGuaranteedShare, 10);
  demand.paced = false;
  EXPECT_EQ(permitted_ms_in_a_second(), 1000);
}

TEST_F(UploadThrottleTest, GivesOverdueBytesTheirTimeThoughTheProcessIsAlwaysWokenLate) {
  now += 50ms;
  for (int cycle = 0; cycle < 3; ++cycle, now += 100ms) EXPECT_GT(permitted(kBusy), 0);
}

TEST_F(UploadThrottleTest, LeavesOverdueBytesAllTheTimeOfALinkThatCarriesNoFrames) {
  demand.frame_bytes = 0;
  for (int step = 0; step < 10; ++step, now += 10ms) EXPECT_GT(permitted(kBusy), 0);
}

TEST_F(UploadThrottleTest, GivesOverdueBytesTheSameShareOfALongQueueHoweverSlowTheTicksAre) {
  constexpr u64 kFrameBytes = 21 * MiB;
  for (const Duration length : {100ms, 400ms, 900ms}) {
    u64 bytes = 0;
    for (int tick = 0; tick < 5; ++tick) {
      bytes = fill_window();
      pass_tick(length, kFrameBytes);
    }
    const double share = double(kCopies * bytes) / double(kCopies * bytes + kFrameBytes);
    EXPECT_LE(share, 1.0 / UploadThrottle::kGuaranteedShare);
    EXPECT_GT(share, 0.7 / UploadThrottle::kGuaranteedShare);
  }
}

TEST_F(UploadThrottleTest, GuaranteesNothingToAStoreThatHasTimedOut) {
  fill_window();
  pass_tick(100ms, 21 * MiB);
  ASSERT_GT(fill_window(), BulkWindow::kLeastBytes);
  throttle.collapse();
  EXPECT_EQ(fill_window(), BulkWindow::kLeastBytes);
}

}  // namespace
}  // namespace tickgrid
