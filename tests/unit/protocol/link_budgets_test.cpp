#include "protocol/coordinator/balance/link_budgets.hpp"

#include <gtest/gtest.h>

namespace tickgrid::protocol {
namespace {

class LinkBudgetsTest : public testing::Test {
 protected:
  /// In each tick the sender ships its whole budget. Its receipt comes after `delay` plus the time on the link.
  void run(int ticks, double link_mbit_s, Duration step, Duration delay = {}) {
    for (Tick tick = 0; tick < ticks; ++tick) {
      const u64 bytes = budget();
      const Duration took = delay + Duration(i64(8e3 * double(bytes) / link_mbit_s));
      budgets.observe({{WorkerTick{.worker = sender.id,
                                   .busy = step,
                                   .finished = step,
                                   .deliveries = {{tick, WorkerId{1}, bytes, took}},
                                   .link = {.bytes = traffic_bytes, .second_slowest = round_trip}}}},
                      100ms);
    }
  }

  u64 budget() const { return budgets.of(sender); }

  double link_cost_ms() const {
    partition::LoadSample sample{.profiles = {{.pieces = {{{0, 1}, 0, MiB}}}}};
    budgets.add_link_time(sample, {{partition::WorkerCapacity{}}});
    return double(sample.profiles.front().pieces.front().cost_ns) / 1e6;
  }

  Member sender{.id = WorkerId{0}};
  Duration round_trip{};
  u64 traffic_bytes = MiB;
  LinkBudgets budgets;
};

TEST_F(LinkBudgetsTest, ABudgetGrowsToWhatItsLinkCarriesInAQuarterOfATick) {
  run(20, 400, 10ms);
  EXPECT_NEAR(budget(), 1'250'000, 10'000);
}

TEST_F(LinkBudgetsTest, TilesThatAreMostlyBlankDoNotMakeAThinLinkLookFast) {
  run(20, 40, 10ms);
  const Delivery front{.target = WorkerId{1}, .bytes = 400'000, .took = 8ms, .blank_bytes = 360'000};
  budgets.observe({{WorkerTick{.worker = sender.id, .deliveries = {front}}}}, 100ms);
  EXPECT_LE(budget(), 2 * 125'000);
}

TEST_F(LinkBudgetsTest, ALongPeriodHasLargerSlicesIfTheWorkerHasRoom) {
  run(20, 40'000, 10ms);
  EXPECT_EQ(budgets.of(sender, 1024 * MiB), 4 * MiB);
  budgets.observe({{WorkerTick{.worker = sender.id}}}, 1s);
  EXPECT_GT(budgets.of(sender, 1024 * MiB), 16 * MiB);
  EXPECT_EQ(budgets.of(sender, 128 * MiB), 8 * MiB);
  EXPECT_EQ(budgets.of(sender, 0), 4 * MiB);
}

TEST_F(LinkBudgetsTest, AFastLinkIsLimitedByTheThreadsThatPackTheTiles) {
  run(20, 100'000, 10ms);
  EXPECT_EQ(budget(), 4 * MiB);
  sender.threads = 5;
  run(20, 100'000, 10ms);
  EXPECT_EQ(budget(), 20 * MiB);
}

TEST_F(LinkBudgetsTest, ABudgetShrinksWhenItsLinkSlowsDown) {
  run(20, 10'000, 10ms);
  run(10, 100, 10ms);
  EXPECT_NEAR(budget(), 312'500, 10'000);
}

TEST_F(LinkBudgetsTest, ABudgetDoesNotShrinkBecauseItsSenderIsBusy) {
  run(20, 400, 10ms);
  const u64 before = budget();
  run(20, 400, 95ms, 60ms);
  EXPECT_EQ(budget(), before);
}

TEST_F(LinkBudgetsTest, ABudgetDoesNotShrinkBecauseMessagesAreQueueing) {
  run(20, 400, 10ms);
  const u64 before = budget();
  round_trip = 70ms;
  run(20, 400, 10ms, 50ms);
  EXPECT_EQ(budget(), before);
}

TEST_F(LinkBudgetsTest, TilesCostTimeOnTheLinkOnlyWhereThatIsLongerThanTheSteps) {
  const auto cost_ms_with = [&](Duration step) {
    run(200, 400, step);
    return link_cost_ms();
  };
  round_trip = 70ms;
  EXPECT_EQ(cost_ms_with(70ms), 0);
  EXPECT_NEAR(cost_ms_with(30ms), 20, 0.1);
}

TEST_F(LinkBudgetsTest, TilesAreNotChargedForADelayThatTheirBytesCannotCause) {
  round_trip = 300ms;
  traffic_bytes = 2000;
  run(200, 400, 1ms);
  EXPECT_NEAR(link_cost_ms(), 1, 0.1);
}

TEST_F(LinkBudgetsTest, TilesAreChargedLittleForStallsThatSpareEverySecondTick) {
  for (int tick = 0; tick < 200; ++tick) {
    round_trip = tick % 2 == 0 ? 1ms : 85ms;
    run(1, 400, 1ms);
    EXPECT_LT(link_cost_ms(), 4);
  }
}

TEST_F(LinkBudgetsTest, ASlowFirstRoundTripCountsNoMoreThanALaterOne) {
  round_trip = 185ms;
  run(1, 400, 1ms);
  EXPECT_NEAR(link_cost_ms(), 5, 0.1);
}

TEST_F(LinkBudgetsTest, TicksThatStayLongLeaveMoreTimeForShipping) {
  run(20, 100, 10ms);
  const u64 before = budget();
  run(1, 100, 800ms);
  EXPECT_NEAR(budget(), before, 10'000);
  run(1, 100, 800ms);
  EXPECT_NEAR(budget(), 8 * before, 80'000);
}

}  // namespace
}  // namespace tickgrid::protocol
