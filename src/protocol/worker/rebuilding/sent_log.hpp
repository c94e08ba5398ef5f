#pragma once

#include <deque>
#include <optional>

#include "grid/messages/send_arena.hpp"
#include "grid/step/tick_summary.hpp"
#include "protocol/ids.hpp"

namespace tickgrid::protocol {

/// What a worker has sent in each tick since the saved one, so that a neighbour's shard can be rebuilt. It shares the
/// frames' buffers, and copies nothing.
class SentLog {
 public:
  struct LoggedTick {
    Tick tick = 0;
    std::shared_ptr<const partition::Table> table;
    /// The shards within reach, even those that were sent nothing.
    std::vector<ShardId> receivers;
    std::vector<grid::SendBuffer> buffers;
    /// Set once the tick has been stepped.
    std::optional<grid::TickSummary> summary;
    u64 bytes = 0;
  };

  /// A shard that joins has sent nothing before its first tick.
  explicit SentLog(Tick first_tick) : first_tick_(first_tick) {}

  void begin(Tick tick, std::shared_ptr<const partition::Table> table, const std::vector<ShardId>& receivers);
  /// These two concern the tick that has begun last, unless that is forgotten already.
  void add(const grid::SendBuffer& buffer);
  void finish(const grid::TickSummary& summary);

  /// Where the buffers of the tick that has begun last should lie. Null until a tick has sent much, and whenever there
  /// is little room.
  std::shared_ptr<grid::SendArena> arena() const { return uses_arena_ ? arena_ : nullptr; }
  /// How much memory should have been touched for the arena: what it holds and the next few ticks will add, or what it
  /// held before it last forgot any, since it will grow as far again.
  u64 warm_bytes() const;

  void forget_through(Tick tick);
  /// Forgets the oldest ticks until the rest fit.
  void fit_into(u64 bytes);

  Tick first_tick() const { return first_tick_; }
  /// It has all that the shard has sent after this tick.
  Tick lacks_through() const { return lacks_through_; }
  /// Consecutive, and oldest first.
  const std::deque<LoggedTick>& ticks() const { return ticks_; }
  u64 bytes() const { return bytes_; }

 private:
  void choose_memory(Tick tick);
  void count(u64 bytes);

  Tick first_tick_;
  Tick lacks_through_ = kNoTick;
  std::deque<LoggedTick> ticks_;
  u64 bytes_ = 0;
  u64 room_bytes_ = 0;
  u64 peak_bytes_ = 0;  ///< before it last forgot any
  /// What the tick that has begun last has sent.
  u64 latest_bytes_ = 0;
  std::shared_ptr<grid::SendArena> arena_;
  bool uses_arena_ = false;
  Tick last_tick_in_arena_ = kNoTick;
};

}  // namespace tickgrid::protocol
