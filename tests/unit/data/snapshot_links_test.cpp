#include "data/snapshots/snapshot_links.hpp"

#include <gtest/gtest.h>

#include "os/scratch_folder.hpp"

namespace tickgrid::data {
namespace {

TEST(FinalReservation, AnEndThatAGatewayHasUndoneCannotBecomeFinal) {
  const os::ScratchFolder shared;
  const FinalReservation reservation({shared.path(), "own"});
  SnapshotLinks(shared.path(), "own").remove_ends({}, SIZE_MAX);
  EXPECT_FALSE(reservation.redeem("run-own-tick-9"));
  for (const char* link : {"final", "final-own"}) EXPECT_FALSE(std::filesystem::is_symlink(shared.path() / link));
}

TEST(FinalReservation, AnotherRunThatGoesOnDoesNotUndoTheEnd) {
  const os::ScratchFolder shared;
  const FinalReservation reservation({shared.path(), "own"});
  SnapshotLinks(shared.path(), "other").remove_ends({}, SIZE_MAX);
  ASSERT_TRUE(reservation.redeem("run-own-tick-9"));
  for (const char* link : {"final", "final-own"})
    EXPECT_EQ(std::filesystem::read_symlink(shared.path() / link), "run-own-tick-9");
}

TEST(FinalReservation, ARunThatHasEndedAgainKeepsOnlyAnEndWithAllItsInputs) {
  const os::ScratchFolder shared;
  ASSERT_TRUE(FinalReservation({shared.path(), "own"}).redeem("run-own-tick-9-inputs-2-00000000"));
  SnapshotLinks(shared.path(), "own").remove_ends({}, 2);
  EXPECT_TRUE(std::filesystem::is_symlink(shared.path() / "final"));
  SnapshotLinks(shared.path(), "own").remove_ends({}, 3);
  for (const char* link : {"final", "final-own"}) EXPECT_FALSE(std::filesystem::is_symlink(shared.path() / link));
}

TEST(SnapshotLinks, ABranchRemovesTheOldRunsFinalOnlyIfItHasStartedFromThatTick) {
  for (const auto& [tick, snapshot] : {std::pair<Tick, std::string>{90, "run-old-tick-90-inputs-2-00000000"},
                                       {kNoTick, "run-old-tick-none-inputs-2-00000000"}}) {
    const os::ScratchFolder shared;
    ASSERT_TRUE(FinalReservation({shared.path(), "old"}).redeem(snapshot));
    const SnapshotLinks branch(shared.path(), "new");
    branch.remove_ends({"old", 9}, SIZE_MAX);
    branch.remove_ends({"other", tick}, SIZE_MAX);
    branch.remove_ends({"old", tick}, 2);
    EXPECT_TRUE(std::filesystem::is_symlink(shared.path() / "final"));
    branch.remove_ends({"old", tick}, 3);
    EXPECT_FALSE(std::filesystem::is_symlink(shared.path() / "final"));
    EXPECT_TRUE(std::filesystem::is_symlink(shared.path() / "final-old"));
  }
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
