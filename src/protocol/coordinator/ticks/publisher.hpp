#pragma once

#include "protocol/coordinator/context.hpp"
#include "protocol/publication_times.hpp"
#include "protocol/tick_assembler.hpp"
#include "protocol/tick_clock.hpp"

namespace tickgrid::protocol {

/// The root of the tree of reports. It decides when ticks are due, publishes each as soon as it is whole and due, and
/// logs it once all replicas agree on it.
///
/// All that a client can see follows tick(): the horizon, the records, the saves and the status. Whoever looks for what
/// holds the workers up follows whole(), or the reserve would be spent before anybody looked.
///
/// Except by the wall clock, no tick's due time ever moves forward. A replay keeps the pace, in which the ticks that
/// were published are due already, and the rest wait their turn.
class Publisher {
 public:
  Publisher(const LeaderContext& context, Instant now) : context_(context), assembler_(context.state()), began_(now) {
    times_.note(context.metadata().highest_recorded, now);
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
  /// Those, or the ticks by which it is behind the wall clock that it follows. They are sealed as if unpaced.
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

  /// For how long there has been a tick after this one, which must not be before the saved one.
  Duration age_after(Instant now, Tick saved) const { return times_.age_after(now, saved); }
  void hear(Instant now, const GatewayHeartbeat& gateway) {
    times_.note_age(now, gateway.saved_tick, gateway.saved_age);
  }
  void hear(Instant now, const StoreHeartbeat& store) { times_.note_age(now, store.saved_tick, store.saved_age); }

  /// When ticks are due. A new leader learns this from the workers, and so does one whose machine has stood still.
  const TickClock& clock() const { return clock_; }
  void hear(Instant now, const WorkerHeartbeat& worker, Instant sent_at);
  /// Adopts the latest that any worker has told of.
  void inherit_pace(Instant now);
  /// Starts a pace if nobody has one, and keeps it to the wall clock.
  void review_pace(Instant now);
  /// The time of a pause is not made up, but it counts towards the rest.
  void committed(Instant now, const Entry& entry);
  /// The horizon that lets each tick run which is due within `span`. An unpaced run has no such bound.
  Tick horizon_within(Instant now, Duration span) const;

 private:
  void record_through(Entry& entry, Tick last);
  Instant end_of_rest(Instant began, Tick next, Duration lead) const;
  /// The last tick that this run, or the one that it supersedes, is known to have published.
  Tick last_published() const { return std::max(tick(), last_logged()); }
  Tick last_logged() const;
  /// If the log has an order that the pace does not know of, it goes on as after a pause.
  void adopt(Instant now, const Pace& pace, Instant sent_at);
  TickClock new_clock(Tick tick, Instant due) const;
  /// Nothing unless the run follows it.
  std::optional<TickClock> wall_clock() const;
  /// For a leader that has heard of no pace. It has no tick due sooner than one that was lost can have had it.
  TickClock cautious_clock() const;
  void start_pace_unless_due(Instant now);
  Instant latest_end_of_rest(Instant began) const;
  /// The pace as it would go on now, without making up any time.
  TickClock resumed_clock(Instant now) const;

  const LeaderContext& context_;
  TickAssembler assembler_;
  const Instant began_;
  PublicationTimes times_;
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
