#include <fmt/format.h>

#include <algorithm>

#include "base/hash.hpp"
#include "cli/display.hpp"
#include "cluster/client/gateway_client.hpp"
#include "cluster/farewell.hpp"
#include "cluster/folders/ending_file.hpp"
#include "cluster/machine_roles.hpp"
#include "cluster/node_machine.hpp"
#include "data/amendments/final_link.hpp"
#include "data/snapshots/snapshot_series.hpp"
#include "os/build.hpp"
#include "os/process.hpp"
#include "os/resources.hpp"
#include "os/signals.hpp"
#include "protocol/store/files.hpp"

namespace tickgrid::cli {
namespace {

using cluster::NodeMachine;

constexpr int kTriesToDepart = 3;
constexpr Duration kLastPollTimeout = 3s;

/// Every machine polls the run's status, so each starts with a gateway that its name picks.
std::vector<net::HttpServer> gateways_for(const cluster::NodeArguments& node, const cluster::ClusterFile& cluster) {
  std::vector<net::HttpServer> gateways =
      cluster.gateway_servers(cluster::CredentialsFolder{cluster.credentials()}.operator_token());
  std::ranges::rotate(gateways,
                      gateways.begin() + std::ptrdiff_t(hash_text(node.name + os::host_name()) % gateways.size()));
  return gateways;
}

NodeMachine::Options options_for(const cluster::NodeArguments& node, const cluster::MachineRoles& roles) {
  const Path stop_file = roles.data().obeyed_stop();
  std::error_code absent;
  const auto written = std::filesystem::last_write_time(stop_file, absent);
  return {.stays = node.stay || node.never_exit,
          .outlasts_stops = node.never_exit,
          .grace = cluster::from_seconds(node.grace_s),
          .has_store = roles.has_store(),
          .is_lasting = roles.is_lasting(),
          .coordinates = roles.coordinates(),
          .polls_gateways = roles.may_poll_gateways(),
          .remembers_run = !cluster::refusal_to_begin(roles.begun_marks()).empty(),
          .obeyed_stop = std::strtoull(os::read_file(stop_file).value_or("").c_str(), nullptr, 10),
          .obeyed_ago = absent ? Duration::max() : std::chrono::file_clock::now() - written};
}

/// Runs one machine's roles, and does what its NodeMachine decides.
class Node {
 public:
  Node(const cluster::NodeArguments& node, const cluster::ClusterFile& cluster, const Scenario& scenario)
      : node_(node),
        cluster_(cluster),
        last_tick_(cluster::ticks_to_run(scenario, cluster.run.ticks) - 1),
        gateway_(gateways_for(node, cluster)),
        roles_(node, cluster, scenario, notify_),
        snapshots_(cluster.snapshots, roles_.coordinates(), gateways_for(node, cluster), scenario, notify_) {}

  /// Returns the exit status, or nothing if the machine must join again.
  std::optional<int> run() {
    data::note_snapshots_folder(roles_.data().path, cluster_.snapshots.folder, run_name(), last_tick_);
    while (!roles_.start()) {
      if (signals_.wait(500ms)) return 0;
    }
    NodeMachine machine(options_for(node_, roles_), std::chrono::steady_clock::now());
    NodeMachine::Step step;
    while (!std::holds_alternative<NodeMachine::Exit>(step.task)) {
      if (!is_leaving_ && roles_.has_moved()) {
        notify_("this machine has a new address, so its roles are started again");
        return std::nullopt;
      }
      NodeMachine::Outcome outcome = std::visit([this](const auto& task) { return perform(task); }, step.task);
      const NodeMachine::Roles roles{.ending = cluster::read_ending(roles_.data().ending()),
                                     .any_worker_runs = roles_.any_worker_runs(),
                                     .store_has_left = is_draining_ && roles_.drain_store(),
                                     .hear_coordinator = cluster::does_coordinator_answer(roles_.data().ending()),
                                     .are_asking = cluster::do_roles_ask(roles_.data().ending()),
                                     .farewell = is_led_ ? protocol::Ending{} : farewell_.read()};
      step = machine.handle(std::chrono::steady_clock::now(), std::move(outcome), roles);
      carry_out(step);
    }
    return std::get<NodeMachine::Exit>(step.task).status;
  }

