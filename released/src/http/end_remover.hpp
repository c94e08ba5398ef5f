#pragma once

#include <boost/asio/thread_pool.hpp>
#include <future>
#include <mutex>
#include <optional>
#include <string>

#include "http/gateway_queue.hpp"
#include "http/server.hpp"

namespace tickgrid::http {

/// A final snapshot has all that was acknowledged. So it must cease to be final before a client is told of more, and
/// not only when its writer next looks at the run.
class EndRemover {
 public:
  EndRemover(RemoveEnds remove, GatewayQueue& gateway) : remove_(std::move(remove)), gateway_(gateway) {}

  /// Returns what is in the way. If that is empty, no snapshot that lacks an input of this gateway's log is final, or
  /// can become so.
  Task<std::string> remove_false_ends(Duration patience);

 private:
  struct Removal {
    protocol::RunId run{};
    std::size_t least_inputs = 0;

    friend bool operator==(const Removal&, const Removal&) = default;
  };

  /// Those that come while the folder is busy share one turn.
  std::shared_future<std::string> enqueue(Removal removal);
  std::string carry_out_next();

  const RemoveEnds remove_;
  GatewayQueue& gateway_;
  std::mutex mutex_;
  std::optional<Removal> next_;
  std::shared_future<std::string> outcome_of_next_;
  /// It belongs to `thread_`.
  Removal last_done_;
  asio::thread_pool thread_{1};
};

}  // namespace tickgrid::http
