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

}  // namespace
}  // namespace tickgrid::protocol
