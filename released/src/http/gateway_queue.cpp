#include "http/gateway_queue.hpp"

#include <boost/asio/as_tuple.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/use_awaitable.hpp>

#include "net/sockets.hpp"

namespace tickgrid::http {
namespace {

constexpr Duration kSlice = 1ms;
constexpr Duration kCheckClientEvery = 250ms;
/// The state machine's thread copies faster than HTTP's threads render, and would otherwise make a copy for every
/// connection.
constexpr std::size_t kMostUncollected = 64;

std::shared_ptr<const Reply> closing_reply() {
  return std::make_shared<const Reply>(
      gateway::Refusal{gateway::Refusal::Kind::unavailable, "the gateway is stopping"});
}

}  // namespace

Reply::Reply(gateway::Result result) : result_(std::move(result)) {
  const auto* cells = std::get_if<gateway::Cells>(&result_);
  std::any own;
  std::any& shared = cells != nullptr && cells->renderings ? *cells->renderings : own;
  if (!shared.has_value()) shared = std::make_shared<Renderings>();
  renderings_ = std::any_cast<std::shared_ptr<Renderings>>(shared);
}

Response Reply::render_once(std::string_view format, const std::function<Response()>& render) const {
  const std::scoped_lock lock(renderings_->mutex);
  auto& rendered = renderings_->by_format;
  const auto found = rendered.find(format);
  return found != rendered.end() ? found->second : rendered.emplace(format, render()).first->second;
}

std::optional<Response> Reply::find_rendered(std::string_view format) const {
  const std::unique_lock lock(renderings_->mutex, std::try_to_lock);
  if (!lock) return std::nullopt;
  const auto found = renderings_->by_format.find(format);
  return found != renderings_->by_format.end() ? std::optional(found->second) : std::nullopt;
}

Problem Reply::problem_of(const gateway::Refusal& refusal) {
  switch (refusal.kind) {
    using enum gateway::Refusal::Kind;
    case invalid:
      return {400, refusal.detail};
    case too_large:
      return {kWindowTooLarge, refusal.detail};
    case not_found:
      return {404, refusal.detail};
    case conflict:
      return {409, refusal.detail};
    case no_room:
      return {kWorkerShortOfMemory, refusal.detail};
    case unavailable:
      break;
  }
  return {503, refusal.detail};
}

/// What a coroutine waits for. Its executor must have only one thread.
class GatewayQueue::Completion : public std::enable_shared_from_this<Completion> {
 public:
  explicit Completion(const asio::any_io_executor& executor) : executor_(executor), timer_(executor) {}

  /// For any thread.
  void finish(std::shared_ptr<const Reply> reply = nullptr) {
    asio::post(executor_, [self = shared_from_this(), reply = std::move(reply)] {
      self->reply_ = reply;
      self->finished_ = true;
      self->timer_.cancel();
    });
  }

  /// Returns whether it has finished.
  Task<bool> wait_until(Instant deadline) {
    timer_.expires_at(deadline);
    if (!finished_) co_await timer_.async_wait(asio::as_tuple(asio::use_awaitable));
    co_return finished_;
  }

  const std::shared_ptr<const Reply>& reply() const { return reply_; }

 private:
  const asio::any_io_executor executor_;
  asio::steady_timer timer_;
  bool finished_ = false;
  std::shared_ptr<const Reply> reply_;
};

Task<std::shared_ptr<const Reply>> GatewayQueue::ask(gateway::Request request, std::function<bool()> is_abandoned) {
  const gateway::RequestId id{++last_request_};
  const auto completion = std::make_shared<Completion>(co_await asio::this_coro::executor);
  enqueue([this, id, completion, request = std::move(request)]() mutable {
    if (closed_) return completion->finish(closing_reply());
    awaited_[id] = completion;
    gateway_.ask(net::clock_now(), id, std::move(request));
  });
  for (bool cancelled = false;;) {
    const bool finished = co_await completion->wait_until(net::clock_now() + kCheckClientEvery);
    if (finished) break;
    if (cancelled || !is_abandoned || !is_abandoned()) continue;
    cancelled = true;
    enqueue([this, id] {
      const auto awaited = awaited_.extract(id);
      if (!awaited) return;
      gateway_.cancel(id);
      awaited.mapped()->finish();
    });
  }
  if (!completion->reply()) throw boost::system::system_error(asio::error::connection_aborted);
  co_return completion->reply();
}

Task<void> GatewayQueue::run_inspection(const std::function<void()>& call) {
  const auto completion = std::make_shared<Completion>(co_await asio::this_coro::executor);
  enqueue([this, &call, completion] {
    call();
    ++uncollected_;
    completion->finish();
  });
  co_await completion->wait_until(kNever);
  const std::scoped_lock lock(mutex_);
  --uncollected_;
  request_serve();
}

void GatewayQueue::enqueue(std::function<void()> call) {
  const std::scoped_lock lock(mutex_);
  if (closed_) return call();
  calls_.push_back(std::move(call));
  request_serve();
}

bool GatewayQueue::is_ready() const { return !calls_.empty() && uncollected_ < kMostUncollected; }

void GatewayQueue::request_serve() {
  if (is_ready() && !std::exchange(serve_requested_, true)) wake_();
}

void GatewayQueue::serve() {
  run_ = gateway_.run();
  std::unique_lock lock(mutex_);
  for (const Instant end = net::clock_now() + kSlice; is_ready() && net::clock_now() < end;) {
    const std::function<void()> call = std::move(calls_.front());
    calls_.pop_front();
    lock.unlock();
    call();
    lock.lock();
  }
  serve_requested_ = false;
  request_serve();
}

void GatewayQueue::deliver(gateway::Answers answers) {
  run_ = gateway_.run();
  for (gateway::Answer& answer : answers) {
    const auto reply = std::make_shared<const Reply>(std::move(answer.result));
    for (const gateway::RequestId request : answer.requests) {
      if (const auto awaited = awaited_.extract(request)) awaited.mapped()->finish(reply);
    }
  }
}

void GatewayQueue::close() {
  const std::scoped_lock lock(mutex_);
  closed_ = true;
  for (const auto& call : std::exchange(calls_, {})) call();
  for (const auto& [request, completion] : std::exchange(awaited_, {})) completion->finish(closing_reply());
}

}  // namespace tickgrid::http
