// Which stores really hold which chunks. The log says only where they belong.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <ranges>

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
    State state = State::untold;
    Standing standing = Standing::staying;
    /// Equal for the stores of one failure_domain(), so all the machines that are not lasting count as one.
    std::size_t machine = 0;
    std::size_t zone = 0;
    /// By the log, and by the store's own word.
    bool is_lasting = false;
    /// When it was last held, or had nowhere to come from, or its store was seen to catch up.
    Instant excused_at = kNever;
    /// Its store has long failed to fetch it.
    bool is_overdue = false;
  };

  /// A store may still have the file of a chunk for which it is no longer listed, even once it is retired. So if none
  /// of a chunk's own stores can supply it, all the others are asked.
  struct Search {
    /// The processes that have no such file. The next may have another disk.
    std::set<Incarnation> denials;
    /// The stores that have one, which is sound or may be.
    std::set<StoreId> finders;
    /// Those that have not denied it, and are up or may be back soon.
    std::set<StoreId> awaited;
    /// Other searches await too many answers, so this one asks nobody for now.
    bool is_put_off = false;
    /// It awaited nobody when the stores last changed.
    bool is_over = false;
  };

  struct Chunk {
    /// A checkpoint that is only kept for going back to counts as an archive.
    enum class Use : u8 { saved, previous, archive };

    Use use{};
    u64 hash = 0;
    std::vector<Copy> copies;
    Search search;
    /// It has all its copies, in enough zones, and each is held by a store that stays.
    bool is_settled = false;

    /// On how many separate machines there is a copy that passes the test.
    std::size_t machines(auto&& test) const { return places(&Copy::machine, test); }
    std::size_t zones(auto&& test) const { return places(&Copy::zone, test); }
    std::size_t places(std::size_t Copy::*place, auto&& test) const {
      std::size_t count = 0;
      for (auto copy = copies.begin(); copy != copies.end(); ++copy) {
        const auto is_beside = [&](const Copy& other) { return other.*place == (*copy).*place && test(other); };
        count += test(*copy) && std::none_of(copies.begin(), copy, is_beside);
      }
      return count;
    }
  };

  using NamedChunk = std::pair<ChunkName, Chunk>;

  explicit ChunkCopyCounts(std::size_t expected_witnesses) : expected_witnesses_(expected_witnesses) {}

  /// Call when the log has changed the chunks or their stores.
  void list(const RunState& log);
  /// The time from an order to its manifest shows how long the last copies may take.
  void note_order(Instant now, LogIndex order);
  /// The next take() is not put off.
  void hasten() { due_at_ = Instant::min(); }
  /// From now on, a store vouches for the saved tick only once it has carried out this ChunkAssignment::inspection.
  void await_inspection(u64 inspection);
  /// A store's answer in the search for a chunk.
  void note_answer(const ChunkName& name, const StoreHeartbeat& store, bool has_file);
  /// Reads the stores' heartbeats, unless it has just done so.
  void take(Instant now, const RunMetadata& metadata, const FailureDetector& detector);

  /// Both are in the order of their names.
  const std::vector<NamedChunk>& chunks() const { return chunks_; }
  auto unsettled_chunks() const {
    return unsettled_ | std::views::transform([this](std::size_t at) -> const NamedChunk& { return chunks_[at]; });
  }
  /// False if the log does not list it.
  bool is_settled(const ChunkName& name) const;
  /// Whether the store has asked to leave, and enough others stay for it to be let go.
  bool may_leave(StoreId store) const { return leavers_.contains(store); }
  /// zones_to_span() of the lasting stores that can take a copy. Each zone that a chunk lacks is a missing copy.
  std::size_t zones_wanted() const { return zones_wanted_; }
  /// Rises each time that the census is taken.
  u64 round() const { return round_; }
  /// Of three for each chunk of the saved tick and each archive.
  u64 missing_copies() const { return missing_copies_; }
  /// Whether every chunk of this checkpoint is known to be on two machines that are up.
  bool vouches_for(LogIndex order) const { return !unproven_.contains(order); }
  /// Whether the log has yet to follow a change of the lasting machines, or some chunk is held only by others.
  bool needs_passing_machines() const { return needs_passing_machines_; }
  /// Whether this checkpoint is the saved one, and has the copies for which a save waits.
  bool may_announce(LogIndex order) const { return order == announceable_; }
  /// In words for the operator, if a chunk of the saved tick is known not to be. Otherwise empty.
  const std::string& danger() const { return danger_; }
  /// In words for the operator, if the announcement waits for stores that fetch nothing. Otherwise empty.
  const std::string& obstacle() const { return obstacle_; }
  /// Whether, for some chunk of the saved tick, its own stores have no sound copy, and the search has found none.
  bool has_lost_saved_tick() const { return has_lost_saved_tick_; }
  /// Whether this checkpoint, which awaits its third copies, cannot be loaded now, while the announced one can.
  bool is_stranded(LogIndex order) const { return order == stranded_; }

 private:
  /// What a store has last said, and what is expected of it.
  struct Testimony {
    /// Unless it is silent.
    std::optional<Incarnation> process;
    Standing standing = Standing::gone;
    bool has_hung_disk = false;
    bool is_named_as_slow = false;
    bool is_lasting = false;
    std::size_t machine = 0;
    std::size_t zone = 0;
    LogIndex assignment{};
    bool has_inspected = false;
    std::map<ChunkName, Shortfall::Cause> shortfalls;

    State state_of(const ChunkName& name, LogIndex asked_in) const;
    friend bool operator==(const Testimony&, const Testimony&) = default;
  };
  using Testimonies = boost::unordered_flat_map<StoreId, Testimony>;

  /// How the testimonies differ from those of the census before.
  struct News {
    boost::unordered_flat_set<StoreId> stores;
    /// Whether a search may have to hear other stores now.
    bool bears_on_searches = false;
  };

  Testimonies gather(const RunMetadata& metadata, const FailureDetector& detector) const;
  News adopt(Testimonies testimonies);
  const Testimony& testimony_of(StoreId store) const;
  void unsettle(const boost::unordered_flat_set<StoreId>& stores);
  void recount(Instant now, const ChunkName& name, Chunk& chunk, bool is_awaited);
  void review_searches(const RunMetadata& metadata, const FailureDetector& detector, bool reopens);
  void note_intake(Instant now, const RunMetadata& metadata, const FailureDetector& detector);
  /// The machines, as in Copy::machine, with a store that is neither full, leaving nor gone. Only the first few.
  std::set<std::size_t> find_takers(const RunMetadata& metadata, const FailureDetector& detector) const;
  /// Whether it has been owed for kGiveUpOnStoreAfter, by a store that takes in nothing or is far slower than the rest.
  bool is_stuck(Instant now, const Copy& copy) const;
  void note_stuck_stores(Instant now);
  /// Whether its store lacks it, and has just been stuck. Saves in a row then wait only once.
  bool is_done_without(Instant now, const Copy& copy) const;
  /// Whether some chunk of the saved tick is on under three machines, and another of the `takers` is left. One whose
  /// copy is stuck is passed over, so that bad stores never stop the saving, unless two are a minority of the lasting.
  bool lacks_copies(Instant now, const std::set<std::size_t>& takers, std::size_t lasting_stores) const;
  bool can_load_only_previous() const;
  /// For how long the copy has been due while its store has fetched nothing.
  Duration idle_for(Instant now, const Copy& copy) const;
  std::string describe_obstacle(Instant now, Tick tick, std::size_t wanted) const;
  void sum_up(const RunMetadata& metadata);

  std::size_t expected_witnesses_;
  std::vector<NamedChunk> chunks_;
  /// Their places in `chunks_`, ascending.
  std::vector<std::size_t> unsettled_;
  /// No copy was asked for in a later entry.
  LogIndex listed_in_{};
  Testimonies testimonies_;
  /// When each store last came to hold a chunk that it had said it lacked.
  boost::unordered_flat_map<StoreId, Instant> fetched_at_;
  /// When each store was last stuck with a copy of the saved tick.
  boost::unordered_flat_map<StoreId, Instant> stuck_at_;
  struct Intake {
    u64 bytes = 0;
    Instant rose_at = Instant::min();
  };
  boost::unordered_flat_map<StoreId, Intake> intakes_;
  /// The last order that this leader has given, and when.
  std::pair<LogIndex, Instant> ordered_;
  /// The saved checkpoint, and how long its first two copies took.
  std::pair<LogIndex, Duration> quorum_took_;
  Instant taken_at_;
  std::set<StoreId> leavers_;
  Instant due_at_ = Instant::min();
  u64 inspection_ = 0;
  u64 round_ = 0;
  std::size_t zones_wanted_ = 0;
  u64 missing_copies_ = 0;
  std::set<LogIndex> unproven_;
  LogIndex announceable_{};
  std::optional<LogIndex> stranded_;
  std::string danger_;
  std::string obstacle_;
  bool has_lost_saved_tick_ = false;
  bool needs_passing_machines_ = false;
};

}  // namespace tickgrid::protocol
