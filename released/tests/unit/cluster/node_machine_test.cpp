#include "cluster/node_machine.hpp"

#include <gmock/gmock.h>

namespace tickgrid::cluster {
namespace {

class LoneNode : public testing::Test {
 protected:
  void after(Duration time, NodeMachine::Outcome outcome) {
    step = node.handle(now += time, std::move(outcome), roles);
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

  Instant now;
  NodeMachine node{{.grace = 60s}, now};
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
  EXPECT_EQ(looks, 4);
  EXPECT_TRUE(asks_for<NodeMachine::Exit>());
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
