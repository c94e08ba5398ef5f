// The bytes on a link: a hello each way, then messages from the end that dialled. See docs/reference/formats.md.
#pragma once

#include <sys/uio.h>

#include <array>
#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "protocol/codec.hpp"
#include "protocol/state_machine.hpp"

namespace tickgrid::net {

inline constexpr std::size_t kLanes = 3;
inline constexpr std::array<std::string_view, kLanes> kLaneNames{"control", "tick", "bulk"};
inline constexpr std::size_t kMaxHelloBytes = 512;
/// For a message's head, and likewise for its body.
inline constexpr std::size_t kMaxPartBytes = 256 * MiB;

/// A connection can be used no more.
class LinkError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// One end does not accept the other as a member of its cluster. This is logged as a warning, for the operator.
class Refusal : public LinkError {
 public:
  using LinkError::LinkError;
};

struct Hello {
  u32 version = protocol::kWireVersion;
  /// The rest is filled in only if the version is this build's.
  std::string build;
  u64 cluster = 0;
  u64 scenario = 0;
  protocol::Lane lane = protocol::Lane::control;
  Address address;
  /// Random. It tells apart two processes that claim one address.
  u64 process = 0;
};

std::string hello_line(const Hello& hello);

/// Throws a Refusal that says how they differ.
void require_alike(const Hello& ours, const Hello& theirs);

class HelloReader {
 public:
  /// Takes bytes off the front, up to the hello's end. Throws a Refusal as soon as they cannot be one.
  std::optional<Hello> feed(std::span<const std::byte>& bytes);

 private:
  std::string line_;
};

/// What precedes each message. It has a checksum of its own, since a size that had grown would be waited for.
struct Envelope {
  u32 head_bytes = 0;
  u32 body_bytes = 0;
  u64 contents_checksum = 0;
  u64 own_checksum = 0;
};

/// Puts messages together from bytes that come in pieces of any size. Throws a Refusal if they are malformed, or have
/// changed on the way.
class MessageReader {
 public:
  /// Where the next bytes belong, so that they can be read straight into it. Never empty.
  std::span<std::byte> space();
  /// The first `count` bytes of space() have been filled.
  std::optional<protocol::Message> filled(std::size_t count);
  bool is_amid_contents() const { return !missing_.empty(); }

 private:
  void begin_contents();
  protocol::Message finish();

  Envelope envelope_;
  Buffer contents_;
  std::span<std::byte> missing_;  ///< of contents_; empty while the envelope is being read
  std::size_t envelope_bytes_read_ = 0;
};

/// The head then begins with the Envelope.
protocol::EncodedMessage put_in_envelope(protocol::EncodedMessage item, bool checksum_omits_body = false);
protocol::EncodedMessage put_in_envelope(protocol::Message message);

/// The messages that are waiting to be written. Their bodies are not copied.
class SendQueue {
 public:
  void push(protocol::EncodedMessage enveloped);
  /// Puts the hello at the front of the queue. Nothing may have been written yet.
  void push_hello(const Hello& hello);

  bool empty() const { return queue_.empty(); }
  /// The memory that it keeps alive.
  u64 held_bytes() const { return held_bytes_; }

  /// The next bytes to write, in as many of `pieces` as it takes.
  std::span<const iovec> gather(std::span<iovec> pieces, std::size_t most_bytes) const;
  void written(std::size_t count);

 private:
  static u64 weight(const protocol::EncodedMessage& item) { return sizeof item + item.head.size() + item.body.size(); }

  std::deque<protocol::EncodedMessage> queue_;
  std::size_t front_written_ = 0;
  u64 held_bytes_ = 0;
};

}  // namespace tickgrid::net
