#include "io/process/beacon.hpp"

#include "io/sockets.hpp"
#include "io/tls_context.hpp"

#include <boost/asio/connect.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/write.hpp>
#include <thread>

namespace tickgrid {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPatience = 1s;
/// With kPatience, this bounds how many connections strangers can hold open.
constexpr Duration kBetweenCallers = 5ms;
constexpr std::size_t kMostBytes = 256;

/// One connection, at either end. It is closed after kPatience.
class Call : public std::enable_shared_from_this<Call> {
 public:
  Call(Tcp::socket socket, const TlsContext& tls) : socket_(std::move(socket)), timer_(socket_.get_executor()) {
    if (tls) secure_.emplace(socket_, SSL_new(tls.get()));
  }

  void answer(const std::function<std::string()>& say) {
    timer_.expires_after(kPatience);
    timer_.async_wait([self = shared_from_this()](ErrorCode error) { self->socket_.close(error); });
    shake_hands(asio::ssl::stream_base::server, [self = shared_from_this(), &say](auto& stream) {
      self->text = say();
      asio::async_write(stream, asio::buffer(self->text), [self](ErrorCode, std::size_t) { self->timer_.cancel(); });
    });
  }

  void place(const std::vector<Tcp::endpoint>& endpoints) {
    asio::async_connect(socket_, endpoints, [this](ErrorCode error, const Tcp::endpoint&) {
      if (error) return;
      shake_hands(asio::ssl::stream_base::client, [this](auto& stream) {
        asio::async_read(stream, asio::dynamic_buffer(text, kMostBytes), [](ErrorCode, std::size_t) {});
      });
    });
  }

  std::string text;

 private:
  void shake_hands(asio::ssl::stream_base::handshake_type side, auto then) {
    if (!secure_) return then(socket_);
    secure_->async_handshake(side, [this, then](ErrorCode error) {
      if (!error) then(*secure_);
    });
  }

  Tcp::socket socket_;
  asio::steady_timer timer_;
  std::optional<asio::ssl::stream<Tcp::socket&>> secure_;
};

}  // namespace

class Beacon::Server {
 public:
  Server(const Address& address, TlsContext tls, std::function<std::string()> say)
      : tls_(std::move(tls)), say_(std::move(say)), listener_(context_, address) {
    listener_.accept([this](Tcp::socket socket) {
      asio::post(context_, [this, call = std::make_shared<Call>(std::move(socket), tls_)] { call->answer(say_); });
      return kBetweenCallers;
    });
    thread_ = std::jthread([this] { serve(); });
  }
  ~Server() { context_.stop(); }

 private:
  void serve() {
    while (!context_.stopped()) {
      try {
        context_.run();
      } catch (const std::exception&) {
        // The caller hears nothing, and asks again.
      }
    }
  }

  TlsContext tls_;
  std::function<std::string()> say_;
  asio::io_context context_{1};
  Listener listener_;
  std::jthread thread_;
};

Beacon::Beacon(const Address& address, const std::optional<Credentials>& credentials, std::function<std::string()> say)
    : server_(
          std::make_unique<Server>(address, credentials ? load_credentials(*credentials) : nullptr, std::move(say))) {}

Beacon::~Beacon() = default;

std::string Beacon::read(const Address& address, const std::optional<Credentials>& credentials) {
  asio::io_context context(1);
  std::vector<Tcp::endpoint> endpoints;
  resolve(context, address, [&](std::vector<Tcp::endpoint> found) { endpoints = std::move(found); });
  context.run();
  Call call(Tcp::socket(context), credentials ? load_credentials(*credentials) : nullptr);
  call.place(endpoints);
  context.restart();
  context.run_for(kPatience);
  return call.text;
}

}  // namespace tickgrid
