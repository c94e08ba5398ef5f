// Messages and stored values as MessagePack: a struct is an array of its members, a variant is [index, value].
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "protocol/messages.hpp"

namespace tickgrid::protocol {

/// Raised with every change to a message. Processes of different versions refuse each other.
inline constexpr u32 kWireVersion = 23;
/// Raised with every change to what is kept in etcd or in a chunk.
inline constexpr u32 kStorageVersion = 15;
/// Whatever needs nothing newer is written in this version. So a run that waits for its upgrade is not converted, and
/// its old build still opens it.
inline constexpr u32 kPlainStorageVersion = 10;
/// Since this version, stored structs have only gained members at their ends, and variants alternatives.
inline constexpr u32 kOldestStorageVersion = 9;

constexpr bool can_read_storage(u64 version) { return kOldestStorageVersion <= version && version <= kStorageVersion; }
/// "format 6, and this build reads only formats 9 to 14"
std::string describe_unreadable_storage(u64 version);

/// The value of "head" in etcd: who leads, and where the log ends.
struct Head {
  Term term{};
  CoordinatorId leader{};
  Incarnation incarnation{};
  /// Counts the writes of this term. So no two heads are equal, and a standby can see that the leader is alive.
  u64 writes = 0;
  /// How many processes the leader hears. A standby that hears more takes over.
  u32 heard = 0;
  /// The size of the base and the entries together, by which a standby chooses how to read them.
  u64 log_bytes = 0;
  LogPosition position;
  /// The entry after which the stored image was taken; 0 if there is none yet.
  LogIndex base{};
  u64 base_hash = 0;
  u64 scenario = 0;  ///< its fingerprint
  /// Both are set by the first claim, and never change.
  std::string run_name;
  RunId run{};
  /// The TransactionResult::era in which a leader last trusted this log.
  u64 trusted_era = 0;
};

/// A message's bulk data travels after its head, so that it is never copied.
struct EncodedMessage {
  std::string head;
  Bytes body;
};

WrappedMessage wrap(Message message);
std::optional<Message> unwrap(const WrappedMessage& wrapped);

EncodedMessage encode_message(Message message);
/// Nothing if the bytes are not a message.
std::optional<Message> decode_message(std::string_view head, Bytes body);

/// The body of a ScheduleUpdate. Bytes that are empty or damaged decode to an empty delta, as if the update had been
/// lost.
Bytes encode_delta(const ScheduleDelta& delta);
ScheduleDelta decode_delta(const Bytes& bytes);

/// For the types that the end of codec.cpp lists. The encoding starts with its storage version.
template <class Stored>
std::string encode(const Stored& value);

template <class Stored>
u32 storage_version_of(const Stored& value) {
  return u8(encode(value).front());
}

/// Throws a Violation that says whether the bytes are damaged or of another version.
template <class Stored>
Stored decode(std::string_view bytes);

}  // namespace tickgrid::protocol
