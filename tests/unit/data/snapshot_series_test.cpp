#include "data/snapshots/snapshot_series.hpp"

#include <gtest/gtest.h>

#include "data/snapshots/snapshot_index.hpp"
#include "os/scratch_folder.hpp"

namespace tickgrid::data {
namespace {

/// The series is that of a machine which only waits for others to write.
class FinalSnapshot : public testing::Test {
 protected:
  std::string said;

  SnapshotSeries start() {
    return {{.folder = shared_.path() / "snapshots"}, false, {}, scenario_, [this](const std::string& text) {
              said = text;
            }};
  }

  void write_final(Tick tick, const char* link = "final") const {
    write_index(os::create_writable_folder(shared_.path() / "snapshots" / link), {{"tick", tick}});
  }

  static bool is_there(SnapshotSeries& series, SnapshotSeries::End end) {
    end.patience = 0s;
    return series.conclude(end, [](Duration) { return false; }).value();
  }

 private:
  os::ScratchFolder shared_;
  Scenario scenario_;
};

TEST_F(FinalSnapshot, IsOfTheSavedTick) {
  for (const Tick written : {19, 20, 21}) {
    SnapshotSeries series = start();
    write_final(written);
    EXPECT_EQ(is_there(series, {.saved_tick = 20}), written == 20);
  }
}

TEST_F(FinalSnapshot, IsNotOneThatIsLeftFromAnEarlierEnd) {
  write_final(10);
  SnapshotSeries series = start();
  EXPECT_FALSE(is_there(series, {.saved_tick = 20}));
}

TEST_F(FinalSnapshot, IsNotThatOfAnotherRunWithTheSameTick) {
  for (const char* link : {"final", "final-other"}) write_final(20, link);
  for (const std::string run : {"other", "own"}) {
    SnapshotSeries series = start();
    EXPECT_EQ(is_there(series, {.saved_tick = 20, .run = run}), run == "other");
  }
}

TEST_F(FinalSnapshot, IsNotAwaitedOnceItHasBeenWithdrawn) {
  SnapshotSeries series = start();
  write_final(20, "withdrawn");
  EXPECT_FALSE(series.conclude({.saved_tick = 20}, [](Duration) { return false; }).value());
  EXPECT_TRUE(said.ends_with("it has taken an input since the last one")) << said;
}

TEST_F(FinalSnapshot, CanBeAwaitedAgainAfterAnInterruption) {
  SnapshotSeries series = start();
  EXPECT_EQ(series.conclude({.saved_tick = 20}, [](Duration) { return true; }), std::nullopt);
  write_final(20);
  EXPECT_TRUE(is_there(series, {.saved_tick = 20}));
  EXPECT_EQ(said, "");
}

TEST_F(FinalSnapshot, IsAwaitedAfreshIfTheRunEndsAgainOnTheSameTick) {
  SnapshotSeries series = start();
  EXPECT_FALSE(series
                   .conclude(
                       {.saved_tick = 20}, [](Duration) { return false; }, [] { return true; })
                   .value());
  EXPECT_TRUE(said.starts_with("the run has gone on")) << said;
  write_final(20);
  EXPECT_TRUE(is_there(series, {.saved_tick = 20}));
}

}  // namespace
}  // namespace tickgrid::data
