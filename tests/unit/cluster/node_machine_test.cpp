#include "cluster/node_machine.hpp"

#include <gmock/gmock.h>

namespace tickgrid::cluster {
namespace {

class LoneNode : public testing::Test {
 protected:
  void after(Duration time, NodeMachine::Outcome outcome) {
    step = node.value().handle(now += time, std::move(outcome), roles);
  }
  template <class Task>
  bool asks_for() const {
    return std::holds_alternative<Task>(step.task);
  }
  static NodeMachine::Polled led() {
    RunStatus status;
    status.leader = 0;
    return {status};
  }

  static NodeMachine::Polled finished(protocol::Ending::Leavers leavers = protocol::Ending::Leavers::none) {
    RunStatus status = led().status.value();
    status.generation = 1;
    status.saved_tick = status.last_tick = 39;
    status.ending = protocol::Ending::Kind::finished;
    status.leavers = leavers;
    return {status};
  }
  static constexpr NodeMachine::Snapshotted kSignal{.is_there = false, .is_signalled = true};

  Instant now;
  std::optional<NodeMachine> node{std::in_place, NodeMachine::Options{.grace = 60s}, now};
  NodeMachine::Roles roles;
  NodeMachine::Step step;
};

TEST_F(LoneNode, GivesUpOnASilentMemberOfEtcdAfterTenSeconds) {
  after(1s, NodeMachine::Waited{true});
  after(0s, led());
  roles = {.any_worker_runs = false, .store_has_left = true};
  after(3s, NodeMachine::Waited{});
  after(0s, led());
  int looks = 0;
  for (; asks_for<NodeMachine::StepDown>(); ++looks) {
    after(2500ms, NodeMachine::SteppedDown{"etcd needs it", true});
    if (asks_for<NodeMachine::Wait>()) after(200ms, NodeMachine::Waited{});
  }
  EXPECT_EQ(looks, 3);
  EXPECT_TRUE(asks_for<NodeMachine::Exit>());
}

TEST_F(LoneNode, BeginsToDrainIfItsSignalComesDuringTheSnapshotOfARunThatStays) {
  node.emplace(NodeMachine::Options{.stays = true, .grace = 60s}, now);
  after(2s, finished());
  ASSERT_TRUE(asks_for<NodeMachine::Snapshot>());
  after(1s, kSignal);
  ASSERT_TRUE(asks_for<NodeMachine::Poll>());
  after(0s, finished());
  EXPECT_TRUE(step.drains_roles);
  after(1s, NodeMachine::Waited{});
  after(0s, finished(protocol::Ending::Leavers::everybody));
  EXPECT_EQ(std::get<NodeMachine::Snapshot>(step.task).patience, 59s);
}

TEST_F(LoneNode, WritesTheSnapshotOfAFinishedRunBeforeItLeavesByItself) {
  node.emplace(NodeMachine::Options{.stays = true, .grace = 60s, .coordinates = true}, now);
  after(1s, NodeMachine::Waited{true});
  after(0s, finished());
  roles = {.any_worker_runs = false, .store_has_left = true};
  after(3s, NodeMachine::Waited{});
  after(0s, finished());
  ASSERT_TRUE(asks_for<NodeMachine::Snapshot>());
  after(1s, NodeMachine::Snapshotted{});
  EXPECT_TRUE(asks_for<NodeMachine::StepDown>());
}

TEST_F(LoneNode, AwaitsTheFinalSnapshotUntilASecondSignal) {
  after(2s, finished());
  after(1s, kSignal);
  EXPECT_EQ(std::get<NodeMachine::Snapshot>(step.task).patience, 60s);
  after(1s, kSignal);
  EXPECT_EQ(std::get<NodeMachine::Exit>(step.task).status, NodeMachine::kEndedBadly);
}

TEST_F(LoneNode, LingersForTheOthersUntilASecondSignal) {
  after(2s, finished());
  after(0s, NodeMachine::Snapshotted{});
  const Duration whole = std::get<NodeMachine::Wait>(step.task).length;
  after(1s, NodeMachine::Waited{true});
  EXPECT_EQ(std::get<NodeMachine::Wait>(step.task).length, whole - 1s);
  after(1s, NodeMachine::Waited{true});
  EXPECT_EQ(std::get<NodeMachine::Exit>(step.task).status, 0);
}

TEST_F(LoneNode, DrainsIfTheRunIsResumedAfterItsSignal) {
  roles.ending = {.kind = protocol::Ending::Kind::stopped, .stop = 7};
  after(2s, NodeMachine::Polled{});
  after(1s, NodeMachine::Waited{true});
  after(4s, NodeMachine::Waited{});
  roles.ending = {};
  after(0s, led());
  after(0s, led());
  EXPECT_TRUE(step.drains_roles);
}

TEST_F(LoneNode, HeedsTheFarewellOfAStopOnlyIfItHasNotObeyedThat) {
  roles.farewell = {.kind = protocol::Ending::Kind::stopped, .stop = 7};
  for (const u64 obeyed : {6, 7}) {
    node.emplace(NodeMachine::Options{.obeyed_stop = obeyed}, now);
    after(2s, NodeMachine::Polled{});
    EXPECT_EQ(step.notices.empty(), obeyed == 7);
  }
}

TEST_F(LoneNode, GoesOnIfItsDepartureIsRefused) {
  roles.ending = {.kind = protocol::Ending::Kind::stopped, .stop = 7};
  after(2s, NodeMachine::Polled{});
  after(5s, NodeMachine::Waited{});
  after(1s, NodeMachine::Polled{});
  ASSERT_TRUE(asks_for<NodeMachine::Depart>());
  after(0s, NodeMachine::Departed{true});
  EXPECT_TRUE(asks_for<NodeMachine::Wait>());
}

TEST_F(LoneNode, SaysOnceThatTheRunMayHaveEndedWithoutIt) {
  after(2s, led());
  after(2s, NodeMachine::Polled{});
  EXPECT_THAT(step.notices, testing::IsEmpty());
  after(30s, NodeMachine::Polled{});
  EXPECT_THAT(step.notices, testing::ElementsAre(testing::HasSubstr("SIGTERM")));
  after(30s, NodeMachine::Polled{});
  EXPECT_THAT(step.notices, testing::IsEmpty());
}

}  // namespace
}  // namespace tickgrid::cluster
