#include <fmt/format.h>

#include <boost/asio/as_tuple.hpp>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/use_awaitable.hpp>

#include "base/hash.hpp"
#include "grid/model/judge_input.hpp"
#include "grid/model/large_input.hpp"
#include "grid/windows/survey.hpp"
#include "http/formats/json.hpp"
#include "http/routes/handlers.hpp"
#include "net/sockets.hpp"
#include "protocol/timing/clients.hpp"

namespace tickgrid::http {
namespace {

using protocol::kMaxInputBytes;

constexpr std::size_t kMaxKeyBytes = 255;
/// In an input that the model condenses.
constexpr std::ptrdiff_t kMaxLargeValues = 2'000'000;

/// What the log gets for a body.
struct Parts {
  std::vector<std::string> inputs;
  std::optional<u64> body_hash;  ///< as in protocol::Input
  /// The one input is that which has the key already, and nothing shows whether it came of this body.
  bool is_incomparable = false;
};

/// All that an input waits for counts towards one kCommandTimeout. The time to receive and condense it does not.
struct Patience {
  Instant since = net::clock_now();

  Instant deadline() const { return since + protocol::kCommandTimeout; }
  static Problem problem(std::string_view awaited) {
    return {503, fmt::format("the input has waited too long for {}, and is not applied; send it again", awaited)};
  }
};

Task<std::shared_ptr<const Reply>> ask_in_time(Services& services, const Request& request, gateway::Request question,
                                               Patience patience, std::string_view awaited) {
  const std::function<bool()> gives_up = [&] {
    return net::clock_now() >= patience.deadline() || (request.is_abandoned && request.is_abandoned());
  };
  try {
    co_return co_await services.gateway.ask(std::move(question), gives_up);
  } catch (const boost::system::system_error&) {
    if (net::clock_now() < patience.deadline()) throw;
    throw Patience::problem(awaited);
  }
}

/// `logged` is the input that has the request's key. Another build may have condensed it, and under laxer rules.
Parts condense(const Services& services, const Request& request, std::optional<protocol::Input> logged) {
  if (request.is_abandoned && request.is_abandoned()) throw Problem(503, "the client has closed the connection");
  const auto begins_value = [](char letter) { return letter == ',' || letter == '[' || letter == '{'; };
  if (std::ranges::count_if(request.body, begins_value) > kMaxLargeValues)
    throw Problem(413, fmt::format("an input may hold {} values", kMaxLargeValues));
  std::vector<std::string> inputs(1, minify(request.body));
  if (inputs[0].size() <= kMaxInputBytes) return Parts{std::move(inputs)};
  const u64 hash = hash_text(inputs[0]);
  if (logged && logged->body_hash == hash) {
    inputs[0] = std::move(logged->json);
    return Parts{std::move(inputs), hash};
  }
  const bool lacks_hash = logged && !logged->body_hash;
  try {
    inputs = grid::condense_input(*services.scenario.kernel, inputs[0], kMaxInputBytes,
                                  logged ? Acceptance::accepted : Acceptance::offered);
  } catch (const std::exception& error) {
    if (!lacks_hash) throw Problem(400, error.what());
    inputs.clear();
  }
  if (lacks_hash && (inputs.empty() || inputs.back() != logged->json)) {
    inputs.assign(1, logged->json);
    return Parts{.inputs = std::move(inputs), .is_incomparable = true};
  }
  if (inputs.empty() || std::ranges::any_of(inputs, [](const std::string& one) { return one.size() > kMaxInputBytes; }))
    throw Problem(413, fmt::format("an input of this kind may hold {} bytes", kMaxInputBytes));
  return Parts{std::move(inputs), hash};
}

/// One thread condenses all inputs.
Task<Parts> condense_in_turn(Services& services, const Request& request, std::optional<protocol::Input> logged,
                             Patience& patience) {
  struct Turn {
    explicit Turn(const asio::any_io_executor& executor) : timer(executor) {}

    asio::steady_timer timer;
    /// Whoever sets it decides: the thread begins, or the request gives up.
    std::atomic<bool> is_decided = false;
    bool is_over = false;
    Duration took{};
    Parts parts;
    std::exception_ptr error;
  };
  const asio::any_io_executor executor = co_await asio::this_coro::executor;
  const auto turn = std::make_shared<Turn>(executor);
  asio::post(services.condenser, [&, turn, executor] {
    if (turn->is_decided.exchange(true)) return;
    const Instant began = net::clock_now();
    try {
      turn->parts = condense(services, request, std::move(logged));
    } catch (...) {
      turn->error = std::current_exception();
    }
    turn->took = net::clock_now() - began;
    asio::post(executor, [turn] {
      turn->is_over = true;
      turn->timer.cancel();
    });
  });
  for (turn->timer.expires_at(patience.deadline()); !turn->is_over; turn->timer.expires_at(kNever)) {
    co_await turn->timer.async_wait(asio::as_tuple(asio::use_awaitable));
    if (!turn->is_decided.exchange(true)) throw Patience::problem("other large inputs to be read");
  }
  if (turn->error) std::rethrow_exception(turn->error);
  patience.since += turn->took;
  co_return std::move(turn->parts);
}

Task<Parts> parts_of(Services& services, const Request& request, const std::string& key, Patience& patience) {
  if (request.body.size() <= kMaxInputBytes) co_return Parts{std::vector<std::string>(1, minify(request.body))};
  std::optional<protocol::Input> logged;
  if (!key.empty()) {
    co_await catch_up(services, request);
    const auto look = [key](const gateway::Gateway& gateway) { return gateway.input_with_key(key); };
    logged = co_await services.gateway.inspect(look);
  }
  co_return co_await condense_in_turn(services, request, std::move(logged), patience);
}

Task<Survey> read_survey(const Kernel& model, grid::Window window, const gateway::Cells& cells) {
  co_return grid::survey_from(cells.parts, window, model, cells.tick);
}

/// An input takes effect in the present, which a run that follows the clock may be hours behind.
Task<Survey> survey_through(Services& services, const Request& request, grid::Window window, Patience patience) {
  const auto look = [](const gateway::Gateway& gateway) { return gateway.overview().present_tick; };
  const Tick present = co_await services.gateway.inspect(look);
  const gateway::Request ask = gateway::AskCells{window, std::max(present, Tick{0}), request.source};
  const auto reply = co_await ask_in_time(services, request, ask, patience, "the run's cells at its present tick");
  if (const gateway::Refusal* refusal = reply->refusal())
    throw Problem(503, "the input must be compared with the run's cells, which cannot be read now: " + refusal->detail);
  co_return co_await asio::co_spawn(services.renderers,
                                    read_survey(*services.scenario.kernel, window, reply->get<gateway::Cells>()),
                                    asio::use_awaitable);
}

/// Empty if the leader will not weigh the input, or the run has no cells yet.
Task<Survey> survey_for(Services& services, const Request& request, const std::string& key, const std::string& input,
                        Patience patience) {
  if (!grid::may_undo(*services.scenario.kernel, input)) co_return Survey{};
  const auto look = [key](const gateway::Gateway& gateway) -> std::optional<u64> {
    const gateway::Overview run = gateway.overview();
    const bool is_new = run.leader && run.highest_runnable == kNoTick && run.present_tick <= 0 && !run.origin;
    const bool is_settled =
        run.status.phase == protocol::RunPhase::finished || (!key.empty() && gateway.input_with_key(key));
    return is_new || is_settled ? std::nullopt : std::optional(run.cells);
  };
  const std::optional<u64> cells = co_await services.gateway.inspect(look);
  if (!cells) co_return Survey{};
  const grid::Window whole = grid::window_of_survey(*cells);
  const Survey first = co_await survey_through(services, request, whole, patience);
  const std::vector<grid::Window> windows = grid::closer_windows(first, whole, *cells);
  std::vector<Survey> closer(windows.size());
  for (std::size_t n = 0; n < windows.size(); ++n)
    closer[n] = co_await survey_through(services, request, windows[n], patience);
  co_return grid::sample_of(closer.empty() ? std::span(&first, 1) : closer);
}

}  // namespace

Task<Response> post_input(Services& services, const Request& request) {
  const std::string key(request.header("idempotency-key"));
  if (key.size() > kMaxKeyBytes) throw Problem(400, fmt::format("an Idempotency-Key may hold {} bytes", kMaxKeyBytes));
  Patience patience;
  Parts parts = co_await parts_of(services, request, key, patience);
  std::vector<std::string>& inputs = parts.inputs;
  const Survey survey = co_await survey_for(services, request, key, inputs.back(), patience);
  protocol::Command::AddInput input{key, std::move(inputs.back()), {}, parts.body_hash, survey};
  inputs.pop_back();
  input.parts = std::move(inputs);
  const gateway::Request add = gateway::FencedCommand{.action = std::move(input), .arrived_at = patience.since};
  const auto reply = co_await services.gateway.ask(add, request.is_abandoned);
  const Tick tick = reply->get<gateway::Done>().tick;
  const std::string obstacle = co_await services.end_remover.remove_false_ends(protocol::kCommandTimeout);
  if (!obstacle.empty()) {
    throw Problem(
        503, fmt::format("the input is logged for tick {}, but a final snapshot without it may be left: {}; {}", tick,
                         obstacle,
                         key.empty() ? "as it has no Idempotency-Key, each retry adds it once more"
                                     : "a retry with the same Idempotency-Key is safe"));
  }
  if (parts.is_incomparable) {
    throw Problem(409, fmt::format("this Idempotency-Key's input is logged for tick {}, without a hash to compare this "
                                   "body with; if this is a retry it has been applied, and if not, use another key",
                                   tick));
  }
  co_return respond_with_json(json_text(json::object{{"tick", json_tick(tick)}}));
}

}  // namespace tickgrid::http
