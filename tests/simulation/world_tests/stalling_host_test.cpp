// The stalls that a host takes from a trace, checked against arithmetic.
#include "world/stalling_host.hpp"

#include <gmock/gmock.h>

#include <sstream>

#include "world/network.hpp"

namespace tickgrid::sim {
namespace {

StallTrace trace_of(const std::string& text) {
  std::istringstream stream(text);
  return StallTrace::read(stream);
}

TEST(StallingHost, StallsInProportionToTheWorkHoweverThatIsCut) {
  const StallTrace trace = trace_of("30 30 30\n");
  Random random(1);
  StallingHost whole(trace, random);
  EXPECT_EQ(whole.stalls_during(100 * StallTrace::kStep, 0s), 100 * (30ms - StallTrace::kOwnTraffic));

  StallingHost cut(trace, random);
  Duration stalls{};
  for (int piece = 0; piece < 1000; ++piece) stalls += cut.stalls_during(StallTrace::kStep / 10, piece * 1s);
  EXPECT_EQ(stalls, 100 * (30ms - StallTrace::kOwnTraffic));
  EXPECT_EQ(cut.stalls_during(0s, 1h), 0s);
}

TEST(StallingHost, KeepsItsMoodForSeconds) {
  std::string moods;
  for (int tick = 0; tick < 1000; ++tick) moods += tick < 500 ? "0 " : "50 ";
  const StallTrace trace = trace_of(moods);
  Random random(1);
  StallingHost host(trace, random);
  int stalled = 0;
  int changes = 0;
  bool stalled_before = false;
  for (int tick = 0; tick < 1000; ++tick) {
    const bool stalls = host.stalls_during(StallTrace::kStep, tick * StallTrace::kTick) > 0s;
    stalled += stalls;
    changes += stalls != std::exchange(stalled_before, stalls);
  }
  EXPECT_NEAR(stalled, 500, 30);
  EXPECT_LT(changes, 60);
}

TEST(StallingHost, HoldsUpThePacketsOfItsMachineAlone) {
  Timeline timeline{Timeline::Detail::none};
  Random random{1};
  Network network{
      timeline,
      random,
      {.one_core = NetworkCosts{}, .stalls = std::make_shared<StallTrace>(trace_of("310\n")), .stalling_nodes = 1}};
  std::array<Duration, 2> delivered{};
  const auto open = [&](NodeId node) {
    return network.open(std::to_string(node), node, [&, node](const Event&) { delivered.at(node) = timeline.now(); });
  };
  const std::array endpoints{open(0), open(1), open(2)};
  for (const NodeId node : {0, 1}) {
    network.core_of(node)->reserve(StallTrace::kStep);
    network.send(endpoints[2], {std::to_string(node), Lane::bulk, Frame{}});
  }
  timeline.run_until(2s, [] { return false; });
  EXPECT_GT(delivered[0], 300ms);
  EXPECT_THAT(delivered[1], testing::AllOf(testing::Gt(0s), testing::Lt(20ms)));
}

TEST(StallingHost, RefusesATraceThatIsNotNumbers) {
  EXPECT_ANY_THROW(trace_of(""));
  EXPECT_ANY_THROW(trace_of("1 2 x\n"));
}

}  // namespace
}  // namespace tickgrid::sim
