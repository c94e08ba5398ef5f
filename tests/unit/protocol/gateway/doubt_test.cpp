// What a gateway serves while the stores do not bear out the leader's log.
#include "stage.hpp"

namespace tickgrid::gateway {
namespace {

class Doubt : public Stage {
 protected:
  void feed_with(LogCredit credit) {
    status.credit = credit;
    status.reason = credit == LogCredit::confirmed ? "" : "in doubt";
    feed();
  }

  bool lists_inputs() const { return !std::holds_alternative<Refusal>(gateway.inputs()); }

  bool refuses(Request request) {
    gateway.ask(now, RequestId{1}, std::move(request));
    wait(0ms);
    const Answers answers = gateway.take_answers();
    return answers.size() == 1 && std::holds_alternative<Refusal>(answers.front().result);
  }
};

TEST_F(Doubt, NothingIsServedFromAContradictedLog) {
  publish({0, 1});
  feed_with(LogCredit::contradicted);
  EXPECT_FALSE(lists_inputs());
  EXPECT_FALSE(gateway.stream_head());
  EXPECT_TRUE(refuses(AskRecords{0}));
  EXPECT_TRUE(refuses(AskTable{Epoch{1}}));
  EXPECT_TRUE(refuses(AskCells{kBothOwners}));
  EXPECT_EQ(gateway.overview().status.reason, "in doubt");

  feed_with(LogCredit::unconfirmed);
  EXPECT_TRUE(refuses(AskRecords{0}));
  feed_with(LogCredit::confirmed);
  EXPECT_TRUE(lists_inputs());
  EXPECT_FALSE(refuses(AskRecords{0}));
}

TEST_F(Doubt, ANewGatewayKnowsTheLastTickFromAFeedThatItCannotUse) {
  for (const LogCredit credit : {LogCredit::confirmed, LogCredit::unconfirmed}) {
    Gateway fresh({}, {kIncarnation, {"leader"}});
    status.credit = credit;
    fresh.handle(now, Received{"leader", Feed{kIncarnation, term, {}, {}, {}, log.position(), status}});
    EXPECT_EQ(fresh.overview().status.last_tick, status.last_tick);
  }
}

TEST_F(Doubt, QueriesWaitOutATakeoverButNotALogThatStaysUnconfirmed) {
  publish({0});
  feed_with(LogCredit::unconfirmed);
  EXPECT_FALSE(lists_inputs());
  EXPECT_FALSE(refuses(AskCells{kBothOwners}));
  for (int second = 0; second < 3; ++second) {
    wait(1s);
    feed_with(LogCredit::unconfirmed);
  }
  EXPECT_EQ(gateway.take_answers().size(), 1u);
  EXPECT_TRUE(refuses(AskCells{kBothOwners}));
}

}  // namespace
}  // namespace tickgrid::gateway
