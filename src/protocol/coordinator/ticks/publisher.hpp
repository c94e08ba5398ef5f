#pragma once

#include "protocol/coordinator/context.hpp"
#include "protocol/tick_assembler.hpp"
#include "protocol/tick_clock.hpp"

namespace tickgrid::protocol {

/// The root of the tree of reports. It decides when ticks are due, publishes each as soon as it is whole and due, and
/// logs it once all replicas agree on it.
///
/// All that a client can see follows tick(): the horizon, the records, the saves and the status. Whoever looks for what
/// holds the workers up follows whole(), or the reserve would be spent before anybody looked.
class Publisher {
 public:
  Publisher(const LeaderContext& context, Instant now) : context_(context), assembler_(context.state()) {
    restart(now);
  }

  /// Continues the generation from its last recorded tick.
  void restart(Instant now);
  /// Publishes no more of this generation, whose last records are on their way to the log.
  void close() { closed_ = true; }

  void add(Instant now, Report report);
  /// The next tick, if it is whole and due. Throws a Violation if replicas differ, or if a tick does not add up.
  std::optional<Published> take_next(Instant now);
  /// Adds the ticks that have been agreed since the last entry, but none beyond `limit`.
  void record(Entry& entry, Tick limit);
  /// Adds all that are published, though a crew has reported some in the place of workers that the entry takes out.
  void record_all(Entry& entry) { record_through(entry, tick()); }

  /// The last tick published in this generation, or the one that it started from.
  Tick tick() const { return assembler_.tick(); }
  /// The last tick that every shard has reported, and when that was.
  Tick whole() const { return assembler_.whole(); }
  Instant whole_at() const { return whole_at_; }
  /// When the next tick is to be published, or kNever if it is not whole.
  Instant next_due() const { return closed_ ? kNever : assembler_.next_due(clock_); }
  /// Whether the next tick only waits to be due.
  bool holds_next(Instant now) const { return now < next_due() && next_due() != kNever; }
  /// The last tick that is in the log, or in the entry that was drafted last.
  Tick recorded() const { return tick() - std::ssize(unrecorded_); }
  /// How many more ticks this generation must publish before it has passed all that an earlier one may have published.
  Tick ticks_to_replay() const { return std::max<Tick>(context_.metadata().replay_through - tick(), 0); }
  /// Those, or the ticks by which it is behind the wall clock that it follows. They are computed at full speed.
  Tick ticks_to_catch_up() const { return std::max(ticks_to_replay(), context_.tick_of_wall_clock() - tick() - 1); }
  const TickAssembler& reports() const { return assembler_; }
  Instant published_at() const { return published_at_; }
  /// Whether the tick after whole() lacks a report that this worker is to send straight to the leader.
  bool awaits(WorkerId worker) const;
  /// When the rest before the next tick ends. Unless the period is long, that is as soon as the last is published.
  Instant rests_until() const { return end_of_rest(published_at_, tick() + 1, 0s); }
  /// The same for the workers, which may begin the tick after whole() sooner by the lead.
  Instant workers_rest_until() const { return end_of_rest(whole_at_, whole() + 1, context_.options.lead); }
  /// rests_until(), with the time that a step may rightly take of a long period.
  Instant waits_since() const;
  /// The recent time from one tick to the next, without the rests.
  Duration interval() const { return interval_ + step_; }

  /// When ticks are due. A new leader learns this from the workers, and so does one whose machine has stood still.
  const TickClock& clock() const { return clock_; }
  void adopt(Instant now, const Pace& pace, Instant sent_at);
  /// Starts a new pace. Any ticks to be replayed are due at once, and the first new tick in one period.
  void set_pace(Instant now);
  /// Starts a new pace after a pause. The time of the pause is not made up, but it counts towards the rest.
  void resume(Instant now) { clock_ = resumed_clock(now); }
  /// The horizon that lets each tick run which is due within `span`. An unpaced run has no such bound.
  Tick horizon_within(Instant now, Duration span) const;

 private:
  void record_through(Entry& entry, Tick last);
  Instant end_of_rest(Instant began, Tick next, Duration lead) const;
  /// No query is answered during a replay, so the pace is brought forward if any replayed tick would wait for it.
  void make_replay_due(Instant now);
  TickClock new_clock(Tick tick, Instant due) const;
  TickClock new_clock(Instant last_due) const { return new_clock(tick() + ticks_to_replay(), last_due); }
  /// Nothing unless the run follows it. A replay that goes beyond it does not wait for it.
  std::optional<TickClock> wall_clock(Instant now) const;
  /// The wall clock may be set, and this machine may sleep.
  void keep_to_wall_clock(Instant now);
  Duration longest_rest() const;
  TickClock resumed_clock(Instant now) const;

  const LeaderContext& context_;
  TickAssembler assembler_;
  bool closed_ = false;
  std::deque<TickRecord> unrecorded_;

  Instant published_at_;
  Instant whole_at_;
  Duration interval_ = 50ms;
  /// The longest step of the last tick, as far as it fits into a rest.
  Duration step_{};
  TickClock clock_;
};

}  // namespace tickgrid::protocol
