// Whole simulated clusters that are large enough to use aggregators. All times are simulated.
#include <gmock/gmock.h>

#include "control_plane.hpp"
#include "scenarios/watched_run.hpp"

namespace tickgrid::sim {
namespace {

constexpr u32 kMachines = 80;
/// Longer than a worker's reports can stand in for its heartbeats.
constexpr Duration kOutage = 12s;

class LargeRun : public WatchedRun {
 public:
  explicit LargeRun(u32 machines = kMachines) : LargeRun(one_core_plan(machines, 9)) {}
  explicit LargeRun(Plan plan) : WatchedRun(std::move(plan)) {
    watch_sends([this](const Process& sender, const Send& send) {
      if (std::holds_alternative<ToAggregator>(send.message)) aggregator_of[sender.name()] = send.to;
      if (std::holds_alternative<Published>(send.message)) leader_node = sender.node();
      if (std::holds_alternative<WorkerHeartbeat>(send.message) || std::holds_alternative<StoreHeartbeat>(send.message))
        direct_senders.insert(sender.name());
    });
    world().on_log_event = [this, others = world().on_log_event](Process& process, const LogEvent& event) {
      others(process, event);
      events[event.event].push_back(event.text);
    };
    pass(3s);
    events.clear();
  }

  void pass(Duration length) {
    world().timeline.run_until(now() + length, [] { return false; });
  }

  CheckpointOrder await_next_order() {
    const std::optional<CheckpointOrder>& order = checker().state().schedule().checkpoint();
    const LogIndex last = order ? order->id : LogIndex{};
    ensure(world().timeline.run_until(now() + kOutage, [&] { return order && order->id > last; }), "no order comes");
    return *order;
  }

  Process& process_at(const Address& address) {
    const auto address_of = [](const Post& post) { return post.process.endpoint().address; };
    return std::ranges::find(cluster().posts(), address, address_of)->process;
  }

