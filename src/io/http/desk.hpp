#pragma once

#include <functional>
#include <mutex>

#include "io/http/connection.hpp"
#include "protocol/gateway/gateway.hpp"

namespace tickgrid::http {

/// An answer, shared by all who asked the same. So is the work of rendering it.
class Reply {
 public:
  explicit Reply(gateway::Result result) : result_(std::move(result)) {}

  bool is_refusal() const { return std::holds_alternative<gateway::Refusal>(result_); }

  /// Throws the Problem that corresponds to a refusal.
  template <class Expected>
  const Expected& get() const {
    if (const auto* refusal = std::get_if<gateway::Refusal>(&result_)) throw problem_of(*refusal);
    return std::get<Expected>(result_);
  }

  /// Calls `render` unless another has done so for this format.
  Response render_once(std::string_view format, const std::function<Response()>& render) const;

  static Problem problem_of(const gateway::Refusal& refusal);

 private:
  gateway::Result result_;
  mutable std::mutex mutex_;
  mutable std::map<std::string, Response, std::less<>> rendered_;
};

/// Where HTTP's threads hand their requests to the machine's thread, and are handed the answers.
class Desk {
 public:
  /// `ring` is called from any thread, and must cause serve() to be called on the machine's.
  Desk(gateway::Gateway& gateway, std::function<void()> ring) : gateway_(gateway), ring_(std::move(ring)) {}

  Task<std::shared_ptr<const Reply>> ask(gateway::Request request);

  /// Runs `look` on the machine's thread, where it should only copy what it needs.
  template <class Look, class Seen = std::invoke_result_t<Look, const gateway::Gateway&>>
  Task<Seen> inspect(Look look) {
    Seen seen{};
    const Errand errand = [&](Resume resume) {
      seen = look(std::as_const(gateway_));
      resume();
    };
    co_await run(errand);
    co_return seen;
  }

  // For the machine's thread.
  void serve();
  void deliver(gateway::Answers answers);
  /// The machine has stopped: refuses all requests, now and from now on.
  void close();

 private:
  using Resume = std::function<void()>;
  using Errand = std::function<void(Resume)>;

  Task<void> run(const Errand& errand);
  void enqueue(std::function<void()> call);

  gateway::Gateway& gateway_;
  std::function<void()> ring_;
  /// Each connection has at most one call here, and connections are bounded.
  std::mutex mutex_;
  std::vector<std::function<void()>> calls_;
  bool closed_ = false;

  std::map<gateway::RequestId, std::function<void(std::shared_ptr<const Reply>)>> askers_;
  gateway::RequestId last_request_{};
};

}  // namespace tickgrid::http
