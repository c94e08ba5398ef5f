#include "protocol/tree.hpp"
#include "stage.hpp"

namespace tickgrid::protocol::gateway {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

/// The gateway has published tick 0 from one replica's report, and the leader from the other's, which differs.
class DifferingReplicas : public Stage {
 protected:
  DifferingReplicas() {
    Restart pair = restart(2, 2, 0);
    pair.table = partition::Table{{{0, kWest}}};
    pair.roster.back().shard = kWest;
    pair.roster.back().side = 1;
    commit({}, {pair, Seal{5, kNoTick}});
    hear_report(kWestWorker, record(0).summary);
    leaders_record = record(0);
    ++leaders_record.summary.digest;
    hear(Published{term, leaders_record});
  }

  void hear_report(WorkerId worker, const grid::TickSummary& summary) {
    ReplicaReport replica{{.coverage = coverage_of({&grid::kAllKeys, 1})}, {.worker = worker, .shard = kWest}};
    replica.result.summary = summary;
    hear(Report{Generation{2}, 0, worker, {replica}});
  }

  TickRecord leaders_record;
};

TEST_F(DifferingReplicas, TheAlarmNamesTheShardEvenIfTheLeadersRecordOvertakesTheSecondReport) {
  EXPECT_EQ(gateway.take_published().size(), 1);
  EXPECT_THAT(take_sent<Command>(), IsEmpty());
  hear_report(kEastWorker, leaders_record.summary);
  EXPECT_THAT(gateway.overview().alarm, HasSubstr("shard 1 (workers 1 and 2) differ in tick 0"));
}

TEST_F(DifferingReplicas, WithoutTheSecondReportTheLogsRecordRaisesTheAlarm) {
  commit({Records{{leaders_record}}}, {Seal{5, 0}});
  EXPECT_THAT(gateway.overview().alarm, HasSubstr("tick 0 published twice"));
}

TEST_F(DifferingReplicas, ATickInReserveIsNotedUntilTheyAgreeOnIt) {
  std::array<PublishedMark, 4> memory{};
  status.replicas = 2;
  status.period = 1s;
  Gateway process(Schema{}, {kIncarnation, {"leader"}, "", memory});
  LogUpdate news{kIncarnation, term, {}, log.image(), {}, log.position(), status};
  news.run = RunId{9};
  news.pace = Pace{.id = LogIndex{1}, .elapsed = -5s, .period = 1s};
  process.handle(now, Received{"leader", std::move(news)});
  const auto report = [&](WorkerId worker) {
    const ReplicaReport replica{{.coverage = coverage_of({&grid::kAllKeys, 1})}, {.worker = worker, .shard = kWest}};
    process.handle(now, Received{"worker", Report{Generation{2}, 0, worker, {replica}}});
  };
  report(kWestWorker);
  EXPECT_THAT(process.take_published(), IsEmpty());
  EXPECT_EQ(memory[0], (PublishedMark{0, fingerprint({}), RunId{9}}));
  report(kEastWorker);
  EXPECT_EQ(memory[0], PublishedMark{});
}

/// A gateway with a disk has one replica's report of tick 0, which is due.
class TickOnOneWord : public DifferingReplicas {
 protected:
  TickOnOneWord() {
    status.replicas = 2;
    status.period = 1s;
    LogUpdate news{kIncarnation, term, {}, log.image(), {}, log.position(), status};
    news.run = RunId{9};
    news.pace = Pace{.id = LogIndex{1}, .period = 1s};
    process.handle(now, Received{"leader", std::move(news)});
    pass(0ms);
    finish_sync();
    report(kWestWorker);
    pass(10ms);
  }

  void report(WorkerId worker) {
    const ReplicaReport replica{{.coverage = coverage_of({&grid::kAllKeys, 1})}, {.worker = worker, .shard = kWest}};
    process.handle(now, Received{"worker", Report{Generation{2}, 0, worker, {replica}}});
    pass(0ms);
  }
  void pass(Duration span) {
    process.advance(now += span);
    std::ranges::move(process.take_effects().jobs, std::back_inserter(jobs));
  }
  void finish_sync(const std::exception_ptr& error = nullptr) {
    const JobRequest sync = std::exchange(jobs, {}).at(0);
    if (!error) run_inline(sync.job);
    process.handle(now, JobDone{sync.id, error});
    pass(0ms);
  }

  std::array<PublishedMark, 4> memory{};
  std::vector<PublishedMark> disk;
  Gateway process{Schema{}, {kIncarnation, {"leader"}, "", memory, [this](std::span<const PublishedMark> marks) {
                               disk.assign(marks.begin(), marks.end());
                             }}};
  std::vector<JobRequest> jobs;
};

TEST_F(TickOnOneWord, IsPublishedOnceItsMarkIsSynced) {
  EXPECT_THAT(process.take_published(), IsEmpty());
  finish_sync();
  EXPECT_THAT(disk, testing::ElementsAre(PublishedMark{0, fingerprint({}), RunId{9}}));
  EXPECT_EQ(process.take_published().size(), 1);
}

TEST_F(TickOnOneWord, WaitsForNoDiskOnceThePartnerAgrees) {
  report(kEastWorker);
  EXPECT_EQ(process.take_published().size(), 1);
}

TEST_F(TickOnOneWord, IsPublishedThoughTheDiskFails) {
  finish_sync(std::make_exception_ptr(std::runtime_error("no space left")));
  EXPECT_EQ(process.take_published().size(), 1);
}

TEST_F(TickOnOneWord, IsPublishedThoughTheDiskHangs) {
  pass(390ms);
  EXPECT_THAT(process.take_published(), IsEmpty());
  pass(10ms);
  EXPECT_EQ(process.take_published().size(), 1);
}

/// The gateway has published a wrong tick 2, and has slept through a rollback.
class ThawedGateway : public Stage {
 protected:
  Tick first_in_doubt_after(Restart next) {
    publish({0, 1});
    TickRecord wrong = record(2);
    ++wrong.summary.digest;
    hear(Published{term, wrong});
    update({append({}, {std::move(next)}), append({Records{{record(0), record(1), record(2)}}}, {Seal{5, 2}})});
    return std::get<Alarm>(take_sent<Command>().at(0).action).first_in_doubt;
  }
};

TEST_F(ThawedGateway, DoubtsNoTickThatTwoReplicasHaveComputedAnew) {
  Restart pair = restart(2, 2, 0);
  pair.table = partition::Table{{{0, kWest}}};
  pair.roster.back().shard = kWest;
  pair.roster.back().side = 1;
  EXPECT_EQ(first_in_doubt_after(pair), Alarm::kNoDoubt);
}

TEST_F(ThawedGateway, DoubtsATickThatOneReplicaHasComputedAnew) {
  EXPECT_EQ(first_in_doubt_after(restart(2, 2, 0)), 2);
}

}  // namespace
}  // namespace tickgrid::protocol::gateway
