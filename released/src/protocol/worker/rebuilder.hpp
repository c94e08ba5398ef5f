#pragma once

#include "protocol/worker/log_feed.hpp"
#include "protocol/worker/replayer.hpp"

namespace tickgrid::protocol {

/// A worker's part in rebuilding other workers' shards. One with a shard feeds the crew from its log, and one without
/// may be an heir. Either may be in the crew. Whatever goes wrong here fails only the attempt. See journal/rebuild.md.
class Rebuilder {
 public:
  Rebuilder(const WorkerContext& context, const LiveModel& model, Effects& effects)
      : context_(context), model_(model), effects_(effects) {}

  /// Returns whether the message was for it alone. The log is null if the worker has no shard.
  bool take(Instant now, const Received& received, const SentLog* log, u64 room_bytes);
  /// Looks for its jobs and its links in any other event.
  void handle(Instant now, Event& event);
  /// Returns when to be called next.
  Instant advance(Instant now, u64 room_bytes);
  /// A replayed tick takes a few milliseconds, so the time to wake a thread matters.
  Instant busy_poll_until() const { return busy_poll_until_; }
  /// A checkpoint is uploaded in the time between ticks, and an attempt that was called off has used that up.
  bool owes_time_to_uploads(Instant now) const { return now < owes_uploads_until_; }

  /// The state that this member of a roster begins with, if it has that. Any other state is given up.
  std::shared_ptr<grid::Shard> take_inheritance(const Member& heir);

 private:
  struct Inheritance {
    Generation generation{};
    ShardId shard{};
    Tick first_tick = 0;
    std::shared_ptr<grid::Shard> state;
  };

  /// Parts may come before the order.
  struct Attempt {
    Attempt(RebuildId id, const WorkerContext& context, Effects& effects);

    RebuildProgress progress;
    ReplayStreams streams;
    Instant ordered_at;
    /// The time until then has been counted in `progress`.
    Instant timed_at;
    /// Until then, a link that breaks was probably stale.
    Instant sends_again_until = kNever;
    std::shared_ptr<const RebuildOrder> order;
    Address leader;
    /// What is added up for RebuildProgress::summary.
    grid::TickSummary summary;
    /// Each is empty once that part is done.
    std::optional<LogFeed> feed;
    std::optional<Replayer> replayer;
    std::optional<Inheritance> arriving;
    JobHandle loading;
    bool has_news = false;

    bool is_over() const { return progress.summary || !progress.failure.empty(); }
  };

  /// Null if a later attempt is known.
  Attempt* attempt_with(Instant now, RebuildId id);
  void obey(Instant now, const Address& leader, const RebuildOrder& order, const SentLog* log, u64 room_bytes);
  void begin(const SentLog* log, u64 room_bytes);
  void begin_from_log(const SentLog& log, u64 room_bytes);
  void join_crew(Replayer::Tables tables, u64 room_bytes);
  void add(Instant now, const ReplayPart& part);
  void note_progress_of_replay(Instant now);
  Instant work(Instant now, u64 room_bytes);
  void inherit(u64 room_bytes);
  /// Runs `work` if an attempt is under way, which fails if that throws.
  void guarded(auto&& work);
  void fail(std::string why, bool may_try_again);
  /// Whether the run has gone on, so that nobody can begin with this tick any more.
  bool is_outdated(Generation generation, Tick first_tick) const;

  const WorkerContext& context_;
  const LiveModel& model_;
  Effects& effects_;
  std::optional<Attempt> attempt_;
  /// It outlives its attempt, since the entry that names this worker may be on its way.
  std::optional<Inheritance> inheritance_;
  Instant busy_poll_until_ = Instant::min();
  Instant owes_uploads_until_ = Instant::min();
};

}  // namespace tickgrid::protocol
