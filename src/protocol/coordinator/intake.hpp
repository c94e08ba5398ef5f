#pragma once

#include "protocol/coordinator/context.hpp"

namespace tickgrid {

/// Live inputs: checks each, binds it to a tick that nobody can have run, and acknowledges it once it cannot be lost.
class Intake {
 public:
  explicit Intake(const LeaderContext& context);

  /// The model, with every input that is in the log or on its way there.
  Kernel& kernel() { return *kernel_; }

  /// The answer, or nothing if it takes longer: ask again later.
  std::optional<CommandReply> submit(const Command::AddInput& input);
  /// Adds the inputs that wait to the entry.
  void propose(Entry& entry);

 private:
  Tick next_tick() const;
  std::optional<CommandReply> refusal(const Command::AddInput& input, Tick tick) const;
  void note_logged(const Input& input);

  const LeaderContext& context_;
  std::unique_ptr<Kernel> kernel_;
  /// For each key, its place among the schedule's inputs.
  std::map<std::string, std::size_t> logged_;
  u64 logged_bytes_ = 0;
  std::map<std::string, Command::AddInput> waiting_;
  std::map<std::string, CommandReply> refused_;
};

}  // namespace tickgrid
