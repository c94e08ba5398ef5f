#pragma once

#include <list>
#include <memory>

#include "net/admission.hpp"
#include "net/links/common.hpp"

namespace tickgrid::net {

/// The connections that others have made to this process. Each is a stranger until its hello has been accepted, and
/// strangers are bounded in age and, by an Admission, in number and in their share of the thread. Only so many
/// may be in the middle of a TLS handshake, which takes far more memory than a silent connection does.
class Inbound {
 public:
  Inbound(LinkCommon& common, Listener& listener, std::size_t most_handshakes);

  /// To be called every second or so.
  void close_late_strangers(Instant now);

  std::size_t members() const { return members_.size(); }

 private:
  struct Connection;
  using Connections = std::list<std::shared_ptr<Connection>>;

  void accept(Tcp::socket socket);
  void serve(Connection& connection);
  void open_channel(Connection& stranger);
  bool greet(Connection& stranger);
  void admit(Connection& stranger, const Hello& theirs);
  bool receive(Connection& member);
  void report_progress(Connection& member);
  void copy_in(Connection& member, std::span<const std::byte> bytes);
  void take(Connection& member, std::size_t count);
  void close(Connection& connection, const LinkError& error);
  /// `since` is a thread_time().
  void charge(Connection& stranger, Duration since);
  Instant serve_at(const Connection& stranger) const;

  LinkCommon& common_;
  Admission admission_;
  ConnectionTable handshakes_;
  /// An Admission allows long bursts. This spreads them out, so that the members' traffic keeps half of the thread.
  TokenBucket<2, 20> pace_;
  Connections strangers_;  ///< oldest first
  Connections members_;
  /// For what follows the message being read. Short, because the start of the next body is copied out of it.
  std::array<std::byte, 16 * KiB> overflow_;
};

}  // namespace tickgrid::net
