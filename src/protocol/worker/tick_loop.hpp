// A worker's state in one generation. It goes round one loop:
//
//   Loading --> AtBoundary(t) --> Stepping(t+1) --> AwaitingNeighbours(t+1) --> AtBoundary(t+1) --> ...
//
// AtBoundary(t) lies between ticks t and t+1. Only there does it hold tick t whole, that is, with all the tiles and
// messages that t+1 starts from. So that is when it pins its tiles, for snapshots and for queries. All work on the
// shard is done by jobs. This class decides when each may run, and never calls the model itself.
#pragma once

#include "grid/step/shard_stepper.hpp"
#include "protocol/transfer/fetcher.hpp"
#include "protocol/worker/checkpoint_writer.hpp"
#include "protocol/worker/frames/frame_receiver.hpp"
#include "protocol/worker/frames/link_meter.hpp"
#include "protocol/worker/frames/partner_watch.hpp"
#include "protocol/worker/frames/relay_sender.hpp"
#include "protocol/worker/live_model.hpp"
#include "protocol/worker/page_fetcher.hpp"
#include "protocol/worker/pending_queries.hpp"
#include "protocol/worker/rebuilding/inheritance.hpp"
#include "protocol/worker/rebuilding/sent_log.hpp"

namespace tickgrid::protocol {

class TickLoop {
 public:
  /// `first` is the first of the generation's layouts that has this worker.
  TickLoop(const WorkerContext& context, const LiveModel& model, MemoryBudget& budget, grid::PageCache& pages,
           CheckpointWriter& checkpoint, Effects& effects, const Layout& first, Instant now);

  void handle(Instant now, const Address& from, Message message);
  void handle(Instant now, const LinkBroken& broken);
  void handle(const LinkStalled& stalled) { relay_.handle(stalled); }
  void handle(Instant now, JobOutput& output);
  /// Throws the job's error: one of the model's, or a Violation.
  void handle(const JobDone& done);
  void schedule_changed();
  void leader_changed();

  Instant advance(Instant now);
  Instant busy_poll_until() const;
  bool has_time_for_uploads(Instant now) const;
  /// How much it may hold of the frames that it passes on for others.
  u64 relay_room_bytes() const;
  /// The memory for frames that are kept for replicas which are behind, and likewise for those that come early. With
  /// one replica, the sent log has the first of these rooms, and the rebuilding of another's shard has the second.
  u64 backlog_budget_bytes() const;

  // These are for rebuilds, and are in tick_loop_rebuilds.cpp.
  const SentLog& sent_log() const { return sent_log_; }
  /// The tick whose frames it is waiting for, if it lacks any.
  std::optional<Tick> awaited_tick() const;
  const Neighbours& neighbours() const { return neighbours_; }
  bool lacks_frames_of(ShardId shard) const { return neighbours_.hears(shard) && !receiver_.has(shard); }
  /// Takes a crew's batches in place of a lost worker's frames of the awaited tick.
  void take_in_place_of(const Member& lost, std::vector<grid::WeighedBatches> batches);
  /// Sends what the order's lost workers were to pass on by other ways.
  void go_round(const RebuildOrder& order);
  /// Whether it holds this tick whole and has not begun the next, or has retired.
  bool rests_on(Tick tick) const { return is_retired() || (whole_tick_ == tick && tick_ == tick && !is_computing()); }
  bool is_computing() const { return shard_job_.running(); }
  u64 room_for_more_tiles() const;
  /// Whether a rebuild has given its next tick another table. It must then inherit() before anything else.
  bool has_new_table() const;
  /// Takes up that table. Returns false if the inheritance is not all that it gains.
  bool inherit(Inheritance inheritance);

  /// Whether it has handed over its ranges and stepped its last tick.
  bool is_retired() const { return std::holds_alternative<Retired>(phase_); }
  /// Fills in the heartbeat's fields about this generation.
  void describe(WorkerHeartbeat& heartbeat) const;
  void add_metrics(std::vector<Metric>& metrics) const;
  /// Whether a heartbeat should be sent to the leader at once. The call resets that.
  bool take_news() { return std::exchange(news_, false); }

 private:
  struct Loading {
    std::unique_ptr<Fetcher> fetcher;
    bool ordered = false;
    /// The checkpoint that all its chunks belong to.
    LogIndex checkpoint{};
    std::set<ChunkName> loaded;
  };
  struct AtBoundary {
    bool is_new = true;
  };
  /// It takes in the tiles and the messages that it has rebuilt.
  struct Inheriting {};
  struct Stepping {};
  /// The step has stopped at blocks whose imported pages are not here yet.
  struct AwaitingPages {};
  struct AwaitingNeighbours {
    std::vector<grid::WeighedBatches> received;  ///< and not yet given to the shard
  };
  struct Overflowed {
    std::vector<RangeLoad> load;
  };
  /// It has left the roster.
  struct Retired {};

