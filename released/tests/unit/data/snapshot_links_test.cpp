#include "data/snapshot_links.hpp"

#include <gtest/gtest.h>

#include "data/snapshot_series.hpp"
#include "os/scratch_folder.hpp"

namespace tickgrid::data {
namespace {

TEST(FinalReservation, AnEndThatAGatewayHasUndoneCannotBecomeFinal) {
  const os::ScratchFolder shared;
  const FinalReservation reservation({shared.path(), "own"});
  remove_ends(shared.path(), "own");
  EXPECT_FALSE(reservation.redeem("run-own-tick-9"));
  for (const char* link : {"final", "final-own"}) EXPECT_FALSE(std::filesystem::is_symlink(shared.path() / link));
}

TEST(FinalReservation, AnotherRunThatGoesOnDoesNotUndoTheEnd) {
  const os::ScratchFolder shared;
  const FinalReservation reservation({shared.path(), "own"});
  remove_ends(shared.path(), "other");
  ASSERT_TRUE(reservation.redeem("run-own-tick-9"));
  for (const char* link : {"final", "final-own"})
    EXPECT_EQ(std::filesystem::read_symlink(shared.path() / link), "run-own-tick-9");
}

TEST(FinalReservation, ARunThatHasEndedAgainKeepsOnlyAnEndWithAllItsInputs) {
  const os::ScratchFolder shared;
  ASSERT_TRUE(FinalReservation({shared.path(), "own"}).redeem("run-own-tick-9-inputs-2-00000000"));
  remove_ends(shared.path(), "own", 2);
  EXPECT_TRUE(std::filesystem::is_symlink(shared.path() / "final"));
  remove_ends(shared.path(), "own", 3);
  for (const char* link : {"final", "final-own"}) EXPECT_FALSE(std::filesystem::is_symlink(shared.path() / link));
}

TEST(FinalReservation, ABuildThatAwaitsItsUpgradeAddsNoLinkThatTheOldOneWouldLeaveStale) {
  const os::ScratchFolder shared;
  const SnapshotLinks links(shared.path(), "own", true);
  ASSERT_TRUE(FinalReservation(links).redeem("run-own-tick-9"));
  EXPECT_FALSE(std::filesystem::is_symlink(links.own("final")));
  EXPECT_EQ(links.find("final"), shared.path() / "final");
  EXPECT_EQ(SnapshotLinks(shared.path(), "other").find("final"), shared.path() / "final-other");
}

}  // namespace
}  // namespace tickgrid::data
