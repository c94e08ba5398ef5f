#include "cli/upgrade.hpp"

#include <fmt/format.h>

#include <boost/json.hpp>
#include <sstream>

#include "base/hash.hpp"
#include "cli/operate.hpp"
#include "data/gateway_source.hpp"
#include "data/snapshots/snapshot_source.hpp"
#include "grid/step/reference.hpp"
#include "http/formats/record_json.hpp"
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

void require_clusters_build(const cluster::PendingUpgrade& upgrade) {
  if (upgrade.to != os::build_id()) {
    throw UserError(fmt::format("the cluster runs build {}, and this is build {}; check with the cluster's own program",
                                upgrade.to, os::build_id()));
  }
}

[[noreturn]] void refuse_difference(const cluster::PendingUpgrade& upgrade, Tick tick) {
  throw UserError(
      fmt::format("this build computes tick {} differently from what the run published; begin a new run, or go "
                  "back to build {}. "
                  "To mix the two models in one run, use `up --force-upgrade` or `upgrade --force`",
                  tick, upgrade.from));
}

void approve(const std::vector<net::HttpServer>& gateways, const cluster::PendingUpgrade& upgrade,
             const grid::TickSummary& summary, const supervisor::Notify& notify, Fence fence) {
  cluster::GatewayClient gateway(gateways);
  gateway.keep_to_one_run();
  // A record does not show the contents of the messages in flight, so the leader compares those.
  const std::string evidence = fmt::format("/v1/upgrade?build={}&ticks={}&fingerprint={:016x}", upgrade.to,
                                           upgrade.through_tick + 1, protocol::fingerprint(summary));
  const std::string order = fence == Fence::none ? evidence : with_fence(evidence, gateway, gateways);
  const net::HttpAnswer verdict =
      retry_while_unavailable(gateway, [&] { return gateway.post(order, kRequestTimeout); });
  if (verdict.status == 409) throw UserError(json::value_to<std::string>(json::parse(verdict.body).at("detail")));
  require_success(gateway, verdict);
  notify("every tick is the same, so the run goes on with this build");
}

json::array inputs_through(const protocol::Excerpt& excerpt, Tick last) {
  json::array inputs;
  for (const protocol::Input& input : excerpt.inputs) {
    if (input.tick <= last) inputs.push_back(json::array{input.tick, json::parse(input.json)});
  }
  return inputs;
}

/// Returns its last tick's summary. Throws unless this build alone has computed it, from the run's scenario and inputs.
grid::TickSummary require_replay_of(data::RunSource& run, data::SnapshotSource& replay, Tick last) {
  const auto require = [](bool holds, std::string_view otherwise) {
    if (!holds) throw UserError(fmt::format("--replay: {}", otherwise));
  };
  replay.require_complete();
  const protocol::Excerpt found = replay.excerpt(protocol::kAnyTick);
  const auto is_own = [](const protocol::Build& build) { return build.id == os::build_id(); };
  require(!found.origin && !found.builds.empty() && std::ranges::all_of(found.builds, is_own),
          "this build must have computed it from tick 0");
  require(found.checkpoint && found.checkpoint->tick == last,
          fmt::format("it must end on tick {}; run it with --ticks {}", last, last + 1));
  require(inputs_through(found, last) == inputs_through(run.excerpt(protocol::kAnyTick), last),
          "it has other inputs than the run; give it the run's with --inputs");
  return found.checkpoint.value().summary;
}

void upgrade_if_replay_is_same(const std::vector<net::HttpServer>& gateways, const cluster::PendingUpgrade& upgrade,
                               data::SnapshotSource& replay, const supervisor::Notify& notify) {
  require_clusters_build(upgrade);
  data::GatewaySource run(gateways, replay.scenario());
  const grid::TickSummary summary = require_replay_of(run, replay, upgrade.through_tick);
  const std::vector<u64> published = read_published_results(gateways, upgrade.first_tick, upgrade.through_tick, {});
  std::istringstream records(replay.records(upgrade.first_tick, upgrade.through_tick));
  for (Tick tick = upgrade.first_tick; tick <= upgrade.through_tick; ++tick) {
    std::string line;
    if (!std::getline(records, line))
      throw UserError("--replay: it lacks the records of some ticks; name the replay's final snapshot");
    if (hash_results(json::parse(line)) != published.at(tick)) refuse_difference(upgrade, tick);
  }
  approve(gateways, upgrade, summary, notify, Fence::last_order);
}

}  // namespace

