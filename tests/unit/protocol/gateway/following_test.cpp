#include "base/hash.hpp"
#include "protocol/codec.hpp"
#include "protocol/timing/clients.hpp"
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

TEST_F(GatewayFollows, WhatAnInputHasWaitedAlreadyCountsTowardsItsTimeout) {
  ask(FencedCommand{.action = Command::AddInput{"key", "{}"}, .arrived_at = now - 5s});
  wait(kCommandTimeout - 5s - 1ms);
  EXPECT_THAT(gateway.take_answers(), IsEmpty());
  wait(1ms);
  EXPECT_EQ(take_answer<Refusal>().kind, Refusal::Kind::unavailable);
}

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

TEST_F(GatewayFollows, ATickThatTheLeaderHasPublishedIsRunnable) {
  publish({0, 1, 2, 3, 4, 5});
  EXPECT_EQ(gateway.overview().highest_runnable, 5);
}

TEST_F(GatewayFollows, AnOrderKnowsOfNoneThatWasHeardOfAfterItArrived) {
  const Instant before = now;
  wait(100ms);
  const LogIndex order = successor(log.position().index);
  commit({Commanded{.requests = {1}, .entry = order}}, {});
  ask(FencedCommand{.action = Intent::pause, .arrived_at = before});
  EXPECT_LT(take_sent<Command>().at(0).log_end, order);
  ask(FencedCommand{.action = Intent::pause, .arrived_at = now});
  EXPECT_EQ(take_sent<Command>().at(0).log_end, order);
}

TEST_F(GatewayFollows, ATickThatAnEarlierProcessPublishedIsComparedWithTheLog) {
  const auto alarm_after_publishing = [&](u64 digest) {
    std::array<PublishedMark, 4> memory{};
    const auto start = [&](const RunState& state) {
      auto process = std::make_unique<Gateway>(Schema{}, GatewayOptions{kIncarnation, {"leader"}, "", memory});
      LogUpdate news{kIncarnation, term, {}, state.image(), {}, state.position(), status};
      news.run = RunId{9};
      process->handle(now, Received{"leader", std::move(news)});
      process->advance(now);
      return process;
    };
    TickRecord told = record(0);
    told.summary.digest = digest;
    start(log)->handle(now, Received{"leader", Published{term, told}});
    RunState later(log.image());
    later.apply({successor(log.position().index), term, log.position().hash, {Records{{record(0)}}}, {Seal{5, 0}}});
    return start(later)->overview().alarm;
  };
  EXPECT_EQ(alarm_after_publishing(0), "");
  EXPECT_THAT(alarm_after_publishing(1), testing::HasSubstr("tick 0 published twice"));
}

TEST_F(GatewayFollows, SuchATickIsNotComparedWithOneOfOtherInputsOrOfAnotherBuild) {
  const auto is_wrong = [&](const RunState& before, const std::vector<Build>& upgrades) {
    std::array<PublishedMark, 4> memory{};
    TickRecord told = record(0);
    told.summary.digest = 1;
    UnrecordedTicks(memory).note(RunId{9}, told, before);
    RunState later(log.image());
    later.apply({successor(log.position().index), term, log.position().hash, {Records{{record(0)}}}, {Seal{5, 0}}});
    RunImage image = later.image();
    std::ranges::copy(upgrades, std::back_inserter(image.metadata.builds));
    return UnrecordedTicks(memory).compare(RunId{9}, RunState(image)).has_value();
  };
  RunImage with_input = log.image();
  with_input.schedule.inputs = {{0, "lost", "{}"}};
  EXPECT_TRUE(is_wrong(log, {}));
  EXPECT_TRUE(is_wrong(log, {{"new", 1, Build::Basis::verified}}));
  EXPECT_FALSE(is_wrong(log, {{"new", 0, Build::Basis::forced}}));
  EXPECT_FALSE(is_wrong(RunState(with_input), {}));
}

TEST_F(GatewayFollows, SuchATickIsComparedWithTheArchiveOnceTheLogHasForgottenIt) {
  const auto alarm_after_publishing = [&](u64 digest) {
    TickRecord told = record(0);
    told.summary.digest = digest;
    std::array<PublishedMark, 4> memory{{{0, fingerprint(told.summary), RunId{9}}}};
    const Entry entry{successor(log.position().index), term, log.position().hash, {Records{{record(0)}}}, {Seal{5, 0}}};
    const Bytes archive = Bytes::copy_of(encode(Archive{log.schedule().image(), {entry}}));
    const ChunkRef chunk{{.entry = entry.index}, archive.size(), hash_text(archive.text()), {StoreId{0}}};
    RunState later(log.image());
    later.apply(entry);
    LogUpdate news{kIncarnation, term, {}, later.image(), {}, later.position(), status};
    news.run = RunId{9};
    news.image->metadata.originals.clear();
    news.image->metadata.archives = {{chunk, 0}};
    news.image->metadata.stores = {{.address = "store"}};

    Gateway process(Schema{}, {kIncarnation, {"leader"}, "", memory});
    process.handle(now, Received{"leader", std::move(news)});
    process.advance(now);
    process.handle(now, Received{"store", ChunkPart{chunk.name, chunk.size, chunk.hash, 0, archive}});
    process.advance(now);
    EXPECT_THAT(process.take_answers(), IsEmpty());
    return process.overview().alarm;
  };
  EXPECT_EQ(alarm_after_publishing(0), "");
  EXPECT_THAT(alarm_after_publishing(1), testing::HasSubstr("tick 0 published twice"));
}

TEST_F(GatewayFollows, ARepartitionGoesByTheNumberOfItsKeyAtEveryTry) {
  const FencedCommand keyed{.action = Command::Repartition{}, .number = 17};
  ask(keyed);
  EXPECT_EQ(take_sent<Command>().at(0).request, 17U);
  ask(keyed);
  EXPECT_EQ(take_answer<Refusal>().kind, Refusal::Kind::unavailable);
  EXPECT_EQ(take_sent<Command>().at(0).request, 17U);
  hear(CommandReply{17, term});
  take_answer<Done>();
}

TEST_F(GatewayFollows, AnUnansweredCommandHasAnUnknownOutcome) {
  ask(Command::AddInput{"key", "{}"});
  wait(10s);
  EXPECT_THAT(take_answer<Refusal>().detail, testing::HasSubstr("unknown"));
}

}  // namespace
}  // namespace tickgrid::protocol::gateway
