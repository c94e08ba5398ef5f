// What a gateway serves while the stores do not bear out the leader's log.
#include "protocol/tree.hpp"
#include "stage.hpp"

namespace tickgrid::protocol::gateway {
namespace {

class Conflict : public Stage {
 protected:
  void update_with(LogCredit credit) {
    status.credit = credit;
    status.reason = credit == LogCredit::confirmed ? HaltReason{} : HaltReason{HaltReason::Kind::log_lost, "in doubt"};
    update();
  }

  void hear_reports_of(Tick tick) {
    for (const Member& worker : *log.schedule().newest().roster) {
      const Coverage coverage = coverage_of(log.schedule().newest().table.ranges_of(worker.shard));
      const ReplicaReport replica{{.coverage = coverage}, {.worker = worker.id, .shard = worker.shard}};
      hear(Report{Generation{1}, tick, worker.id, {replica}});
    }
  }

  bool lists_inputs() const { return !std::holds_alternative<Refusal>(gateway.inputs()); }

  bool refuses(Request request) {
    gateway.ask(now, RequestId{1}, std::move(request));
    wait(0ms);
    const Answers answers = gateway.take_answers();
    return answers.size() == 1 && std::holds_alternative<Refusal>(answers.front().result);
  }
};

TEST_F(Conflict, NothingIsServedFromAContradictedLog) {
  publish({0, 1});
  update_with(LogCredit::contradicted);
  EXPECT_FALSE(lists_inputs());
  EXPECT_FALSE(gateway.stream_head());
  EXPECT_TRUE(refuses(AskRecords{0}));
  EXPECT_TRUE(refuses(AskTable{Epoch{1}}));
  EXPECT_TRUE(refuses(AskCells{kBothOwners}));
  EXPECT_EQ(gateway.overview().status.reason.text, "in doubt");

  update_with(LogCredit::unconfirmed);
  EXPECT_TRUE(refuses(AskRecords{0}));
  update_with(LogCredit::confirmed);
  EXPECT_TRUE(lists_inputs());
  EXPECT_FALSE(refuses(AskRecords{0}));
}

TEST_F(Conflict, ReportsArePublishedUnderAnUnconfirmedLogButNotUnderAContradictedOne) {
  update_with(LogCredit::unconfirmed);
  hear_reports_of(0);
  EXPECT_EQ(gateway.take_published().size(), 1);
  update_with(LogCredit::contradicted);
  hear_reports_of(1);
  EXPECT_EQ(gateway.take_published().size(), 0);
}

TEST_F(Conflict, ALeaderCanWithholdTicksBeforeItsLogIsConfirmed) {
  status.withholds_ticks = true;
  update_with(LogCredit::unconfirmed);
  hear_reports_of(0);
  EXPECT_EQ(gateway.take_published().size(), 0);
  status.withholds_ticks = false;
  update_with(LogCredit::confirmed);
  EXPECT_EQ(gateway.take_published().size(), 1);
}

TEST_F(Conflict, ANewGatewayKnowsTheLastTickFromAnUpdateThatItCannotUse) {
  for (const LogCredit credit : {LogCredit::confirmed, LogCredit::unconfirmed}) {
    Gateway fresh({}, {kIncarnation, {"leader"}});
    status.credit = credit;
    fresh.handle(now, Received{"leader", LogUpdate{kIncarnation, term, {}, {}, {}, log.position(), status}});
    EXPECT_EQ(fresh.overview().status.last_tick, status.last_tick);
  }
}

TEST_F(Conflict, QueriesWaitOutATakeoverButNotALogThatStaysUnconfirmed) {
  publish({0});
  update_with(LogCredit::unconfirmed);
  EXPECT_FALSE(lists_inputs());
  EXPECT_FALSE(refuses(AskCells{kBothOwners}));
  for (int second = 0; second < 3; ++second) {
    wait(1s);
    update_with(LogCredit::unconfirmed);
  }
  EXPECT_EQ(gateway.take_answers().size(), 1u);
  EXPECT_TRUE(refuses(AskCells{kBothOwners}));
}

}  // namespace
}  // namespace tickgrid::protocol::gateway