 private:
  /// Empty if this machine has never heard it.
  std::string run_name() const {
    std::string run = status_.run.empty() ? data::run_witnessed_in(roles_.data().store()) : status_.run;
    for (const Path& mark : roles_.begun_marks()) {
      if (run.empty()) run = cluster::run_in_begun_mark(mark);
    }
    return run;
  }

  /// While this machine was suspended, the next run may have been given a folder of the same name.
  bool is_cluster_folder_of_own_run() const {
    const std::string run = cluster::run_in_begun_mark(cluster::begun_mark_in(roles_.data().path));
    return !run.empty() && run == cluster::run_in_begun_mark(cluster::begun_mark_in(cluster_.folder));
  }

  void carry_out(const NodeMachine::Step& step) {
    if (step.excuses_roles) cluster::excuse_from_asking(roles_.data().ending(), *step.excuses_roles);
    if (step.marks_run_as_begun && !std::exchange(has_marked_, true)) mark_run_as_begun();
    if (step.sees_run_go_on) snapshots_.note_that_run_goes_on(status_);
    if (step.obeyed_stop != 0) remember_stop(step.obeyed_stop);
    if (step.farewell && is_cluster_folder_of_own_run()) farewell_.write(*step.farewell);
    std::ranges::for_each(step.notices, notify_);
    if (!step.drains_roles) return;
    is_draining_ = true;
    cluster::watch_questions(roles_.data().ending());
    roles_.drain_store();
    roles_.drain_workers();
  }

  bool is_signalled(Duration wait) {
    const bool has_come = signals_.wait_for_interrupt(wait).has_value();
    is_leaving_ |= has_come;
    return has_come;
  }

  NodeMachine::Outcome perform(NodeMachine::Wait wait) { return NodeMachine::Waited{is_signalled(wait.length)}; }

  NodeMachine::Outcome perform(NodeMachine::Poll) { return NodeMachine::Polled{poll_status()}; }

  NodeMachine::Outcome perform(NodeMachine::Depart depart) {
    const std::string path = fmt::format("/v1/stop?departs={}", depart.stop);
    // A gateway holds an order for as long as nobody leads, so each try is short.
    for (int tries = 0; tries < kTriesToDepart; ++tries) {
      const std::optional<cluster::RunStatus> status = gateway_.brief_status(kLastPollTimeout);
      if (!status || !status->leader) break;
      const auto answer = gateway_.post(path, NodeMachine::kPollTimeout).status;
      if (answer == 200 || answer == 409) return NodeMachine::Departed{answer == 409, answer == 200};
    }
    return NodeMachine::Departed{};
  }

  NodeMachine::Outcome perform(NodeMachine::Lift lift) {
    return NodeMachine::Lifted{order(fmt::format("/v1/resume?holder={}", lift.stop))};
  }

  NodeMachine::Outcome perform(NodeMachine::Snapshot snapshot) {
    const protocol::Ending awaited = cluster::read_ending(roles_.data().ending());
    const auto is_undone = [&] {
      return is_end_undone(snapshot.saved_tick, awaited.is_over() ? awaited.stop : status_.stop_id);
    };
    const std::optional<bool> is_there = snapshots_.conclude({snapshot.saved_tick, snapshot.patience, run_name()},
                                                             std::bind_front(&Node::is_signalled, this), is_undone);
    return NodeMachine::Snapshotted{.is_there = is_there.value_or(false), .is_signalled = !is_there};
  }

  NodeMachine::Outcome perform(NodeMachine::StepDown) {
    return NodeMachine::SteppedDown{roles_.step_down(), roles_.is_etcd_silent()};
  }

