#pragma once

#include <deque>
#include <map>
#include <tuple>

#include "protocol/messages.hpp"

namespace tickgrid::protocol::gateway {

/// A move as an operator thinks of it: consecutive slices with one source, target and reason.
struct MoveRecord {
  enum class State : u8 { sealed, moving, done, voided };

  u64 id = 0;
  State state = State::sealed;
  ShardId source{};
  ShardId target{};
  partition::MoveReason reason = partition::MoveReason::time;
  Ranges ranges;
  Generation generation{};
  /// The epochs of its first and last slices, and the ticks in which they start.
  Epoch first_epoch{};
  Epoch last_epoch{};
  Tick first_tick = 0;
  Tick last_tick = 0;
  u64 expected_bytes = 0;
  /// What the source has reported as delivered, and for how long that was on the wire.
  u64 bytes = 0;
  Duration took{};
};

/// The recent moves, reconstructed from cutovers and from what their sources report.
class MoveLog {
 public:
  void follow(const ScheduleChange& change, Generation generation, Tick current);
  void credit(std::span<const WorkerTick> workers);

  /// The newest first.
  std::vector<MoveRecord> latest(std::size_t most, Generation generation, Tick current) const;
  u64 count() const { return next_id_ - 1; }

 private:
  MoveRecord* find(u64 id);
  MoveRecord& record_for(const partition::Move& move, const Cutover& cutover, Generation generation);

  std::deque<MoveRecord> records_;
  u64 next_id_ = 1;
  std::map<std::tuple<ShardId, ShardId, partition::MoveReason>, u64> newest_;
  /// Each move's id, by the tick in which a slice is shipped, its source and its target.
  std::map<std::tuple<Tick, ShardId, ShardId>, u64> shipments_;
};

}  // namespace tickgrid::protocol::gateway
