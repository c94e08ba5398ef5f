// The commands that drive a run from anywhere, through one of its gateways.
#include "cli/operate.hpp"

#include <fmt/format.h>

#include <boost/json.hpp>
#include <future>
#include <thread>

#include "cli/display.hpp"
#include "cluster/local_cluster.hpp"

namespace tickgrid::cli {
namespace {

namespace json = boost::json;

constexpr Duration kStatusTimeout = 5s;
/// A gateway answers `trust-log` within 8 s.
constexpr Duration kWordPatience = 15s;

cluster::RunStatus status_from(const std::string& body) {
  auto status = cluster::RunStatus::parse(body);
  if (!status) throw std::runtime_error("the answer is not a run's status; is that a tickgrid gateway?");
  return std::move(*status);
}

std::string status_page(cluster::GatewayClient& gateway, bool as_json) {
  const std::string body = body_of(gateway, gateway.get("/v1/status", kStatusTimeout));
  return as_json ? body + "\n" : status_table(status_from(body));
}

/// What an order is tied to, however late it arrives. It is blank if no gateway answers.
cluster::RunStatus present_state(cluster::GatewayClient& gateway) {
  return gateway.brief_status(kStatusTimeout).value_or(cluster::RunStatus{});
}

}  // namespace

/// The first gateway to answer may be one that has just been cut off, so the others get a moment too.
std::string with_fence(const std::string& target, cluster::GatewayClient& gateway,
                       const std::vector<net::HttpServer>& all) {
  cluster::RunStatus seen = present_state(gateway);
  std::vector<std::future<std::optional<cluster::RunStatus>>> others;
  for (const net::HttpServer& other : all) {
    if (other.url == gateway.url()) continue;
    others.push_back(std::async(std::launch::async,
                                [&other] { return cluster::GatewayClient(std::vector{other}).brief_status(1s); }));
  }
  for (auto& other : others) {
    if (const auto status = other.get(); status && status->run == seen.run)
      seen.last_order = std::max(seen.last_order, status->last_order);
  }
  if (!seen.last_order) return target;
  return fmt::format("{}{}after={}", target, target.find('?') == std::string::npos ? '?' : '&', *seen.last_order);
}

std::vector<net::HttpServer> gateways_of(const RunLocation& where) {
  if (!where.dir.empty()) {
    const cluster::RunFolder folder{where.dir};
    folder.require_running();
    return folder.gateways();
  }
  if (!where.cluster.empty()) {
    const cluster::ClusterFile cluster = cluster::ClusterFile::load(where.cluster);
    if (!where.token_file.empty()) return cluster.gateway_servers(where.token_file);
    // Somebody who may only watch is given the folder without the operator's token.
    const cluster::CredentialsFolder secrets{cluster.credentials()};
    return cluster.gateway_servers(os::read_file(secrets.operator_token()) ? secrets.operator_token()
                                                                           : secrets.read_token());
  }
  std::vector<net::HttpServer> gateways;
  const std::string token = where.token_file.empty() ? "" : cluster::read_token(where.token_file);
  const auto add = [&](const std::vector<std::string>& urls) {
    for (const std::string& url : urls)
      gateways.push_back({.url = url, .token = token, .authority = where.authority, .is_public = true});
  };
  add(where.urls);
  for (net::HttpServer& gateway : gateways) gateway.run = where.run;
  if (gateways.size() > 1 && !where.run.empty()) return gateways;
  cluster::GatewayClient first(gateways);
  if (!where.run.empty()) first.keep_to_one_run();
  const std::optional<cluster::RunStatus> status = first.brief_status(kStatusTimeout);
  if (status && gateways.size() == 1) add(status->other_gateways);
  for (net::HttpServer& gateway : gateways) gateway.run = first.run();
  return gateways;
}

int run(const StatusArguments& status) {
  cluster::GatewayClient gateway(gateways_of(status.where));
  if (!status.watch || !status.where.run.empty()) gateway.keep_to_one_run();
  if (!status.watch) {
    fmt::print("{}", status_page(gateway, status.json));
    return 0;
  }
  const std::string_view between = status.json ? "" : is_terminal(stdout) ? "\x1b[H\x1b[J" : "\n";
  do {
    try {
      fmt::print("{}{}", between, status_page(gateway, status.json));
    } catch (const std::runtime_error& error) {
      fmt::print(stderr, "tickgrid: {}\n", error.what());
    }
    if (std::fflush(stdout) != 0) return 1;
    std::this_thread::sleep_for(1s);
  } while (true);
}

static int give(const OrderArguments& order) {
  static const std::map<std::string, std::string_view> outcomes{
      {"pause", "pausing at tick"}, {"save", "saved tick"}, {"stop", "saving and stopping at tick"}};
  const std::vector<net::HttpServer> gateways = gateways_of(order.where);
  cluster::GatewayClient gateway(gateways);
  gateway.keep_to_one_run();
  std::string target = "/v1/" + order.order;
  if (order.order == "trust-log") {
    target += fmt::format("?roll_call={}", present_state(gateway).roll_call);
  } else if (order.order != "save") {
    target = with_fence(target, gateway, gateways);
  }
  if (order.keep_pause) target += target.ends_with(order.order) ? "?keep_pause=true" : "&keep_pause=true";
  // The operator has vouched for the log as it is now. A repetition might reach a leader that has read another.
  const std::string answer = order.order == "trust-log" ? outcome_of(gateway, gateway.post_once(target, kWordPatience))
                                                        : send_order(gateway, target);
  if (const auto outcome = outcomes.find(order.order); outcome != outcomes.end()) {
    fmt::print("{} {}\n", outcome->second, json::serialize(json::parse(answer).at("tick")));
  } else {
    fmt::print("{}\n", order.order == "resume" ? "resumed" : "the log is trusted");
  }
  return 0;
}

int run(const OrderArguments& order) try { return give(order); } catch (const cluster::RunSuperseded&) {
  return give(order);
}

int run(const ForgetArguments& forget) {
  const cluster::Names machines = cluster::expand_names(forget.machines);
  for (const std::string& name : machines) {
    if (!cluster::is_machine_name(name))
      throw UserError(fmt::format("\"{}\" is not a host name or an IP address", name));
  }
  cluster::GatewayClient gateway(gateways_of(forget.where));
  gateway.keep_to_one_run();
  const std::string target =
      fmt::format("/v1/forget?machines={}&trust_log={}{}", fmt::join(machines, ","), forget.trust_log,
                  forget.trust_log ? fmt::format("&roll_call={}", present_state(gateway).roll_call) : "");
  outcome_of(gateway, gateway.post_once(target, kWordPatience));
  fmt::print("the run has no store on {} any more\n", fmt::join(machines, ", "));
  return 0;
}

int run(const DrainArguments& drain) {
  const std::vector<net::HttpServer> gateways = gateways_of(drain.where);
  cluster::GatewayClient gateway(gateways);
  gateway.keep_to_one_run();
  std::vector<u32> workers = drain.workers;
  if (!drain.machine.empty()) {
    for (const cluster::WorkerStatus& worker : status_from(status_page(gateway, true)).workers) {
      if (worker.machine == drain.machine) workers.push_back(worker.id);
    }
  }
  if (workers.empty()) throw UserError("nothing to drain; name a worker or a --machine that `tickgrid status` lists");
  for (const u32 worker : workers) {
    const std::string target = fmt::format("/v1/workers/{}/drain", worker);
    // Drains that are given at the same moment outrun each other. This one is still wanted.
    for (std::string fenced = with_fence(target, gateway, gateways);;) {
      net::HttpAnswer answer = retry_while_unavailable(gateway, [&] { return gateway.post(fenced, kWordPatience); });
      const std::string tried =
          std::exchange(fenced, answer.status == 409 ? with_fence(target, gateway, gateways) : fenced);
      if (fenced != tried) continue;
      outcome_of(gateway, std::move(answer));
      break;
    }
    fmt::print("draining worker {}\n", worker);
  }
  return 0;
}

}  // namespace tickgrid::cli
