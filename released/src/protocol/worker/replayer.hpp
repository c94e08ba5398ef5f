// One member of a crew. In each tick it owns what the replayed shards own within its windows, so no tile ever moves
// between members, and they exchange only messages. What the shards sent to others has arrived long ago, and is
// dropped.
//
//   loading --> at_boundary --> stepping --> gathering --> at_boundary --> ... --> bequeathing --> done
#pragma once

#include "grid/shard_stepper.hpp"
#include "protocol/transfer/fetcher.hpp"
#include "protocol/worker/live_model.hpp"
#include "protocol/worker/page_fetcher.hpp"
#include "protocol/worker/replay_streams.hpp"

namespace tickgrid::protocol {

/// Its functions throw if the replay cannot go on.
class Replayer {
 public:
  /// Those of the ticks after the order's saved tick, through the one after its last.
  using Tables = std::vector<std::shared_ptr<const partition::Table>>;

  Replayer(const WorkerContext& context, const LiveModel& model, std::shared_ptr<const RebuildOrder> order, u32 place,
           Tables tables, u64 room_bytes, ReplayStreams& streams, Effects& effects);

  void handle(Instant now, const LoadOrder& order);
  void handle(Instant now, const ChunkPart& part) { fetcher_.handle(now, part); }
  void handle(Instant now, const ChunkMissing& missing) { fetcher_.handle(now, missing); }
  void handle(Instant now, const LinkBroken& broken) { fetcher_.handle(now, broken); }
  void handle(const PageReply& reply);
  void handle(JobOutput& output);
  void handle(const JobDone& done) { job_.ends(done); }
  /// Returns when to be called next.
  Instant advance(Instant now);

  /// The ranges for which it needs to be told the saved tick's chunks, if it does.
  Ranges unloaded() const;
  bool is_computing() const { return job_.running(); }
  bool is_loading() const { return phase_ == Phase::loading; }
  bool is_bequeathing() const { return phase_ == Phase::bequeathing; }
  /// The last that it has begun.
  Tick tick() const { return tick_; }
  bool is_done() const { return phase_ == Phase::done; }
  /// Of the last tick that it has stepped.
  const grid::TickSummary& summary() const { return summary_; }

 private:
  enum class Phase : u8 { loading, at_boundary, stepping, awaiting_pages, gathering, bequeathing, done };

  const std::shared_ptr<const partition::Table>& table_of(Tick tick) const;
  /// What the chosen shards own of its windows in that tick.
  Ranges ranges_in(Tick tick, const std::function<bool(ShardId)>& is_chosen) const;
  Ranges owned_in(Tick tick) const;

  /// Does what the phase allows, once no job is running.
  void go_on(Instant now);
  void load(Instant now);
  bool is_routed() const;
  void begin_tick();
  void finish_tick(const grid::TickOutcome& outcome);
  void gather();
  void bequeath();

  const WorkerContext& context_;
  const LiveModel& model_;
  std::shared_ptr<const RebuildOrder> order_;
  u32 place_;
  Tables tables_;
  u64 room_bytes_;
  ReplayStreams& streams_;
  Effects& effects_;

  Phase phase_ = Phase::loading;
  Instant may_step_at_ = kNever;
  Tick tick_ = order_->saved_tick;
  Ranges owned_next_ = owned_in(tick_ + 1);
  /// The shards whose logs the tick needs.
  std::vector<ShardId> senders_;
  grid::TickSummary summary_;

  std::shared_ptr<grid::Shard> shard_ = grid::Shard::create(context_.kernel->schema(), context_.threads());
  std::shared_ptr<grid::ShardStepper> stepper_ = grid::ShardStepper::create(shard_, context_.options.stopwatch);
  JobHandle job_{effects_};
  Fetcher fetcher_{context_.options.self.machine, Fetcher::Urgency::urgent};
  bool knows_chunks_ = tick_ == kNoTick || owned_next_.empty();
  std::set<ChunkName> loaded_;
  /// The worker's own cache is left to the tick that it will step next.
  grid::PageCache pages_{context_.kernel->imported, std::min(context_.page_bytes(), room_bytes_ / 8)};
  PageFetcher page_fetcher_{pages_, context_.options.coordinators, effects_};
};

}  // namespace tickgrid::protocol