  std::map<std::string, Address> aggregator_of;
  std::set<std::string> direct_senders;
  std::map<std::string_view, std::vector<std::string>> events;
  NodeId leader_node = 0;
};

void expect_nobody_else_to_suffer(const std::function<void(LargeRun&, Process& aggregator)>& fault) {
  LargeRun run;
  Process& aggregator = run.process_at(run.aggregator_of.at("worker7"));
  fault(run, aggregator);
  EXPECT_LT(run.run_ticks(kOutage / 100ms - 20), 200);
  EXPECT_THAT(run.events["generation_over"], testing::IsEmpty());
  EXPECT_THAT(run.events["claiming"], testing::IsEmpty());
  EXPECT_THAT(run.events["checkpoint_abandoned"], testing::IsEmpty());
  EXPECT_GE(run.events["saved"].size(), 1);

  run.direct_senders.clear();
  run.events.clear();
  run.pass(1500ms);
  run.direct_senders.erase(aggregator.name());
  EXPECT_THAT(run.direct_senders, testing::IsEmpty()) << "they have not been given another aggregator";
  EXPECT_GE(run.events["sampled"].size(), 3);
}

TEST(Aggregators, OneThatIsFrozenMakesNobodyElseLookDead) {
  expect_nobody_else_to_suffer([](LargeRun&, Process& aggregator) { aggregator.pause(kOutage); });
}

TEST(Aggregators, OneThatCannotReachTheLeaderMakesNobodyLookDead) {
  expect_nobody_else_to_suffer([](LargeRun& run, Process& aggregator) {
    run.world().network.should_drop = [&aggregator, leader = run.leader_node, &run](const Endpoint& from,
                                                                                    const Send& send) {
      return from.address == aggregator.endpoint().address && run.process_at(send.to).node() == leader;
    };
  });
}

TEST(Aggregators, OneStalledLinkDoesNotChangeTheLeader) {
  LargeRun run;
  for (const char* store : {"store10", "store30", "store50", "store70"}) {
    const NodeId aggregator = run.process_at(run.aggregator_of.at(store)).node();
    run.world().network.stall_path(aggregator, run.leader_node, kDeadAfter - kHeartbeatInterval);
    run.pass(2 * kDeadAfter + 70ms);
  }
  EXPECT_THAT(run.events["claiming"], testing::IsEmpty());
}

TEST(Aggregators, DoNotDelayTheNoticeOfADeath) {
  for (u32 victim = 0; victim < 8; ++victim) {
    LargeRun run;
    Process& worker = run.cluster().posts_of(Role::worker).at(victim)->process;
    // The worst moment is just after a heartbeat, which its aggregator may hold for a while.
    run.aggregator_of.erase(worker.name());
    ASSERT_TRUE(run.world().timeline.run_until(kOutage, [&] { return run.aggregator_of.contains(worker.name()); }));
    worker.pause(kOutage);
    run.checker().worker_lost = true;
    if (victim % 4 == 0) run.process_at(run.aggregator_of.at(worker.name())).pause(kOutage);
    run.pass(kDeadAfter + 110ms);
    EXPECT_THAT(run.events["generation_over"], testing::ElementsAre(fmt::format("worker {} is gone", victim)));
  }
}

TEST(Laggards, OneWhoseProfilesNeverComeStopsNoSample) {
  LargeRun run(12);
  run.world().network.should_drop = [](const Endpoint& from, const Send& send) {
    return from.node == 7 && std::holds_alternative<ProfileReport>(send.message);
  };
  run.pass(1s);
  run.events.clear();
  run.run_ticks(40);
  EXPECT_GE(run.events["sampled"].size(), 19);
}

TEST(Laggards, ACheckpointIsSavedThoughWordOfOnePartIsLost) {
  LargeRun run(12);
  bool is_lost = false;
  run.world().network.should_drop = [&](const Endpoint&, const Send& send) {
    return std::holds_alternative<PartStored>(send.message) && !std::exchange(is_lost, true);
  };
  run.pass(12s);
  EXPECT_TRUE(is_lost);
  EXPECT_GE(run.events["saved"].size(), 2);
  EXPECT_THAT(run.events["checkpoint_abandoned"], testing::IsEmpty());
}

TEST(Laggards, OneThatHoldsUpTheLastSaveIsNamedInTimeThoughTicksAreSlow) {
  Plan plan = steady_plan(4, 6);
  plan.run.ticks = 24;
  plan.run.period = plan.run.checkpoint_every = {};
  plan.slowest_step *= 200;
  WatchedRun run(plan);
  run.world().network.should_drop = [](const Endpoint&, const Send& send) {
    return std::holds_alternative<PartStored>(send.message);
  };
  ASSERT_GT(run.run_ticks(plan.run.ticks), in_ms(kExplainStallAfter));
  const gateway::Gateway& gateway = *run.cluster().posts_of(Role::gateway).front()->gateway;
  run.world().timeline.run_until(run.now() + kExplainStallAfter + 1s, [] { return false; });
  EXPECT_THAT(gateway.overview().status.reason.text, testing::HasSubstr("to send its part"));
}

TEST(Laggards, NeitherAFrozenStoreNorAFrozenReplicaStopsACheckpointOrASample) {
  Plan plan = one_core_plan(12, 9);
  plan.run.replicas = 2;
  LargeRun run(plan);
  const CheckpointOrder order = run.await_next_order();
  run.process_at(order.copysets.front().front().address).pause(kOutage);
  run.cluster().worker(order.writers.back()).process.pause(kOutage);
  run.events.clear();
  run.pass(kOutage - 1s);
  EXPECT_GE(run.checker().state().saved_tick(), order.tick);
  EXPECT_GE(run.events["sampled"].size(), 40);
}

TEST(LostStores, AreNotBlamedOnTheWorkersThatWereWritingToThem) {
  LargeRun run(12);
  const CheckpointOrder order = run.await_next_order();
  run.pass(50ms);
  for (const StoreLocation& store : order.copysets.back()) run.process_at(store.address).pause(2 * kOutage);
  // Without etcd, the leader cannot abandon the checkpoint before its writers report that they are stuck.
  for (const bool is_silent : {true, false}) {
    for (Etcd::Member& member : run.world().etcd.members) member.silent = is_silent;
    run.pass(kOutage / 2 + 2s);
  }
  EXPECT_THAT(run.events["checkpoint_abandoned"], testing::Contains(testing::HasSubstr("lost its quorum")));
  EXPECT_THAT(run.events["worker_evicted"], testing::IsEmpty());
}

TEST(LostStores, AreRepairedOnDifferentStores) {
  Plan plan = one_core_plan(24, 9);
  plan.run.ticks = 10;
  WatchedRun run(plan);
  std::set<std::string> new_homes;
  run.world().on_log_event = [](Process&, const LogEvent&) {};
  run.world().timeline.run_until(5s, [] { return false; });
  run.world().network.should_drop = [&](const Endpoint& from, const Send& send) {
    if (from.address.starts_with("store") && std::holds_alternative<ChunkRequest>(send.message))
      new_homes.insert(from.address);
    return false;
  };
  const std::vector<Post*> stores = run.cluster().posts_of(Role::store);
  for (const std::size_t lost : {5, 8, 11, 14, 17, 20}) {
    stores.at(lost)->retired = true;
    stores.at(lost)->process.kill();
  }
  run.world().timeline.run_until(10s + kGiveUpOnStoreAfter, [] { return false; });
  EXPECT_GE(new_homes.size(), 3);
}

void start_move_save_take_over_and_roll_back(u32 machines, u32 replicas) {
  Plan plan = wide_plan(machines, 1, replicas);
  plan.run.checkpoint_every = 2s;
  LargeRun run(plan);
  const RunState& log = run.checker().state();
  const auto comes = [&](auto&& is_done) { return run.world().timeline.run_until(run.now() + kOutage, is_done); };
  ASSERT_TRUE(comes([&] { return log.saved_tick() != kNoTick && run.ticks.back().epoch > run.ticks.front().epoch; }));
  EXPECT_EQ(run.ticks.back().workers, machines / replicas);

  for (Post* coordinator : run.cluster().posts_of(Role::coordinator)) {
    if (coordinator->process.node() == run.leader_node) coordinator->process.pause(1h);
  }
  run.run_ticks(20);
  EXPECT_EQ(run.events["leading"].size(), 1);
  EXPECT_EQ(log.schedule().generation(), Generation{1});

  run.checker().worker_lost = true;
  for (const Member* replica : log.schedule().newest().shards->back().members)
    run.cluster().worker(replica->id).process.pause(1h);
  ASSERT_TRUE(comes([&] { return log.schedule().generation() == Generation{2}; }));
  const Tick published = run.checker().highest_published();
  EXPECT_TRUE(comes([&] { return run.checker().highest_published() > published; }));
}

TEST(ManyMachines, AHundredStartMoveSaveTakeOverAndRollBack) {
  for (const u32 replicas : {1, 2}) start_move_save_take_over_and_roll_back(100, replicas);
}

/// This takes minutes, so ctest leaves it to `ninja -C build test_a_thousand_machines`.
TEST(AThousandMachines, StartMoveSaveTakeOverAndRollBack) {
  for (const u32 replicas : {1, 2}) start_move_save_take_over_and_roll_back(1000, replicas);
}

/// The cost is measured at 100 and at 300 machines, and extended in a straight line to 1,000, which takes minutes to
/// simulate. `simulate --workers 1000` shows that this overstates it.
TEST(ControlPlane, HasAmpleRoomAtAThousandMachines) {
  const ControlPlaneCost small = measure_control_plane(wide_plan(100, 1, 1));
  const ControlPlaneCost large = measure_control_plane(wide_plan(300, 1, 1));
  const auto at_1000 = [](double at_100, double at_300) { return at_300 + 3.5 * std::max(at_300 - at_100, 0.0); };
  for (const auto role : {&ControlPlaneCost::leader, &ControlPlaneCost::standby, &ControlPlaneCost::gateway}) {
    EXPECT_LT(at_1000((small.*role).messages(), (large.*role).messages()), 2000);
    EXPECT_LT(at_1000((small.*role).links, (large.*role).links), 400);
  }
  EXPECT_LT(at_1000(small.etcd_requests, large.etcd_requests), 100);
  EXPECT_LT(large.store.messages(), 500);
}

/// The old machine is played by heartbeats. They go only to an aggregator that never hears
/// the replacement, so the real links' check of addresses would have nothing to compare.
TEST(KnownIssue, AReplacedMachineBehindAnotherAggregatorDisplacesNoWorker) {
  Plan plan = steady_plan(30, 1, 20);
  plan.run.most_direct_senders = plan.run.aggregator_group = 16;
  WatchedRun run(plan);
  run.run_ticks(40);
  std::map<Address, Address> aggregators;
  std::map<Address, WorkerHeartbeat> heartbeats;
  run.watch_sends([&](const Process& from, const Send& send) {
    const auto* wrapped = std::get_if<ToAggregator>(&send.message);
    const auto message = wrapped != nullptr ? unwrap(wrapped->message) : std::nullopt;
    if (!message || !std::holds_alternative<WorkerHeartbeat>(*message) || send.to == from.endpoint().address) return;
    aggregators[from.endpoint().address] = send.to;
    heartbeats[from.endpoint().address] = std::get<WorkerHeartbeat>(*message);
  });
  run.run_ticks(10);
  ASSERT_FALSE(aggregators.empty());
  const std::pair<Address, Address> replacement = *aggregators.rbegin();
  const auto other = std::ranges::find_if(aggregators, [&](const auto& one) {
    return one.second != replacement.second && one.second != replacement.first;
  });
  ASSERT_NE(other, aggregators.end());
  const Address aggregator = other->second;
  run.plan().severity = Severity::rough;
  WorkerHeartbeat old{.member = heartbeats.at(replacement.first).member};
  old.member.incarnation = Incarnation{1};
  for (; old.sequence < 40; ++old.sequence) {
    for (Post& post : run.cluster().posts()) {
      if (post.process.endpoint().address == aggregator)
        post.process.deliver(Received{replacement.first, ToAggregator{.message = wrap(old)}});
    }
    run.world().timeline.run_until(run.now() + kHeartbeatInterval, [] { return false; });
  }
  EXPECT_EQ(raw(run.checker().state().schedule().generation()), 1) << "the replacement is displaced";
}

}  // namespace
}  // namespace tickgrid::sim
