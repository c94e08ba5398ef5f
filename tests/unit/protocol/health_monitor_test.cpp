#include "protocol/coordinator/health/health_monitor.hpp"

#include <gmock/gmock.h>

namespace tickgrid::protocol {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// The machines that are found slow within five seconds, if each loses this share of its processor time.
std::set<std::string> found_slow(const std::vector<double>& stolen_shares) {
  constexpr Duration kStep = 40ms;
  Roster roster;
  Published published;
  for (u32 id = 0; id < stolen_shares.size(); ++id) {
    roster.push_back({.id = WorkerId{id}, .machine = std::to_string(id)});
    published.workers.push_back(
        {.worker = WorkerId{id}, .busy = kStep, .stolen = Duration(i64(stolen_shares[id] * double(kStep.count())))});
  }
  const FailureDetector detector;
  HealthMonitor monitor(detector, 100ms);
  std::set<std::string> found;
  for (Instant now; now < Instant() + 5s; now += 100ms) {
    const ClusterHealth health = monitor.observe(now, published, roster).value_or(ClusterHealth());
    for (const auto& [name, machine] : health.machines) {
      if (machine.verdict != Verdict::none) found.insert(name);
    }
  }
  return found;
}

/// After ten seconds in which four threads have worked so long on each tick, which was whole so long before it was due.
u32 threads_advised(Duration busy, Duration reserve) {
  Roster roster;
  Published published{.lateness = std::max(-reserve, 0ns), .reserve = reserve};
  for (u32 id = 0; id < 4; ++id) {
    roster.push_back({.id = WorkerId{id}, .machine = std::to_string(id), .threads = 1});
    published.workers.push_back({.worker = WorkerId{id}, .busy = busy});
  }
  const FailureDetector detector;
  HealthMonitor monitor(detector, 100ms, 700ms);
  ClusterHealth health;
  for (Instant now; now < Instant() + 10s; now += 100ms)
    health = monitor.observe(now, published, roster).value_or(health);
  return health.threads_advised;
}

TEST(HealthMonitor, AdvisesMoreCoresToABusyRunThatStaysBehindOrHasNoReserve) {
  EXPECT_EQ(threads_advised(95ms, -35s), 8);
  EXPECT_EQ(threads_advised(65ms, -70ms), 6);
  EXPECT_EQ(threads_advised(65ms, 600ms), 0);
  EXPECT_EQ(threads_advised(20ms, -35s), 0) << "it waits for something else";
}

TEST(HealthMonitor, NamesAStarvedMachineThoughAllLoseSomeProcessorTime) {
  EXPECT_THAT(found_slow({0, 0, 0, 0, 0.3}), ElementsAre("4"));
  EXPECT_THAT(found_slow({0.4, 0.4, 0.4, 0.4, 0.75}), ElementsAre("4"));
  EXPECT_THAT(found_slow({0.6, 0.6, 0.6, 0.6, 0.95}), ElementsAre("4"));
}

TEST(HealthMonitor, NamesNobodyAmongMachinesThatShareTooFewCores) {
  EXPECT_THAT(found_slow({0.1, 0.2, 0.2, 0.5, 0.5}), IsEmpty());
  EXPECT_THAT(found_slow({0.4, 0.5, 0.6, 0.7, 0.75}), IsEmpty());
}

/// Whether a machine that loses half of its processor time is found to make ticks late, if its steps take this long.
bool overruns_a_tick(Duration step) {
  Roster roster;
  Published published;
  for (u32 id = 0; id < 5; ++id) {
    roster.push_back({.id = WorkerId{id}, .machine = std::to_string(id)});
    published.workers.push_back({.worker = WorkerId{id}, .busy = 20ms});
  }
  published.workers.back().busy = step;
  published.workers.back().stolen = step / 2;
  const FailureDetector detector;
  HealthMonitor monitor(detector, 100ms);
  for (Instant now; now < Instant() + 5s; now += 100ms) {
    if (const auto health = monitor.observe(now, published, roster)) return health->machines.at("4").overran_a_tick;
  }
  return false;
}

TEST(HealthMonitor, AStepWithinTheBudgetIsLateIfItIsHalfABudgetLongerThanTheUsualOne) {
  EXPECT_FALSE(overruns_a_tick(65ms));
  EXPECT_TRUE(overruns_a_tick(75ms));
}

/// Whether a machine is to be evicted if, in every fifth step, it is not run for 230 ms.
bool evicts_lumpy_machine(Duration lead) {
  Roster roster;
  Published published;
  for (u32 id = 0; id < 5; ++id) {
    roster.push_back({.id = WorkerId{id}, .machine = std::to_string(id), .shard = ShardId{id}});
    published.workers.push_back({.worker = WorkerId{id}, .busy = 20ms});
  }
  const FailureDetector detector;
  HealthMonitor monitor(detector, 100ms);
  for (int tick = 0; tick < 150; ++tick) {
    WorkerTick& lumpy = published.workers.back();
    lumpy.busy = tick % 5 == 0 ? 250ms : 20ms;
    lumpy.stolen = lumpy.busy - 20ms;
    published.reserve = std::min(lead, published.reserve.value_or(lead) + 100ms) - lumpy.busy;
    published.lateness = std::max(-*published.reserve, 0ns);
    const auto health = monitor.observe(Instant() + tick * 100ms + published.lateness, published, roster);
    if (health && health->machines.at("4").verdict == Verdict::delays_ticks) return true;
  }
  return false;
}

TEST(HealthMonitor, EvictsNoMachineForStepsThatTheReserveHides) {
  EXPECT_TRUE(evicts_lumpy_machine(0ms));
  EXPECT_FALSE(evicts_lumpy_machine(700ms));
}

/// The machines that are found to delay the ticks within 15 s, if the first two lose most of their processor time but
/// have short steps, and every fifth tick takes this long.
std::set<std::string> found_to_delay(u32 machines, Duration fifth_tick) {
  Roster roster;
  Published published;
  for (u32 id = 0; id < machines; ++id) {
    roster.push_back({.id = WorkerId{id}, .machine = std::to_string(id)});
    roster.back().shard = ShardId{id};
    published.workers.push_back({.worker = WorkerId{id}, .busy = 20ms, .stolen = id < 2 ? 16ms : 2ms});
  }
  const FailureDetector detector;
  HealthMonitor monitor(detector, 100ms);
  std::set<std::string> found;
  u32 tick = 0;
  for (Instant now; now < Instant() + 15s; now += ++tick % 5 == 0 ? fifth_tick : 100ms) {
    const ClusterHealth health = monitor.observe(now, published, roster).value_or(ClusterHealth());
    for (const auto& [name, machine] : health.machines) {
      if (machine.verdict == Verdict::delays_ticks) found.insert(name);
    }
  }
  return found;
}

TEST(HealthMonitor, AmongManyMachinesALastingSymptomIsEnoughWhileTicksAreLateButOneGoesAtATime) {
  EXPECT_THAT(found_to_delay(300, 200ms), ElementsAre("0"));
  EXPECT_THAT(found_to_delay(300, 120ms), IsEmpty());
  EXPECT_THAT(found_to_delay(50, 200ms), IsEmpty());
}

/// The symptom of a machine with which all others have round trips of 300 ms, if its steps take this long and lose all
/// that is over 10 ms.
std::optional<SlowCause> symptom_of_slow_peer(Duration step) {
  Roster roster;
  Published published;
  for (u32 id = 0; id < 50; ++id) {
    roster.push_back({.id = WorkerId{id}, .machine = std::to_string(id), .shard = ShardId{id}});
    published.workers.push_back({.worker = WorkerId{id}, .busy = 10ms});
    published.workers.back().link = {
        .bytes = MiB, .slowest = {WorkerId{id == 0 ? 1U : 0U}, 300ms}, .second_slowest = 2ms};
  }
  published.workers.front().busy = step;
  published.workers.front().stolen = step - 10ms;
  const FailureDetector detector;
  HealthMonitor monitor(detector, 100ms);
  for (Instant now; now < Instant() + 5s; now += 300ms) {
    if (const auto health = monitor.observe(now, published, roster)) return health->machines.at("0").symptom;
  }
  return std::nullopt;
}

TEST(HealthMonitor, AmongDozensAHostThatStallsIsNotTakenForASlowLink) {
  EXPECT_EQ(symptom_of_slow_peer(10ms), SlowCause::link);
  EXPECT_EQ(symptom_of_slow_peer(100ms), SlowCause::processor);
}

/// Another machine is nearly as slow, and has no symptom.
TEST(HealthMonitor, AmongDozensTheWorstLastingSuspectGoesEvenIfItHasAPartner) {
  Roster roster;
  Published published;
  for (u32 id = 0; id < 50; ++id) {
    roster.push_back({.id = WorkerId{id}, .machine = std::to_string(id)});
    roster.back().shard = ShardId{id / 2};
    published.workers.push_back(
        {.worker = WorkerId{id}, .busy = id < 2 ? 110ms : 20ms, .stolen = id == 1 ? 60ms : 0ms});
  }
  const FailureDetector detector;
  HealthMonitor monitor(detector, 100ms);
  bool goes = false;
  for (Instant now; now < Instant() + 15s; now += 160ms) {
    if (const auto health = monitor.observe(now, published, roster))
      goes |= health->machines.at("1").verdict == Verdict::delays_ticks;
  }
  EXPECT_TRUE(goes);
}

}  // namespace
}  // namespace tickgrid::protocol
