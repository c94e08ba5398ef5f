#pragma once

#include "protocol/coordinator/context.hpp"
#include "protocol/metronome.hpp"
#include "protocol/tree.hpp"

namespace tickgrid {

/// The root of the tree. It publishes each tick the moment that it is whole, and only if it is right.
class Publisher {
 public:
  Publisher(const LeaderContext& context, Instant now) : context_(context) { restart(now); }

  /// Takes up the generation where the log has it.
  void restart(Instant now);
  /// Publishes no more of this generation, whose last records are on their way to the log.
  void close() { closed_ = true; }

  void add(Report report);
  /// The next tick, if all its reports are in. Throws a Violation if they do not add up as they must.
  std::optional<Published> take_next(Instant now);
  /// Adds the ticks published since the last entry.
  void record(Entry& entry);

  /// The last tick published in this generation, or the one that it started from.
  Tick tick() const { return tick_; }
  /// How many more ticks this generation must publish before it has passed all that an earlier one may have published.
  Tick ticks_to_replay() const { return std::max<Tick>(context_.books().replay_through - tick_, 0); }
  const Tally& tally() const { return tally_; }
  Instant published_at() const { return published_at_; }
  /// Whether the next tick lacks a report that this worker is to send straight to the leader.
  bool awaits(WorkerId worker) const;
  /// A worker at the top of the tree whose report the next tick still lacks.
  WorkerId awaited_reporter() const;
  /// The recent time from one tick to the next.
  Duration interval() const { return interval_; }

  /// The fixed schedule. A new leader learns it from the workers.
  const Metronome& metronome() const { return metronome_; }
  void adopt(Instant now, const Pace& pace);
  /// Starts the fixed schedule anew. Any ticks to be replayed are due at once, and the first new tick in one period.
  void set_pace(Instant now);

 private:
  void check(const Report& sum) const;
  /// No query is answered during a replay, so the schedule is brought forward if any replayed tick would wait for it.
  void make_replay_due(Instant now);

  const LeaderContext& context_;
  bool closed_ = false;
  Tick tick_ = kNoTick;
  Tally tally_;
  std::map<Tick, ReportSum> reports_;
  std::vector<TickRecord> unrecorded_;

  Instant published_at_;
  Duration interval_ = 50ms;
  Metronome metronome_;
};

}  // namespace tickgrid
