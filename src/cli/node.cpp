#include <fmt/format.h>

#include <algorithm>

#include "base/hash.hpp"
#include "cli/display.hpp"
#include "cluster/ending_file.hpp"
#include "cluster/gateway_client.hpp"
#include "cluster/machine_roles.hpp"
#include "cluster/node_machine.hpp"
#include "data/snapshot_series.hpp"
#include "os/build.hpp"
#include "os/process.hpp"
#include "os/resources.hpp"
#include "os/signals.hpp"
#include "protocol/store/files.hpp"

namespace tickgrid::cli {
namespace {

using cluster::NodeMachine;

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
  return {.stays = node.stay,
          .grace = cluster::from_seconds(node.grace_s),
          .has_store = roles.has_store(),
          .is_lasting = roles.is_lasting(),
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
        gateway_(gateways_for(node, cluster)),
        roles_(node, cluster, scenario, notify_),
        snapshots_(cluster.snapshots, roles_.coordinates(), gateways_for(node, cluster), scenario, notify_) {}

  int run() {
    while (!roles_.start()) {
      if (signals_.wait(500ms)) return 0;
    }
    NodeMachine machine(options_for(node_, roles_), std::chrono::steady_clock::now());
    NodeMachine::Step step;
    while (!std::holds_alternative<NodeMachine::Exit>(step.task)) {
      NodeMachine::Outcome outcome = std::visit([this](const auto& task) { return perform(task); }, step.task);
      const NodeMachine::Roles roles{cluster::read_ending(roles_.data().ending()), roles_.any_worker_runs(),
                                     is_draining_ && roles_.drain_store()};
      step = machine.handle(std::chrono::steady_clock::now(), std::move(outcome), roles);
      carry_out(step);
    }
    return std::get<NodeMachine::Exit>(step.task).status;
  }

 private:
  void carry_out(const NodeMachine::Step& step) {
    if (step.excuses_roles) cluster::excuse_from_asking(roles_.data().ending(), *step.excuses_roles);
    if (step.marks_run_as_begun && !std::exchange(has_marked_, true)) mark_run_as_begun();
    if (step.sees_run_go_on) snapshots_.note_that_run_goes_on();
    if (step.obeyed_stop != 0) remember_stop(step.obeyed_stop);
    std::ranges::for_each(step.notices, notify_);
    if (!step.drains_roles) return;
    is_draining_ = true;
    roles_.drain_store();
    roles_.drain_workers();
  }

  NodeMachine::Outcome perform(NodeMachine::Wait wait) {
    return NodeMachine::Waited{signals_.wait(wait.length).has_value()};
  }

  NodeMachine::Outcome perform(NodeMachine::Poll) { return NodeMachine::Polled{poll_status()}; }

  NodeMachine::Outcome perform(NodeMachine::Save) { return NodeMachine::Saved{order("/v1/save"), poll_status()}; }

  NodeMachine::Outcome perform(NodeMachine::Lift lift) {
    return NodeMachine::Lifted{order(fmt::format("/v1/resume?holder={}", lift.stop))};
  }

  NodeMachine::Outcome perform(NodeMachine::Snapshot snapshot) {
    NodeMachine::Snapshotted outcome;
    const auto waits = [&](Duration wait) { return outcome.is_signalled |= signals_.wait(wait).has_value(); };
    outcome.is_there = snapshots_.conclude({snapshot.saved_tick, snapshot.is_at_rest}, waits);
    return outcome;
  }

  NodeMachine::Outcome perform(NodeMachine::StepDown) { return NodeMachine::SteppedDown{roles_.step_down()}; }

  NodeMachine::Outcome perform(NodeMachine::Exit) const { throw Violation("an exit has no outcome"); }

  bool order(const std::string& path) { return gateway_.post(path, NodeMachine::kOrderTimeout).status == 200; }

  /// Every machine polls continually, so none asks for the list of workers, which grows with the cluster.
  std::optional<cluster::RunStatus> poll_status() {
    auto status = gateway_.brief_status(NodeMachine::kPollTimeout);
    if (!status) return status;
    if (std::exchange(gateway_build_, status->gateway_build) != status->gateway_build) warn_of_other_build();
    run_ = status->run;
    display_.show(*status);
    return status;
  }

  void mark_run_as_begun() {
    // A store that still has another run's data is left out, and the status says so.
    if (store_was_empty_) {
      for (const Path& mark : roles_.begun_marks()) cluster::refuse_mark_of_other_run(mark, run_);
    }
    for (const Path& mark : roles_.begun_marks()) cluster::write_begun_mark(mark, run_, notify_);
  }

  /// This machine's roles are refused in that case, but only their own logs say so, and the run's status may look well.
  void warn_of_other_build() {
    if (gateway_build_ == os::build_id()) return;
    notify_(
        fmt::format("this machine runs build {}, and the gateway at {} runs build {}; different builds "
                    "refuse each other, so install the same program on every machine",
                    os::build_id(), gateway_.url(), gateway_build_));
  }

  void remember_stop(u64 stop) try {
    os::replace_file(roles_.data().obeyed_stop(), std::to_string(stop), os::Durability::transient);
  } catch (const UserError& error) {
    notify_(error.what());
  }

  const cluster::NodeArguments& node_;
  os::StopSignals signals_;
  Display display_{Display::Style::lines, 60s};
  const supervisor::Notify notify_ = [this](const std::string& text) { display_.notify(text); };
  cluster::GatewayClient gateway_;
  cluster::MachineRoles roles_;
  data::SnapshotSeries snapshots_;
  const bool store_was_empty_ = !os::read_file(roles_.data().store() / protocol::kWitnessFile);
  /// These two are from the last status.
  std::string gateway_build_;
  std::string run_;
  bool has_marked_ = false;
  bool is_draining_ = false;
};

}  // namespace

int run(const cluster::NodeArguments& node, scenario::Models models) {
  os::raise_descriptor_limit();
  const cluster::ClusterFile cluster = cluster::ClusterFile::load(node.cluster);
  const Scenario scenario = scenario::load_scenario(scenario::scenario_copy_in(cluster.folder), models);
  cluster::ticks_to_run(scenario, cluster.run.ticks);
  const int exit_status = Node(node, cluster, scenario).run();
  const bool is_retracted = data::retract_final_if_behind(cluster.snapshots.folder, node.data, notify_at_exit);
  return is_retracted ? std::max(exit_status, 1) : exit_status;
}

}  // namespace tickgrid::cli
