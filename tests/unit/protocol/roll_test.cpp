#include "protocol/coordinator/roll.hpp"

#include <gtest/gtest.h>

namespace tickgrid {
namespace {

TEST(Roll, ReportsStandForBeatsThroughAStallButNotForEver) {
  const Member worker{.id = WorkerId{7}, .incarnation = Incarnation{1}};
  Roll roll;
  Instant now;
  roll.pass_time(now);
  roll.hear(WorkerBeat{.member = worker});
  const auto only_reports_for = [&](Duration time) {
    for (const Instant end = now + time; now < end; now += 100ms) {
      roll.pass_time(now);
      for (u32 id = 0; id < kQuorum; ++id) roll.hear(StoreBeat{.location = {.id = StoreId{id}}});
      roll.hear(Report{.workers = {{.worker = worker.id}}});
    }
  };

  only_reports_for(2 * kDeadAfter);
  EXPECT_FALSE(roll.is_dead(worker));
  only_reports_for(2 * kDeadAfter);
  EXPECT_TRUE(roll.is_dead(worker));
}

}  // namespace
}  // namespace tickgrid
