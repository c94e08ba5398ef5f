#pragma once

#include "protocol/worker/rebuilding/log_feed.hpp"
#include "protocol/worker/rebuilding/replayer.hpp"
#include "protocol/worker/rebuilding/stand_ins.hpp"

namespace tickgrid::protocol {

/// A worker's part in rebuilding other workers' shards. One with a shard feeds the crew from its log, and steps on with
/// what the crew sends it. One without may be in the crew too. Whatever goes wrong here fails only the attempt. See
/// journal/the-crew-keeps-it.md.
class Rebuilder {
 public:
  Rebuilder(const WorkerContext& context, const LiveModel& model, Effects& effects)
      : context_(context), model_(model), effects_(effects) {}

  /// Returns whether the message was for it alone.
  bool take(Instant now, const Received& received);
  /// Looks for its jobs and its links in any other event.
  void handle(Instant now, Event& event);
  /// The loop is null if the worker has no shard. Returns when to be called next.
  Instant advance(Instant now, TickLoop* loop, u64 room_bytes);
  /// A replayed tick takes a few milliseconds, so the time to wake a thread matters.
  Instant busy_poll_until() const { return busy_poll_until_; }
  /// An attempt needs the links more than a checkpoint does, which may have lost a writer anyway.
  Instant uploads_wait_until() const;
  /// A checkpoint is uploaded in the time between ticks, and an attempt that was called off has used that up.
  bool owes_time_to_uploads(Instant now) const { return now < owes_uploads_until_; }

  /// The log has given the lost shards away, which ends the attempt. It is empty unless this worker was in the crew.
  Inheritance take_inheritance();

 private:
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
    /// The first that has come. Later ones differ only in their rest tick.
    std::shared_ptr<const RebuildOrder> order;
    std::shared_ptr<const RebuildOrder> verified_order;
    Address leader;
    /// What its own shard has added to the order's last tick.
    grid::TickSummary logged_summary;
    /// Set once it has begun.
    std::optional<ReplayTables> tables;
    std::optional<LogFeed> feed;
    std::optional<Replayer> replayer;
    std::optional<StandIns> stand_ins;
    bool has_news = false;
  };

  /// Null if a later attempt is known.
  Attempt* attempt_with(Instant now, RebuildId id);
  void obey(Instant now, const Address& leader, const RebuildOrder& order);
  void add(Instant now, const ReplayPart& part);
  void begin(Instant now, const TickLoop* loop, u64 room_bytes);
  void join_crew(u64 room_bytes);
  void begin_live_ticks(Instant now, u64 room_bytes);
  Instant work(Instant now, TickLoop* loop, u64 room_bytes);
  void follow_replay(Instant now, const TickLoop* loop);
  /// Runs `work` if an attempt is under way, which fails if that throws.
  void guarded(auto&& work);
  void fail(std::string why, bool may_try_again);
  /// Whether the run has gone on without the attempt.
  bool is_outdated(const RebuildOrder& order) const;

  const WorkerContext& context_;
  const LiveModel& model_;
  Effects& effects_;
  std::optional<Attempt> attempt_;
  /// It outlives its attempt, since the entry that gives it to this worker may be on its way.
  Inheritance inheritance_;
  Instant busy_poll_until_ = Instant::min();
  Instant uploads_wait_until_ = Instant::min();
  Instant owes_uploads_until_ = Instant::min();
};

}  // namespace tickgrid::protocol
