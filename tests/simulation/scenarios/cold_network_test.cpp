// Whole simulated clusters of one-core machines, on a network in which a first contact can take a minute, links go
// cold, some pairs never connect and some machines never come. All times are simulated.
#include <gmock/gmock.h>

#include "checkers/promise.hpp"
#include "scenarios/watched_run.hpp"

namespace tickgrid::sim {
namespace {

constexpr double kLateGapMs = 200;
constexpr u32 kAbsentOneIn = 50;

Plan cold_plan(u32 machines, u32 neighbours) {
  Plan plan = one_core_plan(machines, neighbours);
  plan.network.cold.emplace();
  plan.forwarding.seats.most_fully_linked = 32;
  plan.run.repartition_every = 7s;
  return plan;
}

class ColdRun : public WatchedRun {
 public:
  explicit ColdRun(Plan its_plan) : WatchedRun(std::move(its_plan)) {
    for (Post& post : cluster().posts()) post.retired = post.process.node() % kAbsentOneIn == kAbsentOneIn - 1;
    // A coordinator whose links come up late is replaced, like one that is cut off.
    plan().severity = Severity::gentle;
    ensure(world().timeline.run_until(90s, [&] { return !ticks.empty(); }), "the first tick does not come");
    fmt::print("first tick after {:.1f} s, on {} workers\n", in_ms(now()) / 1000, ticks.back().workers);
    run_ticks(30);
  }

  double total_of(std::string_view name) {
    double total = 0;
    for (const Post& post : cluster().posts()) {
      if (post.process.router() == nullptr) continue;
      for (const Metric& metric : post.process.router()->metrics(post.process.clock()))
        total += metric.name == name ? metric.value : 0;
    }
    return total;
  }

  void expect_pace(std::size_t count) {
    const double worst_gap_ms = run_ticks(count);
    fmt::print("to tick {}: worst gap {:.0f} ms, lag {:.0f} ms, {} workers; at most {} links, or {} if central\n",
               ticks.size(), worst_gap_ms, in_ms(ticks.back().lag), ticks.back().workers,
               checker().links.most_of_a_worker, checker().links.most_of_a_central_machine);
    fmt::print("  {} probes, {} detours, {} parcels dropped\n", total_of("tickgrid_router_probes_total"),
               total_of("tickgrid_router_detours_total"), total_of("tickgrid_router_dropped_total"));
    for (std::size_t tick = ticks.size() - count; tick < ticks.size(); ++tick) {
      if (const Duration gap = ticks[tick].at - ticks[tick - 1].at; gap > 150ms)
        fmt::print("  {:.0f} ms before tick {}, at {:.0f}\n", in_ms(gap), tick, in_ms(ticks[tick].at));
    }
    std::fflush(stdout);
    EXPECT_LT(worst_gap_ms, kLateGapMs);
    EXPECT_LT(in_ms(ticks.back().lag), kLateGapMs);
    EXPECT_EQ(checker().state().schedule().generation(), Generation{1});
  }
};

TEST(ColdNetwork, TheCheckerObjectsIfEveryMachineIsDialled) {
  Plan plan = one_core_plan(140, 9);
  plan.forwarding.seats.most_fully_linked = 1000;
  EXPECT_THAT([&] { WatchedRun(plan).run_ticks(50); }, testing::ThrowsMessage<Broken>(testing::HasSubstr("has links")));
}

/// In some draws, relays soon find ways round the few slow machines. So this judges the median of five.
TEST(ColdNetwork, TicksWaitIfEveryMachineIsDialled) {
  constexpr int kMajority = 3;
  Plan plan = cold_plan(64, 9);
  plan.forwarding.seats.most_fully_linked = 1000;
  int slow = 0;
  int fast = 0;
  for (u64 seed = seed_asked_for(); std::max(slow, fast) < kMajority; ++seed) {
    WatchedRun run(plan, seed);
    run.plan().severity = Severity::rough;
    run.world().timeline.run_until(40s, [&] { return run.ticks.size() >= 100; });
    fmt::print("seed {}: {} ticks by {:.1f} s\n", seed, run.ticks.size(), in_ms(run.now()) / 1000);
    ++(run.ticks.size() < 100 ? slow : fast);
  }
  EXPECT_EQ(slow, kMajority) << "routed machines make nearly 300 ticks in that time";
}

/// It runs until unused links would have gone cold.
TEST(ColdNetwork, RoutedMachinesKeepThePaceWhileSlowOnesJoin) {
  ColdRun run(cold_plan(64, 9));
  run.expect_pace(200);
  EXPECT_GT(run.ticks.back().workers, run.ticks.front().workers);
  EXPECT_GT(run.ticks.back().saved_tick, std::ssize(run.ticks) - 150);
}

TEST(ColdNetwork, AFrozenHubDelaysNoTick) {
  ColdRun run(cold_plan(120, 30));
  for (const u32 store : {0, 17, 34, 51}) {
    run.cluster().posts_of(Role::store).at(store)->process.pause(2s);
    run.expect_pace(25);
  }
}

TEST(ColdNetwork, CopysetsFollowTheLinks) {
  Plan plan = one_core_plan(36, 9);
  plan.forwarding.seats = {.most_fully_linked = 8, .group_size = 4};
  WatchedRun run(plan);
  const auto& order = [&]() -> const auto& { return run.checker().state().schedule().checkpoint(); };
  run.run_ticks(1);
  ASSERT_TRUE(run.world().timeline.run_until(run.now() + 20s, [&] { return order().has_value(); }));
  EXPECT_EQ(order()->copysets.size(), 12);
  for (const Copyset& stores : order()->copysets) {
    for (const StoreLocation& store : stores) EXPECT_EQ(raw(store.id) % 4, raw(stores.front().id) % 4);
  }
}

TEST(ColdNetwork, TheSparesOfOneAggregatorShareTheLeadersUpdates) {
  Plan plan = one_core_plan(8, 9);
  plan.workers = plan.stores = 64;
  plan.run.use_all_workers = false;
  plan.run.most_direct_senders = 32;
  plan.forwarding.seats.most_fully_linked = 32;
  WatchedRun run(plan);
  run.run_ticks(30);
  std::size_t copies = 0;
  std::size_t recipients = 0;
  run.watch_sends([&](const Process&, const Send& send) {
    const auto has_delta = [](const WrappedMessage& message) { return !message.body.empty(); };
    if (const auto* reply = std::get_if<BatchReply>(&send.message))
      copies += std::ranges::count_if(reply->items, has_delta, &BatchReply::Item::message);
    if (const auto* news = std::get_if<FromAggregator>(&send.message))
      recipients += std::ranges::count_if(news->messages, has_delta);
  });
  run.run_ticks(30);
  fmt::print("{} copies for {} recipients, on {} workers\n", copies, recipients, run.ticks.back().workers);
  EXPECT_GT(recipients, 2 * copies) << "they are equal if nothing is shared";
}

TEST(AThousandMachines, KeepThePaceOnAColdNetwork) {
  ColdRun run(cold_plan(1000, 90));
  for (int stretch = 0; stretch < 3; ++stretch) run.expect_pace(50);
  EXPECT_GT(run.ticks.back().saved_tick, std::ssize(run.ticks) - 150);
}

}  // namespace
}  // namespace tickgrid::sim
