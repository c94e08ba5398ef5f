#pragma once

#include <set>

#include "protocol/transfer/bulk_window.hpp"

namespace tickgrid::protocol {

/// Reads chunks from the nearest store that has a sound copy, a few at a time, and never gives up.
class Fetcher {
 public:
  enum class Urgency : u8 {
    urgent,      ///< nothing else is happening until they arrive
    background,  ///< they yield to other traffic
  };

  struct Fetched {
    ChunkName name;
    Bytes bytes;  ///< checked against the reference's size and hash
  };

  Fetcher(std::string machine, Urgency urgency) : machine_(std::move(machine)), urgency_(urgency) {}

  /// Asking again for a chunk that is on its way updates where its stores are. It goes on from the chunk's `head`, if
  /// the caller has some first bytes.
  void want(const ChunkRef& ref, std::span<const StoreLocation> stores, std::span<const std::byte> head = {});
  /// For a while, the store is asked only for the chunks that no other store sends.
  void suspect(Instant now, StoreId store);
  /// A store's first answers are lost if its link is one to this process's predecessor. With this, they are asked for
  /// once more, long before the store would count as silent.
  void expect_stale_links() { expects_stale_links_ = true; }
  /// The chunks that are on their way or wait to be taken add up to no more than this, unless there is only one.
  void limit_bytes(u64 bytes) { most_bytes_ = bytes; }
  void cancel(const ChunkName& name);
  void cancel_all();

  void handle(Instant now, const ChunkPart& part);
  void handle(Instant now, const ChunkMissing& missing);
  void handle(Instant now, const LinkBroken& broken);
  /// Returns when to be called next.
  Instant advance(Instant now, Effects& effects);

  std::vector<Fetched> take_fetched() { return std::exchange(fetched_, {}); }
  /// Whether any wanted chunk has not been taken yet.
  bool busy() const { return !wanted_.empty() || !fetched_.empty(); }
  /// The wanted chunks of which every one of their stores has said that it has no sound copy.
  std::vector<ChunkName> lost() const;
  /// Whether all the stores of some chunk have been tried without success. They may have moved.
  bool stuck() const;

 private:
  struct Wanted {
    ChunkRef ref;
    Instant since = kNever;
    /// The stores not asked yet in this round. A chunk is lost only if all its stores deny having it in the same round.
    std::set<StoreId> untried;
    std::size_t denials = 0;
    bool stuck = false;
    bool lost = false;
    u32 silences = 0;
    /// No new byte has come since the last silence. What was asked for before may still be on its way.
    bool is_starved = false;

    /// When its last new byte came, or it was first asked for. Neither another store nor a later `due` ends that wait.
    Instant waiting_since = kNever;

    /// The store that is being asked, and when to give up on it. With none, when to begin the next round.
    std::optional<StoreId> source;
    Instant due = Instant::min();
    /// When `source` was chosen, and how many bytes had come by then.
    Instant asked_at;
    u64 asked_from = 0;
    /// The offset up to which `source` has been asked; nothing before the first request.
    std::optional<u64> requested;
    Instant ask_again_at = kNever;
    Buffer bytes;
  };

  struct Source {
    StoreLocation location;
    BulkWindow window;
    /// After a silence or a broken link, it is asked last.
    Instant suspect_until = Instant::min();
    bool has_answered = false;
    std::optional<double> ms_per_byte;  ///< of the last chunk that it has completed
  };

  static constexpr u64 kFirstUrgentPartBytes = 64 * KiB;

  void size_urgent_parts(Duration wait_for_last);
  LogIndex newest_within_reach() const;
  bool has_far_quicker_source(Instant now, const Wanted& wanted) const;
  void begin_more(Instant now, std::size_t places);
  void choose_source(Instant now, Wanted& wanted);
  void leave_source(Instant now, Wanted& wanted);
  void request_parts(Instant now, Wanted& wanted, Effects& effects);

  std::string machine_;
  Urgency urgency_;
  bool expects_stale_links_ = false;
  u64 most_bytes_ = UINT64_MAX;
  u64 urgent_part_bytes_ = kFirstUrgentPartBytes;
  std::map<ChunkName, Wanted> wanted_;
  std::map<StoreId, Source> sources_;
  std::vector<Fetched> fetched_;
};

}  // namespace tickgrid::protocol
