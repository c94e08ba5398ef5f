#pragma once

#include "protocol/coordinator/context.hpp"
#include "protocol/tick_assembler.hpp"
#include "protocol/tick_clock.hpp"

namespace tickgrid::protocol {

/// The root of the tree of reports. It publishes each tick as soon as every shard has reported it, logs it once all
/// replicas agree on it, and decides when ticks are due.
class Publisher {
 public:
  Publisher(const LeaderContext& context, Instant now) : context_(context), assembler_(context.state()) {
    restart(now);
  }

  /// Continues the generation from its last recorded tick.
  void restart(Instant now);
  /// Publishes no more of this generation, whose last records are on their way to the log.
  void close() { closed_ = true; }

  void add(Report report) { assembler_.add(std::move(report)); }
  /// The next tick, if it is whole. Throws a Violation if replicas differ, or if a tick does not add up.
  std::optional<Published> take_next(Instant now);
  /// Adds the ticks that have been agreed since the last entry, but none beyond `limit`.
  void record(Entry& entry, Tick limit);

  /// The last tick published in this generation, or the one that it started from.
  Tick tick() const { return assembler_.tick(); }
  /// The last tick that is in the log, or in the entry that was drafted last.
  Tick recorded() const { return tick() - std::ssize(unrecorded_); }
  /// How many more ticks this generation must publish before it has passed all that an earlier one may have published.
  Tick ticks_to_replay() const { return std::max<Tick>(context_.metadata().replay_through - tick(), 0); }
  const TickAssembler& reports() const { return assembler_; }
  Instant published_at() const { return published_at_; }
  /// Whether the next tick lacks a report that this worker is to send straight to the leader.
  bool awaits(WorkerId worker) const;
  /// The recent time from one tick to the next.
  Duration interval() const { return interval_; }

  /// When ticks are due. A new leader learns this from the workers.
  const TickClock& clock() const { return clock_; }
  void adopt(Instant now, const Pace& pace);
  /// Starts a new pace. Any ticks to be replayed are due at once, and the first new tick in one period.
  void set_pace(Instant now);

 private:
  /// No query is answered during a replay, so the pace is brought forward if any replayed tick would wait for it.
  void make_replay_due(Instant now);

  const LeaderContext& context_;
  TickAssembler assembler_;
  bool closed_ = false;
  std::deque<TickRecord> unrecorded_;

  Instant published_at_;
  Duration interval_ = 50ms;
  TickClock clock_;
};

}  // namespace tickgrid::protocol
