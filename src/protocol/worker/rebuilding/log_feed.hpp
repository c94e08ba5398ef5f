#pragma once

#include "grid/messages/batch.hpp"
#include "protocol/job_handle.hpp"
#include "protocol/worker/rebuilding/replay_streams.hpp"
#include "protocol/worker/rebuilding/replay_tables.hpp"

namespace tickgrid::protocol {

/// Sends each member of a crew what this shard has sent into that member's windows, and goes on as it steps.
class LogFeed {
 public:
  LogFeed(const WorkerContext& context, std::shared_ptr<const RebuildOrder> order, ReplayTables& tables,
          ReplayStreams& streams, Effects& effects);

  /// Takes the ticks that have been stepped since the last call. Throws if the log has forgotten any.
  void follow(const SentLog& log);
  void handle(JobOutput& output);
  void handle(const JobDone& done) { job_.ends(done); }
  /// Returns when to be called next.
  Instant advance(Instant now);
  bool is_computing() const { return job_.running(); }

  struct Sent {
    Tick tick = 0;
    std::shared_ptr<const partition::Table> next_table;
    Bytes batches;
  };

 private:
  std::shared_ptr<const RebuildOrder> order_;
  std::shared_ptr<const grid::BatchFormat> format_;
  ShardId shard_;
  ReplayTables& tables_;
  ReplayStreams& streams_;
  JobHandle job_;
  /// What a replayed shard had sent is made again.
  Tick taken_through_ = order_->replays(shard_) ? order_->last_tick : order_->saved_tick;
  std::deque<Sent> unsent_;
  /// Nobody waits for the ticks in which no replayed shard was within reach.
  bool is_awaited_ = false;
};

}  // namespace tickgrid::protocol
