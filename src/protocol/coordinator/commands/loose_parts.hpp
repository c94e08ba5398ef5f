#pragma once

#include "protocol/coordinator/context.hpp"
#include "protocol/job_handle.hpp"

namespace tickgrid::protocol {

/// The parts in the log that their input has not followed. Those that nobody is still logging are cancelled before
/// another input is weighed, so that it has their room.
class LooseParts {
 public:
  explicit LooseParts(const LeaderContext& context) : context_(context), job_(context.effects) {}

  /// Call it for each of the schedule's inputs, in order.
  void note(const Input& input, std::size_t place);
  /// Starts a job that finds the cancellations for the parts of one input that neither waits nor is planned, if there
  /// is any. Returns whether such a job is running.
  bool cancel_abandoned(const std::function<bool(u64 whole)>& is_waiting);
  /// The cancellations, if this is that job's output.
  std::vector<Command::AddInput> handle(JobOutput& output);
  void handle(const JobDone& done) { job_.ends(done); }

  /// Whether the heartbeat of some worker still has it set memory aside for parts that are cancelled.
  bool is_room_understated();

 private:
  const LeaderContext& context_;
  /// By the hashes of their inputs.
  std::map<u64, std::vector<std::size_t>> places_;
  JobHandle job_;
  /// No later than this entry has the latest cancellation, and when it was first seen to be in the log.
  LogIndex cancelled_by_{};
  std::optional<Instant> cancelled_at_;
};

}  // namespace tickgrid::protocol
