#include "protocol/coordinator/health/quarantine.hpp"

#include <gmock/gmock.h>

#include "protocol/coordinator/balance/capacities.hpp"

namespace tickgrid::protocol {
namespace {

class QuarantineTest : public testing::Test {
 protected:
  static Member worker_on(u32 machine) { return {.id = WorkerId{machine}, .machine = std::to_string(machine)}; }

  /// Ends a window in which the first `slow` machines are found to delay the ticks.
  void find_slow(u32 slow, SlowCause cause) {
    ClusterHealth health{
        .tick_budget = 100ms, .machines_with_workers = machines, .threads = machines, .threads_needed = threads_needed};
    health.too_small = too_small;
    for (u32 id = 0; id < machines; ++id) {
      health.machines[worker_on(id).machine] = {.symptom = id < slow ? std::optional(cause) : std::nullopt,
                                                .verdict = id < slow ? Verdict::delays_ticks : Verdict::none,
                                                .workers = 1,
                                                .threads = 1};
    }
    quarantine.observe(now, health, may_evict);
  }

  /// Ends a window of late ticks in which the first machine's link carries 100 bytes a millisecond. Returns its slice,
  /// which would otherwise be a megabyte.
  u64 slice_after(MachineHealth machine) {
    machine.workers = 1;
    machine.link_bytes_per_ms = 100;
    quarantine.observe(
        now, {.machines = {{"0", machine}}, .tick_budget = 100ms, .tick_interval = 300ms, .is_late = true}, may_evict);
    partition::WorkerCapacity capacity{.slice_bytes = MiB};
    quarantine.restrict(worker_on(0), capacity);
    return capacity.slice_bytes;
  }

  /// How long it takes until the first machine's share changes, up to five minutes. Probes are answered after `echo`.
  Duration wait_for_change(Duration echo = 1ms) { return wait_for_change(std::vector{echo}); }

  /// The same, with echoes that take turns.
  Duration wait_for_change(const std::vector<Duration>& echoes) {
    std::size_t answered = 0;
    const Instant began = now;
    for (const double share = shares().front(); !shares().empty() && shares().front() == share && now < began + 5min;) {
      detector.pass_time(now += 50ms);
      if (is_alive) detector.hear(WorkerHeartbeat{.member = worker_on(0)});
      quarantine.review(now, detector, Schedule(), is_short_of_memory);
      for (const Send& send : std::exchange(effects.sends, {}))
        quarantine.handle(now + echoes[answered++ % echoes.size()], std::get<Probe>(send.message));
    }
    return std::chrono::round<std::chrono::seconds>(now - began);
  }

  std::vector<double> shares() const {
    std::vector<double> found;
    for (const SlowMachine& slow : quarantine.list()) found.push_back(slow.share);
    return found;
  }