  // Each returns when to be called next, unless an event comes first.
  Instant advance(Instant now, Loading& loading);
  Instant advance(Instant now, AtBoundary& boundary);
  Instant advance(Instant now, Inheriting& inheriting);
  Instant advance(Instant now, AwaitingPages& awaiting);
  Instant advance(Instant now, AwaitingNeighbours& awaiting);

  void receive(Instant now, Frame frame, const Address& from);
  void receive(Instant now, const LoadOrder& order);
  void discard(Loading& loading);
  Fetcher* fetcher() const;
  Activity activity() const;
  /// When the tick after tick_ may begin: kNever while it is not sealed.
  Instant next_tick_due() const;
  /// When the clock lets it begin, if the worker keeps a version.
  Instant next_tick_allowed() const;
  /// Since when it has had reason to expect the frames of tick_.
  Instant waiting_since() const;
  bool short_of_lookahead() const;
  bool waits_for_replicas() const;
  void reach_boundary();

  // These are in tick_loop_versions.cpp.
  PendingQueries::Budget query_budget(Duration until_next_tick) const;
  bool capture_at_boundary(Duration until_next_tick);
  void pin_while_waiting(Instant now);
  Instant capture_beside_step(Instant now);
  u64 version_room_bytes() const;
  Tick first_needed_version(Instant now) const;
  Duration cold_copy_time(u64 spoken_for_bytes) const;
  bool can_keep_version(Instant now) const;
  bool waits_for_packing() const;
  void release_versions_before(Tick tick);
  void fit_versions();
  void warm_memory(bool may_get_ahead) const;

  void start_profile();
  void begin_tick(Instant now, Instant due);
  grid::TickPlan plan_tick() const;
  void finish_tick(Instant now, grid::TickOutcome outcome);
  void report(const grid::TickOutcome& outcome);
  void forward_subframes(Instant now);
  void limit_received(u64 sent_bytes);
  /// The load of the next tick's messages, beyond that of this tick's.
  std::vector<RangeLoad> added_message_load(std::span<const RangeLoad> dropped) const;
  void overflow(std::span<const RangeLoad> message_load);

  const WorkerContext& context_;
  const LiveModel& model_;
  MemoryBudget& budget_;
  Effects& effects_;

  /// The tick that the phase is about.
  Tick tick_;
  std::variant<Loading, AtBoundary, Inheriting, Stepping, AwaitingPages, AwaitingNeighbours, Overflowed, Retired>
      phase_ = AwaitingNeighbours{};
  std::optional<Tick> whole_tick_;
  u64 inherited_digest_ = 0;
  /// The weight of the inbox at the last boundary, and when the last step began.
  u64 waiting_message_bytes_ = 0;
  u64 inherited_message_bytes_ = 0;
  grid::TickOutcome last_outcome_;
  u64 received_ = 0;  ///< see Activity::received
  bool news_ = false;

  const grid::BatchFormat format_{context_.kernel->schema()};
  std::shared_ptr<grid::Shard> shard_;
  std::shared_ptr<grid::ShardStepper> stepper_;
  /// Loads, steps or adopts. While it runs, only the size of the shard's tiles may be read.
  JobHandle shard_job_;
  JobHandle profile_job_;

  grid::PageCache& pages_;
  PageFetcher page_fetcher_;
  Neighbours neighbours_;
  FrameReceiver receiver_;
  FrameSender sender_;
  SentLog sent_log_;
  /// See RebuildMeans::passed_over. Each is here until all have stepped the tick after this one.
  std::map<Incarnation, Tick> passed_over_;
  LinkMeter link_meter_{context_};
  Reporter reporter_;
  RelaySender relay_{context_, neighbours_, sender_, reporter_, effects_};
  PartnerWatch partner_{context_, sender_, reporter_, effects_};
  CheckpointWriter& checkpoint_;
  Versions versions_;
  PendingQueries queries_;

  WorkerTick timing_;
  Instant due_at_;
  Instant began_at_;
  Instant finished_at_;
  Instant finished_before_;     ///< the tick before
  Duration stepping_{};         ///< in this generation, added up over the threads
  double preempted_share_ = 0;  ///< a running mean
};

}  // namespace tickgrid::protocol
