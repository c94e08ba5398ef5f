#include "http/api.hpp"

#include <fmt/format.h>

#include "http/handlers.hpp"
#include "http/views.hpp"
#include "os/log.hpp"

namespace tickgrid::http {
namespace {

struct Route {
  std::string_view method;
  /// A segment in braces matches any, and becomes the parameter of that name.
  std::string_view path;
  Right right = Right::none;
  std::vector<std::string_view> parameters;
  Task<Response> (*handle)(Services&, const Request&) = nullptr;  ///< null for the tick stream
};

const std::vector<Route>& routes() {
  using enum Right;
  static const std::vector<Route> all{
      {"GET", "/v1/cells", read, {"x", "y", "width", "height", "step", "reduce", "min_tick", "format"}, get_cells},
      {"GET", "/v1/places", read, {"name", "min_tick"}, get_places},
      {"GET", "/v1/ticks", read, {"from", "replays"}},
      {"GET", "/v1/table", read, {"epoch"}, get_table},
      {"GET", "/v1/status", read, {"workers"}, get_status},
      {"GET", "/v1/model", read, {}, get_model},
      {"GET", "/v1/moves", read, {"limit"}, get_moves},
      {"GET", "/v1/slow-ticks", read, {}, get_slow_ticks},
      {"GET", "/v1/trace", read, {"tick"}, get_trace},
      {"GET", "/v1/inputs", read, {}, get_inputs},
      {"POST", "/v1/inputs", operate, {}, post_input},
      {"POST", "/v1/repartition", operate, {}, post_repartition},
      {"POST", "/v1/workers/{id}/drain", operate, {}, post_drain},
      {"POST", "/v1/pause", operate, {"holder", "after"}, post_pause},
      {"POST", "/v1/resume", operate, {"holder", "after"}, post_resume},
      {"POST", "/v1/save", operate, {}, post_save},
      {"POST", "/v1/stop", operate, {"keep_pause", "departs", "after"}, post_stop},
      {"POST", "/v1/trust-log", operate, {"roll_call"}, post_trust_log},
      {"POST", "/v1/forget", operate, {"machines", "trust_log", "roll_call"}, post_forget},
      {"POST", "/v1/upgrade", operate, {"build", "ticks", "fingerprint", "force"}, post_upgrade},
      {"GET", "/v1/snapshot", read, {"tick"}, get_excerpt},
      {"GET", "/v1/snapshot/chunk", read, {"name"}, get_chunk},
      {"GET", "/v1/snapshot/records", read, {"from"}, get_records},
      {"GET", "/v1/snapshot/scenario", read, {"file", "offset"}, get_scenario},
      {"POST", "/v1/snapshot/problem", operate, {"text"}, post_snapshot_problem},
      {"GET", "/healthz", none, {}, get_health},
      {"GET", "/readyz", none, {}, get_readiness},
      {"GET", "/metrics", read, {}, get_metrics},
      {"GET", "/v1/tiles/{layer}/{z}/{x}/{y}.png", read, {"min_tick"}, get_map_tile},
      {"GET", "/v1/backdrop.png", read, {}, get_backdrop},
      {"GET", "/openapi.json", none, {}, get_openapi},
      {"GET", "/", none, {}, get_page},
      {"GET", "/map.js", none, {}, get_script},
      {"GET", "/map.css", none, {}, get_style},
  };
  return all;
}

using Captures = std::vector<std::pair<std::string, std::string>>;

std::optional<Captures> match(std::string_view pattern, std::string_view path) {
  Captures captures;
  for (std::size_t open = 0; (open = pattern.find('{')) != std::string_view::npos;) {
    if (!path.starts_with(pattern.substr(0, open))) return std::nullopt;
    const std::size_t close = pattern.find('}');
    const std::size_t end = std::min(path.find_first_of("/.", open), path.size());
    captures.emplace_back(pattern.substr(open + 1, close - open - 1), path.substr(open, end - open));
    pattern.remove_prefix(close + 1);
    path.remove_prefix(end);
  }
  if (pattern != path) return std::nullopt;
  return captures;
}

const Route& find_route(const Request& request) {
  std::vector<std::string_view> allowed;
  for (const Route& route : routes()) {
    if (!match(route.path, request.path)) continue;
    const bool is_head = request.method == "HEAD" && route.method == "GET" && route.handle;
    if (route.method == request.method || is_head) return route;
    allowed.push_back(route.method);
  }
  if (allowed.empty()) throw Problem(404, "there is nothing at this address; /openapi.json lists what there is");
  const std::string list = fmt::to_string(fmt::join(allowed, ", "));
  throw Problem(405, "this address takes " + list, {{"Allow", list}});
}

/// Unknown parameters are refused. If a misspelt `min_tick` were ignored, the client would silently get older ticks.
void bind_parameters(const Route& route, Request& request) {
  for (const auto& [name, value] : request.parameters) {
    if (route.right == Right::none || std::ranges::count(route.parameters, name) > 0) continue;
    const std::string known = route.parameters.empty() ? "none" : fmt::to_string(fmt::join(route.parameters, ", "));
    throw Problem(400, fmt::format("`{}` is not a parameter here; there are: {}", name, known));
  }
  const Captures captures = match(route.path, request.path).value();
  request.parameters.insert(captures.begin(), captures.end());
}

/// A client that repeats a request may reach a run that has since taken this address.
Task<void> require_named_run(Services& services, const Route& route, const Request& request) {
  const std::string_view named = request.header("tickgrid-run");
  if (named.empty()) co_return;
  protocol::RunId run = services.gateway.run();
  if (run == protocol::RunId{}) {
    // The status then holds nothing of any run, and says what the gateway is waiting for.
    if (route.handle == get_status) co_return;
    const auto look = [](const gateway::Gateway& gateway) { return gateway.overview(); };
    const gateway::Overview overview = co_await services.gateway.inspect(look);
    run = overview.run;
    if (run == protocol::RunId{}) throw Problem(503, overview.status.reason.text);
  }
  if (named != name_of(run)) throw Problem(412, "another run has taken the address of the one that this is meant for");
}

TickStreams::Subscription subscription_for(const Request& request) {
  TickStreams::Subscription subscription{request.find_integer("from", 0, kLastPossibleTick),
                                         request.choice("replays", {"false", "true"}) == "true"};
  if (const std::string_view last = request.header("last-event-id"); !last.empty()) {
    subscription.from = parse_integer("Last-Event-ID", last, 0, kLastPossibleTick) + 1;
    subscription.is_reconnection = true;
  }
  return subscription;
}

}  // namespace

Task<void> answer(Services& services, const Access& access, Connection& connection, Request request) {
  const Instant began = std::chrono::steady_clock::now();
  const Headers cross_origin = access.cross_origin_headers(request);
  // This is a CORS preflight request, which carries no token.
  if (request.method == "OPTIONS" && !cross_origin.empty()) {
    const Response permission{.content_type = "text/plain", .headers = cross_origin};
    co_await connection.write(permission);
    co_return;
  }
  std::string_view name = "unknown";
  bool is_streaming = false;
  bool may_read = false;
  Response response;
  std::optional<ResponseBudget::Reservation> until_read;
  try {
    if (const u64 most = most_body_bytes(services, request); request.declared_bytes > most) throw body_too_large(most);
    const Route& route = find_route(request);
    name = route.path;
    access.check(request, route.right);
    may_read = route.right != Right::none;
    bind_parameters(route, request);
    if (may_read) co_await require_named_run(services, route, request);
    if (!route.handle) {
      const TickStreams::Subscription subscription = subscription_for(request);
      is_streaming = true;
      co_await services.streams.serve(connection, subscription, cross_origin);
      co_return;
    }
    Task<Response> handling = request.declared_bytes > kMaxBodyBytes ? post_large_input(services, connection, request)
                                                                     : route.handle(services, request);
    response = co_await std::move(handling);
    // The open routes serve files that are part of the program. They take no memory, and anybody could ask for them.
    if (route.right != Right::none) until_read.emplace(services.responses, request.source, response.body.size());
  } catch (const Problem& problem) {
    response = problem.response();
  } catch (const std::logic_error& bug) {
    if (is_streaming) throw;
    os::write_log(protocol::LogEvent::Level::error, "request_failed", bug.what());
    response = Problem(500, bug.what()).response();
  }
  if (const protocol::RunId run = services.gateway.run(); may_read && run != protocol::RunId{})
    response.headers.emplace_back("Tickgrid-Run", name_of(run));
  response.headers.insert(response.headers.end(), cross_origin.begin(), cross_origin.end());
  const Instant ready = std::chrono::steady_clock::now();
  services.metrics.count_request(name, response.status, ready - began);
  co_await connection.write(response);
  services.metrics.count_sending(name, std::chrono::steady_clock::now() - ready);
}

}  // namespace tickgrid::http
