// What keeps a large rebuild short. See journal/rebuilds-at-full-size.md.
#include <gmock/gmock.h>

#include "protocol/transfer/fetcher.hpp"
#include "scenarios/rebuilding_run.hpp"

namespace tickgrid::sim {
namespace {

using testing::HasSubstr;

/// The order of the latest attempt.
std::shared_ptr<RebuildOrder> watch_orders(RebuildingRun& run) {
  auto latest = std::make_shared<RebuildOrder>();
  run.watch_sends([latest](const Process&, const Send& send) {
    if (const auto* order = std::get_if<RebuildOrder>(&send.message); order && !order->crew.empty()) *latest = *order;
  });
  return latest;
}

TEST(RebuildSpeed, MuchWorkHasAllTheSurvivorsInItsCrew) {
  Plan plan = rebuilding(steady_plan(26, 8));
  plan.least_threads = plan.most_threads = 4;
  plan.slowest_step *= 4;
  RebuildingRun run(plan, 1);
  // Real machines lose as much to their own network.
  for (Post* worker : run.cluster().posts_of(Role::worker)) worker->process.stolen_share = 0.35;
  run.run_ticks(70);
  const auto order = watch_orders(run);
  for (const NodeId node : {3, 7, 12, 16, 21}) run.silence(node);
  run.run_until([&] { return run.rebuilds() == 1; });
  EXPECT_EQ(order->crew.size(), 21);
  run.run_ticks(10);
  run.expect_right_ticks_without_rollback();
}

TEST(RebuildSpeed, SeveralShardsAreLoadedFromAllTheirStoresAtOnce) {
  Fetcher fetcher("reader", Fetcher::Urgency::urgent);
  for (const u32 writer : {0, 1, 2}) {
    const StoreLocation store{StoreId{writer}, fmt::format("store{}", writer)};
    for (u32 part = 0; part < 4; ++part)
      fetcher.want({{ChunkName::Kind::checkpoint, LogIndex{1}, WorkerId{writer}, part}, MiB, 0, {store.id}},
                   {&store, 1});
  }
  Effects effects;
  fetcher.advance(Instant{}, effects);
  std::set<Address> asked;
  for (const Send& send : effects.sends) asked.insert(send.to);
  EXPECT_EQ(asked.size(), 3);
}

/// The tick stops at the first, so nobody comes to wait for the others.
TEST(RebuildSpeed, AllWhoFallSilentTogetherAreSoonFound) {
  RebuildingRun run(rebuilding(steady_plan(12, 8)), 70);
  const auto order = watch_orders(run);
  run.silence(3);
  run.pass(150ms);
  for (const NodeId node : {7, 10}) run.silence(node);
  const Duration lost_at = run.now();
  run.run_until([&] { return order->lost.size() == 3; });
  EXPECT_LT(run.now() - lost_at, 450ms);
}

TEST(RebuildSpeed, TheLogsLeaveTheLinksToTheLoading) {
  Plan plan = rebuilding(steady_plan(3, 24, 30'000));
  plan.run.checkpoint_every = 0s;
  plan.scarce_memory_bytes = 64 * MiB;
  RebuildingRun run(plan, 5);
  run.client().ask(Command::Save{}, [](const gateway::Result&) {});
  run.run_ticks(110);
  u64 log_bytes = 0;
  run.watch_sends([&](const Process&, const Send& send) {
    const auto* part = std::get_if<ReplayPart>(&send.message);
    if (part != nullptr && part->stream == ReplayPart::Stream::log) log_bytes += part->batches.size();
  });
  run.world().network.should_drop = [](const Endpoint&, const Send& send) {
    return std::holds_alternative<ReplayChunks>(send.message);
  };
  run.silence(2);
  run.pass(2s);
  const u64 bytes_before_load = log_bytes;
  run.world().network.should_drop = {};
  run.run_until([&] { return run.rebuilds() == 1; });
  EXPECT_LT(bytes_before_load, log_bytes / 2);
  run.expect_right_ticks_without_rollback();
}

/// One survivor's part of the second checkpoint comes only after the rebuild.
TEST(RebuildSpeed, ACrewStartsFromTheCheckpointUnderWayWhichIsThenSaved) {
  RebuildingRun run(rebuilding(steady_plan(5, 12)), 70);
  const auto order = watch_orders(run);
  std::set<WorkerId> stored;
  run.world().network.should_drop = [&](const Endpoint&, const Send& send) {
    const auto* part = std::get_if<PartStored>(&send.message);
    if (part != nullptr) stored.insert(part->worker);
    return part != nullptr && part->worker == WorkerId{0} && run.rebuilds() == 0;
  };
  run.run_until([&] { return stored.size() == run.roster().size(); });
  const Tick tick = run.schedule().checkpoint().value().tick;
  run.run_ticks(15);
  ASSERT_LT(run.checker().state().saved_tick(), tick);
  run.silence(3);
  run.run_until([&] { return run.rebuilds() == 1; });
  EXPECT_EQ(order->saved_tick, tick);
  run.run_until([&] { return run.checker().state().saved_tick() >= tick; });
  EXPECT_EQ(run.checker().state().saved_tick(), tick);

  // That checkpoint has a shard whose log is gone.
  run.stepping(1).process.kill();
  run.run_until([&] { return run.rebuilds() == 2; });
  EXPECT_THAT(run.events["shard_rebuilt"].back(), HasSubstr("what worker 1 held"));
  run.run_ticks(10);
  run.expect_right_ticks_without_rollback();
}

}  // namespace
}  // namespace tickgrid::sim
