#pragma once

#include <list>
#include <memory>

#include "runtime/admission.hpp"
#include "runtime/links/common.hpp"

namespace tickgrid::runtime {

/// The connections that other processes have made to this one. A connection is called a stranger until its hello has
/// been accepted, and a member afterwards. Strangers are closed after a timeout, and an Admission limits their number
/// and their processor time.
class Inbound {
 public:
  Inbound(LinkCommon& common, Listener& listener);

  /// To be called every second or so.
  void close_late_strangers(Instant now);

  std::size_t members() const { return members_.size(); }

 private:
  struct Connection;
  using Connections = std::list<std::shared_ptr<Connection>>;

  void accept(Tcp::socket socket);
  void serve(Connection& connection);
  bool greet(Connection& stranger);
  void admit(Connection& stranger, const Hello& theirs);
  bool receive(Connection& member);
  void copy_in(Connection& member, std::span<const std::byte> bytes);
  void take(Connection& member, std::size_t count);
  void close(Connection& connection, const LinkError& error);
  void charge(Connection& stranger, Instant since);

  LinkCommon& common_;
  Admission admission_;
  Connections strangers_;  ///< oldest first
  Connections members_;
  /// For what follows the message being read. Short, because the start of the next body is copied out of it.
  std::array<std::byte, 16 * KiB> overflow_;
};

}  // namespace tickgrid::runtime
