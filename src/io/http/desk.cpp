#include "io/http/desk.hpp"

#include <boost/asio/post.hpp>
#include <boost/asio/use_awaitable.hpp>

namespace tickgrid::http {
namespace {

std::shared_ptr<const Reply> closing_reply() {
  return std::make_shared<const Reply>(
      gateway::Refusal{gateway::Refusal::Kind::unavailable, "the gateway is stopping"});
}

}  // namespace

Response Reply::render_once(std::string_view format, const std::function<Response()>& render) const {
  const std::scoped_lock lock(mutex_);
  const auto found = rendered_.find(format);
  return found != rendered_.end() ? found->second : rendered_.emplace(format, render()).first->second;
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

Task<std::shared_ptr<const Reply>> Desk::ask(gateway::Request request) {
  std::shared_ptr<const Reply> reply;
  const Errand errand = [&](Resume resume) {
    const auto answer = [&reply, resume = std::move(resume)](std::shared_ptr<const Reply> given) {
      reply = std::move(given);
      resume();
    };
    if (closed_) return answer(closing_reply());
    last_request_ = successor(last_request_);
    askers_[last_request_] = answer;
    gateway_.ask(std::chrono::steady_clock::now(), last_request_, std::move(request));
  };
  co_await run(errand);
  co_return reply;
}

Task<void> Desk::run(const Errand& errand) {
  const auto start = [this, &errand](auto handler) {
    const auto busy = asio::prefer(asio::get_associated_executor(handler), asio::execution::outstanding_work.tracked);
    const auto waiting = std::make_shared<decltype(handler)>(std::move(handler));
    // The errand is copied, because its coroutine may finish as soon as it is resumed.
    enqueue([errand, busy, waiting] { errand([busy, waiting] { asio::post(busy, std::move(*waiting)); }); });
  };
  return asio::async_initiate<const asio::use_awaitable_t<>&, void()>(start, asio::use_awaitable);
}

void Desk::enqueue(std::function<void()> call) {
  const std::scoped_lock lock(mutex_);
  if (closed_) return call();
  calls_.push_back(std::move(call));
  if (calls_.size() == 1) ring_();
}

void Desk::serve() {
  std::unique_lock lock(mutex_);
  const auto calls = std::exchange(calls_, {});
  lock.unlock();
  for (const auto& call : calls) call();
}

void Desk::deliver(gateway::Answers answers) {
  for (gateway::Answer& answer : answers) {
    const auto reply = std::make_shared<const Reply>(std::move(answer.result));
    for (const gateway::RequestId request : answer.requests) askers_.extract(request).mapped()(reply);
  }
}

void Desk::close() {
  const std::scoped_lock lock(mutex_);
  closed_ = true;
  for (const auto& call : std::exchange(calls_, {})) call();
  for (const auto& [request, answer] : std::exchange(askers_, {})) answer(closing_reply());
}

}  // namespace tickgrid::http
