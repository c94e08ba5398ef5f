#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <mutex>

#include "http/connection.hpp"
#include "protocol/gateway/gateway.hpp"

namespace tickgrid::http {

/// An answer that is shared by all clients that made the same request. It is rendered only once for each format.
class Reply {
 public:
  /// Only for the state machine's thread, if the result is Cells.
  explicit Reply(gateway::Result result);

  /// Null unless it is one.
  const gateway::Refusal* refusal() const { return std::get_if<gateway::Refusal>(&result_); }

  /// Throws the Problem that corresponds to a refusal.
  template <class Expected>
  const Expected& get() const {
    if (const auto* refusal = std::get_if<gateway::Refusal>(&result_)) throw problem_of(*refusal);
    return std::get<Expected>(result_);
  }

  /// Calls `render` unless another has done so for this format.
  Response render_once(std::string_view format, const std::function<Response()>& render) const;
  /// The response, if it has been rendered already. This never waits.
  std::optional<Response> find_rendered(std::string_view format) const;

  static Problem problem_of(const gateway::Refusal& refusal);

 private:
  struct Renderings {
    std::mutex mutex;
    std::map<std::string, Response, std::less<>> by_format;
  };

  gateway::Result result_;
  std::shared_ptr<Renderings> renderings_;
};

/// Carries requests from HTTP's threads to the thread of the gateway's state machine, and the answers back.
class GatewayQueue {
 public:
  /// `wake` is called from any thread, and must cause serve() to be called on the state machine's.
  GatewayQueue(gateway::Gateway& gateway, std::function<void()> wake) : gateway_(gateway), wake_(std::move(wake)) {}

  /// While the answer is awaited, `is_abandoned` is asked a few times a second, if it is set. Once it returns true, the
  /// request is cancelled, and this throws as a broken connection does.
  Task<std::shared_ptr<const Reply>> ask(gateway::Request request, std::function<bool()> is_abandoned);

  /// Runs `look` on the state machine's thread, where it should only copy what it needs.
  template <class Look, class Seen = std::invoke_result_t<Look, const gateway::Gateway&>>
  Task<Seen> inspect(Look look) {
    Seen seen{};
    const std::function<void()> call = [&] { seen = look(std::as_const(gateway_)); };
    co_await run_inspection(call);
    co_return seen;
  }

  /// The run that the gateway serves, or 0. It is never behind an answer or an inspection.
  protocol::RunId run() const { return run_; }

  // For the state machine's thread.

  /// Runs queued calls for about a millisecond, and asks to be called again if some are left.
  void serve();
  void deliver(gateway::Answers answers);
  /// The state machine has stopped: refuses all requests, now and from now on.
  void close();

 private:
  class Completion;

  Task<void> run_inspection(const std::function<void()>& call);
  void enqueue(std::function<void()> call);
  // The mutex must be held for these.
  bool is_ready() const;
  void request_serve();

  gateway::Gateway& gateway_;
  std::function<void()> wake_;
  std::atomic<u64> last_request_ = 0;
  std::atomic<protocol::RunId> run_{};
  /// Copies that inspections have made, and their callers have not picked up yet.
  std::atomic<std::size_t> uncollected_ = 0;

  std::mutex mutex_;
  /// Each connection waits for its calls, so this is bounded as connections are.
  std::deque<std::function<void()>> calls_;
  bool serve_requested_ = false;
  bool closed_ = false;

  /// For the state machine's thread or, once it is closed, under the mutex.
  std::map<gateway::RequestId, std::shared_ptr<Completion>> awaited_;
};

}  // namespace tickgrid::http
