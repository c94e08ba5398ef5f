#pragma once

#include <list>

#include "protocol/transfer/timeouts.hpp"
#include "protocol/transfer/upload_throttle.hpp"

namespace tickgrid {

/// Sends chunks to their stores on the bulk lane, as fast as each store's UploadThrottle permits. It retries by itself.
/// A chunk's memory is released once every copy is synced, or soon after a quorum is if the rest lag.
class Uploader {
 public:
  /// `sharers` processes on this machine share its budget for bulk bytes.
  explicit Uploader(u32 sharers);

  /// `ref.stores` names the copyset's stores, and `ref.hash` is hash_bytes() of `bytes`.
  void add(const ChunkRef& ref, Bytes bytes, const Copyset& copyset, const UploadDeadline& deadline = {});
  void cancel_all();

  void handle(Instant now, const ChunkAck& ack);
  void handle(Instant now, const LinkBroken& broken);
  /// Returns when to be called next.
  Instant advance(Instant now, const TickDemand& demand, Effects& effects);

  /// Whether kQuorum stores have synced each chunk added since cancel_all().
  bool all_count() const;
  /// How many of them kQuorum stores have synced.
  u32 counted_chunks() const { return counted_chunks_; }
  /// Whether some chunk does not count yet, and all the stores that it is waiting for have long owed an answer.
  bool stores_unreachable(Instant now) const;
  /// Whether it still holds any chunk.
  bool busy() const { return !uploads_.empty(); }

 private:
  struct Upload {
    ChunkName name;
    u64 hash = 0;
    Bytes bytes;
    UploadDeadline deadline;
    std::size_t copies = 0;
    std::size_t synced = 0;
    Instant release_at = kNever;
  };

  /// A copy that is not synced yet.
  struct Copy {
    std::list<Upload>::iterator upload;
    u64 sent = 0;
    u64 received = 0;
    /// The store has been sent the last part, which may be empty, and owes an answer.
    bool finished = false;
  };

  /// Each store has a queue and a throttle of its own, so that a slow one holds up no other.
  struct Route {
    Address address;
    UploadThrottle throttle;
    std::deque<Copy> copies;
    Instant resume_at = Instant::min();
    Instant timeout_at = kNever;
    /// Since the store last answered: when it was first sent a part, and how often the timeout has expired.
    std::optional<Instant> unanswered_since;
    u32 expiries = 0;
  };

  static void rewind(Route& route, Instant resume_at);
  /// Returns when the throttle may permit more.
  static Instant send_parts(Instant now, Route& route, u64 cap_bytes, Effects& effects);
  void release(std::list<Upload>::iterator upload);

  u64 budget_bytes_;
  u32 counted_chunks_ = 0;
  std::list<Upload> uploads_;
  std::map<StoreId, Route> routes_;
};

}  // namespace tickgrid
