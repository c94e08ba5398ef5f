#include "host/routed_links.hpp"

namespace tickgrid::host {

RoutedLinks::RoutedLinks(asio::io_context& context, std::vector<protocol::Event>& events, const HostOptions& options)
    : events_(events), links_(context, options.routing ? unrouted_ : events, options.for_links()), alarm_(context) {
  if (!options.routing) return;
  protocol::routing::RouterOptions routing = *options.routing;
  routing.self.address = links_.address();
  router_.emplace(std::move(routing));
}

void RoutedLinks::send(std::vector<protocol::Send> sends) {
  if (!router_) return links_.send(std::move(sends));
  const Instant now = net::clock_now();
  for (protocol::Send& send : sends) router_->send(now, std::move(send));
  flush();
}

void RoutedLinks::route() {
  if (!router_) return;
  if (!unrouted_.empty()) {
    const Instant now = net::clock_now();
    for (protocol::Event& event : unrouted_) router_->handle(now, std::move(event));
    unrouted_.clear();
  }
  std::ranges::move(router_->take_events(), std::back_inserter(events_));
}

void RoutedLinks::flush() {
  if (!router_) return;
  Instant due;
  // A write can break a link, and a message to this very process arrives at once.
  for (bool has_news = true; has_news;) {
    due = router_->advance(net::clock_now());
    for (const Address& peer : router_->take_closures()) links_.close(peer);
    if (std::vector<protocol::Send> sends = router_->take_sends(); !sends.empty()) links_.send(std::move(sends));
    has_news = !unrouted_.empty();
    route();
  }
  if (due >= alarm_at_) return;
  alarm_.expires_at(alarm_at_ = due);
  alarm_.async_wait([this](net::ErrorCode cancelled) {
    if (!cancelled) alarm_at_ = kNever;
  });
}

}  // namespace tickgrid::host
