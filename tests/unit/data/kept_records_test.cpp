#include "data/snapshots/kept_records.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <fstream>

#include "data/snapshots/snapshot_index.hpp"
#include "os/scratch_folder.hpp"

namespace tickgrid::data {
namespace {

class Records final : public RunSource {
 public:
  std::string lines(Tick first, Tick last) const {
    std::string text;
    for (Tick tick = std::max(first, first_tick); tick <= last; ++tick) {
      if (lost.first <= tick && tick <= lost.second) continue;
      text += fmt::format("{{\"tick\":{},\"generation\":{}}}\n", tick, tick < recomputed_from ? 1 : 2);
    }
    return text;
  }

  const Scenario& scenario() const override { return scenario_; }
  protocol::Excerpt excerpt(Tick) override { return {}; }
  Bytes chunk(const protocol::ChunkRef&) override { return {}; }
  std::string records(Tick first, Tick last) override {
    std::string text = lines(first, last);
    served += std::ranges::count(text, '\n');
    return text;
  }

  Tick first_tick = 0;
  std::pair<Tick, Tick> lost{kNoTick, kNoTick};
  Tick recomputed_from = protocol::kAnyTick;
  i64 served = 0;

 private:
  Scenario scenario_;
};

class Kept : public testing::Test {
 protected:
  void keep(KeptRecords& writer, Tick tick) {
    writer.open("r", run.first_tick / 2 - 1, {});
    writer.extend(run, tick);
  }

  /// Writes a snapshot's records, and returns how many had to be fetched for that.
  i64 snapshot(KeptRecords& writer, Tick tick, bool is_last = true) {
    const Path folder = os::create_writable_folder(shared.path() / fmt::format("run-r-tick-{}-", tick));
    run.served = 0;
    writer.open("r", run.first_tick / 2 - 1, {});
    writer.end_on(run, tick);
    const auto entry = is_last ? writer.move_to(folder / kRecordsFile) : writer.copy_to(folder / kRecordsFile, {});
    EXPECT_TRUE(os::read_file(folder / kRecordsFile) == run.lines(0, tick));
    EXPECT_EQ(entry, describe_file(run.lines(0, tick)));
    write_index(folder, {{"files", {{kRecordsFile, entry}}}});
    std::filesystem::remove(shared.path() / "latest-r");
    std::filesystem::create_directory_symlink(folder, shared.path() / "latest-r");
    return run.served;
  }

  void spoil(const char* file, std::ios::openmode how) const {
    std::fstream(shared.path() / file, std::ios::in | std::ios::out | how) << "{\"tick\":9,";
  }

  os::ScratchFolder shared;
  Records run;
  KeptRecords one{shared.path()};
  KeptRecords other{shared.path()};
};

TEST_F(Kept, RecordsAreNotFetchedAgainByAnyWriter) {
  keep(one, 5000);
  keep(other, 9000);
  EXPECT_EQ(snapshot(one, 9010, false), 11);
  EXPECT_EQ(snapshot(other, 9020), 11);
}

TEST_F(Kept, RecordsAreBegunWithThoseOfTheLatestSnapshot) {
  snapshot(one, 5000);
  EXPECT_EQ(snapshot(other, 5001), 2);
}

TEST_F(Kept, RecordsAreNotBegunWithThoseOfADamagedSnapshot) {
  snapshot(one, 5000);
  spoil("latest-r/records.jsonl", {});
  EXPECT_EQ(snapshot(other, 5001), 5002);
}

TEST_F(Kept, RecordsOfWithdrawnTicksAreDropped) {
  keep(one, 5000);
  keep(other, 5000);
  run.recomputed_from = 4000;
  keep(other, 6000);
  EXPECT_EQ(snapshot(one, 6001), 2);
}

TEST_F(Kept, RecordsBeyondTheSnapshotsTickAreLeftOut) {
  keep(one, 5000);
  snapshot(one, 3000);
}

TEST_F(Kept, RecordsThatAreTornAreCutOff) {
  keep(one, 5000);
  spoil("records-r/records.jsonl", std::ios::app);
  EXPECT_EQ(snapshot(other, 5000), 1);
}

TEST_F(Kept, RecordsThatRotAreFetchedAgain) {
  for (const bool is_last : {false, true}) {
    keep(one, 5000);
    spoil("records-r/records.jsonl", {});
    EXPECT_EQ(snapshot(one, 5000, is_last), 5001);
  }
}

TEST_F(Kept, RecordsThatWereLostAreAskedForAgain) {
  for (const Tick first : {0, 100, 4096}) {
    one.remove("r");
    run.lost = {first, 4500};
    keep(one, 9000);
    EXPECT_EQ(snapshot(other, 9001, false), 2);
    run.lost = {kNoTick, kNoTick};
    snapshot(one, 9002);
    std::filesystem::remove(shared.path() / "latest-r");
  }
}

TEST_F(Kept, RecordsAreNotBegunWithThoseOfASnapshotThatLacksSome) {
  run.lost = {100, 200};
  snapshot(one, 5000);
  run.lost = {kNoTick, kNoTick};
  snapshot(other, 5001);
}

TEST_F(Kept, RecordsOfABranchBeginWithItsFirstTick) {
  run.first_tick = 20'000;
  snapshot(one, 19'999);
  keep(one, 21'000);
  EXPECT_EQ(snapshot(one, 21'001), 2);
}

}  // namespace
}  // namespace tickgrid::data