void upgrade_if_same(const std::vector<net::HttpServer>& gateways, const cluster::PendingUpgrade& upgrade,
                     const Scenario& scenario, const supervisor::Notify& notify, const std::stop_token& stop,
                     Fence fence) {
  require_clusters_build(upgrade);
  notify(fmt::format("the run was computed by build {}; this build computes its {} ticks again, to compare them",
                     upgrade.from, upgrade.through_tick + 1));
  const std::vector<u64> published = read_published_results(gateways, upgrade.first_tick, upgrade.through_tick, stop);
  if (stop.stop_requested()) return;
  cluster::GatewayClient gateway(gateways);
  gateway.keep_to_one_run();
  grid::Reference grid(*model_with_the_runs_inputs(gateway, scenario), runtime::blocking_pool(os::usable_cores()));
  grid::TickSummary summary;
  Instant next_progress = std::chrono::steady_clock::now() + kProgressEvery;
  for (Tick tick = 0; tick <= upgrade.through_tick; ++tick) {
    if (stop.stop_requested()) return;
    summary = grid.step();
    os::require_unchanged_build();
    if (tick >= upgrade.first_tick &&
        hash_results(json::parse(http::summary_json(scenario.kernel->schema(), tick, summary))) != published.at(tick)) {
      refuse_difference(upgrade, tick);
    }
    if (const Instant now = std::chrono::steady_clock::now(); now >= next_progress) {
      next_progress = now + kProgressEvery;
      notify(fmt::format("the ticks are the same through {} of {}", tick, upgrade.through_tick));
    }
  }
  approve(gateways, upgrade, summary, notify, fence);
}

void force_upgrade(const std::vector<net::HttpServer>& gateways, const cluster::RunStatus& status,
                   const supervisor::Notify& notify, Fence fence) {
  const cluster::PendingUpgrade& upgrade = status.upgrade.value();
  cluster::GatewayClient gateway(gateways);
  gateway.keep_to_one_run();
  const std::string order = fmt::format("/v1/upgrade?build={}&force=true", upgrade.to);
  send_order(gateway, fence == Fence::none ? order : with_fence(order, gateway, gateways));
  notify(fmt::format("the run goes on with build {}, unchecked; its status records that", upgrade.to));
  if (upgrade.last_possible_tick <= status.saved_tick) return;
  notify(
      fmt::format("ticks {} to {} may have been published, but were not saved; this build computes them anew, so "
                  "clients should read them again",
                  status.saved_tick + 1, upgrade.last_possible_tick));
}

int run(const UpgradeArguments& upgrade, scenario::Models models) {
  const RunLocation& where = upgrade.where;
  if (!upgrade.force && upgrade.replay.empty() && !where.urls.empty())
    throw UserError("the check needs the scenario; give --cluster or --dir");
  std::vector<net::HttpServer> gateways = gateways_of(where);
  cluster::GatewayClient gateway(gateways);
  const std::optional<cluster::RunStatus> status = gateway.brief_status(kRequestTimeout);
  if (!status || !status->leader)
    throw std::runtime_error("the run has no leader; start its nodes with the new build first");
  for (net::HttpServer& each : gateways) each.run = status->run;
  const supervisor::Notify notify = [](const std::string& text) {
    fmt::print("{}\n", text);
    std::fflush(stdout);
  };
  if (!status->upgrade) {
    notify("the run is not waiting for an upgrade");
  } else if (upgrade.force) {
    force_upgrade(gateways, *status, notify, Fence::last_order);
  } else if (!upgrade.replay.empty()) {
    data::SnapshotSource replay(upgrade.replay, models);
    upgrade_if_replay_is_same(gateways, *status->upgrade, replay, notify);
  } else {
    notify(status->reason);
    const Path folder = where.dir.empty() ? cluster::ClusterFile::load(where.cluster).folder : where.dir;
    upgrade_if_same(gateways, *status->upgrade, scenario::load_scenario(scenario::scenario_copy_in(folder), models),
                    notify, {}, Fence::last_order);
  }
  return 0;
}

}  // namespace tickgrid::cli
