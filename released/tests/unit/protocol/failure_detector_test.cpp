#include "protocol/coordinator/failure_detector.hpp"

#include <gtest/gtest.h>

namespace tickgrid::protocol {
namespace {

TEST(FailureDetector, ReportsStandForBeatsThroughAStallButNotForEver) {
  const Member worker{.id = WorkerId{7}, .incarnation = Incarnation{1}};
  FailureDetector detector;
  Instant now;
  detector.pass_time(now);
  detector.hear(WorkerHeartbeat{.member = worker});
  const auto only_reports_for = [&](Duration time) {
    for (const Instant end = now + time; now < end; now += 100ms) {
      detector.pass_time(now);
      for (u32 id = 0; id < kQuorum; ++id) detector.hear(StoreHeartbeat{.location = {.id = StoreId{id}}});
      detector.hear(Report{.replicas = {{.timing = {.worker = worker.id}}}});
    }
  };

  only_reports_for(2 * kDeadAfter);
  EXPECT_FALSE(detector.is_dead(worker));
  only_reports_for(2 * kDeadAfter);
  EXPECT_TRUE(detector.is_dead(worker));
}

TEST(FailureDetector, AnAggregatedHeartbeatShowsAStrangerAndADeadDisk) {
  FailureDetector detector;
  detector.belong_to(RunId{1});
  for (Instant now; now < Instant{kGiveUpOnStoreAfter + 1s}; now += kHeartbeatInterval) {
    detector.pass_time(now);
    ASSERT_FALSE(detector.hear(StoreHeartbeat{.location = {StoreId{0}, "a"}, .provenance = {RunId{2}}}, kBatchDelay));
    ASSERT_TRUE(detector.hear(StoreHeartbeat{.location = {StoreId{1}, "b"}, .problem = "full"}, kBatchDelay));
  }
  EXPECT_TRUE(detector.strangers().contains("a"));
  EXPECT_FALSE(detector.stores().contains(StoreId{0}));
  EXPECT_TRUE(detector.has_dead_disk(StoreId{1}));
}

TEST(FailureDetector, AHeartbeatThatOutlivesItsStoreDoesNotSpeakForTheNextProcess) {
  FailureDetector detector;
  detector.pass_time(Instant{1h});
  EXPECT_TRUE(detector.hear(StoreHeartbeat{.incarnation = Incarnation{1}, .is_current = true, .sequence = 7}));
  EXPECT_TRUE(detector.hear(StoreHeartbeat{.incarnation = Incarnation{2}, .sequence = 1}));
  EXPECT_FALSE(detector.hear(StoreHeartbeat{.incarnation = Incarnation{1}, .is_current = true, .sequence = 8}, 1s));
  EXPECT_FALSE(detector.stores().at(StoreId{0}).heartbeat.is_current);
}

TEST(FailureDetector, LateHeartbeatsDoNotProlongTheWaitForAStoreThatWasNeverHeard) {
  FailureDetector detector;
  for (Duration time{}; time < kGiveUpOnStoreAfter + 1s; time += 100ms) {
    detector.pass_time(Instant{time});
    detector.hear(StoreHeartbeat{.location = {.id = StoreId{0}}});
    if (time % 1s == 0s) detector.hear(StoreHeartbeat{.location = {.id = StoreId{1}}});
  }
  EXPECT_TRUE(detector.has_given_up_on(StoreId{2}));
}

TEST(FailureDetector, AnOldHeartbeatDoesNotBringAWorkerBack) {
  const auto beat = [](u64 process, u64 sequence) {
    return WorkerHeartbeat{.member = {.incarnation = Incarnation{process}}, .sequence = sequence};
  };
  FailureDetector detector;
  detector.pass_time(Instant{});
  detector.hear(beat(1, 7));
  detector.hear(beat(2, 3));
  for (Instant now; now < Instant{2 * kDeadAfter}; now += 100ms) detector.pass_time(now);
  EXPECT_FALSE(detector.hear(beat(1, 6)));
  EXPECT_FALSE(detector.hear(beat(2, 2)));
  EXPECT_TRUE(detector.hear(beat(2, 4)));
}

}  // namespace
}  // namespace tickgrid::protocol
