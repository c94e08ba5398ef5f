#pragma once

#include <deque>

#include "protocol/worker/frame_sender.hpp"
#include "protocol/worker/reporter.hpp"

namespace tickgrid::protocol {

/// Decides when messages cross from one side to the other. The two replicas of a shard tell each other of every tick
/// that they finish, which distinguishes a fault from general lateness:
///
/// - If this replica has finished a tick and its partner has not, it covers: it sends its frames and its report to the
///   other side too. That hides a partner that is dead, frozen, cut off or slow, long before any failure detector
///   could.
/// - If it still lacks frames after that, it asks their sender's other replica, which answers only if it has finished
///   the tick. That hides a bad path, or a sender that died after telling its partner that it had finished.
///
/// Either way the extra work falls to a worker that is on time. See journal/replicas.md.
class PartnerWatch {
 public:
  PartnerWatch(const WorkerContext& context, FrameSender& frames, Reporter& reports, Effects& effects)
      : context_(context), frames_(frames), reports_(reports), effects_(effects) {}

  /// Call it when this replica has sent the markers of a hop, and its report. It tells the partner, and starts the wait
  /// before covering. `next_due` is when the next tick may begin, or kNever.
  void finish(Instant now, Tick tick, Hop hop, Instant next_due);
  void handle(const TickFinished& finished);
  /// Covers the ticks for which the partner is overdue, and returns when to be called next.
  Instant advance(Instant now);
  /// For a replica that has been waiting for these shards' frames since `since`. Returns when to be called next.
  Instant request_frames(Instant now, Tick tick, std::span<const ShardId> missing, Instant since);

  u64 covered_ticks() const { return covered_ticks_; }

 private:
  struct Progress {
    Tick tick = kNoTick;
    Hop hop = Hop::first;

    friend auto operator<=>(Progress, Progress) = default;
  };
  struct Unmatched {
    Progress progress;
    Instant cover_at;
  };

  const WorkerContext& context_;
  FrameSender& frames_;
  Reporter& reports_;
  Effects& effects_;
  /// The last hop that the partner has finished, and the last that this replica has covered.
  Progress partner_;
  Progress covered_;
  std::optional<Instant> finished_at_;
  /// How long its last tick took, if the next was due by then.
  Duration late_tick_{};
  u64 covered_ticks_ = 0;
  /// The hops that only this replica has finished, and has not covered yet.
  std::deque<Unmatched> unmatched_;
  Instant next_request_ = Instant::min();
};

}  // namespace tickgrid::protocol
