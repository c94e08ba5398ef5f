// Bytes over a connected socket, in the clear or by TLS. Nothing here blocks. Failures and the end are LinkErrors.
#pragma once

#include <sys/uio.h>

#include <memory>
#include <span>

#include "net/tls_context.hpp"

namespace tickgrid::net {

class Channel {
 public:
  enum class End { dialler, listener };

  struct Transfer {
    std::size_t bytes = 0;
    /// There is no point in trying again until the socket is ready.
    bool blocked = false;
  };

  virtual ~Channel() = default;

  /// Fills `first`, then `second`. Reading also drives the handshake.
  virtual Transfer read(std::span<std::byte> first, std::span<std::byte> second) = 0;

  /// Whether the handshake is over, so that it can be written to.
  virtual bool established() const = 0;
  /// If blocked, it must be called again when the socket is writable, even with nothing more to write.
  virtual Transfer write(std::span<const iovec> pieces) = 0;
  /// The most bytes that have been written and that the peer cannot read yet, beyond those in the socket's send queue.
  virtual std::size_t withheld_bytes() const { return 0; }
};

/// The socket stays the caller's.
std::unique_ptr<Channel> make_plain_channel(int socket);
/// Both ends show their certificates.
std::unique_ptr<Channel> make_tls_channel(int socket, const TlsContext& context, Channel::End end);

}  // namespace tickgrid::net
