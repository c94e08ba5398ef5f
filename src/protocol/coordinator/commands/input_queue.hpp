#pragma once

#include <deque>

#include "protocol/coordinator/commands/loose_parts.hpp"
#include "protocol/coordinator/commands/trial.hpp"
#include "protocol/coordinator/durability/log_loss_guard.hpp"
#include "protocol/coordinator/leader_model.hpp"

namespace tickgrid::protocol {

/// Live inputs on their way into the log. Each is vetted by a job, bound to a tick that nobody can have run, and
/// acknowledged once it cannot be lost. A refusal goes into the log too before it is told, so that no leader accepts
/// another attempt at the same input.
///
/// Sealing never waits for vetting. A batch is vetted for the very tick that it is to have, since a model may treat an
/// input differently in another. If that tick has been sealed by the time that the job ends, the batch is vetted again
/// for a tick twice as far ahead as the horizon moved meanwhile.
///
/// Large inputs have two budgets. A paced run's tick takes only so many bytes of them, and the rest go to later ticks.
/// And they wait, while small ones pass, for as long as a worker lacks megabytes of those before.
///
/// An input that has parts is first rehearsed with them all. They and it then go to the front of the queue, so that no
/// other large input takes their room, and they are logged whether or not anybody still waits for the answer. If
/// that is cut short, the next other input has them cancelled.
class InputQueue {
 public:
  InputQueue(const LeaderContext& context, const LogLossGuard& loss_guard, LeaderModel& model);

  /// The answer, or nothing if it takes longer: ask again later. `log_end` is where the log ended at the first asking.
  /// A run that is ending takes no new input, which its last snapshot might lack.
  std::optional<CommandReply> submit(const Command::AddInput& input, LogIndex log_end, bool is_run_ending);
  /// Whether its parts are withheld, and it cannot be answered without them.
  bool needs_parts(const Command::AddInput& input);

  /// Whether the log has some of an input's parts, and the rest still wait here.
  bool owes_parts() const { return begun_ && (batch_ || !waiting_.empty()); }
  /// Also holds until the last of them is witnessed.
  bool is_amid_parts() const { return owes_parts() || context_.metadata().witnessed.inputs < end_of_parts_; }
  /// Makes both false, until another part is proposed.
  void give_up_on_parts();

  /// Adds the inputs that have been refused to the entry. Call it for every entry.
  void propose_refusals(Entry& entry);
  /// Adds the inputs that have been vetted to the entry. Call it before sealing.
  void propose(Entry& entry);
  /// After propose(): the entry must seal no later tick, since that has a planned input which is not scheduled yet.
  Tick highest_horizon() const;
  /// Starts to vet the inputs that wait, if it can. Call it when the entry is complete.
  void vet_next(const Entry& entry, std::span<const RangeLoad> known_load);

  void handle(JobOutput& output);
  void handle(const JobDone& done);

 private:
  /// An input that a client sent to a run from which this one has branched.
  struct Inherited {
    Tick tick = 0;
    u64 json = 0;  ///< its hash
  };

  /// Some inputs that are being vetted, or have been accepted and wait for the next entry.
  struct Batch {
    Generation generation{};
    /// No input of it has an earlier one.
    Tick tick = 0;
    /// The first tick that they could have had when their vetting began.
    Tick earliest = 0;
    std::vector<Input> inputs;
    Enclosures enclosures;
    std::optional<VettedBatch> vetted;
    /// How many inputs will come before these in the log.
    std::size_t place = 0;
  };

  const Inherited* find_inherited(const std::string& key);
  /// The JSON of the input that waits with this key, or null.
  const std::string* find_waiting(const std::string& key) const;
  /// Without the parts that an earlier leader has logged.
  Command::AddInput rest_of(Command::AddInput input);
  /// Whether or not the log has it yet.
  const RefusedInput* find_refusal(const Command::AddInput& input) const;
  std::optional<CommandReply> tell(const RefusedInput& refused, LogIndex log_end) const;
  /// The first tick to which an input could be bound once the horizon is this.
  Tick earliest_tick(Tick horizon) const;
  /// `tick`, or the next if it has its fill of large inputs, in the log and the batch.
  Tick tick_with_room(Tick tick) const;
  bool are_workers_backlogged();
  /// Whether the room is not to be weighed yet, since abandoned parts still count.
  bool awaits_room_of_parts(Tick earliest);
  void start_job(Tick earliest, const InputBudget& room, bool takes_large = true);
  /// For the batch.
  void start_trial(const InputBudget& room);
  void refuse(const Input& input, const CommandReply& refusal);
  void queue_with_parts(Input input, Enclosure enclosure);
  /// Notes the inputs that have come into the log by another way than propose().
  void follow_log();
  void note_logged(const Input& input);
  void schedule_planned(Tick through, Entry& entry);
  void propose_batch(Entry& entry);
  void put_back(Batch batch);

  const LeaderContext& context_;
  const LogLossGuard& loss_guard_;
  LeaderModel& model_;
  /// How many of the planned inputs the latest draft schedules.
  std::size_t planned_in_entry_ = 0;
  /// For each key, its place among the schedule's inputs.
  std::map<std::string, std::size_t> logged_;
  /// How many inputs the schedule has, with those of the latest draft.
  std::size_t log_length_ = 0;
  std::deque<Command::AddInput> waiting_;
  std::optional<Batch> batch_;
  /// The hash of the input whose parts are being logged, and how many inputs the log had after the latest of those.
  std::optional<u64> begun_;
  std::size_t end_of_parts_ = 0;
  JobHandle job_;
  /// The batch could not be tried in the sandbox. It holds until that batch is settled.
  bool needs_new_process_ = false;
  LooseParts loose_parts_{context_};
  /// The bytes of inputs in each entry that some worker may lack.
  std::map<LogIndex, u64> undelivered_;
  /// How many ticks beyond the earliest the next batch aims for.
  Tick margin_ = 0;
  /// How far the horizon moved while the last batch was being vetted.
  Tick sealed_while_vetting_ = 0;
  /// Refusals that the log did not have when the last entry was drafted. Those that are in no entry name none.
  std::vector<RefusedInput> refusing_;
  /// By their keys, once the run is founded.
  std::optional<std::map<std::string, Inherited>> inherited_;
};

}  // namespace tickgrid::protocol
