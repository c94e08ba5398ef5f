#pragma once

#include "grid/batch.hpp"
#include "protocol/job_handle.hpp"
#include "protocol/worker/replay_streams.hpp"
#include "protocol/worker/sent_log.hpp"

namespace tickgrid::protocol {

/// Sends each member of a crew what this shard had sent into that member's windows.
class LogFeed {
 public:
  /// The log must have the order's ticks.
  LogFeed(const WorkerContext& context, std::shared_ptr<const RebuildOrder> order, const SentLog& log,
          ReplayStreams& streams, Effects& effects);

  void handle(JobOutput& output);
  void handle(const JobDone& done) { job_.ends(done); }
  /// Returns when to be called next.
  Instant advance(Instant now);
  bool is_done() const { return is_sent_ && !job_.running(); }
  bool is_computing() const { return job_.running(); }

  struct Sent {
    Tick tick = 0;
    Bytes batches;
  };

 private:
  std::shared_ptr<const RebuildOrder> order_;
  std::shared_ptr<const grid::BatchFormat> format_;
  ShardId shard_;
  ReplayStreams& streams_;
  JobHandle job_;
  std::deque<Sent> unsent_;
  /// It is true from the start if no replayed shard has ever been within reach, since nobody then waits for this one.
  bool is_sent_ = true;
};

}  // namespace tickgrid::protocol
