#include "protocol/coordinator/commands/input_queue.hpp"

#include <fmt/format.h>

#include <ranges>

#include "base/hash.hpp"
#include "base/utf8.hpp"
#include "protocol/input_in_parts.hpp"
#include "protocol/memory/inputs.hpp"
#include "protocol/tick_clock.hpp"

namespace tickgrid::protocol {
namespace {

using Outcome = CommandReply::Outcome;

constexpr std::size_t kMostWaiting = 256;
/// A batch goes into one entry of the log, and the next seal waits until etcd has that.
constexpr u64 kEnoughBatchBytes = 256 * KiB;
constexpr u64 kSmallInputBytes = 4 * KiB;
/// A wildfire takes about this long to add a perimeter to its model, and to apply it.
constexpr Duration kTickTimePerByte = 2us;
/// Seals and orders queue behind these, once for each worker that shares a link.
constexpr u64 kMostUndeliveredBytes = 1 * MiB;
constexpr std::size_t kMostReasonBytes = 600;
/// Twice the size at which the log is archived.
constexpr u64 kOverdueLogBytes = 4 * MiB;
constexpr std::size_t kFewRefusals = 1024;
constexpr std::size_t kMostRefusals = 32'768;
/// A planned input is scheduled this far beyond the horizon, so that it is witnessed before a seal has to wait for
/// that. A live input that comes meanwhile is bound no earlier, so long periods count for several ticks.
constexpr Tick kPlannedLeadTicks = 3;
constexpr auto kRunIsEnding = "the run takes no new input while it is stopped, or its machines are leaving";

/// All that comes of a condensed body counts, so that nothing passes its own parts.
bool is_large(const Command::AddInput& input) {
  return input.json.size() > kSmallInputBytes || input.body_hash || whole_of_part(input.key);
}

CommandReply repeat(Tick tick, bool is_same_input) {
  if (is_same_input) return {.tick = tick};
  return {.outcome = Outcome::conflict, .detail = "this Idempotency-Key was used for another input"};
}

/// A run that goes on from another's present binds no input before one which that had acknowledged.
Tick last_inherited_tick(const RunMetadata& metadata) {
  return metadata.origin ? metadata.origin->last_input_tick : kNoTick;
}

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
  // Its key may be among those that the founding brings.
  if (context_.awaits_founding()) return std::nullopt;
  if (const Inherited* first = find_inherited(input.key))
    return repeat(first->tick, first->json == hash_text(input.json));
  if (const auto logged = logged_.find(input.key); logged != logged_.end()) {
    // An input is acknowledged only once it is witnessed, so that its loss by etcd would be noticed.
    if (logged->second >= context_.metadata().witnessed.inputs) return std::nullopt;
    const Input& first = context_.schedule().inputs()[logged->second];
    return repeat(first.tick, first.json == input.json);
  }
  if (find_waiting(input.key) == nullptr) {
    if (const RefusedInput* refused = find_refusal(input)) return tell(*refused, log_end);
    if (is_run_ending) return CommandReply{.outcome = Outcome::unavailable, .detail = kRunIsEnding};
    if (withholds_parts(input)) return CommandReply{.outcome = Outcome::unavailable, .detail = "its parts are lost"};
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

bool InputQueue::needs_parts(const Command::AddInput& input) {
  if (!withholds_parts(input)) return false;
  if (context_.awaits_founding()) return true;
  if (find_inherited(input.key) != nullptr || logged_.contains(input.key)) return false;
  const std::string* waiting = find_waiting(input.key);
  return (waiting == nullptr || *waiting != input.json) && find_refusal(input) == nullptr;
}

Command::AddInput InputQueue::rest_of(Command::AddInput input) {
  if (input.parts.empty()) return input;
  const u64 whole = hash_of_input(input.key, input.json);
  const auto is_logged = [&](const std::string& key) {
    return logged_.contains(key) || find_inherited(key) != nullptr;
  };
  std::size_t left = 0;
  while (left < input.parts.size() && !is_logged(key_of_part(whole, left + 1))) ++left;
  input.parts.erase(input.parts.begin(), input.parts.end() - std::ptrdiff_t(left));
  return input;
}

const InputQueue::Inherited* InputQueue::find_inherited(const std::string& key) {
  if (!inherited_) {
    inherited_.emplace();
    const auto inherit = [&](const Input& input) {
      if (is_planned(input) && !clients_key(input).empty())
        inherited_->emplace(clients_key(input), Inherited{input.tick, hash_text(input.json)});
    };
    std::ranges::for_each(context_.schedule().inputs(), inherit);
    std::ranges::for_each(context_.metadata().planned_inputs, inherit);
  }
  const auto found = inherited_->find(key);
  return found != inherited_->end() ? &found->second : nullptr;
}

const std::string* InputQueue::find_waiting(const std::string& key) const {
  if (const auto found = std::ranges::find(waiting_, key, &Command::AddInput::key); found != waiting_.end())
    return &found->json;
  if (!batch_) return nullptr;
  const auto found = std::ranges::find(batch_->inputs, key, &Input::key);
  return found != batch_->inputs.end() ? &found->json : nullptr;
}

const RefusedInput* InputQueue::find_refusal(const Command::AddInput& input) const {
  const u64 hash = hash_of_input(input.key, input.json);
  // Before storage version 15, an input was refused in the name of its first part.
  const u64 older_hash =
      input.parts.empty() ? hash : hash_of_input(fmt::format("part-{:016x}-0", hash_text(input.key)), input.parts[0]);
  for (const auto* refusals : {&context_.metadata().refused_inputs, &refusing_}) {
    const auto found = std::ranges::find_if(
        *refusals, [&](const RefusedInput& refused) { return refused.hash == hash || refused.hash == older_hash; });
    if (found != refusals->end()) return &*found;
  }
  return nullptr;
}

std::optional<CommandReply> InputQueue::tell(const RefusedInput& refused, LogIndex log_end) const {
  if (refused.entry == LogIndex{} && context_.metadata().refused_inputs.size() >= kMostRefusals) {
    return CommandReply{.outcome = Outcome::unavailable,
                        .detail = fmt::format("{}; the run has refused {} inputs, and can make no more refusals final",
                                              refused.reason, kMostRefusals)};
  }
  if (refused.entry == LogIndex{} || !loss_guard_.is_witnessed(refused.entry)) return std::nullopt;
  CommandReply reply{.outcome = refused.is_invalid ? Outcome::invalid : Outcome::conflict,
                     .detail = refused.reason.empty() ? "the input is refused" : refused.reason};
  if (refused.entry <= log_end) reply.detail += "; this Idempotency-Key keeps that answer, so try again with another";
  return reply;
}

void InputQueue::propose_refusals(Entry& entry) {
  std::erase_if(refusing_, [](const RefusedInput& refused) { return refused.entry != LogIndex{}; });
  // The log never forgets a refusal. Once it is full, the latest are kept here, for their clients to hear why.
  if (context_.metadata().refused_inputs.size() >= kMostRefusals) {
    if (refusing_.size() > kFewRefusals / 2) refusing_.erase(refusing_.begin(), refusing_.end() - kFewRefusals / 2);
    return;
  }
  for (RefusedInput& refused : refusing_) {
    refused.entry = successor(context_.state().position().index);
    entry.metadata.emplace_back(refused);
  }
}

/// After a rollback the horizon is lower than ticks that have been published, and those must stay as they were.
Tick InputQueue::earliest_tick(Tick horizon) const {
  const std::vector<Input>& inputs = context_.schedule().inputs();
  return std::max({horizon + 1, context_.must_reach() + 1, inputs.empty() ? 0 : inputs.back().tick,
                   last_inherited_tick(context_.metadata()), context_.tick_of_wall_clock() + 1});
}

void InputQueue::vet_next(const Entry& entry, std::span<const RangeLoad> known_load) {
  // The room is worked out from the log, so that must first have the inputs of this entry.
  if (waiting_.empty() || batch_ || find_change<Input>(entry.schedule) != nullptr) return;
  const Seal* seal = find_change<Seal>(entry.schedule);
  const Tick earliest = earliest_tick(seal != nullptr ? seal->horizon : context_.schedule().horizon());
  if (awaits_room_of_parts(earliest)) return;
  const std::optional<InputBudget> room = find_input_budget(context_, known_load);
  if (room) start_job(earliest, *room, !are_workers_backlogged());
}

bool InputQueue::awaits_room_of_parts(Tick earliest) {
  if (earliest > context_.last_tick() || cancelled_place(waiting_.front().key)) return false;
  follow_log();
  const auto is_waiting = [&](u64 whole) {
    return std::ranges::any_of(waiting_, [&](const Command::AddInput& one) {
      return one.body_hash && hash_of_input(one.key, one.json) == whole;
    });
  };
  return loose_parts_.cancel_abandoned(is_waiting) || loose_parts_.is_room_understated();
}

Tick InputQueue::tick_with_room(Tick tick) const {
  if (context_.options.period == Duration{} || tick >= context_.last_tick()) return tick;
  Duration taken{};
  for (const std::vector<Input>* inputs : {&context_.schedule().inputs(), &batch_->inputs}) {
    for (auto input = inputs->rbegin(); input != inputs->rend() && input->tick == tick; ++input)
      taken += kTickTimePerByte * std::ssize(input->json);
  }
  return taken < context_.options.period / 2 ? tick : tick + 1;
}

bool InputQueue::are_workers_backlogged() {
  LogIndex delivered = context_.state().position().index;
  for (const Member& member : *context_.schedule().newest().roster) {
    if (const WorkerHeartbeat* heartbeat = context_.current_heartbeat(member))
      delivered = std::min(delivered, heartbeat->position.index);
  }
  undelivered_.erase(undelivered_.begin(), undelivered_.upper_bound(delivered));
  u64 bytes = 0;
  for (const u64 of_entry : undelivered_ | std::views::values) bytes += of_entry;
  return bytes >= kMostUndeliveredBytes;
}

void InputQueue::start_job(Tick earliest, const InputBudget& room, bool takes_large) {
  const auto may_go = [&](const Command::AddInput& input) { return takes_large || !is_large(input); };
  if (batch_ || !model_.newest() || std::ranges::none_of(waiting_, may_go)) return;
  std::ranges::stable_partition(waiting_, may_go);
  const Tick last_tick = context_.last_tick();
  Tick tick = std::max(earliest, std::min(earliest + margin_, last_tick));
  const std::vector<Input>& planned = context_.metadata().planned_inputs;
  batch_ = {.generation = context_.schedule().generation(), .tick = tick, .earliest = earliest};
  for (u64 bytes = 0; !waiting_.empty() && may_go(waiting_.front()) && bytes < kEnoughBatchBytes;
       waiting_.pop_front()) {
    Command::AddInput& next = waiting_.front();
    // Whatever follows cancellations is weighed once the log has them.
    if (bytes > 0 && cancelled_place(batch_->inputs.back().key) && !cancelled_place(next.key)) break;
    const Tick own_tick = is_large(next) ? tick_with_room(tick) : tick;
    // A batch is vetted in one piece, so no planned input may come in the middle of it.
    if (own_tick > tick && bytes > 0 && std::ranges::binary_search(planned, own_tick, {}, &Input::tick)) break;
    tick = own_tick;
    next = rest_of(std::move(next));
    // A rehearsal takes no room, so nothing may be vetted between it and its parts.
    if (!next.parts.empty()) bytes = kEnoughBatchBytes;
    batch_->enclosures[next.key] = {std::move(next.parts), std::move(next.survey)};
    batch_->inputs.push_back({tick, std::move(next.key), std::move(next.json), next.body_hash});
    bytes += logged_bytes(batch_->inputs.back());
  }
  batch_->place = context_.schedule().inputs().size() +
                  (std::ranges::upper_bound(planned, tick, {}, &Input::tick) - planned.begin());
  start_trial(room);
}

void InputQueue::start_trial(const InputBudget& room) {
  const auto start_from = [&](const InputModels& models) {
    return models.at(batch_->place, context_.schedule().inputs(), context_.metadata().planned_inputs);
  };
  Trial trial{start_from(model_.models()), batch_->inputs, batch_->enclosures, room,
              context_.last_tick(),        model_.newest()};
  std::optional<ModelAtPlace> from_bare;
  if (needs_new_process_) from_bare = start_from({context_.scenario.kernel});
  job_.start(serial_job("vet_inputs",
                        [trial = std::move(trial), from_bare = std::move(from_bare), sandbox = context_.options.sandbox,
                         anew = context_.options.try_in_new_process]() -> std::any {
                          try {
                            return from_bare ? trial.run_after(anew, *from_bare) : trial.run(sandbox);
                          } catch (const NoSandbox& lack) {
                            return lack;
                          }
                        }));
}

void InputQueue::handle(const JobDone& done) {
  job_.ends(done);
  loose_parts_.handle(done);
}

void InputQueue::handle(JobOutput& output) {
  for (Command::AddInput& cancellation : loose_parts_.handle(output)) waiting_.push_front(std::move(cancellation));
  if (job_.output<NoSandbox>(output) != nullptr) {
    needs_new_process_ = true;
    return put_back(*std::exchange(batch_, std::nullopt));
  }
  VettedBatch* vetted = job_.output<VettedBatch>(output);
  if (vetted == nullptr) return;
  std::vector<Input> accepted;
  for (std::size_t n = 0; n < batch_->inputs.size(); ++n) {
    Input& input = batch_->inputs[n];
    if (const std::optional<CommandReply>& refusal = vetted->refusals.at(n)) {
      refuse(input, *refusal);
    } else if (Enclosure& enclosure = batch_->enclosures.at(input.key); !enclosure.parts.empty()) {
      queue_with_parts(std::move(input), std::move(enclosure));
    } else {
      accepted.push_back(std::move(input));
    }
  }
  batch_->inputs = std::move(accepted);
  batch_->vetted = std::move(*vetted);
  if (!batch_->inputs.empty()) return;
  batch_.reset();
  margin_ = 0;
  needs_new_process_ = false;
}

/// A part's refusal is that of the whole.
void InputQueue::refuse(const Input& input, const CommandReply& refusal) {
  const std::optional<u64> whole = whole_of_part(input.key);
  const u64 hash = whole ? *whole : hash_of_input(input.key, input.json);
  if (std::ranges::count(refusing_, hash, &RefusedInput::hash) > 0) return;
  if (begun_ == hash) begun_.reset();
  context_.effects.info("input_refused", refusal.detail);
  refusing_.push_back({.hash = hash,
                       .is_invalid = refusal.outcome == Outcome::invalid,
                       .reason = shortened(refusal.detail, kMostReasonBytes)});
  if (!whole) return;
  std::erase_if(waiting_, [&](const Command::AddInput& one) {
    return whole_of_part(one.key) == whole || (one.body_hash && hash_of_input(one.key, one.json) == whole);
  });
}

void InputQueue::queue_with_parts(Input input, Enclosure enclosure) {
  const u64 whole = hash_of_input(input.key, input.json);
  waiting_.push_front({std::move(input.key), std::move(input.json), {}, input.body_hash, std::move(enclosure.survey)});
  std::size_t left = 0;
  for (std::string& part : enclosure.parts | std::views::reverse)
    waiting_.push_front({key_of_part(whole, ++left), std::move(part)});
}

void InputQueue::schedule_planned(Tick through, Entry& entry) {
  const std::vector<Input>& planned = context_.metadata().planned_inputs;
  for (; planned_in_entry_ < planned.size() && planned[planned_in_entry_].tick <= through; ++planned_in_entry_) {
    note_logged(planned[planned_in_entry_]);
    entry.schedule.emplace_back(planned[planned_in_entry_]);
  }
}

Tick InputQueue::highest_horizon() const {
  const std::vector<Input>& planned = context_.metadata().planned_inputs;
  return planned_in_entry_ < planned.size() ? planned[planned_in_entry_].tick - 1 : std::numeric_limits<Tick>::max();
}

void InputQueue::follow_log() {
  for (const Input& input : context_.schedule().inputs() | std::views::drop(log_length_)) note_logged(input);
}

void InputQueue::note_logged(const Input& input) {
  if (const std::optional<std::size_t> place = cancelled_place(input.key)) {
    // A retry has to bring the part again.
    const Input& part = context_.schedule().inputs().at(*place);
    logged_.erase(part.key);
    if (inherited_) inherited_->erase(std::string(clients_key(part)));
  }
  loose_parts_.note(input, log_length_);
  logged_.emplace(input.key, log_length_++);
}

void InputQueue::propose(Entry& entry) {
  follow_log();
  planned_in_entry_ = 0;
  propose_batch(entry);
  const Tick lead = std::max<Tick>(kPlannedLeadTicks - rest_in(context_.options.period) / kUsualPeriod, 1);
  schedule_planned(context_.schedule().horizon() + lead, entry);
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

  bool has_parts = false;
  for (Input& input : batch.inputs) {
    if (const std::optional<u64> whole = whole_of_part(input.key)) begun_ = whole;
    has_parts |= begun_.has_value();
    if (begun_ && begun_ == hash_of_input(input.key, input.json)) begun_.reset();
    schedule_planned(input.tick, entry);
    undelivered_[successor(context_.state().position().index)] += logged_bytes(input);
    context_.effects.info("input_bound", fmt::format("to tick {}", input.tick));
    note_logged(input);
    entry.schedule.emplace_back(std::move(input));
  }
  if (has_parts) end_of_parts_ = log_length_;
  entry.metadata.insert(entry.metadata.end(), batch.vetted->reservations.begin(), batch.vetted->reservations.end());
  needs_new_process_ = false;
  model_.adopt(
      {std::move(batch.vetted->model_so_far), batch.place + batch.inputs.size(), std::move(batch.vetted->model),
       model_.models().all_inputs + batch.inputs.size(), model_.models().ahead},
      std::move(batch.vetted->activations));
}

void InputQueue::give_up_on_parts() {
  begun_.reset();
  end_of_parts_ = 0;
}

void InputQueue::put_back(Batch batch) {
  context_.effects.debug("vetting_outdated", fmt::format("for tick {}", batch.tick));
  for (Input& input : batch.inputs | std::views::reverse) {
    auto& [parts, survey] = batch.enclosures[input.key];
    waiting_.push_front({input.key, std::move(input.json), std::move(parts), input.body_hash, std::move(survey)});
  }
}

}  // namespace tickgrid::protocol
