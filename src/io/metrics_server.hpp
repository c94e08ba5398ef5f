#pragma once

#include <list>
#include <memory>

#include "io/sockets.hpp"

namespace tickgrid {

/// Answers GET /metrics on the machine's thread, one request to a connection. Anybody may ask, so connections are few,
/// short and spaced out, and the page is made afresh at most a few times a second.
class MetricsServer {
 public:
  MetricsServer(asio::io_context& context, const Address& address, std::function<std::string()> make_page);

  const HostAndPort& bound() const { return listener_.bound(); }

 private:
  struct Scrape;

  void accept(Tcp::socket socket);
  void answer(const std::shared_ptr<Scrape>& scrape);
  const std::string& page();

  Listener listener_;
  std::function<std::string()> make_page_;
  std::string page_;
  Instant page_expires_;
  std::list<std::weak_ptr<Scrape>> scrapes_;  ///< oldest first
};

}  // namespace tickgrid
