// The checker `late-worker` itself.
#include "checkers/late_worker.hpp"

#include <gtest/gtest.h>

namespace tickgrid::sim {
namespace {

TEST(LateWorkerChecker, ExcusesOnlyTheRepeatsNearABreakEvenIfTheSenderHasSentNoMarkersLately) {
  LateWorkerChecker checker(1, UINT16_MAX);
  const auto send_marker = [&](const Address& from, const Address& to, Tick tick) {
    checker.see_send({}, from, {to, Lane::tick, Frame{.tick = tick, .last = true}});
  };
  send_marker("late", "ahead", 27);
  send_marker("ahead", "late", 25);
  for (const Tick tick : {25, 26, 27}) checker.see_send({}, "ahead", {"leader", Lane::control, Report{.tick = tick}});

  checker.see_link_problem("ahead", "late");
  send_marker("ahead", "late", 28);
  EXPECT_NO_THROW(send_marker("ahead", "late", 28));
  send_marker("ahead", "late", 30);
  EXPECT_ANY_THROW(send_marker("ahead", "late", 30));
}

TEST(LateWorkerChecker, ExcusesOnlyTheRelayedReportsNearAStallEvenIfTheSenderHasSentNoMarkersLately) {
  LateWorkerChecker checker(1, UINT16_MAX);
  const auto relay_report = [&](Tick tick) {
    checker.see_send({}, "ahead", {"relay", Lane::tick, Relay{"late", Report{.tick = tick}}});
  };
  checker.see_send({}, "late", {"ahead", Lane::tick, Frame{.tick = 20, .last = true}});
  checker.see_send({}, "ahead", {"late", Lane::tick, Frame{.tick = 21, .last = true}});
  checker.see_send({}, "ahead", {"late", Lane::control, Report{.tick = 27}});

  checker.see_control_stall("ahead", "late");
  EXPECT_NO_THROW(relay_report(27));
  EXPECT_ANY_THROW(relay_report(29));
}

/// One worker has finished tick 20, and the other tick 21.
struct LateWorkerInARebuild : testing::Test {
  LateWorkerInARebuild() {
    checker.see_send({}, "late", {"ahead", Lane::tick, Frame{.tick = 20, .last = true}});
    for (const Tick tick : {20, 21}) send(Frame{.tick = tick, .last = true});
  }
  void send(Message message) { checker.see_send({}, "ahead", {"late", Lane::tick, std::move(message)}); }

  LateWorkerChecker checker{1, UINT16_MAX};
};

TEST_F(LateWorkerInARebuild, IsSentEachSealedFrameOnlyOnceMoreAsAnHeir) {
  checker.see_heir("late", Generation{}, 21);
  EXPECT_NO_THROW(send(Frame{.tick = 20, .last = true}));
  EXPECT_ANY_THROW(send(Frame{.tick = 20, .last = true}));
  EXPECT_ANY_THROW(send(Frame{.tick = 21, .last = true}));
}

TEST_F(LateWorkerInARebuild, IsSentNoPartOfAReplayThatBringsNothingNew) {
  EXPECT_NO_THROW(send(ReplayPart{}));
  EXPECT_NO_THROW(send(ReplayPart{.sequence = 1, .pieces = {{.tick = 5}}}));
  EXPECT_ANY_THROW(send(ReplayPart{.sequence = 1, .pieces = {{.tick = 5}}}));
  EXPECT_NO_THROW(send(ReplayPart{.sequence = 2, .through = 5}));
  EXPECT_ANY_THROW(send(ReplayPart{.sequence = 3, .through = 5}));
  EXPECT_ANY_THROW(send(ReplayPart{.sequence = 3, .pieces = {{.tick = 5}}}));
}

}  // namespace
}  // namespace tickgrid::sim
