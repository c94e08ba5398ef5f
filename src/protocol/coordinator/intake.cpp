#include "protocol/coordinator/intake.hpp"

#include <fmt/format.h>

#include "grid/ignition.hpp"
#include "grid/tiles.hpp"

namespace tickgrid {
namespace {

using Outcome = CommandReply::Outcome;

/// Every process holds every input for the whole run.
constexpr u64 kMostInputLogBytes = 16 * MiB;
constexpr std::size_t kMostWaiting = 256;
/// How far ahead an input's ignitions are looked for.
constexpr Tick kForesightTicks = 100'000;

/// The first tick in which the input makes more than `most_tiles` ignite.
std::optional<Tick> first_excess(Kernel& with, Kernel& without, Tick from, Tick through, u64 most_tiles) {
  const auto excessive = [&](Kernel& kernel, Tick tick) {
    return igniting_tiles(kernel, tick, {&kAllKeys, 1}, most_tiles).size() > most_tiles;
  };
  for (Tick tick = from; tick <= through; ++tick) {
    if (excessive(with, tick) && !excessive(without, tick)) return tick;
  }
  return std::nullopt;
}

}  // namespace

Intake::Intake(const LeaderContext& context) : context_(context), kernel_(context.scenario.kernel->clone()) {
  for (const Input& input : context.schedule().inputs()) note_logged(input);
}

void Intake::note_logged(const Input& input) {
  add_input(*kernel_, input.json, input.tick);
  logged_.emplace(input.key, logged_.size());
  logged_bytes_ += input.key.size() + input.json.size();
}

std::optional<CommandReply> Intake::submit(const Command::AddInput& input) {
  const auto logged = logged_.find(input.key);
  if (logged == logged_.end()) {
    // A finished run may never draft another entry, and so never get to refusing it.
    if (context_.state().saved_tick() >= context_.last_tick()) return refusal(input, next_tick());
    if (auto refused = refused_.extract(input.key + '\n' + input.json)) return refused.mapped();
    if (waiting_.size() >= kMostWaiting)
      return CommandReply{.outcome = Outcome::unavailable, .detail = "too many inputs are waiting"};
    waiting_.emplace(input.key, input);
    return std::nullopt;
  }
  // The stores' witness is what shows it up, should etcd ever lose the entry.
  if (logged->second >= context_.books().witnessed.inputs) return std::nullopt;
  const Input& first = context_.schedule().inputs()[logged->second];
  if (first.json != input.json)
    return CommandReply{.outcome = Outcome::conflict, .detail = "this Idempotency-Key was used for another input"};
  return CommandReply{.tick = first.tick};
}

/// After a rollback the horizon is lower than ticks that have been published, and those must stay as they were.
Tick Intake::next_tick() const {
  const std::vector<Input>& inputs = context_.schedule().inputs();
  return std::max(
      {context_.schedule().horizon() + 1, context_.must_reach() + 1, inputs.empty() ? 0 : inputs.back().tick});
}

void Intake::propose(Entry& entry) {
  // Until then a new leader does not know how much room there is.
  if (!context_.hears_whole_roster()) return;
  const Tick tick = next_tick();
  if (refused_.size() > kMostWaiting) refused_.clear();
  for (const auto& [key, waiting] : std::exchange(waiting_, {})) {
    if (auto refused = refusal(waiting, tick)) {
      refused_[key + '\n' + waiting.json] = std::move(*refused);
      continue;
    }
    const Input input{tick, key, waiting.json};
    context_.effects.info("input_bound", fmt::format("to tick {}", tick));
    note_logged(input);
    entry.schedule.emplace_back(input);
  }
}

std::optional<CommandReply> Intake::refusal(const Command::AddInput& input, Tick tick) const {
  const std::unique_ptr<Kernel> trial = kernel_->clone();
  try {
    add_input(*trial, input.json, tick);
  } catch (const std::exception& error) {
    return CommandReply{.outcome = Outcome::invalid, .detail = error.what()};
  }
  if (tick > context_.last_tick())
    return CommandReply{.outcome = Outcome::conflict, .detail = "every tick of the run is sealed already"};
  if (logged_bytes_ + input.json.size() > kMostInputLogBytes)
    return CommandReply{.outcome = Outcome::conflict, .detail = "the run's input log is full"};

  const u64 most_tiles = context_.roll.capacity_bytes() / tile_bytes(kernel_->schema());
  const auto excess =
      first_excess(*trial, *kernel_, tick, std::min(context_.last_tick(), tick + kForesightTicks), most_tiles);
  if (!excess) return std::nullopt;
  return CommandReply{
      .outcome = Outcome::invalid,
      .detail = fmt::format("in tick {} it ignites more than the {} cells that all the workers can hold; "
                            "make it smaller, or add workers",
                            *excess, most_tiles * kTileSide * kTileSide)};
}

}  // namespace tickgrid
