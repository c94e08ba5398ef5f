#pragma once

#include <memory>

#include "protocol/machine.hpp"

namespace tickgrid {

/// Trickles chunks out to their stores on the bulk lane, never faster than leaves the link free for ticks. It retries
/// by itself. A chunk's memory is released once every copy is synced, or soon after a quorum is if the rest lag.
class Uploader {
 public:
  /// `sharers` processes on this machine share its budget for bulk bytes.
  explicit Uploader(u32 sharers);
  ~Uploader();

  /// `ref.stores` names the copyset's stores, and `ref.hash` is hash_bytes() of `bytes`.
  void add(const ChunkRef& ref, Bytes bytes, const Copyset& copyset);
  void cancel_all();

  void handle(Instant now, const ChunkAck& ack);
  void handle(Instant now, const LinkBroken& broken);
  /// While `yield` is set, tick bytes are on their way and no bulk bytes are added. Returns when to be called next.
  Instant advance(Instant now, bool yield, Effects& effects);

  /// Whether kQuorum stores have synced each chunk added since cancel_all().
  bool all_count() const;
  /// Whether it still holds any chunk.
  bool busy() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace tickgrid
