#pragma once

#include <openssl/types.h>

#include <span>
#include <vector>

#include "base/basics.hpp"

namespace tickgrid::net {

/// Bounds the bytes that a connection may send before it has authenticated, and the memory that it may make OpenSSL set
/// aside by announcing a long message.
class Intake {
 public:
  static constexpr u64 kMostBytes = 64 * KiB;
  static constexpr u64 kMostHelloBytes = 8 * KiB;
  /// By how much the peer's certificates together may be longer than our own.
  static constexpr u64 kMostExtraCertificateBytes = 6 * KiB;

  /// `tls` is the accepting end, before its handshake, or null if the connection is in the clear.
  explicit Intake(SSL* tls = nullptr);

  /// Whether the next bytes from the socket may be looked at. If not, the connection must be closed.
  bool admits(std::span<const std::byte> bytes);

 private:
  bool admits_to_record(u8 byte);
  bool admits_to_handshake(u8 byte);

  const SSL* tls_;
  u64 bytes_ = 0;
  /// Each header is collected until it is whole, and then what it announces is counted down.
  std::vector<u8> record_header_;
  u32 record_left_ = 0;
  std::vector<u8> message_header_;
  u32 message_left_ = 0;
};

}  // namespace tickgrid::net
