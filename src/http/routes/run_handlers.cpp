#include <fmt/format.h>

#include <boost/algorithm/string/split.hpp>
#include <charconv>

#include "base/hash.hpp"
#include "host/host.hpp"
#include "http/formats/json.hpp"
#include "http/formats/views.hpp"
#include "http/routes/handlers.hpp"
#include "os/build.hpp"

namespace tickgrid::http {
namespace {

using gateway::Gateway;

constexpr i64 kUsualMoves = 200;
constexpr i64 kMostMoves = 4096;

Task<gateway::Overview> overview(Services& services) {
  return services.gateway.inspect([](const Gateway& gateway) { return gateway.overview(); });
}

/// Whether a window that needs every shard is answered by the first time that the queue asks whether to give up.
Task<bool> answers_trial_window(Services& services) try {
  const gateway::Request ask = gateway::AskCells{{{0, 0, kMapSide, kMapSide}, kMapSide}, 0, "readiness"};
  const std::function<bool()> gives_up = [] { return true; };
  const auto reply = co_await services.gateway.ask(ask, gives_up);
  co_return reply->refusal() == nullptr;
} catch (const boost::system::system_error&) {
  co_return false;
}

/// Of the orders that come while a run is being replaced, its successor inherits only whether it is paused.
void refuse_during_amendment(const Services& services, const Request& request, bool is_refused = false) {
  const bool sets_pause = request.path == "/v1/pause" || request.path == "/v1/resume";
  if (sets_pause && !request.parameters.contains("holder") && !is_refused) return;
  if (services.amendments && services.amendments->bars_orders())
    throw Problem(503, "the run is being amended; give the order again, to the run that supersedes it");
}

Task<Response> command(Services& services, const Request& request, gateway::Request action) {
  const auto reply = co_await services.gateway.ask(action, request.is_abandoned);
  refuse_during_amendment(services, request, reply->refusal() != nullptr);
  co_return respond_with_json(json_text(json::object{{"tick", json_tick(reply->get<gateway::Done>().tick)}}));
}

/// An order may have lain unread for any time, as in a frozen gateway, while the run has come to another state. So its
/// client must still be there, and may say what it had seen. It must if a late order could lose inputs.
Task<Response> order(Services& services, const Request& request, protocol::Command::Action action,
                     std::optional<u64> number = std::nullopt) {
  if (request.is_abandoned && request.is_abandoned())
    throw Problem(503, "the order is dropped, since its client has closed the connection, or its sending half");
  refuse_during_amendment(services, request);
  const bool is_word = protocol::vouches_for_log(action);
  if (const auto seen = request.find_integer(is_word ? "roll_call" : "after", 0, std::numeric_limits<i64>::max()))
    return command(services, request, gateway::FencedCommand{std::move(action), u64(*seen), Instant::max(), number});
  if (is_word) throw Problem(400, "`roll_call` is missing; give the one from /v1/status for which you vouch");
  return command(services, request,
                 gateway::FencedCommand{std::move(action), std::nullopt, request.arrived_at, number});
}

Task<Response> set_intent(Services& services, const Request& request, protocol::Intent intent) {
  const auto holder = request.find_integer("holder", 1, std::numeric_limits<i64>::max());
  // To lift one's own pause or stop undoes nobody's order, however late.
  if (holder && intent == protocol::Intent::run)
    return command(services, request, protocol::Command::Hold{u64(*holder), true});
  if (holder) return order(services, request, protocol::Command::Hold{u64(*holder), false});
  return order(services, request, intent);
}

/// Says why, if the gateway cannot vouch for the input log.
std::optional<gateway::Refusal> follow_weather(Services& services, const Gateway& gateway) {
  const auto inputs = gateway.inputs();
  if (const auto* refusal = std::get_if<gateway::Refusal>(&inputs)) return *refusal;
  services.weather.follow(std::get<std::span<const protocol::Input>>(inputs), gateway.count_inputs(),
                          [&] { return gateway.inputs_to_come(); });
  return std::nullopt;
}

Response weather_answer(Services& services, Tick tick) {
  const std::optional<WeatherReport> weather = services.weather.in(tick, WeatherWatch::Patience::waits);
  return respond_with_json(json_text(json::object{{"tick", tick}, {"weather", weather_json(weather)}}));
}

}  // namespace

Task<void> catch_up(Services& services, const Request& request) {
  const gateway::Request ask = gateway::AskNews{};
  const auto reply = co_await services.gateway.ask(ask, request.is_abandoned);
  reply->get<gateway::Done>();
}

/// It goes by way of the state machine's thread, so that a gateway which hangs there does not answer.
Task<Response> get_health(Services& services, const Request&) {
  const auto look = [](const Gateway&) { return true; };
  co_await services.gateway.inspect(look);
  co_return respond_with("text/plain", "ok\n");
}

/// Anybody may ask, so the reason is left to the status.
Task<Response> get_readiness(Services& services, const Request&) {
  const auto look = [](const Gateway& gateway) { return gateway.can_answer_queries(); };
  bool is_ready = co_await services.gateway.inspect(look);
  // A run that has halted or stalled may still have every owner, and its state does not show that.
  if (!is_ready) is_ready = co_await answers_trial_window(services);
  if (!is_ready) throw Problem(503, "this gateway cannot answer queries just now; /v1/status says why");
  co_return respond_with("text/plain", "ok\n");
}

Task<Response> get_status(Services& services, const Request& request) {
  const bool with_workers = request.choice("workers", {"true", "false"}) == "true";
  std::string snapshot_problem;
  const auto read = [&](const Gateway& gateway) {
    snapshot_problem = services.snapshot_problem;
    follow_weather(services, gateway);
    return gateway.overview();
  };
  const gateway::Overview run = co_await services.gateway.inspect(read);
  std::vector<protocol::StoreLocation> stores;
  const auto look = [](const Gateway& gateway) { return gateway.stores(); };
  if (with_workers) stores = co_await services.gateway.inspect(look);
  const auto weather = services.weather.in(std::max<Tick>(run.tick, 0), WeatherWatch::Patience::none);
  co_return respond_with_json(status_json(run, with_workers, services.other_gateways, stores, snapshot_problem, weather,
                                          services.amendments.has_value()));
}

Task<Response> get_weather(Services& services, const Request& request) {
  const std::optional<Tick> asked = request.find_integer("tick", 0, kLastPossibleTick);
  co_await catch_up(services, request);
  const auto look = [&services](const Gateway& gateway) { return follow_weather(services, gateway); };
  const std::optional<gateway::Refusal> refusal = co_await services.gateway.inspect(look);
  if (refusal) throw Reply::problem_of(*refusal);
  const gateway::Overview run = co_await overview(services);
  co_return weather_answer(services, asked.value_or(std::max<Tick>(run.tick, 0)));
}

Task<Response> get_model(Services& services, const Request&) {
  const gateway::Overview run = co_await overview(services);
  // A client that had the model without its run could go on to draw the cells of another by it.
  if (run.run == protocol::RunId{}) throw Problem(503, run.status.reason.text);
  co_return respond_with_json(model_json(services.scenario, services.description, run.status));
}

Task<Response> get_table(Services& services, const Request& request) {
  const auto number = request.find_integer("epoch", 0, std::numeric_limits<i64>::max());
  const gateway::Request ask = gateway::AskTable{number ? std::optional(protocol::Epoch(*number)) : std::nullopt};
  auto reply = co_await services.gateway.ask(ask, request.is_abandoned);
  if (reply->refusal() != nullptr && reply->refusal()->kind == gateway::Refusal::Kind::not_found) {
    co_await catch_up(services, request);
    reply = co_await services.gateway.ask(ask, request.is_abandoned);
  }
  co_return respond_with_json(table_json(reply->get<gateway::EpochTable>()));
}

Task<Response> get_moves(Services& services, const Request& request) {
  const i64 limit = request.find_integer("limit", 1, kMostMoves).value_or(kUsualMoves);
  const auto look = [limit](const Gateway& gateway) { return gateway.moves(limit); };
  const auto moves = co_await services.gateway.inspect(look);
  co_return respond_with_json(moves_json(moves));
}

Task<Response> get_slow_ticks(Services& services, const Request&) {
  const auto look = [](const Gateway& gateway) { return gateway.timings().slow_ticks(); };
  const auto slow_ticks = co_await services.gateway.inspect(look);
  co_return respond_with_json(slow_ticks_json(slow_ticks));
}

Task<Response> get_trace(Services& services, const Request& request) {
  const gateway::Overview run = co_await overview(services);
  const Tick tick = request.find_integer("tick", 0, kLastPossibleTick).value_or(run.timing ? run.timing->tick : 0);
  const auto look = [tick](const Gateway& gateway) { return gateway.timings().around(tick); };
  const gateway::TickTimings timings = co_await services.gateway.inspect(look);
  if (timings.empty()) throw Problem(404, "only recent ticks and those in /v1/slow-ticks have a trace");
  co_return respond_with_json(trace_json(timings, run.status.period));
}

Task<Response> get_inputs(Services& services, const Request& request) {
  co_await catch_up(services, request);
  const auto look = [&text = services.input_log](const Gateway& gateway) -> std::variant<gateway::Refusal, Bytes> {
    const auto inputs = gateway.inputs();
    if (const auto* refusal = std::get_if<gateway::Refusal>(&inputs)) return *refusal;
    const Bytes bound = text.of(std::get<std::span<const protocol::Input>>(inputs));
    const Bytes to_come = InputLogText().of(gateway.inputs_to_come());
    return to_come.empty() ? bound : Bytes::copy_of(std::string(bound.text()).append(to_come.text()));
  };
  const auto log = co_await services.gateway.inspect(look);
  if (const auto* refusal = std::get_if<gateway::Refusal>(&log)) throw Reply::problem_of(*refusal);
  co_return Response{.content_type = "application/x-ndjson", .body = std::get<Bytes>(log)};
}

Task<Response> get_metrics(Services& services, const Request&) {
  const auto look = [&host = services.host](const Gateway&) { return host.metrics(); };
  const std::string of_process = co_await services.gateway.inspect(look);
  const gateway::Overview run = co_await overview(services);
  const std::string of_gateway = services.metrics.page(run, services.responses.reserved_bytes());
  co_return respond_with("text/plain; version=0.0.4; charset=utf-8", of_process + of_gateway);
}

Task<Response> post_drain(Services& services, const Request& request) {
  return order(services, request,
               protocol::Command::Drain{protocol::WorkerId(request.integer("id", 0, std::numeric_limits<u32>::max()))});
}

Task<Response> post_forget(Services& services, const Request& request) {
  const auto machines = request.parameters.find("machines");
  if (machines == request.parameters.end() || machines->second.empty())
    throw Problem(400, "`machines` must name the machines that are gone, with commas between");
  protocol::Command::Forget forget{.trusts_log = request.choice("trust_log", {"false", "true"}) == "true"};
  boost::split(forget.machines, machines->second, [](char letter) { return letter == ','; });
  return order(services, request, std::move(forget));
}

Task<Response> post_upgrade(Services& services, const Request& request) {
  const auto text_of = [&](std::string_view name, const std::string& otherwise) {
    const auto given = request.parameters.find(name);
    return given != request.parameters.end() ? given->second : otherwise;
  };
  if (text_of("build", os::build_id()) != os::build_id())
    throw Problem(409, "the cluster runs build " + os::build_id());
  protocol::Command::Upgrade upgrade{.force = request.choice("force", {"false", "true"}) == "true",
                                     .ticks = request.find_integer("ticks", 0, kLastPossibleTick).value_or(0)};
  const std::string fingerprint = text_of("fingerprint", "0");
  const char* end = fingerprint.data() + fingerprint.size();
  const auto [rest, error] = std::from_chars(fingerprint.data(), end, upgrade.fingerprint, 16);
  if (error != std::errc{} || rest != end) throw Problem(400, "`fingerprint` must be up to 16 hex digits");
  return order(services, request, upgrade);
}

Task<Response> post_repartition(Services& services, const Request& request) {
  const std::string_view key = request.header("idempotency-key");
  return order(services, request, protocol::Command::Repartition{},
               key.empty() ? std::nullopt : std::optional(hash_text(key)));
}
Task<Response> post_pause(Services& services, const Request& request) {
  return set_intent(services, request, protocol::Intent::pause);
}
Task<Response> post_resume(Services& services, const Request& request) {
  Response response = co_await set_intent(services, request, protocol::Intent::run);
  // The run goes on whatever the answer is, and no input is acknowledged until this has succeeded.
  constexpr Duration kPatience = 2s;
  co_await services.end_remover.remove_false_ends(kPatience);
  co_return response;
}
Task<Response> post_trust_log(Services& services, const Request& request) {
  return order(services, request, protocol::Command::TrustLog{});
}
Task<Response> post_save(Services& services, const Request& request) {
  return command(services, request, protocol::Command::Save{});
}
Task<Response> post_stop(Services& services, const Request& request) {
  if (const auto stop = request.find_integer("departs", 1, std::numeric_limits<i64>::max()))
    return command(services, request, protocol::Command::Depart{u64(*stop)});
  if (request.choice("keep_pause", {"false", "true"}) == "false")
    return order(services, request, protocol::Intent::stop);
  if (request.parameters.contains("after")) return order(services, request, protocol::Command::Suspend{});
  return command(services, request, protocol::Command::Suspend{});
}

}  // namespace tickgrid::http
