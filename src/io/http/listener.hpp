#pragma once

#include <boost/asio/ssl/context.hpp>
#include <boost/asio/thread_pool.hpp>
#include <condition_variable>
#include <functional>
#include <set>

#include "io/http/connection.hpp"
#include "io/http/server.hpp"

namespace tickgrid::http {

/// Accepts a bounded number of connections, and reads their requests, on threads of its own.
class Listener {
 public:
  using Answerer = std::function<Task<void>(Connection&, Request)>;

  /// Throws a UserError if it cannot have its address or its certificate.
  Listener(const HttpOptions& options, std::size_t threads);

  bool on_loopback() const { return acceptor_.local_endpoint().address().is_loopback(); }

  void start(Answerer answerer);
  /// Gives responses that are under way a moment to finish, and returns when every connection has ended.
  void stop();

 private:
  Task<void> accept();
  Task<void> attend(asio::ip::tcp::socket socket, bool has_room);
  Task<void> converse(Connection& connection, bool has_room);

  Answerer answerer_;
  std::optional<asio::ssl::context> tls_;
  std::mutex mutex_;
  std::condition_variable all_ended_;
  std::multiset<int> sockets_;
  bool stopping_ = false;
  /// A connection stays on one thread. Built by clang 16, a coroutine that wanders among the threads of a pool goes on
  /// using the thread_local allocator of the first, and corrupts it.
  struct Thread : asio::thread_pool {
    Thread() : thread_pool(1) {}
  };
  std::vector<Thread> threads_;
  asio::ip::tcp::acceptor acceptor_;
};

}  // namespace tickgrid::http
