// Which stores really hold which chunks. The log says only where they belong.
#pragma once

#include "protocol/coordinator/durability/failure_domains.hpp"

namespace tickgrid::protocol {

/// Counts the sound copies of every chunk that the log lists, from what the stores say of their disks.
class ChunkCopyCounts {
 public:
  /// What is known of one copy.
  enum class State : u8 {
    held,
    untold,  ///< its store lives, and has yet to say
    unreadable,
    absent,
    out_of_reach,  ///< its store is silent
  };

  /// What can be expected of a store.
  enum class Standing : u8 {
    staying,  ///< or away for no longer than a restart takes
    leaving,
    gone,  ///< silent for long, or retired, or its disk is dead
  };

  struct Copy {
    StoreId store{};
    /// The first ChunkAssignment that asks for it.
    LogIndex asked_in{};
    /// This leader has seen the chunk count, and the store has not spoken of it since.
    bool is_fresh = false;
    State state = State::untold;
    Standing standing = Standing::staying;
    /// Equal for the stores of one failure_domain(), so all the machines that are not lasting count as one.
    std::size_t machine = 0;
    /// When it was last held, or had nowhere to come from, or its store was seen to catch up.
    Instant excused_at = kNever;
    /// Its store has long failed to fetch it.
    bool is_overdue = false;
  };

  /// A store keeps the files of a chunk for which it is no longer listed, even once it is retired. So if none of a
  /// chunk's own stores can supply it, all the others are asked.
  struct Search {
    /// The processes that have no such file. The next may have another disk.
    std::set<Incarnation> denials;
    /// The stores that have one, which is sound or may be.
    std::set<StoreId> finders;
    /// Those that have not denied it, and are up or may be back soon.
    std::set<StoreId> awaited;
  };

  struct Chunk {
    enum class Use : u8 { saved, previous, archive };

    Use use{};
    u64 hash = 0;
    std::vector<Copy> copies;
    Search search;

    /// On how many separate machines there is a copy that passes the test.
    std::size_t machines(auto&& test) const {
      std::size_t count = 0;
      for (auto copy = copies.begin(); copy != copies.end(); ++copy) {
        const auto is_beside = [&](const Copy& other) { return other.machine == copy->machine && test(other); };
        count += test(*copy) && std::none_of(copies.begin(), copy, is_beside);
      }
      return count;
    }
  };

  /// Call when the log has changed the chunks or their stores. `counted` is the order of a manifest that it has added.
  void list(const RunState& log, LogIndex counted = {});
  /// From now on, a store vouches for the saved tick only once it has carried out this ChunkAssignment::inspection.
  void await_inspection(u64 inspection);
  /// A store's answer in the search for a chunk.
  void note_answer(const ChunkName& name, const StoreHeartbeat& store, bool has_file);
  /// Reads the stores' heartbeats, unless it has just done so.
  void take(Instant now, const RunMetadata& metadata, const FailureDetector& detector);

  const std::map<ChunkName, Chunk>& chunks() const { return chunks_; }
  /// Whether the store has asked to leave, and enough others stay for it to be let go.
  bool may_leave(StoreId store) const { return leavers_.contains(store); }
  /// Rises each time that the census is taken.
  u64 round() const { return round_; }
  /// Of three for each chunk of the saved tick and each archive.
  u64 missing_copies() const { return missing_copies_; }
  /// Whether every chunk of this checkpoint is known to be on two machines that are up.
  bool vouches_for(LogIndex order) const { return !unproven_.contains(order); }
  /// In words for the operator, if a chunk of the saved tick is known not to be. Otherwise empty.
  const std::string& danger() const { return danger_; }
  /// Whether, for some chunk of the saved tick, its own stores have no sound copy, and the search has found none.
  bool has_lost_saved_tick() const { return has_lost_saved_tick_; }

 private:
  struct Progress {
    u64 missing_chunks = 0;
    Instant at = Instant::min();
  };

  void sum_up(const RunMetadata& metadata, const FailureDetector& detector);

  std::map<ChunkName, Chunk> chunks_;
  std::map<StoreId, Progress> progress_;
  std::set<StoreId> leavers_;
  Instant due_at_ = Instant::min();
  u64 inspection_ = 0;
  u64 round_ = 0;
  u64 missing_copies_ = 0;
  std::set<LogIndex> unproven_;
  std::string danger_;
  bool has_lost_saved_tick_ = false;
};

}  // namespace tickgrid::protocol
