#pragma once

#include <boost/asio/ssl/context.hpp>
#include <boost/asio/thread_pool.hpp>
#include <condition_variable>
#include <functional>
#include <list>

#include "http/access.hpp"
#include "http/connection.hpp"
#include "net/admission.hpp"

namespace tickgrid::http {

/// Accepts connections and reads their requests, on threads of its own.
///
/// A connection is unauthenticated until a request's head carries a token. Until then it is under an Admission, may
/// make one request, and has no body read. Authenticated connections are bounded separately: beyond the bound, the
/// source with the most loses the one whose last request is the oldest.
class Listener {
 public:
  using Answerer = std::function<Task<void>(Connection&, Request)>;

  /// Throws a UserError if it cannot have its address or its certificate.
  Listener(const HttpOptions& options, std::size_t threads);

  bool on_loopback() const { return acceptor_.local_endpoint().address().is_loopback(); }

  void start(const Access& access, Answerer answerer);
  /// Gives responses that are under way a moment to finish, and returns when every connection has ended.
  void stop();

 private:
  struct Client {
    std::unique_ptr<Connection> connection;
    net::Source source;
    bool is_other_user = false;
    /// It has the ticket until it authenticates, and the slot from then on.
    std::optional<net::Admission::Ticket> ticket;
    std::shared_ptr<net::HandshakeBudget> handshake_budget;
    net::ConnectionTable::Slot slot;
  };
  using Clients = std::list<Client>;

  /// A connection begins in the first context, and moves to the second if it uses TLS 1.3.
  struct Certificate {
    Certificate(const std::string& file, const std::string& key_file);

    asio::ssl::context any_version;
    asio::ssl::context fast;
  };

  static int choose_context(SSL* connection, int* alert, void* listener);
  Task<void> accept();
  void admit(net::Tcp::socket socket);
  Task<void> enforce_deadlines();
  Task<void> serve(Clients::iterator client);
  Task<void> serve_request(Client& client);
  /// Notes the head of a request, and returns whether the connection is authenticated.
  bool authenticate(Client& client, const Request& request);

  const Access* access_ = nullptr;
  Answerer answerer_;
  std::optional<Certificate> tls_;
  std::optional<Certificate> public_tls_;
  /// A connection stays on one thread. Built by clang 16, a coroutine that wanders among the threads of a pool goes on
  /// using the thread_local allocator of the first, and corrupts it.
  struct Thread : asio::thread_pool {
    Thread() : thread_pool(1) {}
  };
  std::vector<Thread> threads_;
  net::Tcp::acceptor acceptor_;
  asio::steady_timer deadline_timer_;

  std::mutex mutex_;  ///< for all that follows
  net::Admission unauthenticated_;
  net::ConnectionTable authenticated_;
  Clients clients_;
  std::condition_variable all_ended_;
  bool stopping_ = false;
};

}  // namespace tickgrid::http
