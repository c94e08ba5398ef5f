// How the queries of several sources share a gateway, when the model's rows are wide.
#include "stage.hpp"

namespace tickgrid::protocol::gateway {
namespace {

using testing::IsEmpty;

Schema doubles(std::size_t count) {
  Schema schema;
  schema.fields.assign(count, {.number = Number::floating, .value_bytes = sizeof(double)});
  return schema;
}

class WideRows : public Stage {
 protected:
  static constexpr u64 kRowBytes = 72;

  WideRows() : Stage(doubles(8)) { commit({}, {Seal{60, kNoTick}}); }

  /// Both owners answer the queries of this tick, with no rows. Returns the requests that are then answered.
  std::vector<RequestId> run_tick(Tick tick) {
    std::ranges::copy(take_sent<Query>(), std::back_inserter(asked));
    for (const Query& query : asked) {
      if (query.tick != tick) continue;
      for (const ShardId owner : {kWest, kEast})
        hear(QueryPart{.request = query.request, .shard = owner, .epoch = Epoch{1}});
    }
    wait(100ms);
    update();
    publish({tick});
    std::vector<RequestId> answered;
    for (const Answer& answer : gateway.take_answers()) {
      EXPECT_TRUE(std::holds_alternative<Cells>(answer.result));
      std::ranges::copy(answer.requests, std::back_inserter(answered));
    }
    return answered;
  }

  /// How many ticks a window of 2,000 x 2,000 cells takes, while another source keeps so many waiting in each of the
  /// next five.
  Tick ticks_behind(int windows, i64 side) {
    const auto prefetch = [&](Tick tick) {
      for (int n = 0; n < windows; ++n) ask(AskCells{{{n, 0, side, side}}, tick, "greedy"});
    };
    for (Tick tick = 0; tick < 5; ++tick) prefetch(tick);
    ask(AskCells{{{0, 0, 2000, 2000}}, 0, "modest"});
    const RequestId modest = last_request;
    Tick tick = 0;
    for (; tick < 20 && std::ranges::count(run_tick(tick), modest) == 0; ++tick) prefetch(tick + 5);
    return tick;
  }

  std::vector<Query> asked;
};

TEST_F(WideRows, NoOwnerMaySendMoreThanALinkCarries) {
  ask(AskCells{{{0, 0, 2048, 2048}}});
  const Query query = take_sent<Query>().at(0);
  EXPECT_LE(query.most_cells * kRowBytes, 256 * MiB);
  hear(QueryPart{.request = query.request,
                 .shard = kEast,
                 .outcome = QueryPart::Outcome::too_large,
                 .cells = 256 * MiB / kRowBytes + 1});
  EXPECT_EQ(take_answer<Refusal>().kind, Refusal::Kind::too_large);
}

TEST_F(WideRows, SmallWindowsOfComingTicksDoNotKeepOutAnotherSourcesLargeOne) { EXPECT_LE(ticks_behind(20, 300), 1); }

TEST_F(WideRows, NorDoThoseThatOnlyJustCountAsLarge) { EXPECT_LE(ticks_behind(10, 400), 6); }

TEST_F(WideRows, ATickThatIsSealedAlreadyIsAwaitedForAsLongAsTicksKeepComing) {
  ask(AskCells{kBothOwners, 4});
  for (Tick tick = 0; tick < 4; ++tick) {
    wait(2s);
    EXPECT_THAT(run_tick(tick), IsEmpty());
  }
  EXPECT_EQ(run_tick(4).size(), 1U);
}

TEST_F(WideRows, ATickIsAwaitedThoughThePaceLeavesLongerBetweenTwoThanAQuerysPatience) {
  status.period = 7s;
  run_tick(0);
  ask(AskCells{kBothOwners, 2});
  for (const Tick tick : {1, 2}) {
    for (int second = 0; second < 7; ++second) wait(1s), update();
    EXPECT_EQ(run_tick(tick).size(), std::size_t(tick - 1));
  }
}

}  // namespace
}  // namespace tickgrid::protocol::gateway
