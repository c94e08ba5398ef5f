#include "protocol/tick_assembler.hpp"

#include <gmock/gmock.h>

#include "protocol/tree.hpp"

namespace tickgrid::protocol {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

/// Workers 0 and 1 step shard 0, and workers 2 and 3 step shard 1.
class TickAssemblerTest : public testing::Test {
 protected:
  TickAssemblerTest() {
    Restart restart{Generation{1}, Epoch{1}, 0, partition::Table{{{0, ShardId{0}}, {8, ShardId{1}}}}};
    for (u32 id = 0; id < 4; ++id)
      restart.roster.push_back({.id = WorkerId{id}, .shard = ShardId{id / 2}, .side = u8(id % 2)});
    commit({restart, Seal{3, kNoTick}});
    assembler.skip_through(kNoTick, {});
  }

  void commit(std::vector<ScheduleChange> changes) {
    log.apply({successor(log.position().index), Term{1}, log.position().hash, {}, std::move(changes)});
  }

  void report(u32 worker, Tick tick, u64 cells = 1, Tick rebuilt_at = kNoTick) {
    const ShardId shard{worker / 2};
    const Coverage coverage = coverage_of(log.schedule().newest().table.ranges_of(shard));
    const ReplicaReport replica{{.summary = {.cells = cells}, .coverage = coverage},
                                {.worker = WorkerId{worker}, .shard = shard, .rebuilt_at = rebuilt_at}};
    assembler.add({Generation{1}, tick, WorkerId{worker}, {replica}});
  }

  RunState log;
  TickAssembler assembler{log};
};

TEST_F(TickAssemblerTest, ATickIsWholeWithOneReportOfEachShardAndAgreedWithAll) {
  for (const u32 worker : {0, 1, 0}) report(worker, 0);
  EXPECT_FALSE(assembler.take_next());
  report(3, 0);
  EXPECT_EQ(assembler.take_next().value().record.summary.cells, 2);
  EXPECT_EQ(assembler.agreed(), kNoTick);
  report(2, 0);
  EXPECT_EQ(assembler.agreed(), 0);
}

TEST_F(TickAssemblerTest, ADroppedReplicaIsNotWaitedFor) {
  for (const u32 worker : {0, 1, 3}) report(worker, 0);
  ASSERT_TRUE(assembler.take_next());
  commit({Drop{WorkerId{2}}});
  EXPECT_EQ(assembler.agreed(), 0);
  EXPECT_THROW(commit({Drop{WorkerId{3}}}), Violation);
}

TEST_F(TickAssemblerTest, ATickIsNotAgreedUntilTheLatestHeirHasReportedItThoughAllHaveOneId) {
  commit({Drop{WorkerId{1}}, Drop{WorkerId{3}}});
  const auto rebuild = [&](Tick tick) {
    commit({Rebuild{WorkerId{2}, {.id = WorkerId{2}, .shard = ShardId{1}, .rebuilt_at = tick}}});
  };
  for (const u32 worker : {0, 2}) report(worker, 0);
  ASSERT_TRUE(assembler.take_next());
  for (const Tick heir : {0, 1}) {
    rebuild(heir);
    EXPECT_EQ(assembler.agreed(), kNoTick);
    report(2, 0, 1, heir);
    EXPECT_EQ(assembler.agreed(), 0);
  }
}

TEST_F(TickAssemblerTest, ATickIsNotPublishedUntilTheLogHereHasSealedTheNext) {
  for (const Tick tick : {0, 1, 2, 3}) {
    for (const u32 worker : {0, 2}) report(worker, tick);
  }
  while (assembler.take_next()) {
  }
  EXPECT_EQ(assembler.tick(), 2);
  commit({Seal{4, kNoTick}});
  EXPECT_TRUE(assembler.take_next());
}

TEST_F(TickAssemblerTest, TheAlarmNamesTheEarliestDifferenceEvenIfALaterOneIsSeenFirst) {
  for (const u32 worker : {0, 2, 3}) report(worker, 0);
  ASSERT_TRUE(assembler.take_next());
  for (const u32 worker : {0, 2, 3}) report(worker, 1, worker);
  EXPECT_FALSE(assembler.take_next());
  report(1, 0, 7);
  EXPECT_THAT([&] { assembler.take_next(); },
              ThrowsMessage<Violation>(
                  HasSubstr("shard 0 (workers 0 and 1) differ in tick 0, so any published tick from 0 on")));
  EXPECT_EQ(assembler.agreed(), kNoTick);
}

auto doubts_from(Tick tick) { return testing::Throws<Dispute>(testing::Field(&Dispute::first_in_doubt, tick)); }

TEST_F(TickAssemblerTest, ADifferenceOutlivesTheRecordThatOvertakesIt) {
  for (const u32 worker : {0, 1, 2}) report(worker, 0, worker);
  EXPECT_FALSE(assembler.take_next());
  commit({Drop{WorkerId{1}}, Seal{3, 0}});
  EXPECT_THAT([&] { assembler.take_next(); }, doubts_from(0));
}

TEST_F(TickAssemblerTest, ADifferenceOutlivesARollbackButDoubtsNoTickThatIsComputedAnew) {
  for (const u32 worker : {0, 1, 2}) report(worker, 0, worker);
  EXPECT_FALSE(assembler.take_next());
  commit({Restart{Generation{2}, Epoch{2}, 0, log.schedule().newest().table, *log.schedule().newest().roster}});
  EXPECT_THAT([&] { assembler.take_next(); }, doubts_from(Alarm::kNoDoubt));
}

TEST_F(TickAssemblerTest, ReplicasThatBeganATickApartCastDoubtOnTheRecords) {
  commit({Drop{WorkerId{1}}, Seal{3, 1}});
  assembler.skip_through(1, {});
  for (const u32 worker : {0, 2, 3}) report(worker, 2);
  assembler.add({Generation{1}, 2, WorkerId{1}, {{{.inherited_digest = 7}, {.worker = WorkerId{1}}}}});
  EXPECT_THAT([&] { assembler.take_next(); }, doubts_from(0));
}

}  // namespace
}  // namespace tickgrid::protocol
