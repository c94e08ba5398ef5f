#include "http/end_remover.hpp"

#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>

#include "http/views.hpp"

namespace tickgrid::http {
namespace {

/// The status may still tell of a stop that the log has lifted. A run that is `undecided` may have finished.
bool goes_on(const gateway::Overview& run) {
  using Kind = protocol::Ending::Kind;
  const protocol::Ending& ending = run.status.ending;
  return run.intent != protocol::Intent::stop &&
         (ending.kind == Kind::stopped || (ending.kind == Kind::goes_on && !ending.is_over()));
}

}  // namespace

Task<std::string> EndRemover::remove_false_ends(Duration patience) {
  if (!remove_) co_return "";
  // A retry is acknowledged even by a run that has ended, whose true end must stay.
  const auto look = [](const gateway::Gateway& gateway) {
    return Removal{gateway.run(), goes_on(gateway.overview()) ? SIZE_MAX : gateway.count_inputs()};
  };
  const Removal removal = co_await gateway_.inspect(look);
  const std::shared_future<std::string> outcome = enqueue(removal);
  asio::steady_timer timer(co_await asio::this_coro::executor);
  const Instant deadline = std::chrono::steady_clock::now() + patience;
  while (outcome.wait_for(0s) != std::future_status::ready) {
    if (std::chrono::steady_clock::now() >= deadline) co_return "the folder of snapshots does not answer";
    timer.expires_after(1ms);
    co_await timer.async_wait(asio::use_awaitable);
  }
  co_return outcome.get();
}

std::shared_future<std::string> EndRemover::enqueue(Removal removal) {
  const std::scoped_lock lock(mutex_);
  if (next_ && next_->run == removal.run) removal.least_inputs = std::max(removal.least_inputs, next_->least_inputs);
  if (!std::exchange(next_, removal)) {
    std::packaged_task<std::string()> turn([this] { return carry_out_next(); });
    outcome_of_next_ = turn.get_future();
    asio::post(thread_, [turn = std::move(turn)]() mutable { turn(); });
  }
  return outcome_of_next_;
}

std::string EndRemover::carry_out_next() try {
  std::unique_lock lock(mutex_);
  const Removal removal = std::exchange(next_, std::nullopt).value();
  lock.unlock();
  // Each makes a writer begin again, so a series of retries would keep a run from ending.
  if (removal != last_done_ || removal.least_inputs == SIZE_MAX) remove_(name_of(removal.run), removal.least_inputs);
  last_done_ = removal;
  return "";
} catch (const std::exception& error) {
  return error.what();
}

}  // namespace tickgrid::http
