#include "protocol/worker/upload_pace.hpp"

#include <gtest/gtest.h>

#include "protocol/timing/storage.hpp"

namespace tickgrid::protocol {
namespace {

constexpr Instant kNow{1h};

TEST(UploadPace, RestsOnlyBrieflyAfterHalfOfThePartHasGoneInAHurry) {
  UploadPace pace(kNow, 45s, 1, true);
  pace.count(kNow, 300 * MiB, 600 * MiB, true);
  EXPECT_GT(pace.rests_until(), kNow);
  EXPECT_LT(pace.rests_until(), kNow + kUploadAckTimeout);
}

TEST(UploadPace, RestsOnlyBrieflyThoughItsSpreadIsHours) {
  UploadPace pace(kNow, 10h, 1, true);
  for (int part = 0; part < 4; ++part) pace.count(kNow, 256 * KiB, 64 * MiB, true);
  EXPECT_GT(pace.rests_until(), kNow);
  EXPECT_LT(pace.rests_until(), kNow + kUploadAckTimeout);
}

}  // namespace
}  // namespace tickgrid::protocol
