// Every machine of a simulated cluster runs the NodeMachine of a real `node`, which ends that machine's roles.
#include <gmock/gmock.h>

#include "cluster/node_machine.hpp"
#include "http/views.hpp"
#include "scenarios/watched_run.hpp"

namespace tickgrid::sim {
namespace {

using cluster::NodeMachine;

/// Does for a NodeMachine what src/cli/node.cpp does. etcd belongs to no machine here, so none has to step down.
class SimulatedNode {
 public:
  SimulatedNode(Simulation& run, NodeId id, std::vector<Post*> posts, bool polls_gateways)
      : run_(run),
        posts_(std::move(posts)),
        machine_({.grace = 60s, .polls_gateways = polls_gateways}, Instant(timeline_.now())),
        endpoint_(run.world().network.open(fmt::format("supervisor{}", id), id, [this](Event event) { hear(event); })) {
    for (Post* post : posts_) {
      post->process.on_end = [post, supervise = post->process.on_end](bool is_drained) {
        post->retired |= is_drained;
        supervise(is_drained);
      };
    }
    ask_for_ending();
    timeline_.after(run.world().random.between(0s, NodeMachine::kPollEvery), [this] { carry_out({}); });
  }

  void signal() { is_signalled_ = true; }
  void order(Command::Action action) {
    order_ = run_.world().random.next();
    send_to_leader(Command{order_, std::move(action), run_.checker().state().position().index});
  }

  std::optional<int> exit_status;
  std::optional<Tick> final_tick;
  std::string said;

 private:
  static constexpr Duration kGlance = 10ms;

  void send_to_leader(const Message& message) {
    for (const Post* post : run_.cluster().posts_of(Role::coordinator))
      run_.world().network.send(endpoint_, {post->process.name(), Lane::control, message});
  }

  void ask_for_ending() {
    if (exit_status) return;
    send_to_leader(AskEnding{});
    timeline_.after(kAskForEndingEvery, [this] { ask_for_ending(); });
  }

  void hear(const Event& event) {
    const auto* received = std::get_if<Received>(&event);
    if (received == nullptr) return;
    if (const auto* ending = std::get_if<Ending>(&received->message);
        ending != nullptr && ending->term >= ending_.term &&
        (ending->kind != Ending::Kind::undecided || !ending_.is_over())) {
      const u64 stop = ending->kind == Ending::Kind::goes_on ? ending_.stop : ending->stop;
      ending_ = *ending;
      ending_.stop = stop;
    }
  }

  bool has(Role role) const {
    return std::ranges::any_of(posts_, [&](const Post* post) { return post->role == role && !post->retired; });
  }

  std::optional<cluster::RunStatus> poll() const {
    for (const Post* post : run_.cluster().posts_of(Role::gateway)) {
      if (post->gateway) return cluster::RunStatus::parse(http::status_json(post->gateway->overview(), false, {}));
    }
    return std::nullopt;
  }

  void carry_out(const NodeMachine::Step& step) {
    for (const std::string& notice : step.notices)
      said += fmt::format("{:.0f} ms: {}\n", in_ms(timeline_.now()), notice);
    for (Post* post : posts_) {
      if (!step.drains_roles || Cluster::is_central(post->process.node())) continue;
      post->leaving = true;
      post->process.deliver(Terminate{.for_good = post->role == Role::store});
    }
    work_on(step.task, timeline_.now());
  }

  void work_on(const NodeMachine::Task& task, Duration began) {
    timeline_.after(kGlance, [=, this] {
      if (const auto* exit = std::get_if<NodeMachine::Exit>(&task)) return switch_off(exit->status);
      const std::optional<NodeMachine::Outcome> outcome = outcome_of(task, timeline_.now() - began);
      if (!outcome) return work_on(task, began);
      carry_out(machine_.handle(Instant(timeline_.now()), *outcome, {ending_, has(Role::worker), !has(Role::store)}));
    });
  }

  std::optional<NodeMachine::Outcome> outcome_of(const NodeMachine::Task& task, Duration spent) {
    if (const auto* wait = std::get_if<NodeMachine::Wait>(&task)) {
      if (spent < wait->length && !is_signalled_) return std::nullopt;
      return NodeMachine::Waited{std::exchange(is_signalled_, false)};
    }
    if (std::holds_alternative<NodeMachine::Poll>(task)) return NodeMachine::Polled{poll()};
    if (const auto* snapshot = std::get_if<NodeMachine::Snapshot>(&task)) {
      final_tick = snapshot->saved_tick;
      return NodeMachine::Snapshotted{};
    }
    if (std::holds_alternative<NodeMachine::Depart>(task)) return NodeMachine::Departed{};
    ensure(std::holds_alternative<NodeMachine::StepDown>(task), "a node lifts a stop that it has never obeyed");
    return NodeMachine::SteppedDown{};
  }

