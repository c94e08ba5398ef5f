#include "cli/upgrade.hpp"

#include <fmt/format.h>

#include <boost/json.hpp>

#include "base/hash.hpp"
#include "cli/operate.hpp"
#include "grid/reference.hpp"
#include "http/record_json.hpp"
#include "os/build.hpp"
#include "os/resources.hpp"
#include "runtime/thread_pool.hpp"
#include "scenario/input_log.hpp"

namespace tickgrid::cli {
namespace {

namespace json = boost::json;

constexpr Duration kRequestTimeout = 30s;
constexpr Duration kProgressEvery = 10s;
/// The tick stream is given up when this many connections in a row have brought nothing.
constexpr u32 kMostFailures = 60;

/// Hashes the members that a tick's record and the reference's output have in common.
u64 hash_results(const json::value& record) {
  return hash_text(json::serialize(json::array{record.at("totals"), record.at("digest"), record.at("cells")}));
}

/// Reads the hashes of all published ticks before any is recomputed, since a gateway may drop a client that reads as
/// slowly as the model computes.
std::vector<u64> read_published_results(const std::vector<net::HttpServer>& gateways, Tick first, Tick through,
                                        const std::stop_token& stop) {
  std::vector<u64> results(first);
  std::stop_source done;
  const std::stop_callback interrupt(stop, [&] { done.request_stop(); });
  const auto take = [&](std::string_view event) {
    json::error_code error;
    const json::value record = json::parse(event, error);
    if (!record.is_object() || !record.get_object().contains("digest") || std::ssize(results) > through) return;
    ensure(record.at("tick").to_number<Tick>() == std::ssize(results), "the tick stream has a gap");
    results.push_back(hash_results(record));
    if (std::ssize(results) > through) done.request_stop();
  };
  for (u32 failures = 0; std::ssize(results) <= through && supervisor::sleep_for(failures > 0 ? 500ms : 0ms, stop);) {
    const std::size_t before = results.size();
    net::HttpClient(gateways[failures % gateways.size()])
        .follow(fmt::format("/v1/ticks?from={}", before), take, done.get_token());
    failures = results.size() > before ? 0 : failures + 1;
    if (failures == kMostFailures)
      throw std::runtime_error(fmt::format("no gateway gives the record of tick {}", before));
  }
  return results;
}

std::unique_ptr<Kernel> model_with_the_runs_inputs(cluster::GatewayClient& gateway, const Scenario& scenario) {
  const net::HttpAnswer log =
      retry_while_unavailable(gateway, [&] { return gateway.get("/v1/inputs", kRequestTimeout); });
  require_success(gateway, log);
  return scenario::model_with_inputs(scenario, "the run's input log", log.body);
}

}  // namespace

void upgrade_if_same(const std::vector<net::HttpServer>& gateways, const cluster::PendingUpgrade& upgrade,
                     const Scenario& scenario, const supervisor::Notify& notify, const std::stop_token& stop) {
  if (upgrade.to != os::build_id()) {
    throw UserError(fmt::format("the cluster runs build {}, and this is build {}; check with the cluster's own program",
                                upgrade.to, os::build_id()));
  }
  notify(fmt::format("the run was computed by build {}; this build computes its {} ticks again, to compare them",
                     upgrade.from, upgrade.through_tick + 1));
  const std::vector<u64> published = read_published_results(gateways, upgrade.first_tick, upgrade.through_tick, stop);
  if (stop.stop_requested()) return;
  cluster::GatewayClient gateway(gateways);
  grid::Reference grid(*model_with_the_runs_inputs(gateway, scenario), runtime::blocking_pool(os::usable_cores()));
  grid::TickSummary summary;
  Instant next_progress = std::chrono::steady_clock::now() + kProgressEvery;
  for (Tick tick = 0; tick <= upgrade.through_tick; ++tick) {
    if (stop.stop_requested()) return;
    summary = grid.step();
    os::require_unchanged_build();
    if (tick >= upgrade.first_tick &&
        hash_results(json::parse(http::summary_json(scenario.kernel->schema(), tick, summary))) != published.at(tick)) {
      throw UserError(
          fmt::format("this build computes tick {} differently from what the run published; begin a new run, or go "
                      "back to build {}. "
                      "To mix the two models in one run, use `up --force-upgrade` or `upgrade --force`",
                      tick, upgrade.from));
    }
    if (const Instant now = std::chrono::steady_clock::now(); now >= next_progress) {
      next_progress = now + kProgressEvery;
      notify(fmt::format("the ticks are the same through {} of {}", tick, upgrade.through_tick));
    }
  }
  // A record does not show the contents of the messages in flight, so the leader compares those.
  const std::string evidence = fmt::format("/v1/upgrade?build={}&ticks={}&fingerprint={:016x}", upgrade.to,
                                           upgrade.through_tick + 1, protocol::fingerprint(summary));
  const net::HttpAnswer verdict =
      retry_while_unavailable(gateway, [&] { return gateway.post(evidence, kRequestTimeout); });
  if (verdict.status == 409) throw UserError(json::value_to<std::string>(json::parse(verdict.body).at("detail")));
  require_success(gateway, verdict);
  notify("every tick is the same, so the run goes on with this build");
}

void force_upgrade(const std::vector<net::HttpServer>& gateways, const cluster::RunStatus& status,
                   const supervisor::Notify& notify) {
  const cluster::PendingUpgrade& upgrade = status.upgrade.value();
  cluster::GatewayClient gateway(gateways);
  send_order(gateway, fmt::format("/v1/upgrade?build={}&force=true", upgrade.to));
  notify(fmt::format("the run goes on with build {}, unchecked; its status records that", upgrade.to));
  if (upgrade.through_tick <= status.saved_tick) return;
  notify(fmt::format(
      "ticks {} to {} were published but not saved; this build computes them anew, so clients should read them again",
      status.saved_tick + 1, upgrade.through_tick));
}

int run(const UpgradeArguments& upgrade, scenario::Models models) {
  const RunLocation& where = upgrade.where;
  if (!upgrade.force && !where.urls.empty()) throw UserError("the check needs the scenario; give --cluster or --dir");
  const std::vector<net::HttpServer> gateways = gateways_of(where);
  cluster::GatewayClient gateway(gateways);
  const std::optional<cluster::RunStatus> status = gateway.brief_status(kRequestTimeout);
  if (!status || !status->leader)
    throw std::runtime_error("the run has no leader; start its nodes with the new build first");
  const supervisor::Notify notify = [](const std::string& text) {
    fmt::print("{}\n", text);
    std::fflush(stdout);
  };
  if (!status->upgrade) {
    notify("the run is not waiting for an upgrade");
  } else if (upgrade.force) {
    force_upgrade(gateways, *status, notify);
  } else {
    notify(status->reason);
    const Path folder = where.dir.empty() ? cluster::ClusterFile::load(where.cluster).folder : where.dir;
    upgrade_if_same(gateways, *status->upgrade, scenario::load_scenario(scenario::scenario_copy_in(folder), models),
                    notify, {});
  }
  return 0;
}

}  // namespace tickgrid::cli
