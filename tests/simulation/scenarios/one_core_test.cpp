// Whole simulated clusters of one-core machines, which pay for every packet and every handshake. All times are
// simulated.
#include <gmock/gmock.h>

#include "protocol/timing/links.hpp"
#include "scenarios/watched_run.hpp"

namespace tickgrid::sim {
namespace {

/// Real workers on 300 such machines have about as many neighbours. Their number matters more than the cluster's size.
constexpr u32 kMachines = 200;
constexpr u32 kNeighbours = 120;
constexpr double kPeriodMs = 100;
constexpr double kLateGapMs = 2 * kPeriodMs;
constexpr Duration kStall = 250ms;

Process& any_worker(WatchedRun& run) {
  const std::vector<Post*> workers = run.cluster().posts_of(Role::worker);
  return run.world().random.pick_from(workers)->process;
}

/// As when a hypervisor does not run it: its kernel acknowledges nothing, and its core does nothing.
void freeze(WatchedRun& run, NodeId node, Duration length) {
  run.world().network.stall_node(node, length);
  run.world().network.core_of(node)->reserve(length);
}

/// Each stall comes at some point of a tick. It may cost its own length, but the lag must be made up before the next.
void expect_pace_despite(const std::function<void(WatchedRun&)>& stall) {
  WatchedRun run(one_core_plan(kMachines, kNeighbours));
  run.run_ticks(15);
  for (int round = 0; round < 4; ++round) {
    SCOPED_TRACE(fmt::format("from tick {}", run.ticks.size()));
    run.world().timeline.after(round * 25ms, [&] { stall(run); });
    EXPECT_LT(run.run_ticks(4), in_ms(kStall) + kLateGapMs);
    EXPECT_LT(run.run_ticks(12), kLateGapMs);
    EXPECT_LT(in_ms(run.ticks.back().lag), kPeriodMs);
  }
}

TEST(OneCoreMachines, KeepThePaceWhileSingleWorkersAreLate) {
  expect_pace_despite([](WatchedRun& run) { any_worker(run).pause(kStall); });
}

TEST(OneCoreMachines, KeepThePaceWhileSingleMachinesFreeze) {
  expect_pace_despite([](WatchedRun& run) { freeze(run, any_worker(run).node(), kStall); });
}

TEST(OneCoreMachines, HideStallsOfSinglePaths) {
  WatchedRun run(one_core_plan(kMachines, kNeighbours));
  std::map<Address, NodeId> nodes;
  std::vector<std::pair<NodeId, Address>> paths_in_use;
  run.watch_sends([&](const Process& sender, const Send& send) {
    const auto* frame = std::get_if<Frame>(&send.message);
    if (frame != nullptr && frame->last) paths_in_use.emplace_back(sender.node(), send.to);
  });
  run.run_ticks(15);
  for (Post* worker : run.cluster().posts_of(Role::worker))
    nodes[worker->process.endpoint().address] = worker->process.node();

  for (int round = 0; round < 20; ++round) {
    paths_in_use.clear();
    EXPECT_LT(run.run_ticks(3), kLateGapMs) << "before tick " << run.ticks.size();
    const auto& [from, to] = run.world().random.pick_from(paths_in_use);
    run.world().network.stall_path(from, nodes.at(to), kStall);
  }
  EXPECT_LT(run.run_ticks(5), kLateGapMs);
  EXPECT_LT(in_ms(run.ticks.back().lag), kPeriodMs);
}

struct Intake {
  /// Messages on the tick lane, beyond one of each frame, the receipts, and `passed_on`.
  i64 extra = 0;
  i64 neighbours = 0;
  /// The part of `extra` that is greetings and acknowledgements.
  i64 upkeep = 0;
  Duration took{};
  /// The parcels that it gets as a hub, without their copies; and the mean of all workers, with the copies.
  i64 passed_on = 0;
  double mean_passed_on = 0;
  /// The part of `extra` with which the leader tries its link.
  i64 probes = 0;
};

bool is_to_pass_on(const Parcel* parcel, const Address& receiver) {
  return parcel != nullptr && parcel->lane == Lane::tick && parcel->kind == Parcel::Kind::piece &&
         parcel->to != receiver;
}

/// What one worker gets in so many ticks, at whose start its machine may be frozen.
Intake intake_of_a_worker(const Plan& plan, bool is_frozen, std::size_t ticks = 10) {
  WatchedRun run(plan);
  run.run_ticks(15);
  Process& victim = any_worker(run);
  const u64& received = victim.endpoint().received[raw(Lane::tick)].messages;
  const u64 received_before = received;
  std::set<std::tuple<WorkerId, Tick, u32>> frames;
  std::set<WorkerId> neighbours;
  u64 receipts = 0;
  i64 probes = 0;
  run.world().on_event = [&, others = run.world().on_event](Process& process, const Event& event) {
    others(process, event);
    const auto* arrival = std::get_if<Received>(&event);
    if (&process != &victim || arrival == nullptr) return;
    if (std::holds_alternative<Receipt>(arrival->message)) ++receipts;
    if (std::holds_alternative<Probe>(arrival->message)) ++probes;
    if (const auto* frame = std::get_if<Frame>(&arrival->message)) {
      neighbours.insert(frame->sender);
      frames.emplace(frame->sender, frame->tick, frame->sequence);
    }
  };
  i64 upkeep = 0;
  std::set<std::tuple<Address, Address, u64, u64>> passed_on;
  double all_passed_on = 0;
  Network& network = run.world().network;
  network.on_queued = [&, others = network.on_queued](const Endpoint& from, const Send& send, Network::Place place) {
    others(from, send, place);
    if (is_to_pass_on(std::get_if<Parcel>(&send.message), send.to)) ++all_passed_on;
  };
  victim.endpoint().deliver = [&, deliver = victim.endpoint().deliver](Event event) {
    const auto* arrival = std::get_if<Received>(&event);
    const auto* greeting = arrival != nullptr ? std::get_if<Greeting>(&arrival->message) : nullptr;
    const auto* parcel = arrival != nullptr ? std::get_if<Parcel>(&arrival->message) : nullptr;
    if (greeting != nullptr && greeting->lane == Lane::tick) ++upkeep;
    if (parcel != nullptr && parcel->lane == Lane::tick && parcel->kind == Parcel::Kind::acks_only) ++upkeep;
    if (is_to_pass_on(parcel, victim.endpoint().address))
      passed_on.emplace(parcel->from, parcel->to, parcel->flow, parcel->number);
    deliver(std::move(event));
  };
  if (is_frozen) freeze(run, victim.node(), 4 * kStall);
  const Duration began = run.now();
  run.run_ticks(ticks);
  return {i64(received - received_before) - i64(frames.size() + receipts + passed_on.size()),
          std::ssize(neighbours),
          upkeep,
          run.now() - began,
          std::ssize(passed_on),
          all_passed_on / plan.workers,
          probes};
}

/// The checker excuses a copy of a frame if its link has stalled, and all the links to a frozen machine have.
TEST(OneCoreMachines, AFrozenMachineReceivesLittleThatItDoesNotNeed) {
  Plan plan = one_core_plan(kMachines / 2, kNeighbours);
  plan.forwarding.seats.most_fully_linked = kMachines;
  const Intake frozen = intake_of_a_worker(plan, true);
  fmt::print("{} extra messages, {} of them probes; {} neighbours\n", frozen.extra, frozen.probes, frozen.neighbours);
  EXPECT_LT(frozen.extra - frozen.probes, frozen.neighbours / 4);
  // A run that rebuilds has gone on without it, and it needs these to be taken back.
  EXPECT_LE(frozen.probes, with_recovery_asked_for(plan).run.recovery == RecoveryMode::rebuild ? 3 : 0);
}

/// Routers greet each other and acknowledge parcels whether or not it is frozen, so those are counted apart.
/// Which workers are hubs is chance, so the victim is charged the mean of all.
TEST(OneCoreMachines, AFrozenMachineReceivesLittleFromRouters) {
  // The test above has 45 neighbours in the same fire, and so allows as many. Groups of seats leave only 20.
  constexpr i64 kMostNeedless = 45 / 4;
  const Intake frozen = intake_of_a_worker(one_core_plan(kMachines / 2, kNeighbours), true);
  const Intake usual = intake_of_a_worker(one_core_plan(kMachines / 2, kNeighbours), false, frozen.took / kUsualPeriod);
  EXPECT_LT(double(frozen.extra - frozen.upkeep) + frozen.mean_passed_on, kMostNeedless);
  EXPECT_LE(frozen.upkeep, 2 * frozen.neighbours);
  EXPECT_LT(frozen.extra - usual.extra, frozen.neighbours / 4);
  EXPECT_LT(frozen.extra + frozen.passed_on - usual.extra - usual.passed_on, frozen.neighbours / 4);
  EXPECT_LE(double(usual.extra) + usual.mean_passed_on, 2 * frozen.neighbours)
      << "a greeting and its answer on each link";
}

/// Fails the test if a frame has to wait for its link to come up. Only the first tick's may, since the pace starts
/// later.
class WarmLinks : public testing::Test {
 protected:
  WatchedRun& start(const Plan& plan) {
    run_.emplace(plan).run_ticks(1);
    run_->world().network.on_wait_for_dial = [this](const Endpoint& from, const Send& send) {
      if (const auto* frame = std::get_if<Frame>(&send.message); frame != nullptr && frame->last && frame->tick > 0)
        waited_.push_back(fmt::format("{} to {} in tick {}", from.address, send.to, frame->tick));
      const auto* parcel = std::get_if<Parcel>(&send.message);
      if (parcel != nullptr && parcel->kind == Parcel::Kind::piece && parcel->lane == Lane::tick)
        waited_.push_back(fmt::format("{} to {}, for {}", from.address, send.to, parcel->to));
    };
    run_->watch_sends([this](const Process& sender, const Send& send) {
      if (std::holds_alternative<Frame>(send.message)) pairs_.emplace(sender.node(), send.to);
    });
    run_->run_ticks(2);
    first_pairs_ = pairs_.size();
    return *run_;
  }

