#include "http/end_remover.hpp"

#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <future>

#include "http/views.hpp"

namespace tickgrid::http {
namespace {

constexpr Duration kPatience = 2s;

}  // namespace

Task<void> EndRemover::remove_if_run_goes_on() {
  if (!remove_) co_return;
  const auto look = [](const gateway::Gateway& gateway) { return gateway.overview(); };
  const gateway::Overview run = co_await gateway_.inspect(look);
  // A retry is acknowledged even by a run that has ended. The status may still tell of a stop that the log has lifted.
  const protocol::Ending& ending = run.status.ending;
  if (run.intent == protocol::Intent::stop || (ending.is_over() && ending.kind != protocol::Ending::Kind::stopped))
    co_return;
  std::packaged_task<void()> removal([this, name = name_of(run.run)] { remove_(name); });
  const std::future<void> removed = removal.get_future();
  asio::post(thread_, [removal = std::move(removal)]() mutable { removal(); });
  asio::steady_timer timer(co_await asio::this_coro::executor);
  const Instant deadline = std::chrono::steady_clock::now() + kPatience;
  while (removed.wait_for(0s) != std::future_status::ready && std::chrono::steady_clock::now() < deadline) {
    timer.expires_after(1ms);
    co_await timer.async_wait(asio::use_awaitable);
  }
}

}  // namespace tickgrid::http
