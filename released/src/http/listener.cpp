#include "http/listener.hpp"

#include <fmt/format.h>
#include <netinet/tcp.h>
#include <openssl/x509v3.h>

#include <boost/asio/as_tuple.hpp>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/ip/v6_only.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/url/authority_view.hpp>

#include "net/fast_cipher.hpp"
#include "net/handshake_budget.hpp"
#include "net/tls_context.hpp"
#include "os/log.hpp"

namespace tickgrid::http {
namespace {

constexpr std::size_t kMostAuthenticated = 4096;
constexpr std::size_t kMostUnauthenticated = 2048;
/// Without this limit the kernel takes megabytes of each response that is not being read, outside the ResponseBudget.
constexpr int kMostUnsentInKernel = 128 * KiB;

constexpr Duration kCheckDeadlinesEvery = 500ms;
constexpr Duration kTimeToFinish = 1s;
constexpr Duration kRestAfterError = 50ms;

asio::ssl::context load_certificate(const std::string& certificate, const std::string& key, OSSL_LIB_CTX* library) try {
  asio::ssl::context context(SSL_CTX_new_ex(library, nullptr, TLS_server_method()));
  SSL_CTX_set_min_proto_version(context.native_handle(), TLS1_2_VERSION);
  SSL_CTX_set_options(context.native_handle(), SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_COMPRESSION);
  // A stranger could fill a cache of sessions. Tickets serve the same purpose, and are kept by the client.
  SSL_CTX_set_session_cache_mode(context.native_handle(), SSL_SESS_CACHE_OFF);
  // OpenSSL's clients put AES-256 first. One that puts ChaCha20 first has no instructions for AES, and gets its way.
  SSL_CTX_set_options(context.native_handle(), SSL_OP_CIPHER_SERVER_PREFERENCE | SSL_OP_PRIORITIZE_CHACHA);
  net::prefer_fast_cipher(context.native_handle());
  net::offer_cheap_groups(context.native_handle());
  context.use_certificate_chain_file(certificate);
  context.use_private_key_file(key, asio::ssl::context::pem);
  return context;
} catch (const boost::system::system_error& failure) {
  throw UserError(
      fmt::format("{}, {}: not a certificate and its key in PEM: {}", certificate, key, failure.code().message()));
}

net::Tcp::acceptor listen_on(const Address& address, bool port_is_kept, const asio::any_io_executor& executor) try {
  const auto parts = boost::urls::parse_authority(address).value();
  const auto found = net::Tcp::resolver(executor).resolve(parts.host_address(), std::string(parts.port()));
  net::Tcp::acceptor acceptor(executor, found.begin()->endpoint().protocol());
  acceptor.set_option(net::Tcp::acceptor::reuse_address(true));
  if (found.begin()->endpoint().address().is_v6()) acceptor.set_option(asio::ip::v6_only(false));
  const int shares = port_is_kept ? 1 : 0;
  ::setsockopt(acceptor.native_handle(), SOL_SOCKET, SO_REUSEPORT, &shares, sizeof shares);
  acceptor.bind(found.begin()->endpoint());
  acceptor.listen();
  return acceptor;
} catch (const boost::system::system_error& failure) {
  throw UserError(fmt::format("cannot listen on {}: {}; choose another HOST:PORT", address, failure.code().message()));
}

}  // namespace

Listener::Listener(const HttpOptions& options, std::size_t threads)
    : threads_(threads),
      acceptor_(listen_on(options.listen, options.port_is_kept, threads_.front().get_executor())),
      deadline_timer_(acceptor_.get_executor()),
      unauthenticated_(kMostUnauthenticated),
      authenticated_(kMostAuthenticated) {
  if (options.certificate_file.empty()) return;
  tls_.emplace(options.certificate_file, options.key_file);
  if (!options.public_certificate_file.empty())
    public_tls_.emplace(options.public_certificate_file, options.public_key_file);
  SSL_CTX_set_tlsext_servername_arg(tls_->any_version.native_handle(), this);
  SSL_CTX_set_tlsext_servername_callback(tls_->any_version.native_handle(), choose_context);
}

Listener::Certificate::Certificate(const std::string& file, const std::string& key_file)
    : any_version(load_certificate(file, key_file, nullptr)),
      fast(load_certificate(file, key_file, net::fast_cipher_library())) {}

/// The cluster's own programs ask for no name, and so go on getting the certificate that they trust.
int Listener::choose_context(SSL* connection, int* /*alert*/, void* listener) {
  auto& self = *static_cast<Listener*>(listener);
  const char* name = SSL_get_servername(connection, TLSEXT_NAMETYPE_host_name);
  const bool is_public = name != nullptr && self.public_tls_ &&
                         X509_check_host(SSL_CTX_get0_certificate(self.public_tls_->any_version.native_handle()), name,
                                         0, 0, nullptr) == 1;
  Certificate& chosen = is_public ? *self.public_tls_ : *self.tls_;
  asio::ssl::context& context = SSL_version(connection) == TLS1_3_VERSION ? chosen.fast : chosen.any_version;
  SSL_set_SSL_CTX(connection, context.native_handle());
  return SSL_TLSEXT_ERR_OK;
}

void Listener::start(const Access& access, Answerer answerer) {
  access_ = &access;
  answerer_ = std::move(answerer);
  asio::co_spawn(acceptor_.get_executor(), accept(), asio::detached);
  asio::co_spawn(acceptor_.get_executor(), enforce_deadlines(), asio::detached);
}

Task<void> Listener::accept() {
  for (std::size_t turn = 0; acceptor_.is_open(); ++turn) {
    const asio::any_io_executor thread = threads_[turn % threads_.size()].get_executor();
    auto [error, socket] = co_await acceptor_.async_accept(thread, asio::as_tuple(asio::use_awaitable));
    if (error) {
      asio::steady_timer rest(acceptor_.get_executor(), acceptor_.is_open() ? kRestAfterError : 0ms);
      co_await rest.async_wait(asio::use_awaitable);
    } else {
      admit(std::move(socket));
    }
  }
}

void Listener::admit(net::Tcp::socket socket) {
  // Other users can dial from the owner's address, and must not use up its share.
  const bool is_other_user = access_->is_other_user(socket);
  const net::Source source = is_other_user ? "other users" : net::source_of(socket);
  const Instant now = net::clock_now();
  const std::scoped_lock lock(mutex_);
  if (stopping_) return;
  Clients arrived(1);
  const auto client = arrived.begin();
  client->ticket = unauthenticated_.admit(now, source, [client] { client->connection->abort(); });
  if (!client->ticket) return;
  client->handshake_budget = std::make_shared<net::HandshakeBudget>(
      unauthenticated_, source, tls_ ? net::kTlsConnectionCost : net::kPlainConnectionCost, &mutex_);

  net::set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  net::set_option(socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT, kMostUnsentInKernel);
  const asio::any_io_executor thread = socket.get_executor();
  client->source = source;
  client->is_other_user = is_other_user;
  client->connection =
      Connection::over(std::move(socket), tls_ ? &tls_->any_version : nullptr, client->handshake_budget);
  clients_.splice(clients_.end(), arrived);
  asio::co_spawn(thread, serve(client), asio::detached);
}

Task<void> Listener::enforce_deadlines() {
  while (acceptor_.is_open()) {
    deadline_timer_.expires_after(kCheckDeadlinesEvery);
    co_await deadline_timer_.async_wait(asio::as_tuple(asio::use_awaitable));
    const Instant now = net::clock_now();
    const std::scoped_lock lock(mutex_);
    for (const Client& client : clients_) {
      if (now >= client.connection->deadline()) client.connection->abort();
    }
  }
}

Task<void> Listener::serve(Clients::iterator client) {
  try {
    do {
      co_await serve_request(*client);
    } while (client->connection->reusable());
    co_await client->connection->close();
  } catch (const boost::system::system_error& failure) {
    os::write_log(protocol::LogEvent::Level::debug, "client_gone", failure.code().message());
  } catch (const std::exception& failure) {
    os::write_log(protocol::LogEvent::Level::error, "request_failed", failure.what());
  }
  std::unique_ptr<Connection> to_close_unlocked;
  const std::scoped_lock lock(mutex_);
  to_close_unlocked = std::move(client->connection);
  clients_.erase(client);
  if (clients_.empty()) all_ended_.notify_all();
}

Task<void> Listener::serve_request(Client& client) {
  Connection& connection = *client.connection;
  std::optional<Response> refusal;
  try {
    Request request = co_await connection.read_head();
    request.from_other_user = client.is_other_user;
    if (authenticate(client, request) && request.declared_bytes <= kMaxBodyBytes)
      request.body = co_await connection.read_body();
    request.source = client.source;
    request.is_abandoned = [&connection] { return connection.has_hung_up(); };
    co_await answerer_(connection, std::move(request));
  } catch (const Problem& problem) {
    refusal = problem.response();
  }
  if (refusal) co_await connection.write(*refusal);
}

bool Listener::authenticate(Client& client, const Request& request) {
  if (client.ticket && !access_->authenticates(request)) return false;
  const std::scoped_lock lock(mutex_);
  if (std::exchange(client.ticket, std::nullopt)) client.handshake_budget->lift();
  // A new slot for each request makes a source's oldest connection its least recently used.
  client.slot.reset();
  client.slot = authenticated_.add(client.source, [&client] { client.connection->abort(); });
  return true;
}

void Listener::stop() {
  asio::post(acceptor_.get_executor(), [this] {
    acceptor_.close();
    deadline_timer_.cancel();
  });
  std::unique_lock lock(mutex_);
  stopping_ = true;
  for (const Client& client : clients_) client.connection->stop_reading();
  all_ended_.wait_for(lock, kTimeToFinish, [this] { return clients_.empty(); });
  for (const Client& client : clients_) client.connection->abort();
  lock.unlock();
  for (Thread& thread : threads_) thread.join();
}

}  // namespace tickgrid::http
