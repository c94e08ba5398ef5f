#pragma once

#include <deque>

#include "protocol/coordinator/leader_model.hpp"
#include "protocol/coordinator/vetting.hpp"

namespace tickgrid::protocol {

/// Live inputs on their way into the log. Each is vetted by a job, bound to a tick that nobody can have run, and
/// acknowledged once it cannot be lost.
///
/// Sealing never waits for vetting. A batch is vetted for the very tick that it is to have, since a model may treat an
/// input differently in another. If that tick has been sealed by the time that the job ends, the batch is vetted again
/// for a tick twice as far ahead as the horizon moved meanwhile.
class InputQueue {
 public:
  InputQueue(const LeaderContext& context, LeaderModel& model);

  /// The answer, or nothing if it takes longer: ask again later.
  std::optional<CommandReply> submit(const Command::AddInput& input);
  /// Call when every request that waits has been submitted again. A later retry may find more room.
  void forget_refusals() { refused_.clear(); }

  /// Adds the inputs that have been vetted to the entry. Call it before sealing.
  void propose(Entry& entry);
  /// Starts to vet the inputs that wait, if it can. Call it when the entry is complete.
  void vet_next(const Entry& entry);

  void handle(JobOutput& output);
  void handle(const JobDone& done) { job_.ends(done); }

 private:
  /// Some inputs that are being vetted, or have been accepted and wait for the next entry.
  struct Batch {
    Generation generation{};
    Tick tick = 0;
    /// The first tick that they could have had when their vetting began.
    Tick earliest = 0;
    std::vector<Input> inputs;
    std::optional<VettedBatch> vetted;
  };

  bool is_waiting(const std::string& key) const;
  /// The first tick to which an input could be bound once the horizon is this.
  Tick earliest_tick(Tick horizon) const;
  void start_job(Tick earliest, const InputBudget& room);
  void put_back(Batch batch);

  const LeaderContext& context_;
  LeaderModel& model_;
  /// For each key, its place among the schedule's inputs.
  std::map<std::string, std::size_t> logged_;
  std::deque<Command::AddInput> waiting_;
  std::optional<Batch> batch_;
  JobHandle job_;
  /// How many ticks beyond the earliest the next batch aims for.
  Tick margin_ = 0;
  /// How far the horizon moved while the last batch was being vetted.
  Tick sealed_while_vetting_ = 0;
  /// The refusals that wait to be collected, by the input's key and JSON.
  std::map<std::pair<std::string, std::string>, CommandReply> refused_;
};

}  // namespace tickgrid::protocol
