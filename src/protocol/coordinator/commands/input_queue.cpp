#include "protocol/coordinator/commands/input_queue.hpp"

#include <fmt/format.h>

#include <ranges>

#include "base/hash.hpp"
#include "base/utf8.hpp"
#include "protocol/memory/inputs.hpp"

namespace tickgrid::protocol {
namespace {

using Outcome = CommandReply::Outcome;

constexpr std::size_t kMostWaiting = 256;
/// A batch goes into one entry of the log, and the next seal waits until etcd has that.
constexpr u64 kEnoughBatchBytes = 256 * KiB;
constexpr std::size_t kMostReasonBytes = 600;
/// Twice the size at which the log is archived.
constexpr u64 kOverdueLogBytes = 4 * MiB;
constexpr std::size_t kFewRefusals = 1024;
/// A planned input is scheduled this far beyond the horizon, so that it is witnessed before a seal has to wait for
/// that. A live input that comes meanwhile is bound no earlier.
constexpr Tick kPlannedLeadTicks = 3;
constexpr auto kRunIsEnding = "the run takes no new input while it is stopped, or its machines are leaving";

u64 hash_of(std::string_view key, std::string_view json) { return hash_pair(hash_text(key), hash_text(json)); }

/// Whether refusals are piling up in etcd, because the stores take no archive of the log.
bool refusals_fill(const StoredLog& log) {
  const std::vector<RefusedInput>& refusals = log.state().metadata().refused_inputs;
  return log.bytes_after_base() >= kOverdueLogBytes && refusals.size() > kFewRefusals &&
         refusals.rbegin()[kFewRefusals].entry > log.base().position.index;
}

}  // namespace

InputQueue::InputQueue(const LeaderContext& context, const LogLossGuard& loss_guard, LeaderModel& model)
    : context_(context), loss_guard_(loss_guard), model_(model), job_(context.effects) {
  follow_log();
}

std::optional<CommandReply> InputQueue::submit(const Command::AddInput& input, LogIndex log_end, bool is_run_ending) {
  if (const auto logged = logged_.find(input.key); logged != logged_.end()) {
    // An input is acknowledged only once it is witnessed, so that its loss by etcd would be noticed.
    if (logged->second >= context_.metadata().witnessed.inputs) return std::nullopt;
    const Input& first = context_.schedule().inputs()[logged->second];
    if (first.json != input.json)
      return CommandReply{.outcome = Outcome::conflict, .detail = "this Idempotency-Key was used for another input"};
    return CommandReply{.tick = first.tick};
  }
  if (!is_waiting(input.key)) {
    if (const RefusedInput* refused = find_refusal(input)) return tell(*refused, log_end);
    if (is_run_ending) return CommandReply{.outcome = Outcome::unavailable, .detail = kRunIsEnding};
    // Any input may be refused, so none is taken while there is nowhere to put that.
    if (refusing_.size() >= kFewRefusals || refusals_fill(context_.log)) return std::nullopt;
    if (waiting_.size() >= kMostWaiting)
      return CommandReply{.outcome = Outcome::unavailable, .detail = "too many inputs are waiting"};
    waiting_.push_back(input);
  }
  // A finished run may have no workers whose room could be weighed. It takes no input, but still tells a bad one from a
  // late one.
  if (context_.state().saved_tick() >= context_.last_tick()) start_job(context_.last_tick() + 1, {});
  return std::nullopt;
}

bool InputQueue::is_waiting(const std::string& key) const {
  return std::ranges::count(waiting_, key, &Command::AddInput::key) > 0 ||
         (batch_ && std::ranges::count(batch_->inputs, key, &Input::key) > 0);
}

const RefusedInput* InputQueue::find_refusal(const Command::AddInput& input) const {
  const u64 hash = hash_of(input.key, input.json);
  for (const auto* refusals : {&context_.metadata().refused_inputs, &refusing_}) {
    const auto found = std::ranges::find(*refusals, hash, &RefusedInput::hash);
    if (found != refusals->end()) return &*found;
  }
  return nullptr;
}

std::optional<CommandReply> InputQueue::tell(const RefusedInput& refused, LogIndex log_end) const {
  if (refused.entry == LogIndex{} || !loss_guard_.is_witnessed(refused.entry)) return std::nullopt;
  CommandReply reply{.outcome = refused.is_invalid ? Outcome::invalid : Outcome::conflict,
                     .detail = refused.reason.empty() ? "the input is refused" : refused.reason};
  if (refused.entry <= log_end) reply.detail += "; this Idempotency-Key keeps that answer, so try again with another";
  return reply;
}

void InputQueue::propose_refusals(Entry& entry) {
  std::erase_if(refusing_, [](const RefusedInput& refused) { return refused.entry != LogIndex{}; });
  for (RefusedInput& refused : refusing_) {
    refused.entry = successor(context_.state().position().index);
    entry.metadata.emplace_back(refused);
  }
}

/// After a rollback the horizon is lower than ticks that have been published, and those must stay as they were.
Tick InputQueue::earliest_tick(Tick horizon) const {
  const std::vector<Input>& inputs = context_.schedule().inputs();
  return std::max({horizon + 1, context_.must_reach() + 1, inputs.empty() ? 0 : inputs.back().tick});
}

void InputQueue::vet_next(const Entry& entry) {
  // The room is worked out from the log, so that must first have the inputs of this entry.
  if (waiting_.empty() || batch_ || find_change<Input>(entry.schedule) != nullptr) return;
  const Seal* seal = find_change<Seal>(entry.schedule);
  if (const std::optional<InputBudget> room = find_input_budget(context_))
    start_job(earliest_tick(seal != nullptr ? seal->horizon : context_.schedule().horizon()), *room);
}

void InputQueue::start_job(Tick earliest, const InputBudget& room) {
  if (batch_ || !model_.newest()) return;
  const Tick last_tick = context_.last_tick();
  const Tick tick = std::max(earliest, std::min(earliest + margin_, last_tick));
  batch_ = {.generation = context_.schedule().generation(), .tick = tick, .earliest = earliest};
  for (u64 bytes = 0; !waiting_.empty() && bytes < kEnoughBatchBytes; waiting_.pop_front()) {
    batch_->inputs.push_back({tick, std::move(waiting_.front().key), std::move(waiting_.front().json)});
    bytes += logged_bytes(batch_->inputs.back());
  }
  job_.start(serial_job("vet_inputs", [model = model_.newest(), inputs = batch_->inputs, room, last_tick] {
    return vet(*model, inputs, room, last_tick);
  }));
}

void InputQueue::handle(JobOutput& output) {
  VettedBatch* vetted = job_.output<VettedBatch>(output);
  if (vetted == nullptr) return;
  std::vector<Input> accepted;
  for (std::size_t n = 0; n < batch_->inputs.size(); ++n) {
    Input& input = batch_->inputs[n];
    if (const std::optional<CommandReply>& refusal = vetted->refusals.at(n)) {
      context_.effects.info("input_refused", refusal->detail);
      refusing_.push_back({.hash = hash_of(input.key, input.json),
                           .is_invalid = refusal->outcome == Outcome::invalid,
                           .reason = shortened(refusal->detail, kMostReasonBytes)});
    } else {
      accepted.push_back(std::move(input));
    }
  }
  batch_->inputs = std::move(accepted);
  batch_->vetted = std::move(*vetted);
  if (!batch_->inputs.empty()) return;
  batch_.reset();
  margin_ = 0;
}

void InputQueue::schedule_planned(Tick through, Entry& entry) {
  const std::vector<Input>& planned = context_.metadata().planned_inputs;
  for (; planned_in_entry_ < planned.size() && planned[planned_in_entry_].tick <= through; ++planned_in_entry_) {
    logged_.emplace(planned[planned_in_entry_].key, logged_.size());
    entry.schedule.emplace_back(planned[planned_in_entry_]);
  }
}

Tick InputQueue::highest_horizon() const {
  const std::vector<Input>& planned = context_.metadata().planned_inputs;
  return planned_in_entry_ < planned.size() ? planned[planned_in_entry_].tick - 1 : std::numeric_limits<Tick>::max();
}

void InputQueue::follow_log() {
  for (const Input& input : context_.schedule().inputs() | std::views::drop(logged_.size()))
    logged_.emplace(input.key, logged_.size());
}

void InputQueue::propose(Entry& entry) {
  follow_log();
  planned_in_entry_ = 0;
  propose_batch(entry);
  schedule_planned(context_.schedule().horizon() + kPlannedLeadTicks, entry);
}

void InputQueue::propose_batch(Entry& entry) {
  if (!batch_ || !batch_->vetted) return;
  Batch batch = *std::exchange(batch_, std::nullopt);
  // A new generation may have fewer workers, and so less room.
  if (batch.generation != context_.schedule().generation()) return put_back(std::move(batch));
  const Tick earliest = earliest_tick(context_.schedule().horizon());
  // One tick may be sealed during even the shortest vetting, so that alone does not show that a margin is needed.
  const Tick sealed = earliest - batch.earliest;
  const bool is_slow = sealed + std::exchange(sealed_while_vetting_, sealed) > 1;
  margin_ = is_slow && (batch.tick < earliest || !waiting_.empty()) ? 2 * sealed : 0;
  if (batch.tick < earliest) return put_back(std::move(batch));

  schedule_planned(batch.tick, entry);
  for (Input& input : batch.inputs) {
    context_.effects.info("input_bound", fmt::format("to tick {}", input.tick));
    logged_.emplace(input.key, logged_.size());
    entry.schedule.emplace_back(std::move(input));
  }
  entry.metadata.insert(entry.metadata.end(), batch.vetted->reservations.begin(), batch.vetted->reservations.end());
  model_.adopt(std::move(batch.vetted->model), std::move(batch.vetted->activations));
}

void InputQueue::put_back(Batch batch) {
  context_.effects.debug("vetting_outdated", fmt::format("for tick {}", batch.tick));
  for (Input& input : batch.inputs | std::views::reverse)
    waiting_.push_front({std::move(input.key), std::move(input.json)});
}

}  // namespace tickgrid::protocol
