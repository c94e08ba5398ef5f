// The routes of docs/reference/http.md.
#pragma once

#include "http/access.hpp"
#include "http/end_remover.hpp"
#include "http/gateway_metrics.hpp"
#include "http/input_log_text.hpp"
#include "http/rehearsed_keys.hpp"
#include "http/response_budget.hpp"
#include "http/tick_streams.hpp"

namespace tickgrid::http {

/// All that a route's handler may use, from any thread.
struct Services {
  const Scenario& scenario;
  const Description description;
  const std::vector<std::string> other_gateways;
  const std::vector<std::pair<std::string, Bytes>> scenario_files;
  const host::Host& host;
  GatewayQueue& gateway;
  TickStreams& streams;
  GatewayMetrics& metrics;
  /// For work that would hold up other connections.
  asio::thread_pool& renderers;
  /// One thread, since a large input takes many times its size while it is read.
  asio::thread_pool& condenser;
  EndRemover& end_remover;
  ResponseBudget responses;
  InputLogText input_log;        ///< only within GatewayQueue::inspect()
  std::string snapshot_problem;  ///< likewise
  std::once_flag backdrop_rendered;
  Response backdrop;
  RehearsedKeys rehearsed;
};

/// Answers one request, with a Problem if need be.
Task<void> answer(Services& services, const Access& access, Connection& connection, Request request);

}  // namespace tickgrid::http
