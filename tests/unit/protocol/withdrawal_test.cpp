// What is left of a log once an alarm has taken back its later ticks.
#include <gmock/gmock.h>

#include "protocol/codec.hpp"
#include "protocol/gateway/checkpoint_reader.hpp"
#include "protocol/gateway/tick_log.hpp"

namespace tickgrid::protocol {
namespace {

using testing::ElementsAre;

Manifest checkpoint(Tick tick) { return {.order = LogIndex(tick), .tick = tick}; }

/// Ticks 10, 20 and 30 are kept, 40 is the previous one and 50 is saved.
RunState log_of(std::vector<Build> builds = {{"own"}}) {
  RunImage image{.position = {LogIndex{100}}};
  image.metadata.kept = {checkpoint(10), checkpoint(20), checkpoint(30)};
  image.metadata.previous = checkpoint(40);
  image.metadata.saved = checkpoint(50);
  image.metadata.highest_recorded = 60;
  image.metadata.builds = std::move(builds);
  image.metadata.witnessed = {.saved_tick = 50, .checkpoint = LogIndex{50}};
  return RunState(std::move(image));
}

RunState withdrawn(RunState log, Tick first_tick) {
  log.apply({successor(log.position().index), {}, log.position().hash, {Withdrawal{first_tick}}});
  return log;
}

std::vector<Tick> ticks_left(Tick first_tick) {
  const RunState log = withdrawn(log_of(), first_tick);
  std::vector<Tick> ticks;
  for (const Manifest* one : log.metadata().checkpoints()) ticks.push_back(one->tick);
  EXPECT_EQ(log.metadata().witnessed.saved_tick, ticks.empty() ? kNoTick : ticks.front());
  EXPECT_EQ(log.metadata().highest_recorded, first_tick - 1);
  return ticks;
}

TEST(Withdrawal, LeavesTheNewestSoundCheckpointAsTheSavedOne) {
  EXPECT_THAT(ticks_left(51), ElementsAre(50, 40, 30, 20, 10));
  EXPECT_THAT(ticks_left(50), ElementsAre(40, 30, 20, 10));
  EXPECT_THAT(ticks_left(25), ElementsAre(20, 10));
  EXPECT_THAT(ticks_left(10), ElementsAre());
}

TEST(Withdrawal, TakesTheRecordsOfAnotherModelThatTheReplayPasses) {
  const RunState log = log_of({{"old"}, {"own", 23, Build::Basis::forced, LogIndex{23}}});
  EXPECT_EQ(withdrawn(log, 25).metadata().highest_recorded, 20);
  EXPECT_EQ(withdrawn(log, 35).metadata().highest_recorded, 34);
}

TEST(Withdrawal, DoubtsNoneOfTheTicksThatItOnlyReplaces) {
  const RunState log = withdrawn(log_of({{"old"}, {"own", 23, Build::Basis::forced, LogIndex{23}}}), 25);
  std::vector<std::pair<Build::Basis, Tick>> added;
  for (const Build& build : std::span(log.metadata().builds).subspan(2))
    added.emplace_back(build.basis, build.first_tick);
  EXPECT_THAT(added, ElementsAre(std::pair(Build::Basis::forced, 21), std::pair(Build::Basis::recomputed, 25)));
  EXPECT_EQ(withdrawn(log, 22).metadata().builds.size(), 5);
}

TEST(Withdrawal, IsNotReadByAnOlderBuild) { EXPECT_EQ(encode(Entry{.metadata = {Withdrawal{5}}}).front(), 15); }

TEST(Withdrawal, EndsAGatewaysOfferOfACheckpointThatItHasPinned) {
  gateway::CheckpointReader reader("");
  const RunState log = log_of();
  ASSERT_EQ(reader.pin({}, log.metadata(), kAnyTick).value().tick, 50);
  EXPECT_FALSE(reader.pin({}, withdrawn(log, 5).metadata(), kAnyTick));
}

TEST(Withdrawal, EndsTheGenerationAtAGateway) {
  gateway::TickLog ticks;
  ticks.reach(Generation{1}, kNoTick);
  for (const Tick tick : {0, 1, 2}) ticks.offer({.tick = tick, .generation = Generation{1}});
  ticks.withdraw_after(0);
  ticks.offer({.tick = 3, .generation = Generation{1}});
  EXPECT_EQ(ticks.highest(), 0);
  ticks.reach(Generation{2}, 0);
  ticks.offer({.tick = 1, .generation = Generation{2}, .summary = {.digest = 7}});
  EXPECT_EQ(ticks.highest(), 1);
}

}  // namespace
}  // namespace tickgrid::protocol
