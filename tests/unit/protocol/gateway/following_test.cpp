#include "stage.hpp"

namespace tickgrid::protocol::gateway {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class GatewayFollows : public Stage {
 protected:
  /// Such as "0 1 (1)", with repeats in brackets.
  std::string take_stream() {
    std::string text;
    for (const auto& [record, repeat, effort] : gateway.take_published()) {
      text +=
          (text.empty() ? "" : " ") + (repeat ? "(" + std::to_string(record.tick) + ")" : std::to_string(record.tick));
    }
    return text;
  }
};

TEST_F(GatewayFollows, TheLogFillsAGapInWhatWasPublished) {
  publish({0, 0, 2});
  EXPECT_EQ(take_stream(), "0");
  commit({Records{{record(0), record(1)}}}, {});
  EXPECT_EQ(take_stream(), "1 2");
}

TEST_F(GatewayFollows, ATickIsARepeatOnlyIfItWasSeenBefore) {
  publish({0, 1});
  commit({}, {restart(2, 2, 0), Seal{5, kNoTick}});
  publish({0, 1, 2});
  EXPECT_EQ(take_stream(), "0 1 (0) (1) 2");
}

TEST_F(GatewayFollows, AReplayThatDiffersIsNeverPublishedAndRaisesTheAlarm) {
  publish({0, 1});
  commit({}, {restart(2, 2, 0), Seal{5, kNoTick}});
  TickRecord changed = record(0);
  ++changed.summary.sent.hash;
  hear(Published{term, changed});
  publish({1, 2});
  EXPECT_EQ(take_stream(), "0 1");
  EXPECT_TRUE(std::holds_alternative<Alarm>(take_sent<Command>().at(0).action));
  EXPECT_EQ(gateway.overview().status.phase, RunPhase::halted);
}

TEST_F(GatewayFollows, ADeposedLeaderIsIgnored) {
  term = Term{2};
  update();
  hear(Published{Term{1}, record(0)});
  EXPECT_EQ(take_stream(), "");
}

TEST_F(GatewayFollows, LeadersThatKeepDeposingEachOtherAreGivenAsTheReasonForAStall) {
  for (const char* reason : {"", "the leader has changed 2 times", "the leader has changed 3 times"}) {
    term = successor(term);
    update();
    EXPECT_EQ(gateway.overview().status.reason.text.substr(0, 30), reason);
  }
  ++status.tick;
  update();
  EXPECT_EQ(gateway.overview().status.reason.text, "");
}

TEST_F(GatewayFollows, AMissedLogUpdatePromptsAHeartbeat) {
  const LogPosition held = log.position();
  take_sent<GatewayHeartbeat>();
  append({}, {Seal{6, kNoTick}});
  commit({}, {Seal{7, kNoTick}});
  wait(20ms);
  EXPECT_EQ(take_sent<GatewayHeartbeat>().at(0).position, held);
}

TEST_F(GatewayFollows, OnlyAFeedThatAnswersALaterBeatIsNews) {
  take_sent<GatewayHeartbeat>();
  ask(AskNews{});
  wait(20ms);
  const u64 question = take_sent<GatewayHeartbeat>().at(0).question;
  update();
  EXPECT_THAT(gateway.take_answers(), IsEmpty());
  hear(LogUpdate{
      .gateway = kIncarnation, .term = term, .position = log.position(), .status = status, .answered = question});
  take_answer<Done>();
}

TEST_F(GatewayFollows, SilenceHaltsAllButThePast) {
  wait(3s);
  EXPECT_EQ(gateway.overview().status.phase, RunPhase::halted);
  EXPECT_TRUE(std::holds_alternative<Refusal>(gateway.inputs()));
  ask(AskCells{kBothOwners});
  EXPECT_EQ(take_answer<Refusal>().kind, Refusal::Kind::unavailable);
  ask(AskTable{Epoch{1}});
  EXPECT_EQ(take_answer<EpochTable>().table, restart(1, 1, 0).table);
  update();
  EXPECT_EQ(gateway.overview().status.phase, RunPhase::running);
}

TEST_F(GatewayFollows, EveryEpochKeepsItsTableThoughARollbackVoidsIt) {
  std::vector<partition::Table> tables;
  for (u64 n = 1; n <= 100; ++n) {
    commit({}, {Cutover{Epoch{n + 1}, Tick(n + 5), {{{2 * n, 2 * n + 1}, kEast, kWest}}}});
    tables.push_back(log.schedule().newest().table);
  }
  commit({}, {restart(2, 102, 0)});
  for (u64 n = 1; n <= 100; ++n) {
    ask(AskTable{Epoch{n + 1}});
    EXPECT_EQ(take_answer<EpochTable>().table, tables[n - 1]);
  }
  ask(AskTable{Epoch{103}});
  EXPECT_EQ(take_answer<Refusal>().kind, Refusal::Kind::not_found);
}

TEST_F(GatewayFollows, ConsecutiveSlicesAreOneMove) {
  commit({}, {Cutover{Epoch{2}, 6, {{{1, 3}, kEast, kWest}}}, Cutover{Epoch{3}, 7, {{{3, 4}, kEast, kWest}}},
              Cutover{Epoch{4}, 50, {{{4, 5}, kEast, kWest}}}, Seal{9, kNoTick}});
  publish({0, 1, 2, 3, 4, 5, 6});
  hear(Published{term,
                 record(7),
                 {},
                 {{.worker = kEastWorker,
                   .deliveries = {{5, kWestWorker, 100, 2ms, kWest}, {6, kWestWorker, 50, 1ms, kWest}},
                   .shard = kEast}}});
  const std::vector<MoveRecord> moves = gateway.moves(10);
  ASSERT_EQ(moves.size(), 2U);
  EXPECT_EQ(moves[0].state, MoveRecord::State::sealed);
  EXPECT_EQ(moves[1].state, MoveRecord::State::done);
  EXPECT_THAT(moves[1].ranges, ElementsAre(Range{1, 4}));
  EXPECT_EQ(std::pair(moves[1].bytes, moves[1].took), std::pair(u64{150}, Duration(3ms)));
}

TEST_F(GatewayFollows, ASlowTickIsBlamedOnWhoeverWasAwaitedButAPauseOnNobody) {
  const auto publish_after = [&](Duration gap, Tick tick, WorkerTick last) {
    wait(gap);
    hear(
        Published{term, record(tick), last.finished, {{.worker = kWestWorker, .busy = 450ms, .finished = 10ms}, last}});
  };
  publish_after(100ms, 0, {.worker = kEastWorker});
  publish_after(500ms, 1,
                {.worker = kEastWorker,
                 .began = 390ms,
                 .finished = 400ms,
                 .waited_for = WorkerTick::Wait::neighbour,
                 .neighbour = kWestWorker});
  EXPECT_THAT(gateway.timings().slow_ticks().at(0).why,
              testing::HasSubstr("waiting for worker 1's messages of tick 0"));
  status.at_rest = true;
  update();
  publish_after(2s, 2, {.worker = kEastWorker});
  EXPECT_EQ(gateway.timings().slow_count(), 1U);
}

TEST_F(GatewayFollows, AnInputIsRepeatedUnderOneKeyAndShownOnceItIsWitnessed) {
  ask(Command::AddInput{"", "{}"});
  wait(1s);
  const std::vector<Command> commands = take_sent<Command>();
  ASSERT_EQ(commands.size(), 2U);
  const std::string key = std::get<Command::AddInput>(commands[0].action).key;
  EXPECT_NE(key, "");
  EXPECT_EQ(std::get<Command::AddInput>(commands[1].action).key, key);
  hear(CommandReply{.request = commands[0].request, .tick = 6});
  EXPECT_THAT(gateway.take_answers(), IsEmpty());
  commit({}, {Input{6, key, "{}"}});
  EXPECT_THAT(gateway.take_answers(), IsEmpty());
  EXPECT_THAT(std::get<std::span<const Input>>(gateway.inputs()), IsEmpty());
  commit({Witnessed{.inputs = 1}}, {});
  EXPECT_EQ(std::get<std::span<const Input>>(gateway.inputs()).size(), 1U);
  EXPECT_EQ(take_answer<Done>().tick, 6);
}

TEST_F(GatewayFollows, AnUnansweredCommandHasAnUnknownOutcome) {
  ask(Command::AddInput{"key", "{}"});
  wait(10s);
  EXPECT_THAT(take_answer<Refusal>().detail, testing::HasSubstr("unknown"));
}

}  // namespace
}  // namespace tickgrid::protocol::gateway
