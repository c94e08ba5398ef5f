#pragma once

#include "protocol/coordinator/custodian.hpp"

namespace tickgrid {

/// Live inputs: checks each, binds it to a tick that nobody can have run, and acknowledges it once it cannot be lost.
class Intake {
 public:
  Intake(const LeaderContext& context, const Custodian& custodian);

  /// The model, with every input that is in the log or on its way there.
  Kernel& kernel() { return *kernel_; }

  /// The answer, or nothing if it takes longer: ask again later.
  std::optional<CommandReply> submit(const Command::AddInput& input);
  /// Adds the inputs that wait to the entry.
  void propose(Entry& entry);

 private:
  struct Logged {
    std::size_t number;  ///< in the schedule's inputs
    LogIndex entry;      ///< it is in this one or an earlier one
  };

  Tick next_tick() const;
  std::optional<CommandReply> refusal(const Command::AddInput& input, Tick tick) const;
  void note_logged(const Input& input, LogIndex entry);

  const LeaderContext& context_;
  const Custodian& custodian_;
  std::unique_ptr<Kernel> kernel_;
  std::map<std::string, Logged> logged_;
  u64 logged_bytes_ = 0;
  std::map<std::string, Command::AddInput> waiting_;
  std::map<std::string, CommandReply> refused_;
};

}  // namespace tickgrid
