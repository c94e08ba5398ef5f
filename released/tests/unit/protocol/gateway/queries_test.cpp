#include "stage.hpp"

namespace tickgrid::protocol::gateway {
namespace {

using testing::IsEmpty;

class GatewayQueries : public Stage {
 protected:
  /// The same query goes to both owners.
  Query take_query() {
    const std::vector<Query> queries = take_sent<Query>();
    ensure(queries.size() == 2, "a query was not sent once to each owner");
    return queries.front();
  }

  void answer(const Query& query, std::initializer_list<ShardId> owners) {
    for (const ShardId owner : owners) {
      hear(QueryPart{.request = query.request,
                     .shard = owner,
                     .epoch = log.schedule().layout_at(query.tick + 1).epoch,
                     .rows = Bytes::copy_of("xxxxyyyy")});
    }
  }

  void say_late(const Query& query, ShardId owner, Tick earliest, bool deferred = false) {
    hear(QueryPart{.request = query.request,
                   .shard = owner,
                   .outcome = QueryPart::Outcome::late,
                   .earliest = earliest,
                   .deferred = deferred});
  }

  void count(const Query& query, ShardId owner, u64 cells) {
    hear(QueryPart{.request = query.request, .shard = owner, .outcome = QueryPart::Outcome::too_large, .cells = cells});
  }
};

TEST_F(GatewayQueries, AnAnswerWaitsForAllPartsAndForItsTick) {
  publish({0});
  ask(AskCells{kBothOwners});
  const Query query = take_query();
  EXPECT_EQ(query.tick, 1);
  answer(query, {kWest, kWest, kEast});
  EXPECT_THAT(gateway.take_answers(), IsEmpty());
  publish({1});
  EXPECT_EQ(take_answer<Cells>().parts.size(), 2U);
}

TEST_F(GatewayQueries, TheInputsOfABranchAreUnavailableUntilItIsFounded) {
  for (const bool awaits : {true, false}) {
    status.awaits_founding = awaits;
    update();
    EXPECT_EQ(std::holds_alternative<Refusal>(gateway.inputs()), awaits);
  }
}

TEST_F(GatewayQueries, EqualWindowsShareOneQuery) {
  ask(AskCells{kBothOwners});
  ask(AskCells{kBothOwners});
  answer(take_query(), {kWest, kEast});
  publish({0});
  EXPECT_EQ(gateway.take_answers().at(0).requests.size(), 2U);
}

/// Tick 4 is published, and tick 5 is due in 70 ms.
class BetweenTicks : public GatewayQueries {
 protected:
  BetweenTicks() {
    commit({}, {Seal{50, kNoTick}});
    publish({0, 1, 2, 3, 4});
    hear(LogUpdate{.gateway = kIncarnation,
                   .term = term,
                   .position = log.position(),
                   .status = status,
                   .pace = Pace{LogIndex{2}, 430ms, 100ms, 0}});
  }

