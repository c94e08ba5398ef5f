#include <fmt/format.h>

#include <algorithm>

#include "cli/display.hpp"
#include "cli/machine_roles.hpp"
#include "io/process.hpp"
#include "io/process/signals.hpp"

namespace tickgrid {
namespace {

constexpr Duration kPollEvery = 2s;
constexpr Duration kStatusPatience = 1s;
/// Once the run is over, a machine's roles stay until the other machines have had the chance to learn of it.
constexpr Duration kLinger = 2 * kPollEvery + kStatusPatience;
/// When a scheduler stops every machine, their signals come within about this time of each other.
constexpr Duration kSignalSpread = 2s;

/// Runs one machine's roles, and watches the run through its gateways until there is a reason to end them.
class Node {
 public:
  Node(const NodeArguments& node, const ClusterFile& cluster, const Scenario& scenario)
      : node_(node),
        gateway_(cluster.gateway_servers(CredentialsFolder{cluster.credentials()}.operator_token())),
        roles_(node, cluster, scenario, [this](const std::string& text) { display_.notify(text); }) {}

  int run() {
    while (!roles_.start()) {
      if (signals_.wait(500ms)) return 0;
    }
    while (!signals_.wait(kPollEvery)) {
      if (!glance()) continue;
      if (status_.stopped() || is_over()) return linger();
    }
    return leave();
  }

 private:
  /// Every machine asks all the time, so it asks for the list of every worker only when it has a line to print.
  bool glance() {
    auto brief = gateway_.brief_status(kStatusPatience);
    if (!brief) return false;
    status_ = std::move(*brief);
    if (display_.line_is_due(status_)) refresh();
    return true;
  }

  bool refresh() {
    auto status = gateway_.status(kStatusPatience);
    if (!status) return false;
    status_ = std::move(*status);
    display_.show(status_);
    return true;
  }

  int linger() {
    display_.notify(fmt::format("the run is saved through tick {}; this machine stops", status_.saved_tick));
    signals_.wait(kLinger);
    return 0;
  }

  /// Drains this machine's workers, and then its store. If every worker of the run turns out to be leaving, there is
  /// nowhere to drain to, and the run is saved instead. A second signal ends the wait.
  int leave() {
    if (is_over()) return 0;
    display_.notify("draining this machine's workers");
    roles_.drain_workers();
    const Instant began = std::chrono::steady_clock::now();
    const auto waited = [&] { return std::chrono::steady_clock::now() - began; };
    const Duration grace = from_seconds(node_.grace_s);
    Duration last_answer{};
    while (waited() < grace && waited() < last_answer + 2 * kLinger && !signals_.wait(500ms)) {
      const bool answered = refresh();
      // A store has nothing to wait for while nobody leads.
      if (answered && (status_.leader || roles_.any_worker_runs())) last_answer = waited();
      if (is_over() || status_.stopped()) return linger();
      if (answered && all_are_leaving()) {
        if (gateway_.post("/v1/save", grace - waited()).status == 200 && refresh()) return linger();
      } else if (answered && status_.everyone_is_leaving && !roles_.any_worker_runs()) {
        display_.notify("every machine is stopping, and so does this one; keep its disk");
        signals_.wait(kLinger);
        return 0;
      } else if (!roles_.any_worker_runs() && waited() > kSignalSpread && !may_be_stopping() && roles_.drain_store()) {
        display_.notify("drained; this machine stops");
        return 0;
      }
    }
    if (waited() >= grace) hand_over_the_lead();
    display_.notify(roles_.any_worker_runs()
                        ? "this machine stops without having drained; the run will go back to its saved tick"
                        : "this machine stops without having drained; keep its disk, which the run may still need");
    return 1;
  }

  /// The next leader may need this machine's store to confirm the log, which it cannot do once it has restarted.
  void hand_over_the_lead() {
    const auto leads = [&] { return status_.leader && roles_.has_coordinator(*status_.leader); };
    if (!leads()) return;
    roles_.end_coordinator();
    const Instant deadline = std::chrono::steady_clock::now() + kLinger;
    while ((leads() || !status_.leader) && std::chrono::steady_clock::now() < deadline && !signals_.wait(200ms))
      glance();
  }

  bool is_over() const { return status_.finished() && !node_.stay; }

  bool all_are_leaving() const {
    return !status_.workers.empty() && std::ranges::all_of(status_.workers, &WorkerStatus::leaving);
  }

  /// The status lists a worker that has just died as one that stays, so the whole run may be on its way out.
  bool may_be_stopping() const {
    const std::size_t leaving = std::ranges::count_if(status_.workers, &WorkerStatus::leaving);
    return leaving > 0 && (2 * leaving >= status_.workers.size() || status_.state == "recovering");
  }

  const NodeArguments& node_;
  StopSignals signals_;
  Display display_{Display::Style::lines, 60s};
  GatewayClient gateway_;
  MachineRoles roles_;
  RunStatus status_;
};

}  // namespace

int run(const NodeArguments& node, Models models) {
  raise_descriptor_limit();
  const ClusterFile cluster = ClusterFile::load(node.cluster);
  const Scenario scenario = load_scenario(scenario_copy_in(cluster.folder), models);
  ticks_to_run(scenario, cluster.run.ticks);
  return Node(node, cluster, scenario).run();
}

}  // namespace tickgrid
