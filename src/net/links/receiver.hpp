#pragma once

#include <memory>

#include "net/links/common.hpp"

namespace tickgrid::net {

/// Turns what one member sends on one connection into events. It may be made and destroyed on any thread, and is
/// otherwise for that of its LinkCommon. Destroying it closes the connection.
class Receiver : public std::enable_shared_from_this<Receiver> {
 public:
  /// `socket` may be of another thread's context.
  Receiver(LinkCommon& common, Tcp::socket socket, std::unique_ptr<Channel> channel, Address peer, protocol::Lane lane);

  /// `first_bytes` have been read already. `on_end` is called if the connection can be used no more.
  void start(std::vector<std::byte> first_bytes, std::function<void()> on_end);
  /// It reads no more, and leaves the connection open.
  void stop() { is_stopped_ = true; }

 private:
  void serve();
  bool receive();
  void report_progress();
  void copy_in(std::span<const std::byte> bytes);
  void take(std::size_t count);

  LinkCommon& common_;
  Tcp::socket socket_;
  const std::unique_ptr<Channel> channel_;
  const Address peer_;
  const protocol::Lane lane_;
  std::vector<std::byte> first_bytes_;
  std::function<void()> on_end_;
  bool is_stopped_ = false;
  MessageReader messages_;
  /// When LinkReceiving is next due for the message that is arriving.
  std::optional<Instant> report_at_;
};

}  // namespace tickgrid::net
