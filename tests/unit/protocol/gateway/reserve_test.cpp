#include "protocol/tree.hpp"
#include "stage.hpp"

namespace tickgrid::protocol::gateway {
namespace {

/// The workers have reported ticks 0 to 2, of which the first is due. Only they have told the gateway the pace.
class GatewaysReserve : public Stage {
 protected:
  GatewaysReserve() {
    for (const Tick tick : {0, 1, 2}) {
      for (const Member& member : *log.schedule().newest().roster) {
        const Coverage coverage = coverage_of(log.schedule().newest().table.ranges_of(member.shard));
        const ReplicaReport replica{{.coverage = coverage}, {.worker = member.id, .shard = member.shard}};
        hear(Report{Generation{1}, tick, member.id, {replica}, Pace{LogIndex{1}, 0ms, 100ms}});
      }
    }
  }

  Tick published() const { return gateway.stream_head().value().published; }
};

TEST_F(GatewaysReserve, IsPublishedByItsOwnClockWithoutTheLeader) {
  EXPECT_EQ(gateway.advance(now), now + 100ms);
  wait(99ms);
  EXPECT_EQ(published(), 0);
  wait(1ms);
  EXPECT_EQ(published(), 1);
  wait(100ms);
  EXPECT_EQ(gateway.take_published().back().effort.value().reserve, 200ms);
}

TEST_F(GatewaysReserve, FollowsALaterPace) {
  wait(50ms);
  hear(LogUpdate{.gateway = kIncarnation,
                 .term = term,
                 .position = log.position(),
                 .status = status,
                 .pace = Pace{LogIndex{2}, 0ms, 100ms}});
  wait(99ms);
  EXPECT_EQ(published(), 0);
  wait(1ms);
  EXPECT_EQ(published(), 1);
}

TEST_F(GatewaysReserve, IsNotPublishedByThePaceFromBeforeAPause) {
  commit({Commanded{.entry = successor(log.position().index)}}, {});
  wait(1s);
  EXPECT_EQ(published(), 0);
}

TEST_F(GatewaysReserve, FollowsItsLeaderBackToAnEarlierPace) {
  for (const Pace& pace : {Pace{LogIndex{67}, 50ms, 100ms}, Pace{LogIndex{44}, 0ms, 100ms}})
    hear(LogUpdate{.gateway = kIncarnation, .term = term, .position = log.position(), .status = status, .pace = pace});
  wait(99ms);
  EXPECT_EQ(published(), 0);
}

TEST_F(GatewaysReserve, StaysUnpublishedOnceTheLeaderWithholdsTicks) {
  status.withholds_ticks = true;
  update();
  wait(1s);
  EXPECT_EQ(published(), 0);
}

}  // namespace
}  // namespace tickgrid::protocol::gateway
