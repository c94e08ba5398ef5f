#include "protocol/gateway/commands.hpp"

#include <fmt/format.h>

namespace tickgrid::protocol::gateway {
namespace {

constexpr std::size_t kMostPending = 256;
constexpr const char* kStillStopping = "the run is told to stop, but its last tick is not known yet; see /v1/status";

Refusal::Kind kind_of(CommandReply::Outcome outcome) {
  if (outcome == CommandReply::Outcome::not_found) return Refusal::Kind::not_found;
  return outcome == CommandReply::Outcome::conflict ? Refusal::Kind::conflict : Refusal::Kind::invalid;
}

/// A repetition of the operator's word might reach a later leader, which may have read another log.
bool is_sent_once(const Command::Action& action) { return vouches_for_log(action); }

/// Such a stop waits only for its last tick, and to repeat it can do no harm.
bool is_obeyed_stop(const RunMetadata& metadata, u64 number) {
  return metadata.intent == Intent::stop && std::ranges::count(metadata.commanded.requests, number) > 0;
}

bool shows(const RunState& log, const Command::Action& action, Done done) {
  if (const auto* input = std::get_if<Command::AddInput>(&action)) {
    const auto of_its_tick = std::ranges::equal_range(log.witnessed_inputs(), done.tick, {}, &Input::tick);
    return std::ranges::count(of_its_tick, input->key, &Input::key) > 0;
  }
  return !std::holds_alternative<Command::Save>(action) || log.metadata().witnessed.saved_tick >= done.tick;
}

}  // namespace

void Commands::ask(Instant now, RequestId request, Command::Action action, Answers& answers) {
  if (pending_.size() >= kMostPending) return answers.push_back(unavailable(request, "too many commands are waiting"));
  if (auto* input = std::get_if<Command::AddInput>(&action); input && input->key.empty()) {
    input->key = fmt::format("gateway-{:016x}", next_number_);
  }
  const Duration timeout = std::holds_alternative<Command::Save>(action) ? kSaveCommandTimeout : kCommandTimeout;
  pending_[next_number_++] = {request, std::move(action), now, now + timeout};
}

void Commands::raise(Instant now, Alarm alarm) { pending_[next_number_++] = {{}, std::move(alarm), now, kNever}; }

void Commands::handle(const CommandReply& reply, Term term, Answers& answers) {
  const auto found = pending_.find(reply.request);
  if (found == pending_.end() || found->second.done) return;
  Pending& pending = found->second;
  if (reply.outcome == CommandReply::Outcome::done) {
    pending.done = Done{reply.tick};
  } else if (reply.outcome == CommandReply::Outcome::unavailable) {
    pending.obstacle = reply.detail;
  } else if (reply.term >= term) {
    if (pending.request) answers.push_back({{*pending.request}, Refusal{kind_of(reply.outcome), reply.detail}});
    pending_.erase(found);
  }
}

void Commands::send_again(Instant when) {
  for (auto& [number, pending] : pending_) {
    if (!is_sent_once(pending.action)) pending.next_send = std::min(pending.next_send, when);
  }
}

std::optional<Result> Commands::result_of(const Pending& pending, Instant now, const RunState& log) {
  if (pending.done && shows(log, pending.action, *pending.done)) return *pending.done;
  if (now < pending.deadline) return std::nullopt;
  if (pending.is_stopping) return Refusal{Refusal::Kind::unavailable, kStillStopping};
  const bool is_input = std::holds_alternative<Command::AddInput>(pending.action);
  const char* advice = is_input ? "a retry with the same Idempotency-Key is safe" : "see /v1/status before a retry";
  return Refusal{Refusal::Kind::unavailable,
                 fmt::format("{}; the outcome is unknown, and {}", pending.obstacle, advice)};
}

Instant Commands::advance(Instant now, const Address& leader, const RunState& log, Tick published, Effects& effects,
                          Answers& answers) {
  Instant next = kNever;
  for (auto at = pending_.begin(); at != pending_.end();) {
    auto& [number, pending] = *at;
    if (now >= pending.deadline && is_obeyed_stop(log.metadata(), number) && !std::exchange(pending.is_stopping, true))
      pending.deadline += kSaveCommandTimeout - kCommandTimeout;
    if (auto result = result_of(pending, now, log)) {
      if (pending.request) answers.push_back({{*pending.request}, *std::move(result)});
      at = pending_.erase(at);
      continue;
    }
    if (now >= pending.next_send) {
      if (!leader.empty() && !pending.done)
        effects.send(leader, Lane::control, Command{number, pending.action, log.position().index, published});
      pending.next_send = is_large(pending.action) ? kNever : now + kResendCommandEvery;
      if (is_sent_once(pending.action)) pending.next_send = kNever;
    }
    next = std::min({next, pending.next_send, pending.deadline});
    ++at;
  }
  return next;
}

}  // namespace tickgrid::protocol::gateway
