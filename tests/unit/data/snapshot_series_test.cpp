#include "data/snapshot_series.hpp"

#include <gtest/gtest.h>

#include "data/snapshot_index.hpp"
#include "os/scratch_folder.hpp"

namespace tickgrid::data {
namespace {

/// The series is that of a machine which only waits for others to write.
class FinalSnapshot : public testing::Test {
 protected:
  SnapshotSeries start() const {
    return {{.folder = shared_.path() / "snapshots"}, false, {}, scenario_, [](const std::string&) {}};
  }

  void write_final(Tick tick) const {
    write_index(os::create_writable_folder(shared_.path() / "snapshots/final"), {{"tick", tick}});
  }

  static bool is_there(SnapshotSeries& series, SnapshotSeries::End end) {
    return series.conclude(end, [](Duration) { return true; });
  }

 private:
  os::ScratchFolder shared_;
  Scenario scenario_;
};

TEST_F(FinalSnapshot, OfARunAtRestIsOfItsSavedTick) {
  for (const Tick written : {19, 20, 21}) {
    SnapshotSeries series = start();
    write_final(written);
    EXPECT_EQ(is_there(series, {.saved_tick = 20}), written == 20);
  }
}

TEST_F(FinalSnapshot, OfMachinesThatAllLeaveMayBeOfAnyTickThatOneHasHeardOf) {
  for (const Tick written : {19, 20, 21}) {
    SnapshotSeries series = start();
    write_final(written);
    EXPECT_TRUE(is_there(series, {.saved_tick = 20, .is_at_rest = false})) << written;
  }
}

TEST_F(FinalSnapshot, IsNotOneThatIsLeftFromAnEarlierEnd) {
  write_final(10);
  SnapshotSeries series = start();
  EXPECT_FALSE(is_there(series, {.saved_tick = 20, .is_at_rest = false}));
}

}  // namespace
}  // namespace tickgrid::data
