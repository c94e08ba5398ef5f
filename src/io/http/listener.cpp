#include "io/http/listener.hpp"

#include <fmt/format.h>
#include <sys/socket.h>

#include <boost/asio/as_tuple.hpp>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/url/authority_view.hpp>

#include "io/log.hpp"

namespace tickgrid::http {
namespace {

using asio::ip::tcp;

/// Beyond the first bound a client is told to come back later, and beyond the second it is not even told.
constexpr std::size_t kMostServed = 4096;
constexpr std::size_t kMostOpen = kMostServed + 256;
constexpr Duration kTimeToFinish = 1s;
constexpr Duration kRestAfterError = 50ms;

asio::ssl::context load_certificate(const HttpOptions& options) try {
  asio::ssl::context context(asio::ssl::context::tls_server);
  SSL_CTX_set_min_proto_version(context.native_handle(), TLS1_2_VERSION);
  context.use_certificate_chain_file(options.certificate_file);
  context.use_private_key_file(options.key_file, asio::ssl::context::pem);
  return context;
} catch (const boost::system::system_error& failure) {
  throw UserError(fmt::format("{}, {}: not a certificate and its key in PEM: {}", options.certificate_file,
                              options.key_file, failure.code().message()));
}

tcp::acceptor listen_on(const Address& address, const asio::any_io_executor& executor) try {
  const auto parts = boost::urls::parse_authority(address).value();
  const auto found = tcp::resolver(executor).resolve(parts.host_address(), std::string(parts.port()));
  return {executor, found.begin()->endpoint()};
} catch (const boost::system::system_error& failure) {
  throw UserError(fmt::format("cannot listen on {}: {}; choose another HOST:PORT", address, failure.code().message()));
}

}  // namespace

Listener::Listener(const HttpOptions& options, std::size_t threads)
    : threads_(threads), acceptor_(listen_on(options.listen, threads_.front().get_executor())) {
  if (!options.certificate_file.empty()) tls_ = load_certificate(options);
}

void Listener::start(Answerer answerer) {
  answerer_ = std::move(answerer);
  asio::co_spawn(acceptor_.get_executor(), accept(), asio::detached);
}

Task<void> Listener::accept() {
  for (std::size_t turn = 0; acceptor_.is_open(); ++turn) {
    const asio::any_io_executor thread = threads_[turn % threads_.size()].get_executor();
    auto [error, socket] = co_await acceptor_.async_accept(thread, asio::as_tuple(asio::use_awaitable));
    if (error) {
      asio::steady_timer rest(acceptor_.get_executor(), acceptor_.is_open() ? kRestAfterError : 0ms);
      co_await rest.async_wait(asio::use_awaitable);
      continue;
    }
    const std::scoped_lock lock(mutex_);
    if (stopping_ || sockets_.size() >= kMostOpen) continue;
    socket.set_option(tcp::no_delay(true), error);
    sockets_.insert(socket.native_handle());
    asio::co_spawn(thread, attend(std::move(socket), sockets_.size() <= kMostServed), asio::detached);
  }
}

Task<void> Listener::attend(tcp::socket socket, bool has_room) {
  const int descriptor = socket.native_handle();
  std::unique_ptr<Connection> connection;
  try {
    connection = Connection::over(std::move(socket), tls_ ? &*tls_ : nullptr);
    co_await converse(*connection, has_room);
  } catch (const boost::system::system_error& failure) {
    write_log(Note::Level::debug, "client_gone", failure.code().message());
  } catch (const std::exception& failure) {
    write_log(Note::Level::error, "request_failed", failure.what());
  }
  const std::scoped_lock lock(mutex_);
  sockets_.erase(sockets_.find(descriptor));
  if (sockets_.empty()) all_ended_.notify_all();
}

Task<void> Listener::converse(Connection& connection, bool has_room) {
  do {
    std::optional<Response> refusal;
    try {
      Request request = co_await connection.read();
      if (!has_room) throw Problem(503, "the gateway has too many connections", {{"Connection", "close"}});
      co_await answerer_(connection, std::move(request));
    } catch (const Problem& problem) {
      refusal = problem.response();
    }
    if (refusal) co_await connection.write(*refusal);
  } while (connection.reusable() && has_room);
  co_await connection.close();
}

void Listener::stop() {
  asio::post(acceptor_.get_executor(), [this] { acceptor_.close(); });
  std::unique_lock lock(mutex_);
  stopping_ = true;
  // Unlike closing, this is safe from any thread, and fails whatever is waiting on the socket.
  for (const int socket : sockets_) ::shutdown(socket, SHUT_RD);
  all_ended_.wait_for(lock, kTimeToFinish, [this] { return sockets_.empty(); });
  for (const int socket : sockets_) ::shutdown(socket, SHUT_RDWR);
  lock.unlock();
  for (Thread& thread : threads_) thread.join();
}

}  // namespace tickgrid::http
