#include <fmt/format.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/use_awaitable.hpp>

#include "base/hash.hpp"
#include "grid/large_input.hpp"
#include "http/handlers.hpp"
#include "http/json.hpp"

namespace tickgrid::http {
namespace {

using protocol::kMaxInputBytes;

constexpr std::size_t kMaxKeyBytes = 255;
/// Of an input that the model condenses. Indented, 100,000 corners of GeoJSON take up to 18 MiB.
constexpr u64 kMaxLargeBytes = 32 * MiB;
constexpr std::ptrdiff_t kMaxLargeValues = 2'000'000;

Task<std::vector<std::string>> condense(const Services& services, const Request& request) {
  if (request.is_abandoned && request.is_abandoned()) throw Problem(503, "the client has closed the connection");
  const auto begins_value = [](char letter) { return letter == ',' || letter == '[' || letter == '{'; };
  if (std::ranges::count_if(request.body, begins_value) > kMaxLargeValues)
    throw Problem(413, fmt::format("an input may hold {} values", kMaxLargeValues));
  std::vector<std::string> inputs(1, minify(request.body));
  if (inputs[0].size() <= kMaxInputBytes) co_return inputs;
  try {
    inputs = grid::condense_input(*services.scenario.kernel, inputs[0], kMaxInputBytes, Acceptance::offered);
  } catch (const std::exception& error) {
    throw Problem(400, error.what());
  }
  if (inputs.empty() || std::ranges::any_of(inputs, [](const std::string& one) { return one.size() > kMaxInputBytes; }))
    throw Problem(413, fmt::format("an input of this kind may hold {} bytes", kMaxInputBytes));
  co_return inputs;
}

}  // namespace

u64 most_body_bytes(const Services& services, const Request& request) {
  const bool is_input = request.method == "POST" && request.path == "/v1/inputs";
  return is_input && extras_of(*services.scenario.kernel).condensing != nullptr ? kMaxLargeBytes : kMaxBodyBytes;
}

Task<Response> post_input(Services& services, const Request& request) {
  const std::string key(request.header("idempotency-key"));
  if (key.size() > kMaxKeyBytes) throw Problem(400, fmt::format("an Idempotency-Key may hold {} bytes", kMaxKeyBytes));
  std::vector<std::string> inputs;
  if (request.body.size() <= kMaxInputBytes) {
    inputs.push_back(minify(request.body));
  } else {
    inputs = co_await asio::co_spawn(services.condenser, condense(services, request), asio::use_awaitable);
  }
  // Each is durable before the next is sent. Their keys follow from the client's, so a repetition adds only the rest.
  Tick tick = kNoTick;
  for (std::size_t n = 0; n < inputs.size(); ++n) {
    protocol::Command::AddInput input{key, std::move(inputs[n])};
    if (!key.empty() && n + 1 < inputs.size()) input.key = fmt::format("part-{:016x}-{}", hash_text(key), n);
    if (n == 0 && inputs.size() > 1 && services.rehearsed.insert(key))
      input.sequel.assign(inputs.begin() + 1, inputs.end());
    const gateway::Request add = std::move(input);
    const auto reply = co_await services.gateway.ask(add, request.is_abandoned);
    tick = reply->get<gateway::Done>().tick;
  }
  const std::string obstacle = co_await services.end_remover.remove_false_ends(protocol::kCommandTimeout);
  if (!obstacle.empty()) {
    throw Problem(
        503, fmt::format("the input is logged for tick {}, but a final snapshot without it may be left: {}; {}", tick,
                         obstacle,
                         key.empty() ? "as it has no Idempotency-Key, each retry adds it once more"
                                     : "a retry with the same Idempotency-Key is safe"));
  }
  co_return respond_with_json(json_text(json::object{{"tick", json_tick(tick)}}));
}

Task<Response> post_large_input(Services& services, Connection& connection, Request& request) {
  const ResponseBudget::Reservation for_body(services.responses, request.source, request.declared_bytes);
  // The body must not outlive its reservation.
  Request whole = request;
  whole.body = co_await connection.read_body();
  co_return co_await post_input(services, whole);
}

}  // namespace tickgrid::http