  void TearDown() override {
    EXPECT_GT(pairs_.size(), first_pairs_) << "nobody had a new neighbour";
    EXPECT_THAT(waited_, testing::IsEmpty()) << waited_.size() << " markers waited";
  }

 private:
  std::optional<WatchedRun> run_;
  std::vector<std::string> waited_;
  std::set<std::pair<NodeId, Address>> pairs_;
  std::size_t first_pairs_ = 0;
};

/// It runs for long enough that links to former neighbours are closed as idle, and are then needed again.
TEST_F(WarmLinks, NoFrameWaitsForADialWhenMovesMakeNewNeighbours) {
  Plan plan = one_core_plan(48, 16);
  plan.run.repartition_every = 7s;
  start(plan).run_ticks(1000);
}

TEST_F(WarmLinks, NoFrameWaitsForADialWhenASpareJoins) {
  constexpr u32 kWorkers = 120;
  WatchedRun& run = start(one_core_plan(kWorkers, kNeighbours));
  for (const u32 spares : {1, 8}) {
    const std::size_t workers = run.ticks.back().workers + spares;
    for (u32 spare = 0; spare < spares; ++spare) run.cluster().add_worker(true);
    EXPECT_LT(run.run_ticks(40), kLateGapMs);
    EXPECT_EQ(run.ticks.back().workers, workers);
  }
}

}  // namespace
}  // namespace tickgrid::sim
