// The checker `late-worker` itself, on the story of a worker that has had no ranges for some ticks.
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

}  // namespace
}  // namespace tickgrid::sim
