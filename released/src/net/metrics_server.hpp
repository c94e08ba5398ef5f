#pragma once

#include <memory>

#include "net/admission.hpp"

namespace tickgrid::net {

/// Answers GET /metrics on the state machine's thread, one request to a connection. Anybody may ask, so connections are
/// short and under an Admission, and the page is made afresh at most a few times a second.
class MetricsServer {
 public:
  /// While `make_page` returns nothing, the answer is 503.
  MetricsServer(asio::io_context& context, const Address& address, std::function<std::string()> make_page,
                bool port_is_kept = false);

  const HostAndPort& bound() const { return listener_.bound(); }

 private:
  struct Scrape;

  void accept(Tcp::socket socket);
  void answer(const std::shared_ptr<Scrape>& scrape);
  /// As a whole response, which all scrapes share.
  std::shared_ptr<const std::string> page();

  Listener listener_;
  std::function<std::string()> make_page_;
  std::shared_ptr<const std::string> page_;
  Instant page_expires_;
  /// Shared with the scrapes, whose handlers can outlive the server.
  std::shared_ptr<Admission> admission_;
};

}  // namespace tickgrid::net
