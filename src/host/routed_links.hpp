#pragma once

#include "host/host.hpp"
#include "net/links/links.hpp"
#include "protocol/routing/router.hpp"

namespace tickgrid::host {

/// A process's links, beneath its router if it has one.
class RoutedLinks {
 public:
  RoutedLinks(asio::io_context& context, std::vector<protocol::Event>& events, const HostOptions& options);

  void send(std::vector<protocol::Send> sends);
  /// Turns what the links have brought into the role's events. Call it after running any of the context's handlers.
  void route();
  /// Does what the router has due, and writes what it has to send. Call it once in each turn, before sleeping.
  void flush();

  net::Links& links() { return links_; }
  const net::Links& links() const { return links_; }
  const protocol::routing::Router* router() const { return router_ ? &*router_ : nullptr; }

 private:
  std::vector<protocol::Event>& events_;
  std::vector<protocol::Event> unrouted_;
  net::Links links_;
  std::optional<protocol::routing::Router> router_;
  asio::steady_timer alarm_;
  Instant alarm_at_ = kNever;
};

}  // namespace tickgrid::host
