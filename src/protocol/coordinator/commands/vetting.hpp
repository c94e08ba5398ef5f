// Decides which of a batch of live inputs can be taken: the model must accept each, and the workers must have room.
#pragma once

#include "partition/forecast/load_map.hpp"
#include "protocol/coordinator/context.hpp"
#include "protocol/coordinator/ticks/activation_lookahead.hpp"

namespace tickgrid::protocol {

/// What an input ignites must fit at once. What it then grows to may need more workers, but at most this many times the
/// memory that the run has.
inline constexpr u64 kMostGrowthFactor = 16;

/// What is left for new inputs, and for the tiles that they activate and those tiles' messages.
struct InputBudget {
  /// The bytes that are left before the input log reaches its limit.
  u64 log_bytes = 0;
  /// The memory that the log takes in each worker, and the most that it may come to take.
  u64 input_memory_bytes = 0;
  u64 most_input_memory_bytes = 0;
  /// For tiles, in all the workers together: their capacity, and what neither the grid nor an earlier input takes.
  u64 capacity_bytes = 0;
  u64 free_bytes = 0;
  u64 workers = 0;
  /// How much inputs may still grow by.
  u64 growth_bytes = UINT64_MAX;
  /// The MemoryBudget::message_share() for which that capacity allows.
  double message_share = kUsualMessageShare;
  /// Where the grid lies, which is taken from `free_bytes` already.
  std::shared_ptr<const partition::LoadMap> held;
};

/// According to the log and the workers' heartbeats. Nothing until every worker has said what it holds.
std::optional<InputBudget> find_input_budget(const LeaderContext& context, std::span<const RangeLoad> known_load);

/// What comes with a Command::AddInput only to vet it.
struct Enclosure {
  /// With any, the input is only rehearsed: it is accepted if it would be after these, and nothing is taken.
  std::vector<std::string> parts;
  Survey survey;
};
/// By the inputs' keys.
using Enclosures = std::map<std::string, Enclosure>;

struct VettedBatch {
  /// For each input in turn: why it is refused, or nothing.
  std::vector<std::optional<CommandReply>> refusals;
  /// The rest is set only if an input was accepted. The model has those that were.
  std::shared_ptr<const Kernel> model;
  /// The same, without the inputs of later ticks.
  std::shared_ptr<const Kernel> model_so_far;
  std::vector<Reservation> reservations;
  /// The new model's activations, from the inputs' tick on.
  ActivationsByTick activations;
};

/// The inputs ascend by tick. `later` are planned for ticks after theirs, and the model lacks them, since every
/// process must add inputs in the order of their ticks. This is model code, so only jobs call it.
VettedBatch vet(const Kernel& model, std::span<const Input> inputs, const InputBudget& room, Tick last_tick,
                const Sandbox& sandbox = {}, const Enclosures& enclosures = {}, std::span<const Input> later = {});

/// What `attempt` returns, or the refusal for what it throws.
std::optional<CommandReply> refusal_from(const std::function<std::optional<CommandReply>()>& attempt);

/// For a run that has yet to begin, with these inputs, on so many workers that are all alike and hold this grid.
InputBudget input_budget_of(MemoryBudget worker, u32 workers, std::span<const Input> inputs,
                            std::span<const RangeLoad> grid);

/// Tries those of a run's planned inputs that are new, each as vet() would if it came in time. Throws a UserError that
/// says why one is refused. The model may crash, so call it in a sandbox.
void vet_planned(const Kernel& bare, std::span<const Input> inputs, const std::vector<bool>& is_new,
                 const InputBudget& room);

}  // namespace tickgrid::protocol
