#pragma once

#include "net/sockets.hpp"

#include <boost/asio/posix/stream_descriptor.hpp>
#include <unordered_map>

#include "os/unique_fd.hpp"

namespace tickgrid::net {

/// Sockets that are waited for as one, so that the thread can doze: they then do not wake it, and are read together a
/// little later. On one core, a wake-up costs more than the frame that it brings. See journal/frame-cost.md.
class SocketSet {
 public:
  /// Reads its socket, and returns whether the rest can wait. It cannot if the sender may be held up by a full buffer.
  using Reader = std::function<bool()>;

  /// Owns a socket of the set. Any reader may destroy any member.
  class Member {
   public:
    Member(SocketSet& set, Tcp::socket& taken, Reader reader);
    Member(const Member&) = delete;
    ~Member() { ignore(); }

    /// The socket stays open, but is read no more.
    void ignore();

   private:
    SocketSet& set_;
    os::UniqueFd socket_;
  };

  explicit SocketSet(asio::io_context& context);
  ~SocketSet() { bell_.release(); }

  /// It must be called again by the time that it returns. While bytes keep coming, they are read only once
  /// in each `pause`. The first to come after a silence are read at once.
  Instant doze(Instant now, Duration pause);

 private:
  void listen();
  /// Returns whether any was ready.
  bool read_ready();

  os::UniqueFd epoll_;
  /// Has `epoll_`, unless it is dozing.
  asio::posix::stream_descriptor bell_;
  std::unordered_map<int, Reader> readers_;
  /// When it last read anything, if the rest could wait.
  Instant read_at_ = Instant::min();
};

}  // namespace tickgrid::net
