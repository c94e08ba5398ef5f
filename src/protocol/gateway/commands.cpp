#include "protocol/gateway/commands.hpp"

#include <fmt/format.h>

#include "protocol/input_in_parts.hpp"
#include "protocol/timing/clients.hpp"

namespace tickgrid::protocol::gateway {
namespace {

constexpr std::size_t kMostPending = 256;
constexpr const char* kStillStopping = "the run is told to stop, but its last tick is not known yet; see /v1/status";

Refusal::Kind kind_of(CommandReply::Outcome outcome, bool is_fenced_by_client) {
  // This gateway may merely have been behind. A client that still wants its order shows that by sending it again.
  if (outcome == CommandReply::Outcome::outrun)
    return is_fenced_by_client ? Refusal::Kind::conflict : Refusal::Kind::unavailable;
  if (outcome == CommandReply::Outcome::not_found) return Refusal::Kind::not_found;
  return outcome == CommandReply::Outcome::conflict ? Refusal::Kind::conflict : Refusal::Kind::invalid;
}

/// A repetition of the operator's word might reach a later leader, which may have read another log.
bool is_sent_once(const Command::Action& action) { return vouches_for_log(action); }

/// Such a stop waits only for its last tick, and to repeat it can do no harm.
bool is_obeyed_stop(const RunMetadata& metadata, u64 number) {
  return metadata.intent == Intent::stop && std::ranges::count(metadata.commanded.requests, number) > 0;
}

/// For an input whose client has given it none.
std::string key_for(u64 number) { return fmt::format("gateway-{:016x}", number); }

const char* advice_on_retrying(const Command::Action& action, u64 number) {
  const auto* input = std::get_if<Command::AddInput>(&action);
  if (input == nullptr) return "see /v1/status before a retry";
  return input->key == key_for(number) ? "as it has no Idempotency-Key, each retry may add it once more"
                                       : "a retry with the same Idempotency-Key is safe";
}

bool shows(const RunState& log, const Command::Action& action, Done done) {
  if (const auto* input = std::get_if<Command::AddInput>(&action)) {
    const auto is_among = [&](std::span<const Input> inputs) {
      const auto of_its_tick = std::ranges::equal_range(inputs, done.tick, {}, &Input::tick);
      return std::ranges::count(of_its_tick, std::string_view(input->key), clients_key) > 0;
    };
    return is_among(log.witnessed_inputs()) || is_among(log.metadata().planned_inputs);
  }
  return !std::holds_alternative<Command::Save>(action) || log.metadata().witnessed.saved_tick >= done.tick;
}

std::size_t count_logged_parts(const RunState& log, const Command::Action& action) {
  const Command::AddInput* input = input_in_parts(action);
  if (input == nullptr) return 0;
  const u64 whole = hash_of_input(input->key, input->json);
  return std::ranges::count_if(log.witnessed_inputs(),
                               [&](const Input& one) { return whole_of_part(one.key) == whole; });
}

}  // namespace

void Commands::ask(Instant now, RequestId request, FencedCommand command, Answers& answers) {
  auto& [action, fence, arrived_at, number] = command;
  if (pending_.size() >= kMostPending) return answers.push_back(unavailable(request, "too many commands are waiting"));
  if (auto* input = std::get_if<Command::AddInput>(&action); input && input->key.empty()) {
    input->key = key_for(next_number_);
  }
  const Duration timeout = std::holds_alternative<Command::Save>(action) ? kSaveCommandTimeout : kCommandTimeout;
  const bool is_fenced_by_client = fence.has_value();
  if (!fence && overrules(action) && last_order_ && arrived_at != Instant::max())
    fence = raw(*last_order_) - (arrived_at < last_order_heard_at_ ? 1 : 0);
  Pending& pending = pending_[number ? *number : next_number_++];
  if (pending.request) answers.push_back(unavailable(*pending.request, "a retry with its key has taken its place"));
  // An input may have waited already, for its turn or its survey.
  const Instant since = std::holds_alternative<Command::AddInput>(action) ? std::min(now, arrived_at) : now;
  pending = {request, std::move(action), now, since + timeout, fence, is_fenced_by_client};
}

void Commands::note_last_order(Instant now, LogIndex entry) {
  if (std::exchange(last_order_, entry).value_or(entry) != entry) last_order_heard_at_ = now;
}

void Commands::cancel(RequestId request) {
  std::erase_if(pending_, [&](const auto& one) {
    return one.second.request == request && (overrules(one.second.action) || rearranges(one.second.action));
  });
}

void Commands::raise(Instant now, Alarm alarm, Generation generation) {
  pending_[next_number_++] = {
      .action = std::move(alarm), .next_send = now, .deadline = kNever, .raised_in = generation};
}

bool Commands::is_raising() const {
  return std::ranges::any_of(pending_,
                             [](const auto& one) { return std::holds_alternative<Alarm>(one.second.action); });
}

void Commands::handle(const CommandReply& reply, Term term, Answers& answers) {
  const auto found = pending_.find(reply.request);
  if (found == pending_.end() || found->second.done) return;
  Pending& pending = found->second;
  // One without a fence is sent again once this gateway has caught up.
  if (reply.outcome == CommandReply::Outcome::outrun && !is_sent_once(pending.action) && !pending.fence) return;
  if (reply.outcome == CommandReply::Outcome::done) {
    pending.done = Done{reply.tick};
  } else if (reply.outcome == CommandReply::Outcome::unavailable) {
    pending.obstacle = reply.detail;
  } else if (reply.outcome == CommandReply::Outcome::not_found && input_in_parts(pending.action) != nullptr) {
    if (reply.term < term) return;
    pending.owes_parts = true;
    pending.next_send = Instant{};
  } else if (reply.term >= term) {
    if (pending.request)
      answers.push_back(
          {{*pending.request}, Refusal{kind_of(reply.outcome, pending.is_fenced_by_client), reply.detail}});
    pending_.erase(found);
  }
}

void Commands::send_again(Instant when) {
  for (auto& [number, pending] : pending_) {
    if (!is_sent_once(pending.action)) pending.next_send = std::min(pending.next_send, when);
  }
}

std::optional<Result> Commands::result_of(u64 number, const Pending& pending, Instant now, const RunState& log) {
  // Its client takes the fence of its next order from this gateway's status.
  const bool moves_fence = pending.is_fenced_by_client && rearranges(pending.action) &&
                           !std::holds_alternative<Command::Upgrade>(pending.action);
  const bool is_fence_stale = moves_fence && std::ranges::count(log.metadata().commanded.requests, number) == 0;
  if (pending.done && shows(log, pending.action, *pending.done) && !is_fence_stale) return *pending.done;
  if (now < pending.deadline) return std::nullopt;
  if (pending.is_stopping) return Refusal{Refusal::Kind::unavailable, kStillStopping};
  return Refusal{Refusal::Kind::unavailable, fmt::format("{}; the outcome is unknown, and {}", pending.obstacle,
                                                         advice_on_retrying(pending.action, number))};
}

Command Commands::message_for(u64 number, Pending& pending, const RunState& log, Tick published) const {
  const LogIndex log_end = log.position().index;
  if (vouches_for_log(pending.action))
    return {number, pending.action, log_end, published, pending.fence.value_or(roll_call_)};
  // A slow link would never carry the parts in time if every attempt had them.
  if (const auto* input = input_in_parts(pending.action); input != nullptr && !std::exchange(pending.owes_parts, false))
    return {number, with_parts_withheld(*input), log_end};
  if (overrules(pending.action) && !pending.fence && log_end != LogIndex{}) pending.fence = raw(log_end);
  return {number, pending.action, pending.fence ? LogIndex(*pending.fence) : log_end, published, 0, pending.raised_in};
}

Instant Commands::advance(Instant now, const Address& leader, const RunState& log, Tick published, Effects& effects,
                          Answers& answers) {
  Instant next = kNever;
  for (auto at = pending_.begin(); at != pending_.end();) {
    auto& [number, pending] = *at;
    if (now >= pending.deadline && is_obeyed_stop(log.metadata(), number) && !std::exchange(pending.is_stopping, true))
      pending.deadline += kSaveCommandTimeout - kCommandTimeout;
    if (now >= pending.deadline) {
      // An input waits for as long as its parts keep coming. Asking again keeps the leader from forgetting it.
      const std::size_t parts = count_logged_parts(log, pending.action);
      if (parts > std::exchange(pending.logged_parts, parts)) {
        pending.deadline = now + kCommandTimeout;
        pending.next_send = now;
      }
    }
    if (auto result = result_of(number, pending, now, log)) {
      if (pending.request) answers.push_back({{*pending.request}, *std::move(result)});
      at = pending_.erase(at);
      continue;
    }
    if (now >= pending.next_send) {
      if (!leader.empty() && !pending.done)
        effects.send(leader, Lane::control, message_for(number, pending, log, published));
      pending.next_send =
          is_large(pending.action) || input_in_parts(pending.action) != nullptr ? kNever : now + kResendCommandEvery;
      if (is_sent_once(pending.action)) pending.next_send = kNever;
    }
    next = std::min({next, pending.next_send, pending.deadline});
    ++at;
  }
  return next;
}

}  // namespace tickgrid::protocol::gateway
