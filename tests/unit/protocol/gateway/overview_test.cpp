#include "stage.hpp"

namespace tickgrid::protocol::gateway {
namespace {

class GatewayOverview : public Stage {
 protected:
  GatewayOverview() { status.caught_up = true; }

  void publish_with(Tick tick, u64 cells, Duration reserve) {
    Published published{.term = term, .record = record(tick), .reserve = reserve};
    published.record.summary.cells = cells;
    hear(published);
  }
};

TEST_F(GatewayOverview, HasTheFiguresOfTheTickThatItNamesThoughARecordIsMissing) {
  commit({}, {Cutover{.epoch = Epoch{2}, .first_tick = 6}, Seal{9, kNoTick}});
  publish_with(0, 100, 10ms);
  publish_with(7, 107, 17ms);
  status.tick = 6;
  status.cells = 106;
  update();
  const Overview run = gateway.overview();
  EXPECT_EQ(run.tick, 6);
  EXPECT_EQ(run.cells, 106);
  EXPECT_EQ(run.epoch, Epoch{2});
  EXPECT_EQ(run.reserve, std::nullopt);
}

TEST_F(GatewayOverview, NamesATickAsSoonAsItIsPublished) {
  update();
  Published published{.term = term, .record = record(0)};
  published.record.summary.cells = 100;
  gateway.handle(now, Received{"leader", published});
  const Overview run = gateway.overview();
  EXPECT_EQ(run.tick, 0);
  EXPECT_EQ(run.cells, 100);
}

TEST_F(GatewayOverview, ListsTheCrewOnceARebuildHasEndedAtRest) {
  publish({0, 1, 2, 3, 4});
  commit({Records{{record(0), record(1), record(2), record(3), record(4)}}}, {Seal{5, 4}});
  const Member heir{.id = WorkerId{3}, .address = "heir", .shard = ShardId{3}};
  const partition::Move move{.range = {1, grid::kEndKey}, .source = kEast, .target = heir.shard};
  commit({}, {Cutover{Epoch{2}, 5, {move}, {heir}, {kEast}, false, {kEastWorker}}});
  EXPECT_NE(find_member(*gateway.overview().roster, heir.id), nullptr);
  wait(1s);
  EXPECT_TRUE(take_sent<GatewayHeartbeat>().back().lacks_figures);
}

TEST_F(GatewayOverview, ItsPresentIsTheLastTickThatAnotherGatewayMayHaveShown) {
  commit({}, {Seal{20, kNoTick}});
  publish({0, 1, 2, 3, 4, 5});
  hear(LogUpdate{.gateway = kIncarnation,
                 .term = term,
                 .position = log.position(),
                 .status = status,
                 .pace = Pace{LogIndex{1}, 500ms, 100ms}});
  EXPECT_EQ(gateway.overview().present_tick, 5);
  wait(300ms);
  EXPECT_EQ(gateway.overview().present_tick, 8);
  commit({}, {restart(2, 2, 0)});
  EXPECT_EQ(gateway.overview().present_tick, 19);
}

}  // namespace
}  // namespace tickgrid::protocol::gateway
