#pragma once

#include <list>

#include "protocol/transfer/bulk_window.hpp"
#include "protocol/transfer/upload_throttle.hpp"

namespace tickgrid::protocol {

/// Sends chunks to their stores on the bulk lane, as its throttle and each store's window allow. It retries by itself.
/// A chunk's memory is released once every copy is synced, or soon after a quorum is if the rest lag.
class Uploader {
 public:
  /// `sharers` processes on this `machine` share its budget for bulk bytes.
  explicit Uploader(u32 sharers, std::string machine = {});

  /// `ref.stores` names the copyset's stores, and `ref.hash` is hash_bytes() of `bytes`.
  void add(const ChunkRef& ref, Bytes bytes, const Copyset& copyset);
  /// Gives up every chunk that it holds. The chunks that are added from now on are one upload, under this throttle.
  void cancel_all(UploadThrottle throttle = {});
  UploadThrottle& throttle() { return throttle_; }

  void handle(Instant now, const ChunkAck& ack);
  void handle(Instant now, const LinkBroken& broken);
  /// Returns when to be called next.
  Instant advance(Instant now, TickPhase phase, Effects& effects);

  /// Whether kQuorum stores have synced each chunk added since cancel_all().
  bool all_durable() const;
  /// How many of them kQuorum stores have synced.
  u32 durable_chunks() const { return durable_chunks_; }
  /// Whether some chunks have no quorum yet, and every store that lacks one of them owes an answer.
  bool awaits_answer() const;
  /// Whether it still holds any chunk.
  bool busy() const { return !uploads_.empty(); }

 private:
  struct Upload {
    ChunkName name;
    u64 hash = 0;
    Bytes bytes;
    std::size_t copies = 0;
    std::size_t synced = 0;
    std::optional<Instant> durable_at;
  };

  /// A copy that is not synced yet.
  struct Copy {
    std::list<Upload>::iterator upload;
    UploadThrottle::Turn turn;
    u64 sent = 0;
    u64 received = 0;
    /// The store has been sent the last part, which may be empty, and owes an answer.
    bool finished = false;
  };

  /// Each store has a queue and a window of its own, so that a slow one holds up no other.
  struct Route {
    Address address;
    BulkWindow window;
    std::deque<Copy> copies;  ///< in the order of their turns
    UploadThrottle::Progress progress;
    Instant resume_at = Instant::min();
    Instant timeout_at = kNever;
    /// The store has not answered since the last probe or rewind. What was sent before may still be queued on a slow
    /// link.
    bool silent = false;

    bool awaits_answer() const;
  };

  static void probe(Instant now, Route& route, Effects& effects);
  static void rewind(Route& route, Instant resume_at);
  /// Returns when the throttle will let more go.
  Instant send_parts(Instant now, Route& route, u64 cap_bytes, TickPhase phase, Effects& effects) const;
  void release(std::list<Upload>::iterator upload);

  u64 budget_bytes_;
  std::string machine_;
  UploadThrottle throttle_;
  u32 durable_chunks_ = 0;
  std::list<Upload> uploads_;
  std::map<StoreId, Route> routes_;
};

}  // namespace tickgrid::protocol
