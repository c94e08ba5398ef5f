#include "data/replay.hpp"

#include <gtest/gtest.h>

#include "os/build.hpp"

namespace tickgrid::data {
namespace {

TEST(ForcedBuild, StaysForcedAfterAWithdrawal) {
  using enum protocol::Build::Basis;
  const std::vector<protocol::Build> builds{{"old"}, {os::build_id(), 11, forced}, {os::build_id(), 11, recomputed}};
  EXPECT_TRUE(was_forced(builds, 10));
  EXPECT_FALSE(was_forced(builds, 9));
}

}  // namespace
}  // namespace tickgrid::data