  /// Asks for a window that has to be fetched, and returns the tick of its answer.
  Tick fetch(const grid::Window& window = kBothOwners) {
    ask(AskCells{window});
    answer(take_query(), {kWest, kEast});
    return take_answer<Cells>().tick;
  }
};

TEST_F(BetweenTicks, ThePublishedTickIsAskedForUntilTheNextIsDue) {
  EXPECT_EQ(fetch(), 4);
  wait(69ms);
  EXPECT_EQ(fetch({{1, 1, 100, 1}}), 4);
  wait(1ms);
  ask(AskCells{kBothOwners});
  EXPECT_EQ(take_query().tick, 5);
}

TEST_F(BetweenTicks, AWindowThatTakesLongToCaptureWaitsForTheNextTick) {
  ask(AskCells{{{0, 0, 4000, 4000}, 8, grid::Reduce::max}});
  EXPECT_EQ(take_query().tick, 5);
  EXPECT_EQ(fetch({{0, 0, kMapSide, kMapSide}, kMapSide / 256}), 4);
}

TEST_F(BetweenTicks, AnOwnerThatHasLeftThePublishedTickIsNotAskedForItAgain) {
  ask(AskCells{kBothOwners});
  say_late(take_query(), kEast, 5);
  EXPECT_EQ(take_query().tick, 5);
  ask(AskCells{{{1, 1, 100, 1}}});
  EXPECT_EQ(take_query().tick, 5);
}

TEST_F(BetweenTicks, AnAnswerIsGivenAgainOnlyToThoseForWhomItsTickWillDo) {
  fetch();
  ask(AskCells{kBothOwners});
  EXPECT_THAT(take_sent<Query>(), IsEmpty());
  EXPECT_EQ(take_answer<Cells>().parts.size(), 2U);
  ask(AskCells{kBothOwners, 5});
  const Query later = take_query();
  answer(later, {kWest, kEast});
  publish({5});
  EXPECT_EQ(take_answer<Cells>().tick, 5);
  ask(AskCells{kBothOwners});
  EXPECT_EQ(take_answer<Cells>().tick, 5);
  publish({6});
  EXPECT_EQ(fetch(), 6);
}

TEST_F(BetweenTicks, NoAnswerIsGivenAgainAfterARollback) {
  fetch();
  commit({}, {restart(2, 2, 5), Seal{8, 4}});
  ask(AskCells{kBothOwners});
  EXPECT_THAT(gateway.take_answers(), IsEmpty());
}

TEST(RecentAnswers, TheOldestMakeRoom) {
  RecentAnswers recent;
  recent.keep_only(3);
  for (i64 x = 0; x < 4; ++x) {
    Cells cells{.tick = 3, .bytes = RecentAnswers::kMostBytes / 3};
    recent.offer({{x, 0, 1, 1}}, cells);
  }
  for (i64 x = 0; x < 4; ++x) EXPECT_EQ(recent.find(3, {{x, 0, 1, 1}}) != nullptr, x >= 2);
}

TEST_F(GatewayQueries, TheOwnersAreThoseOfTheNextTickButTheEpochIsTheTicksOwn) {
  commit({}, {Cutover{Epoch{2}, 6, {{{0, 1}, kWest, kEast}}}});
  ask(AskCells{kBothOwners, 5});
  EXPECT_THAT(take_sent<Query>(), IsEmpty());
  commit({}, {Seal{6, kNoTick}});
  answer(take_sent<Query>().at(0), {kEast});
  publish({0, 1, 2, 3, 4, 5});
  EXPECT_EQ(take_answer<Cells>().epoch, Epoch{1});
}

TEST_F(GatewayQueries, ALateOwnerMovesTheWholeQueryToALaterTick) {
  ask(AskCells{kBothOwners});
  const Query first = take_query();
  answer(first, {kWest});
  hear(QueryPart{.request = first.request, .shard = kEast, .outcome = QueryPart::Outcome::late, .earliest = 3});
  const Query second = take_query();
  EXPECT_GE(second.tick, 3);
  answer(second, {kEast});
  publish({0, 1, 2, 3, 4});
  EXPECT_THAT(gateway.take_answers(), IsEmpty());
  answer(second, {kWest});
  EXPECT_EQ(take_answer<Cells>().tick, second.tick);
}

TEST_F(GatewayQueries, NoQueryAsksForATickThatOneOfItsOwnersIsKnownToHaveLeft) {
  ask(AskCells{kBothOwners});
  say_late(take_query(), kEast, 2);
  take_query();
  ask(AskCells{{{1, 1, 100, 1}}});
  EXPECT_EQ(take_query().tick, 2);
  ask(AskCells{{{0, 0, 1, 1}}});
  EXPECT_EQ(take_sent<Query>().at(0).tick, 0);
}

TEST_F(GatewayQueries, AnOwnerThatHasDeferredOneQueryIsStillAskedOthersInThatTick) {
  ask(AskCells{kBothOwners});
  say_late(take_query(), kEast, 1, true);
  EXPECT_EQ(take_query().tick, 1);
  ask(AskCells{{{1, 1, 100, 1}}});
  EXPECT_EQ(take_query().tick, 0);
  EXPECT_EQ(gateway.overview().rebound_queries.deferred, 1U);
}

TEST_F(GatewayQueries, AQueryGetsAHeadStartOnlyIfTicksComeFasterThanItTravels) {
  commit({}, {Seal{50, kNoTick}});
  ask(AskCells{kBothOwners});
  say_late(take_query(), kWest, 1);
  say_late(take_query(), kEast, 2);
  say_late(take_query(), kEast, 3, true);
  Query query = take_query();
  EXPECT_EQ(query.tick, 3);

  publish({0, 1, 2, 3});
  say_late(query, kEast, 5);
  query = take_query();
  publish({4, 5});
  say_late(query, kEast, 7);
  EXPECT_EQ(take_query().tick, 8);
}

TEST_F(GatewayQueries, AnAnswerSaysWhenItPassedEachStep) {
  const Instant asked = now;
  ask(AskCells{kBothOwners});
  wait(10ms);
  say_late(take_query(), kEast, 1);
  wait(20ms);
  publish({0, 1});
  wait(30ms);
  answer(take_query(), {kWest, kEast});
  const QueryTimes times = take_answer<Cells>().times;
  EXPECT_EQ(times.bound - asked, 10ms);
  EXPECT_EQ(times.published - asked, 30ms);
  EXPECT_EQ(times.answered - asked, 60ms);
}

TEST_F(GatewayQueries, AfterARollbackNothingIsAnsweredBelowTheOldHorizon) {
  ask(AskCells{kBothOwners});
  answer(take_query(), {kWest, kEast});
  commit({}, {restart(2, 2, 0), Seal{3, kNoTick}});
  publish({0, 1, 2});
  EXPECT_THAT(gateway.take_answers(), IsEmpty());
  commit({}, {Seal{8, kNoTick}});
  const Query again = take_query();
  EXPECT_EQ(std::pair(again.generation, again.tick), std::pair(Generation{2}, Tick{4}));
}

TEST_F(GatewayQueries, AQueryThatWasWithALostWorkerGoesToItsHeirAtOnce) {
  commit({}, {Seal{20, kNoTick}});
  publish({0});
  ask(AskCells{kBothOwners});
  for (const auto& [lost, heir] : {std::pair{2, 3}, std::pair{3, 4}}) {
    answer(take_query(), {kWest});
    const Tick tick = heir - 1;
    publish({tick - 1, tick});
    const Member member{.id = WorkerId(heir), .address = std::to_string(heir), .shard = kEast, .rebuilt_at = tick};
    commit({}, {Rebuild{WorkerId(lost), member}});
    EXPECT_EQ(std::ranges::count(sent, member.address, &Send::to), 1);
  }
  const Query query = take_query();
  EXPECT_EQ(query.tick, 4);
  commit({}, {Seal{21, kNoTick}});
  answer(query, {kWest, kEast});
  publish({4});
  EXPECT_EQ(take_answer<Cells>().tick, 4);
}

TEST_F(GatewayQueries, ARunAtRestAnswersFromItsLastTick) {
  publish({0, 1, 2, 3, 4});
  status = {.phase = RunPhase::halted, .tick = 4, .at_rest = true, .last_tick = 99};
  update();
  ask(AskCells{kBothOwners});
  answer(take_query(), {kWest, kEast});
  EXPECT_EQ(take_answer<Cells>().tick, 4);
}

TEST_F(GatewayQueries, OnlyTheSilentOwnerIsAskedAgain) {
  ask(AskCells{kBothOwners});
  answer(take_query(), {kWest});
  gateway.handle(now, LinkBroken{"east"});
  wait(50ms);
  ASSERT_EQ(take_sent<Query>().size(), 1U);
}

TEST_F(GatewayQueries, AnHeirIsAskedAtOnceEvenAtTheLostWorkersAddress) {
  Tick tick = 0;
  for (const char* address : {"east", "spare"}) {
    publish({tick++});
    ask(AskCells{kBothOwners});
    answer(take_query(), {kWest});
    const Member heir{
        .id = kEastWorker, .incarnation = Incarnation(tick), .address = address, .shard = kEast, .rebuilt_at = tick};
    commit({}, {Rebuild{kEastWorker, heir}});
    EXPECT_THAT(sent, testing::Contains(testing::Field(&Send::to, address)));
    answer(take_query(), {kWest, kEast});
    publish({tick++});
    EXPECT_EQ(take_answer<Cells>().parts.size(), 2U);
  }
}

TEST_F(GatewayQueries, AnOwnerIsAwaitedUntilItHasLeftEveryLayout) {
  ask(AskCells{kBothOwners});
  answer(take_query(), {kEast});
  commit({}, {Cutover{Epoch{2}, 6, {{{0, 1}, kWest, kEast}}}, Seal{6, kNoTick}});
  commit({}, {Cutover{.epoch = Epoch{3}, .first_tick = 7, .leaving = {kWest}}, Seal{9, kNoTick}});
  publish({0, 1, 2, 3, 4, 5, 6, 7});
  commit({}, {Seal{9, 6}});
  EXPECT_THAT(take_sent<Query>(), IsEmpty());
  commit({}, {Seal{9, 7}});
  answer(take_sent<Query>().at(0), {kEast});
  publish({8});
  EXPECT_EQ(take_answer<Cells>().tick, 8);
}

TEST_F(GatewayQueries, AFutureTickIsAwaitedOnlyWhileTheRunMakesProgress) {
  ask(AskCells{kBothOwners, 50});
  for (Tick tick = 0; tick < 4; ++tick) {
    wait(2s);
    publish({tick});
    update();
  }
  EXPECT_THAT(gateway.take_answers(), IsEmpty());
  for (int stalled = 0; stalled < 3; ++stalled) {
    wait(2s);
    update();
  }
  EXPECT_EQ(take_answer<Refusal>().kind, Refusal::Kind::unavailable);
}

TEST_F(GatewayQueries, AHugeWindowIsRefusedOnlyForItsCells) {
  ask(AskCells{{{0, 0, kMapSide, kMapSide}}});
  const Query query = take_query();
  EXPECT_LE(2 * query.most_cells, grid::kSmallWindowCells);
  count(query, kWest, grid::kMaxWindowCells / 2);
  EXPECT_THAT(gateway.take_answers(), IsEmpty());
  count(query, kEast, grid::kMaxWindowCells / 2 + 1);
  EXPECT_THAT(take_sent<Query>(), IsEmpty());
  EXPECT_EQ(take_answer<Refusal>().kind, Refusal::Kind::too_large);
}

TEST_F(GatewayQueries, AWorkerWithoutRoomIsNoFaultOfTheRequest) {
  ask(AskCells{{{0, 0, kMapSide, kMapSide}}});
  hear(QueryPart{.request = take_query().request, .shard = kEast, .outcome = QueryPart::Outcome::no_room});
  EXPECT_EQ(take_answer<Refusal>().kind, Refusal::Kind::no_room);
}

TEST_F(GatewayQueries, ManyOwnersStartWithASmallShareWhichGrowsOnceTheTotalIsKnownToFit) {
  Restart many{Generation{2}, Epoch{2}};
  for (u32 id = 0; id < 8; ++id) {
    many.table.rows.push_back({id, ShardId{id}});
    many.roster.push_back({.id = WorkerId{id}, .shard = ShardId{id}});
  }
  commit({}, {many, Seal{5, kNoTick}});
  ask(AskCells{{{0, 0, kMapSide, kMapSide}}});
  const Query first = take_sent<Query>().at(0);
  EXPECT_EQ(first.most_cells, grid::kSmallWindowCells / 8);
  count(first, ShardId{0}, grid::kMaxWindowCells / 4);
  EXPECT_THAT(take_sent<Query>(), IsEmpty());
  for (u32 id = 1; id < 8; ++id) answer(first, {ShardId{id}});
  EXPECT_THAT(gateway.take_answers(), IsEmpty());
  EXPECT_EQ(take_sent<Query>().at(0).most_cells, grid::kMaxWindowCells / 2);
}

TEST_F(GatewayQueries, ACountedQueryDoesNotJoinOneThatIsStillToBeCounted) {
  const AskCells whole_map{{{0, 0, kMapSide, kMapSide}}};
  ask(whole_map);
  const Query first = take_query();
  publish({0});
  ask(whole_map);
  take_query();
  for (const ShardId owner : {kWest, kEast}) count(first, owner, grid::kSmallWindowCells);
  EXPECT_GE(take_query().most_cells, grid::kSmallWindowCells);
}

TEST_F(GatewayQueries, LargeWindowsPauseAfterDelayingATickEvenIfTheirClientHasGone) {
  const AskCells large{{{0, 0, 1000, 1000}}};
  ask(large);
  gateway.cancel(last_request);
  hear(QueryPart{.request = take_query().request, .shard = kEast, .tick_delay = 40ms});
  ask(large);
  ask(AskCells{kBothOwners});
  wait(279ms);
  EXPECT_EQ(take_query().window, kBothOwners);
  wait(1ms);
  EXPECT_EQ(take_query().window, large.window);
}

TEST_F(GatewayQueries, ACancelledQueryIsForgottenButThoseThatSharedItAreAnswered) {
  ask(AskCells{kBothOwners, 50});
  gateway.cancel(last_request);
  ask(AskCells{kBothOwners});
  const RequestId staying = last_request;
  ask(AskCells{kBothOwners});
  gateway.cancel(last_request);
  EXPECT_EQ(gateway.overview().waiting_queries, 1U);
  answer(take_query(), {kWest, kEast});
  publish({0});
  EXPECT_EQ(gateway.take_answers().at(0).requests, std::vector{staying});
}

TEST_F(GatewayQueries, MapsOfTheSameLandTakeTurns) {
  ask(AskCells{{{0, 0, 4000, 4000}, 8, grid::Reduce::max}});
  ask(AskCells{{{0, 0, 3000, 3000}, 8, grid::Reduce::max}});
  answer(take_query(), {kWest, kEast});
  publish({0});
  EXPECT_EQ(take_query().tick, 1);
}

TEST_F(GatewayQueries, NoMapTakesATurnBeforeItsTickIsNext) {
  ask(AskCells{{{0, 0, 4000, 4000}, 8, grid::Reduce::max}, 0, "recorder"});
  ask(AskCells{{{0, 0, 4000, 4000}, 16, grid::Reduce::max}, 0, "map"});
  wait(10ms);
  ask(AskCells{{{0, 0, 4000, 4000}, 8, grid::Reduce::max}, 1, "recorder"});
  answer(take_query(), {kWest, kEast});
  publish({0});
  EXPECT_EQ(take_query().window.step, 16);
}

TEST_F(GatewayQueries, AnOwnerThatLeavesAQueryUnansweredEndsReadinessUntilItAnswersAProbe) {
  commit({}, {Seal{200, kNoTick}});
  Tick tick = 0;
  const auto run_until = [&](Tick last) {
    for (; tick <= last; ++tick) {
      wait(100ms);
      update();
      publish({tick});
    }
  };
  run_until(30);
  EXPECT_TRUE(gateway.can_answer_queries());
  ask(AskCells{kBothOwners});
  answer(take_query(), {kWest});
  run_until(100);
  EXPECT_FALSE(gateway.can_answer_queries());
  take_sent<Query>();
  run_until(110);
  say_late(take_sent<Query>().at(0), kEast, tick);
  EXPECT_TRUE(gateway.can_answer_queries());
}

TEST_F(GatewayQueries, SourcesGetEqualSharesOfTheTurnsHoweverManyMapsEachKeepsWaiting) {
  constexpr Tick kTicks = 40;
  commit({}, {Seal{kTicks + 5, kNoTick}});
  i64 maps = 0;
  const auto ask_map = [&](bool greedy) {
    ask(AskCells{{{0, 0, 4000 + ++maps, 4000}, greedy ? 8 : 16, grid::Reduce::max}, 0, greedy ? "greedy" : "modest"});
  };
  for (int i = 0; i < 500; ++i) ask_map(true);
  for (int i = 0; i < 2; ++i) ask_map(false);
  std::map<bool, int> turns;
  for (Tick tick = 0; tick < kTicks; ++tick) {
    const Query query = take_query();
    answer(query, {kWest, kEast});
    wait(100ms);
    update();
    publish({tick});
    const bool greedy = query.window.step == 8;
    ++turns[greedy];
    ask_map(greedy);
  }
  EXPECT_GE(turns[false], kTicks / 2 - 2);
}

TEST_F(GatewayQueries, ADeferredQueryOvertakesThoseOfASourceWithALongBacklog) {
  for (i64 n = 0; n < 20; ++n) ask(AskCells{{{0, 0, 100 + n, 1}}, 0, "greedy"});
  wait(50ms);
  const Query greedy = take_sent<Query>().front();
  ask(AskCells{kBothOwners, 0, "modest"});
  const Query modest = take_query();
  wait(50ms);
  say_late(greedy, kEast, 1, true);
  const Duration greedy_priority = take_query().priority;
  say_late(modest, kEast, 1, true);
  EXPECT_GT(take_query().priority, greedy_priority);
}

}  // namespace
}  // namespace tickgrid::protocol::gateway