  NodeMachine::Outcome perform(NodeMachine::Exit) const { throw Violation("an exit has no outcome"); }

  /// The final snapshot of such an end is gone, or will never come.
  bool is_end_undone(Tick saved_tick, u64 stop) {
    const protocol::Ending now = cluster::read_ending(roles_.data().ending());
    const bool is_lifted = now.kind == protocol::Ending::Kind::goes_on && stop != 0 && now.stop == stop;
    return !roles_.coordinates() && (is_lifted || now.saved_tick > saved_tick);
  }

  bool order(const std::string& path) { return gateway_.post(path, NodeMachine::kOrderTimeout).status == 200; }

  /// Every machine polls continually, so none asks for the list of workers, which grows with the cluster.
  std::optional<cluster::RunStatus> poll_status() {
    auto status = gateway_.brief_status(NodeMachine::kPollTimeout);
    is_led_ = status && status->leader;
    if (!status) return status;
    if (std::exchange(status_, *status).gateway_build != status->gateway_build) warn_of_other_build();
    display_.show(*status);
    return status;
  }

  void mark_run_as_begun() {
    // A store that still has another run's data is left out, and the status says so.
    if (store_was_empty_) {
      for (const Path& mark : roles_.begun_marks()) cluster::refuse_mark_of_other_run(mark, status_.run);
    }
    for (const Path& mark : roles_.begun_marks()) cluster::write_begun_mark(mark, status_.run, notify_);
    if (const Path& shared = cluster_.snapshots.folder; roles_.coordinates() && !shared.empty())
      cluster::write_begun_mark(cluster::begun_mark_beside_snapshots(shared, cluster_.name), status_.run, notify_);
  }

  /// This machine's roles are refused in that case, but only their own logs say so, and the run's status may look well.
  void warn_of_other_build() {
    if (status_.gateway_build == os::build_id()) return;
    notify_(
        fmt::format("this machine runs build {}, and the gateway at {} runs build {}; different builds "
                    "refuse each other, so install the same program on every machine",
                    os::build_id(), gateway_.url(), status_.gateway_build));
  }

  void remember_stop(u64 stop) try {
    os::replace_file(roles_.data().obeyed_stop(), std::to_string(stop), os::Durability::transient);
  } catch (const UserError& error) {
    notify_(error.what());
  }

  const cluster::NodeArguments& node_;
  const cluster::ClusterFile& cluster_;
  const Tick last_tick_;
  os::StopSignals signals_;
  Display display_{Display::Style::lines, 60s};
  const supervisor::Notify notify_ = [this](const std::string& text) { display_.notify(text); };
  cluster::GatewayClient gateway_;
  cluster::MachineRoles roles_;
  data::SnapshotSeries snapshots_;
  const cluster::Farewell farewell_{cluster_.folder, last_tick_};
  const bool store_was_empty_ = !os::read_file(roles_.data().store() / protocol::kWitnessFile);
  /// The last that a gateway has given.
  cluster::RunStatus status_;
  bool is_led_ = false;
  bool has_marked_ = false;
  bool is_draining_ = false;
  bool is_leaving_ = false;
};

}  // namespace

int run(const cluster::NodeArguments& node, scenario::Models models) {
  os::raise_descriptor_limit();
  const cluster::ClusterFile cluster = cluster::ClusterFile::load(node.cluster);
  const Scenario scenario = scenario::load_scenario(scenario::scenario_copy_in(cluster.folder), models);
  cluster::ticks_to_run(scenario, cluster.run.ticks);
  std::optional<int> exit_status;
  while (!exit_status) exit_status = Node(node, cluster, scenario).run();
  const bool is_retracted = data::retract_final_if_behind(cluster.snapshots.folder, node.data, notify_at_exit);
  return is_retracted ? NodeMachine::kEndedBadly : *exit_status;
}

}  // namespace tickgrid::cli