  void switch_off(int status) {
    exit_status = status;
    for (Post* post : posts_) {
      post->retired = true;
      post->process.kill();
    }
  }

  Simulation& run_;
  Timeline& timeline_ = run_.world().timeline;
  std::vector<Post*> posts_;
  NodeMachine machine_;
  std::shared_ptr<Endpoint> endpoint_;
  Ending ending_;
  bool is_signalled_ = false;
  u64 order_ = 0;
};

/// The seed decides how many machines there are, which of them poll the gateway, and all timing.
class Nodes : public testing::TestWithParam<u64> {
 protected:
  static Plan plan() {
    Plan plan = wide_plan(4 + GetParam() % 4, 1, 1);
    plan.severity = Severity::rough;
    plan.clients = false;
    plan.run.ticks = 1'000'000;
    plan.run.checkpoint_every = 30s;
    return plan;
  }

  Nodes() {
    run.checker().ticks_may_be_late = true;
    ensure(within(60s, [&] { return published() > 5; }), "the run has not begun");
    std::vector<std::vector<Post*>> posts(run.plan().workers);
    for (Post& post : run.cluster().posts()) posts.at(post.id).push_back(&post);
    for (NodeId id = 0; id < posts.size(); ++id) nodes.emplace_back(run, id, posts[id], id < 2 || random.one_in(2));
    within(random.between(3s, 6s), [] { return false; });
  }

  const RunMetadata& log() { return run.checker().state().metadata(); }
  Tick published() { return log().highest_recorded; }
  bool within(Duration limit, const std::function<bool()>& holds) {
    return timeline.run_until(timeline.now() + limit, holds);
  }

  void signal_all() {
    for (SimulatedNode& node : nodes) timeline.after(random.between(0ms, 1500ms), [&node] { node.signal(); });
  }

  void expect_clean_end(Tick saved_tick) {
    within(40s,
           [&] { return std::ranges::all_of(nodes, [](const auto& node) { return node.exit_status.has_value(); }); });
    for (const SimulatedNode& node : nodes) EXPECT_EQ(node.exit_status, 0) << node.said;
    EXPECT_GE(log().witnessed.saved_tick, saved_tick);
    for (const SimulatedNode& node : nodes) EXPECT_EQ(node.final_tick, published()) << node.said;
  }

  Simulation run{plan(), GetParam() + 1000 * seed_asked_for(), detail_asked_for()};
  Random& random = run.world().random;
  Timeline& timeline = run.world().timeline;
  std::deque<SimulatedNode> nodes;
};

TEST_P(Nodes, SaveAndExitWhenAllAreSignalled) {
  signal_all();
  expect_clean_end(published());
}

TEST_P(Nodes, SaveAndExitThoughTheCoordinatorsCrashMeanwhile) {
  signal_all();
  for (Post* post : run.cluster().posts_of(Role::coordinator))
    timeline.after(random.between(0s, 3s), [post] { post->process.kill(); });
  expect_clean_end(published());
}

TEST_P(Nodes, SaveAndExitWhenTheRunIsStopped) {
  nodes.front().order(Intent::stop);
  expect_clean_end(published());
  EXPECT_EQ(log().witnessed.saved_tick, published());
}

TEST_P(Nodes, GoOnIfAStopIsLiftedWhileTheyLinger) {
  nodes.front().order(Intent::stop);
  ASSERT_TRUE(within(20s, [&] { return std::ranges::any_of(nodes, [](auto& node) { return !node.said.empty(); }); }));
  const Tick stopped_at = published();
  nodes.front().order(Intent::run);
  within(20s, [] { return false; });
  for (const SimulatedNode& node : nodes) EXPECT_EQ(node.exit_status, std::nullopt) << node.said;
  EXPECT_GT(published(), stopped_at + 100);
}

TEST_P(Nodes, LetOneLeaveWithoutARollback) {
  const Generation generation = run.checker().state().schedule().generation();
  SimulatedNode& leaver = nodes[random.between<std::size_t>(1, nodes.size() - 1)];
  leaver.signal();
  within(30s, [&] { return leaver.exit_status.has_value(); });
  EXPECT_EQ(leaver.exit_status, 0) << leaver.said;
  EXPECT_TRUE(within(10s, [&, left_at = published()] { return published() > left_at + 50; }));
  EXPECT_EQ(run.checker().state().schedule().generation(), generation);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Nodes, testing::Range<u64>(0, 12));

}  // namespace
}  // namespace tickgrid::sim
