#include <fmt/format.h>

#include <algorithm>

#include "base/hash.hpp"
#include "cli/display.hpp"
#include "cli/gateway_client.hpp"
#include "cli/machine_roles.hpp"
#include "runtime/process.hpp"
#include "runtime/process/build.hpp"
#include "runtime/process/resources.hpp"
#include "runtime/process/signals.hpp"

namespace tickgrid::cli {
namespace {

constexpr Duration kPollEvery = 2s;
constexpr Duration kStatusTimeout = 1s;
/// Once the run is over, a machine's roles stay until the other machines have had the chance to learn of it.
constexpr Duration kLinger = 2 * kPollEvery + kStatusTimeout;
/// When a scheduler stops every machine, their signals come within about this time of each other.
constexpr Duration kSignalSpread = 2s;

/// Every machine polls the run's status, so each starts with a gateway that its name picks.
std::vector<runtime::HttpServer> gateways_for(const NodeArguments& node, const ClusterFile& cluster) {
  std::vector<runtime::HttpServer> gateways =
      cluster.gateway_servers(CredentialsFolder{cluster.credentials()}.operator_token());
  std::ranges::rotate(gateways,
                      gateways.begin() + std::ptrdiff_t(hash_text(node.name + runtime::host_name()) % gateways.size()));
  return gateways;
}

/// Runs one machine's roles, and watches the run through its gateways until there is a reason to end them.
class Node {
 public:
  Node(const NodeArguments& node, const ClusterFile& cluster, const Scenario& scenario)
      : node_(node),
        gateway_(gateways_for(node, cluster)),
        roles_(node, cluster, scenario, [this](const std::string& text) { display_.notify(text); }) {}

  int run() {
    while (!roles_.start()) {
      if (signals_.wait(500ms)) return 0;
    }
    while (!signals_.wait(kPollEvery)) {
      if (!poll_status()) continue;
      if (status_.stopped() || (status_.finished() && !node_.stay)) return linger();
    }
    return leave();
  }

 private:
  /// Every machine polls continually, so none asks for the list of workers, which grows with the cluster.
  bool poll_status() {
    auto brief = gateway_.brief_status(kStatusTimeout);
    if (!brief) return false;
    if (brief->gateway_build != status_.gateway_build) warn_of_other_build(brief->gateway_build);
    status_ = std::move(*brief);
    display_.show(status_);
    return true;
  }

  /// This machine's roles are refused in that case, but only their own logs say so, and the run's status may look well.
  void warn_of_other_build(const std::string& gateway_build) {
    if (gateway_build == runtime::build_id()) return;
    display_.notify(
        fmt::format("this machine runs build {}, and the gateway at {} runs build {}; different builds "
                    "refuse each other, so install the same program on every machine",
                    runtime::build_id(), gateway_.url(), gateway_build));
  }

  int linger() {
    display_.notify(fmt::format("the run is saved through tick {}; this machine stops", status_.saved_tick));
    signals_.wait(kLinger);
    return 0;
  }

  /// Drains this machine's workers. If every worker of the run turns out to be leaving, there is nowhere to drain to,
  /// and the run is saved instead. A second signal ends the wait.
  int leave() {
    if (status_.finished()) return 0;
    display_.notify("draining this machine's workers");
    roles_.drain_workers();
    const Instant began = std::chrono::steady_clock::now();
    const auto waited = [&] { return std::chrono::steady_clock::now() - began; };
    const Duration grace = from_seconds(node_.grace_s);
    Duration last_answer{};
    while (waited() < grace && waited() < last_answer + 2 * kLinger && !signals_.wait(500ms)) {
      const bool answered = poll_status();
      if (answered) last_answer = waited();
      if (status_.finished() || status_.stopped()) return linger();
      if (answered && all_are_leaving()) {
        if (gateway_.post("/v1/save", grace - waited()).status == 200 && poll_status()) return linger();
      } else if (!roles_.any_worker_runs() && waited() > kSignalSpread) {
        display_.notify("drained; this machine stops");
        return 0;
      }
    }
    display_.notify("this machine stops without having drained; the run will go back to its saved tick");
    return 1;
  }

  bool all_are_leaving() const { return status_.worker_count > 0 && status_.leaving_count == status_.worker_count; }

  const NodeArguments& node_;
  runtime::StopSignals signals_;
  Display display_{Display::Style::lines, 60s};
  GatewayClient gateway_;
  MachineRoles roles_;
  RunStatus status_;
};

}  // namespace

int run(const NodeArguments& node, Models models) {
  runtime::raise_descriptor_limit();
  const ClusterFile cluster = ClusterFile::load(node.cluster);
  const Scenario scenario = load_scenario(scenario_copy_in(cluster.folder), models);
  ticks_to_run(scenario, cluster.run.ticks);
  return Node(node, cluster, scenario).run();
}

}  // namespace tickgrid::cli
