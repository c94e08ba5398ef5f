#pragma once

#include <boost/asio/thread_pool.hpp>

#include "http/gateway_queue.hpp"
#include "http/server.hpp"

namespace tickgrid::http {

/// A final snapshot has all that was acknowledged. So it must cease to be final before a client is told of more, and
/// not only when its writer next looks at the run.
class EndRemover {
 public:
  EndRemover(RemoveEnds remove, GatewayQueue& gateway) : remove_(std::move(remove)), gateway_(gateway) {}

  /// A folder that hangs must not halt the inputs, so this waits only for a while.
  Task<void> remove_if_run_goes_on();

 private:
  const RemoveEnds remove_;
  GatewayQueue& gateway_;
  asio::thread_pool thread_{1};
};

}  // namespace tickgrid::http