  u32 machines = 20;
  u32 threads_needed = 10;
  bool may_evict = true;
  bool is_short_of_memory = false;
  bool too_small = false;
  bool is_alive = true;
  Instant now;
  FailureDetector detector;
  Effects effects;
  Quarantine quarantine{effects};
};

using testing::ElementsAre;

TEST_F(QuarantineTest, OnlyAShardWithoutAPartnerGetsUrgentSlices) {
  quarantine.add_too_slow_to_save(now, "0");
  ClusterHealth health{.tick_budget = 100ms};
  health.tick_interval = 100ms;
  health.machines["0"].workers = 1;
  health.machines["0"].link_bytes_per_ms = 100'000;
  quarantine.observe(now, health, may_evict);
  const Member slow = worker_on(0);
  const Member partner = worker_on(1);
  const auto slice_bytes = [&](const ReplicaSet& shard) {
    partition::WorkerCapacity capacity{.slice_bytes = MiB};
    apply_quarantine(quarantine, shard, capacity);
    EXPECT_TRUE(capacity.leaving);
    return capacity.slice_bytes;
  };
  EXPECT_GT(slice_bytes({.members = {&slow}}), 10 * MiB);
  EXPECT_EQ(slice_bytes({.members = {&slow, &partner}}), MiB);
  EXPECT_EQ(slice_bytes({.members = {&partner, &slow}}), MiB);
}

TEST_F(QuarantineTest, OnlyALinkThatIsFullIsClosedToRelays) {
  find_slow(1, SlowCause::link);
  ASSERT_THAT(shares(), ElementsAre(0));
  EXPECT_THAT(quarantine.slow_links(), ElementsAre());
  quarantine.add_too_slow_to_save(now, "0");
  EXPECT_THAT(quarantine.slow_links(), ElementsAre("0"));
}

TEST_F(QuarantineTest, AFailedProbeHurriesNoMachineWhoseHostStalls) {
  ClusterHealth health{.machines_with_workers = machines};
  health.machines["0"].has_stalling_host = true;
  for (const char* machine : {"0", "1"})
    quarantine.add_failed_link(now, machine, Verdict::delays_ticks, health, may_evict);
  EXPECT_THAT(quarantine.slow_links(), ElementsAre("1"));
}

TEST_F(QuarantineTest, AnUrgentHandOverGivesTheTilesEightTimesAsLongAsTheMessages) {
  find_slow(1, SlowCause::link);
  ClusterHealth health{.tick_budget = 100ms};
  health.tick_interval = 300ms;
  health.is_late = true;
  MachineHealth& machine = health.machines["0"];
  machine.delays_most_ticks = true;
  machine.workers = 1;
  machine.link_bytes_per_ms = 100;
  quarantine.observe(now, health, may_evict);
  partition::WorkerCapacity capacity;
  quarantine.restrict(worker_on(0), capacity);
  EXPECT_EQ(capacity.slice_bytes, 8 * 300 * 100);
}

TEST_F(QuarantineTest, AnUrgentHandOverWaitsForARebuild) {
  find_slow(1, SlowCause::link);
  quarantine.note_rebuild(true);
  EXPECT_EQ(slice_after({.delays_most_ticks = true}), 0);
  quarantine.note_rebuild(false);
  EXPECT_EQ(slice_after({}), 8 * 300 * 100);
}

TEST_F(QuarantineTest, AMachineWhoseStepsOverrunTheTickIsNotHeldToSmallSlices) {
  find_slow(1, SlowCause::link);
  EXPECT_EQ(slice_after({.mean_step = 90ms}), 25 * 100);
  EXPECT_EQ(slice_after({.mean_step = 110ms}), MiB);
}

TEST_F(QuarantineTest, OneThatHeldUpTheSavingReturnsUnprobedOnlyIfTheRunHaltsForMemory) {
  find_slow(0, SlowCause::link);
  quarantine.add_too_slow_to_save(now, "0");
  is_short_of_memory = true;
  EXPECT_EQ(wait_for_change(1s), 5min);
  quarantine.note_halt_for_memory();
  EXPECT_LE(wait_for_change(1s), 10s);
}

TEST_F(QuarantineTest, OnlyTheMachineThatDelaysTicksIsEvicted) {
  find_slow(1, SlowCause::processor);
  EXPECT_THAT(shares(), ElementsAre(0));
  EXPECT_TRUE(quarantine.is_evicted(worker_on(0)));
  EXPECT_FALSE(quarantine.is_evicted(worker_on(1)));
}

TEST_F(QuarantineTest, AtMostATenthOfTheMachinesAreEvicted) {
  for (int window = 0; window < 9; ++window) find_slow(4, SlowCause::link);
  EXPECT_THAT(shares(), ElementsAre(0, 0, 1.0 / 8, 1.0 / 8));
}

TEST_F(QuarantineTest, NoMachineIsEvictedThatTheRestCannotDoWithout) {
  threads_needed = machines - 1;
  for (int window = 0; window < 9; ++window) find_slow(2, SlowCause::link);
  EXPECT_THAT(shares(), ElementsAre(0, 1.0 / 8));
}

TEST_F(QuarantineTest, AnEvictedMachineReturnsWhenItsMemoryIsNeeded) {
  for (int window = 0; window < 2; ++window) find_slow(1, SlowCause::link);
  may_evict = false;
  find_slow(0, SlowCause::link);
  EXPECT_FALSE(quarantine.is_evicted(worker_on(0)));
}

TEST_F(QuarantineTest, AClusterThatIsTooSmallTakesBackASlowProcessorButNotASlowLink) {
  find_slow(1, SlowCause::processor);
  quarantine.add_laggard(now, worker_on(1));
  too_small = true;
  find_slow(0, SlowCause::link);
  EXPECT_THAT(shares(), ElementsAre(1.0 / 8, 0));
}

TEST_F(QuarantineTest, TheWaitDoublesWithEachFailedTrial) {
  for (const Duration wait : {20s, 40s, 80s}) {
    find_slow(1, SlowCause::processor);
    EXPECT_THAT(shares(), ElementsAre(0));
    EXPECT_EQ(wait_for_change(), wait);
    EXPECT_THAT(shares(), ElementsAre(1.0 / 8));
  }
}

TEST_F(QuarantineTest, AMachineWithASlowLinkReturnsOnlyOnceItPassesTheProbes) {
  find_slow(1, SlowCause::link);
  wait_for_change(101ms);
  EXPECT_THAT(shares(), ElementsAre(0));
  EXPECT_LT(wait_for_change(99ms), 15s);
  EXPECT_THAT(shares(), ElementsAre(1.0 / 8));
}

TEST_F(QuarantineTest, AMachineThatLaggedBehindItsPartnerMustPassTheProbesToo) {
  find_slow(0, SlowCause::link);
  quarantine.add_laggard(now, worker_on(0));
  wait_for_change(101ms);
  EXPECT_THAT(shares(), ElementsAre(0));
  EXPECT_LT(wait_for_change(99ms), 15s);
  EXPECT_THAT(shares(), ElementsAre(1.0 / 8));
}

TEST_F(QuarantineTest, ALaggardReturnsThoughItsBusyHostMakesEveryThirdProbeLate) {
  find_slow(0, SlowCause::link);
  quarantine.add_laggard(now, worker_on(0));
  EXPECT_LT(wait_for_change({1ms, 200ms, 1ms}), 25s);
  EXPECT_THAT(shares(), ElementsAre(1.0 / 8));
}

TEST_F(QuarantineTest, ALaggardStaysOutWhileMostOfItsProbesAreLate) {
  find_slow(0, SlowCause::link);
  quarantine.add_laggard(now, worker_on(0));
  EXPECT_EQ(wait_for_change({1ms, 200ms, 200ms}), 5min);
}

TEST_F(QuarantineTest, ALinkThatHasDelayedTicksStaysOutWhileEveryThirdProbeIsLate) {
  find_slow(1, SlowCause::link);
  EXPECT_EQ(wait_for_change({1ms, 200ms, 1ms}), 5min);
}

TEST_F(QuarantineTest, TheWaitDoublesForASlowLinkToo) {
  for (const Duration wait : {20s, 40s, 80s}) {
    find_slow(1, SlowCause::link);
    EXPECT_EQ(wait_for_change(), wait + 1s) << "the probes take a second";
  }
}

TEST_F(QuarantineTest, ARunThatHasHaltedForMemoryGetsASlowMachineBack) {
  find_slow(1, SlowCause::link);
  is_short_of_memory = true;
  EXPECT_EQ(wait_for_change(1h), 20s);
}

TEST_F(QuarantineTest, AnEvictedMachineThatIsGoneIsForgotten) {
  find_slow(1, SlowCause::link);
  is_alive = false;
  for (int step = 0; step < 4; ++step) wait_for_change();
  EXPECT_TRUE(shares().empty());
}

TEST_F(QuarantineTest, ANewLeaderFindsTheSlowMachinesInTheLog) {
  find_slow(3, SlowCause::link);
  Entry entry{.index = LogIndex{1}};
  RunState state;
  quarantine.propose(state.metadata(), entry);
  state.apply(entry);

  Quarantine next(effects);
  next.adopt(now, state.metadata().slow_machines, detector);
  EXPECT_EQ(next.list(), quarantine.list());
  Entry later;
  next.propose(state.metadata(), later);
  EXPECT_TRUE(later.metadata.empty());
}

TEST_F(QuarantineTest, ANewLeaderKeepsOutAWorkerThatCannotReachTheStoresAndNotItsMachine) {
  const Member cut_off = worker_on(0);
  const Member beside{.id = WorkerId{1}, .machine = cut_off.machine};
  detector.hear(WorkerHeartbeat{.member = cut_off, .term = Term{1}});
  quarantine.add_unable_to_save(now, cut_off);
  Entry entry{.index = LogIndex{1}};
  RunState state;
  quarantine.propose(state.metadata(), entry);
  state.apply(entry);

  Quarantine next(effects);
  next.adopt(now, state.metadata().slow_machines, detector);
  next.review(now, detector, Schedule(), false);
  EXPECT_FALSE(next.may_take_tiles(cut_off));
  EXPECT_TRUE(next.may_take_tiles(beside));
  EXPECT_FALSE(next.avoids_stores_of(cut_off.machine));

  FailureDetector after_restart;
  after_restart.hear(WorkerHeartbeat{.member = cut_off});
  Quarantine later(effects);
  later.adopt(now, state.metadata().slow_machines, after_restart);
  EXPECT_TRUE(later.may_take_tiles(cut_off));
}

}  // namespace
}  // namespace tickgrid::protocol
