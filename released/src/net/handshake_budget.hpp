// What a connection that is served by Asio's callbacks pays until it has authenticated.
#pragma once

#include "net/admission.hpp"
#include "net/intake.hpp"

#include <boost/asio/bind_executor.hpp>
#include <mutex>

namespace tickgrid::net {

/// Charges an Admission the processor time that one connection really takes, and holds it to an Intake.
class HandshakeBudget {
 public:
  /// Charges `advance` at once, and later whatever the connection costs beyond that. If threads share the Admission,
  /// `mutex` guards it, and the caller holds that here and in lift().
  HandshakeBudget(Admission& admission, const Source& source, Duration advance, std::mutex* mutex = nullptr);

  /// To be called before the handshake.
  void expect_tls(SSL* tls) { intake_.emplace(tls); }
  /// What comes from now on is thrown away, and costs only time.
  void expect_waste() { intake_.reset(); }
  /// The connection has authenticated. It gets back what it has paid, and pays no more.
  void lift();
  bool is_lifted() const { return lifted_; }

  /// Whether the connection may go on, now that these bytes have come.
  bool admits(std::span<const std::byte> received);
  void charge(Duration spent);

 private:
  std::unique_lock<std::mutex> lock() const;

  Admission& admission_;
  std::mutex* mutex_;
  Admission::Ticket account_;
  Duration spent_{};
  std::optional<Intake> intake_{std::in_place};
  bool lifted_ = false;
};

/// A socket as a stream for Asio. All work for a connection is done in the handlers of its reads and writes, so this
/// times them for the HandshakeBudget, and fails them once the HandshakeBudget admits no more.
class TolledSocket {
 public:
  // NOLINTBEGIN(readability-identifier-naming): Asio asks for these names.
  using executor_type = Tcp::socket::executor_type;
  using lowest_layer_type = Tcp::socket::lowest_layer_type;
  // NOLINTEND(readability-identifier-naming)

  /// `toll` may be null.
  TolledSocket(Tcp::socket socket, std::shared_ptr<HandshakeBudget> handshake_budget)
      : socket_(std::move(socket)), handshake_budget_(std::move(handshake_budget)) {}

  HandshakeBudget* handshake_budget() const { return handshake_budget_.get(); }
  executor_type get_executor() { return socket_.get_executor(); }
  Tcp::socket& next_layer() { return socket_; }
  lowest_layer_type& lowest_layer() { return socket_.lowest_layer(); }

  template <class Token>
  auto async_read_some(asio::mutable_buffer space, Token&& token) {
    const auto start = [this, space](auto handler) {
      socket_.async_read_some(space, tolled(std::move(handler), space));
    };
    return asio::async_initiate<Token, void(ErrorCode, std::size_t)>(start, token);
  }

  template <class Token>
  auto async_write_some(const auto& buffers, Token&& token) {
    const auto start = [this, buffers](auto handler) {
      socket_.async_write_some(buffers, tolled(std::move(handler), {}));
    };
    return asio::async_initiate<Token, void(ErrorCode, std::size_t)>(start, token);
  }

 private:
  template <class Handler>
  struct Tolled {
    void operator()(ErrorCode error, std::size_t bytes) {
      if (!handshake_budget || handshake_budget->is_lifted()) return std::move(handler)(error, bytes);
      const Duration began = thread_time();
      const bool admitted =
          handshake_budget->admits({static_cast<const std::byte*>(space.data()), std::min(bytes, space.size())});
      std::move(handler)(admitted ? error : ErrorCode(asio::error::connection_aborted), admitted ? bytes : 0);
      handshake_budget->charge(thread_time() - began);
    }

    Handler handler;
    std::shared_ptr<HandshakeBudget> handshake_budget;
    asio::mutable_buffer space;  ///< empty for a write
  };

  template <class Handler>
  asio::executor_binder<Tolled<Handler>, asio::associated_executor_t<Handler, executor_type>> tolled(
      Handler handler, asio::mutable_buffer space) {
    const auto executor = asio::get_associated_executor(handler, get_executor());
    return asio::bind_executor(executor, Tolled<Handler>{std::move(handler), handshake_budget_, space});
  }

  Tcp::socket socket_;
  std::shared_ptr<HandshakeBudget> handshake_budget_;
};

}  // namespace tickgrid::net
