// The routes of docs/http.md.
#pragma once

#include "io/http/access.hpp"
#include "io/http/input_log_text.hpp"
#include "io/http/meters.hpp"
#include "io/http/response_budget.hpp"
#include "io/http/tick_streams.hpp"

namespace tickgrid::http {

/// All that a route's handler may use, from any thread.
struct Services {
  const Scenario& scenario;
  const Description description;
  const Host& host;
  GatewayQueue& gateway;
  TickStreams& streams;
  Meters& meters;
  /// For work that would hold up other connections.
  asio::thread_pool& renderers;
  ResponseBudget responses;
  InputLogText input_log;  ///< only within GatewayQueue::inspect()
  std::once_flag backdrop_rendered;
  Response backdrop;
};

/// Answers one request, with a Problem if need be.
Task<void> answer(Services& services, const Access& access, Connection& connection, Request request);

}  // namespace tickgrid::http
