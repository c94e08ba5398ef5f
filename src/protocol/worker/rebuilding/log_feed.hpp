#pragma once

#include "grid/messages/batch.hpp"
#include "protocol/job_handle.hpp"
#include "protocol/worker/rebuilding/replay_streams.hpp"
#include "protocol/worker/rebuilding/replay_tables.hpp"

namespace tickgrid::protocol {

/// Sends each member of a crew what this shard has sent into that member's windows, and goes on as it steps.
///
/// The logs may be many times the size of the shards. So it keeps only a little ahead of the replay, and leaves the
/// links to the loading, and the crew's memory to the tiles.
class LogFeed {
 public:
  LogFeed(const WorkerContext& context, std::shared_ptr<const RebuildOrder> order, ReplayTables& tables, u64 room_bytes,
          ReplayStreams& streams, Effects& effects);

  /// Takes the ticks that have been stepped since the last call. Throws if the log has forgotten any.
  void follow(const SentLog& log);
  void handle(JobOutput& output);
  void handle(const JobDone& done) { job_.ends(done); }
  void advance();
  bool is_computing() const { return job_.running(); }

  struct Sent {
    Tick tick = 0;
    std::shared_ptr<const partition::Table> next_table;
    Bytes batches;
  };

 private:
  /// What may be sent now, in slices that one thread cuts each.
  std::vector<std::vector<Sent>> take_slices();

  std::shared_ptr<const RebuildOrder> order_;
  std::shared_ptr<const grid::BatchFormat> format_;
  ShardId shard_;
  u32 threads_;
  u64 most_ahead_bytes_;
  ReplayTables& tables_;
  ReplayStreams& streams_;
  JobHandle job_;
  /// What a replayed shard had sent is made again.
  Tick taken_through_ = order_->replays(shard_) ? order_->last_tick : order_->saved_tick;
  std::deque<Sent> unsent_;
  /// What it has sent of each tick that the crew is not known to have begun.
  std::map<Tick, u64> ahead_bytes_;
  /// Nobody waits for the ticks in which no replayed shard was within reach.
  bool is_awaited_ = false;
};

}  // namespace tickgrid::protocol
