#pragma once

#include <list>

#include "protocol/transfer/bulk_window.hpp"

namespace tickgrid::protocol {

/// Trickles chunks out to their stores on the bulk lane, never faster than leaves the link free for ticks. It retries
/// by itself. A chunk's memory is released once every copy is synced, or soon after a quorum is if the rest lag.
///
/// Where copies queue, those that make a quorum go first, and the last copy of each chunk after them.
class Uploader {
 public:
  /// `sharers` processes on this `machine` share its budget for bulk bytes.
  explicit Uploader(u32 sharers, std::string machine = {});

  /// `ref.stores` names the copyset's stores, and `ref.hash` is hash_bytes() of `bytes`. The copy that the quorum can
  /// do without is not begun before `last_copy_at`, unless another store fails or falls silent.
  ///
  /// If another writer gives the chunk to a `partner_store`, the last copy only stands by, and ends with the quorum.
  void add(const ChunkRef& ref, Bytes bytes, const Copyset& copyset, Instant last_copy_at = Instant::min(),
           const StoreLocation* partner_store = nullptr);
  /// The last copy of a chunk whose quorum is another writer's task.
  void add_last_copy(const ChunkRef& ref, Bytes bytes, const StoreLocation& store);
  /// The last copies no longer wait for their time.
  void hurry();
  void cancel_all();

  void handle(Instant now, const ChunkAck& ack);
  void handle(Instant now, const LinkBroken& broken);
  /// While `yield` is set, tick bytes are on their way and no bulk bytes are added. Returns when to be called next.
  Instant advance(Instant now, bool yield, Effects& effects);

  /// Ticks that follow each other without a pause can keep a link's queue long for ever, and the windows shut. They
  /// stay open to this size all the same.
  void keep_windows_open(u64 bytes) { least_window_bytes_ = bytes; }
  /// They also stay open to BulkWindow::proven_bytes().
  void use_proven_windows(bool use) { uses_proven_windows_ = use; }
  /// Each call of advance() then sends only one part to each other machine.
  void trickle(bool on) { trickles_ = on; }
  /// These are for BulkWindow::set_patience().
  void set_overdue(Duration overdue) { overdue_ = overdue; }
  void afford_queue(Duration length) { afforded_queue_ = length; }
  /// No copy is left to the stores' repair before then.
  void keep_last_copies_until(Instant until) { kept_until_ = until; }
  /// The size of all the copies for other machines that were added since cancel_all().
  u64 remote_bytes() const { return remote_bytes_; }
  /// How many bytes it has sent to other machines since the last call.
  u64 take_sent_bytes() { return std::exchange(sent_bytes_, 0); }

  /// Whether kQuorum stores have synced each chunk added since cancel_all().
  bool all_durable() const;
  /// How many of them kQuorum stores have synced.
  u32 durable_chunks() const { return durable_chunks_; }
  /// The stores' processes that have made up those quorums, each named once.
  const std::vector<SyncedCopy>& counted() const { return counted_; }
  /// The stores that were the first to sync one of those chunks, up to kQuorum.
  const std::vector<StoreId>& quorum_of(const ChunkName& name) const { return quorums_.at(name); }
  /// How many of their bytes have reached kQuorum stores. Those that must be sent again count only once.
  u64 arrived_bytes() const { return arrived_bytes_; }
  /// Whether it still holds any chunk.
  bool busy() const { return !uploads_.empty(); }

 private:
  struct Upload {
    ChunkName name;
    u64 hash = 0;
    Bytes bytes;
    std::size_t copies = 0;
    /// Set while the last copy waits for its time.
    std::optional<Instant> last_copy_at;
    /// How many of its copies it needs to be durable.
    std::size_t quorum = kQuorum;
    std::size_t synced = 0;
    /// The most that each store has had of it.
    std::map<StoreId, u64> received;
    Instant began = kNever;
    Instant release_at = kNever;
    /// A last copy that has been kept waiting is given as long again.
    Instant kept_until = Instant::min();
  };

  /// A copy that is not synced yet.
  struct Copy {
    std::list<Upload>::iterator upload;
    /// The chunk's other copies are meant to make its quorum.
    bool is_last = false;
    /// The quorum is as good without it as without any other.
    bool may_be_last = false;
    u64 sent = 0;
    u64 received = 0;
    /// The store has been sent the last part, which may be empty, and owes an answer.
    bool finished = false;
    /// The store also refuses each part that was on its way by then. So it is sent only an empty first part, which
    /// follows those, until it has accepted one.
    bool is_refused = false;

    bool is_due() const { return !finished && (!is_last || !upload->last_copy_at); }
  };

  /// What a route has done since cancel_all().
  struct Effort {
    Instant began = kNever;
    u64 sent_bytes = 0;
    /// Until then it begins no last copy. It is set only once.
    std::optional<Instant> makes_way_until;
  };

  /// Each store has a queue and a window of its own, so that a slow one holds up no other.
  struct Route {
    Address address;
    bool is_remote = true;
    BulkWindow window;
    std::deque<Copy> copies;
    Instant resume_at = Instant::min();
    Instant timeout_at = kNever;
    /// The store has not answered since the last rewind. What was sent before may still be queued on a slow link.
    bool silent = false;
    Instant heard_at = Instant::min();
    Effort effort;
  };

  void enqueue(const StoreLocation& store, Copy copy);
  void note_received(Upload& upload, StoreId store, u64 bytes);
  static void note_waiting(Instant now, Route& route);
  static void do_without(Route& route);
  static void enquire(Instant now, Route& route, Effects& effects);
  static void rewind(Route& route, Instant resume_at);
  bool take_over_for_quorum(Route& route);
  bool makes_way_for_quorum(Instant now, Route& route);
  void send_parts(Instant now, Route& route, u64 cap_bytes, Effects& effects);
  void release(std::list<Upload>::iterator upload);

  u64 budget_bytes_;
  std::string machine_;
  u64 least_window_bytes_ = 0;
  bool uses_proven_windows_ = false;
  bool trickles_ = false;
  Duration overdue_{};
  Duration afforded_queue_{};
  Instant kept_until_ = Instant::min();
  u64 remote_bytes_ = 0;
  u64 sent_bytes_ = 0;
  u32 durable_chunks_ = 0;
  std::vector<SyncedCopy> counted_;
  std::map<ChunkName, std::vector<StoreId>> quorums_;
  u64 arrived_bytes_ = 0;
  std::list<Upload> uploads_;
  std::map<StoreId, Route> routes_;
};

}  // namespace tickgrid::protocol
