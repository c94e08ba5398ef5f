// The routes of docs/http.md.
#pragma once

#include <atomic>

#include "io/http/access.hpp"
#include "io/http/meters.hpp"
#include "io/http/tick_streams.hpp"

namespace tickgrid::http {

/// All that a route's handler may use, from any thread.
struct Services {
  const Scenario& scenario;
  const Description description;
  const Host& host;
  Desk& desk;
  TickStreams& streams;
  Meters& meters;
  /// For work that would hold up other connections.
  asio::thread_pool& renderers;
  /// In large responses that are being rendered, or that clients have not read yet.
  std::atomic<u64> unsent_bytes = 0;
  std::once_flag backdrop_rendered;
  Response backdrop;
};

/// Answers one request, with a Problem if need be.
Task<void> answer(Services& services, const Access& access, Connection& connection, Request request);

}  // namespace tickgrid::http
