// The routes of docs/reference/http.md.
#pragma once

#include "http/amendment_box.hpp"
#include "http/forecasts/forecast_desk.hpp"
#include "http/formats/input_log_text.hpp"
#include "http/gateway_metrics.hpp"
#include "http/routes/end_remover.hpp"
#include "http/routes/tick_streams.hpp"
#include "http/transport/access.hpp"
#include "http/transport/response_budget.hpp"
#include "http/weather_watch.hpp"

namespace tickgrid::http {

/// All that a route's handler may use, from any thread.
struct Services {
  const Scenario& scenario;
  const Description description;
  const std::vector<std::string> other_gateways;
  const std::vector<std::pair<std::string, Bytes>> scenario_files;
  /// Only under `up`.
  const std::optional<AmendmentBox> amendments;
  const host::Host& host;
  GatewayQueue& gateway;
  TickStreams& streams;
  GatewayMetrics& metrics;
  /// For work that would hold up other connections.
  asio::thread_pool& renderers;
  /// One thread, since a large input takes many times its size while it is read.
  asio::thread_pool& condenser;
  EndRemover& end_remover;
  ForecastDesk& forecasts;
  ResponseBudget responses;
  InputLogText input_log;        ///< only within GatewayQueue::inspect()
  std::string snapshot_problem;  ///< likewise
  std::once_flag backdrop_rendered;
  Response backdrop;
  WeatherWatch weather{scenario.kernel};
};

/// Answers one request, with a Problem if need be.
Task<void> answer(Services& services, const Access& access, Connection& connection, Request request);

}  // namespace tickgrid::http
