// A way round the kernel for frames between two processes on one machine: a ring of bytes in memory that they share,
// beside a link and no longer-lived than it. It takes only what fits at once, and the link carries the rest.
#pragma once

#include <memory>
#include <span>
#include <string>

#include "io/unique_fd.hpp"
#include "protocol/codec.hpp"

namespace tickgrid {

/// The memory that a process may share: half for the chutes that it writes, and half for those that it reads.
struct ChuteQuota {
  ChuteQuota() = default;
  ChuteQuota(u64 bytes, u32 peers);

  std::size_t ring_bytes = 0;
  u64 left_to_write = 0;
  u64 left_to_read = 0;
};

class Chute {
 public:
  /// For the end that writes. Null if the quota or the system refuses. The quota must outlive it.
  static std::unique_ptr<Chute> create(ChuteQuota& quota);
  /// For the end that reads. Null too if the offer is not that of a chute which this process can reach.
  static std::unique_ptr<Chute> join(const std::string& offer, ChuteQuota& quota);
  Chute(const Chute&) = delete;
  ~Chute();

  // ---- The writer ----

  /// One word, for the reader.
  std::string offer() const;
  /// Writes all of it or, if nobody has joined or there is no room, nothing.
  bool put(const EncodedMessage& message);
  /// Whether the reader has gone to sleep, and must be woken through the link. It is true once for each sleep.
  bool take_call_to_wake();

  // ---- The reader. It trusts the writer no more than it does a socket ----

  /// Unread bytes, if there are any; perhaps not all. Throws a Refusal if the ring's counts make no sense.
  std::span<const std::byte> peek() const;
  void consume(std::size_t count);
  /// After falling asleep, peek() once more.
  void set_asleep(bool asleep);

 private:
  struct Header;

  Chute(UniqueFd file, void* mapping, std::size_t ring_bytes, u64& quota_left);
  static std::unique_ptr<Chute> map(UniqueFd file, std::size_t ring_bytes, u64& quota_left);
  std::byte* ring() const;
  void write(std::string_view bytes);

  UniqueFd file_;  ///< the writer's alone
  Header& header_;
  const std::size_t ring_bytes_;
  u64& quota_left_;
  /// How many bytes this end has ever written, or read.
  u64 position_ = 0;
};

}  // namespace tickgrid
