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
