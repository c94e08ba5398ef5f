#pragma once

#include <deque>
#include <optional>

#include "grid/router.hpp"
#include "grid/tick_summary.hpp"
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

  /// A shard that joins has sent nothing before its first tick, whereas an heir lacks what its predecessor sent.
  SentLog(Tick first_tick, Tick lacks_through) : first_tick_(first_tick), lacks_through_(lacks_through) {}

  void begin(Tick tick, std::shared_ptr<const partition::Table> table, const std::vector<ShardId>& receivers);
  /// These two concern the tick that has begun last, unless that is forgotten already.
  void add(const grid::SendBuffer& buffer);
  void finish(const grid::TickSummary& summary);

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
  void count(u64 bytes);

  Tick first_tick_;
  Tick lacks_through_;
  std::deque<LoggedTick> ticks_;
  u64 bytes_ = 0;
};

}  // namespace tickgrid::protocol
