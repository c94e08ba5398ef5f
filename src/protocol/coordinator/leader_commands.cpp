// The commands that clients send to the leader through a gateway.
#include <fmt/format.h>

#include "protocol/coordinator/leader.hpp"

namespace tickgrid::protocol {
namespace {

using Outcome = CommandReply::Outcome;

constexpr std::size_t kMostRequests = 16'384;

}  // namespace

void Leader::accept(Instant now, const Address& gateway, const Command& command) {
  const std::pair key{gateway, command.request};
  if (const auto known = requests_.find(key); known != requests_.end()) {
    known->second.asked_at = now;
    if (known->second.reply) context_.effects.send(gateway, Lane::control, *known->second.reply);
    return;
  }
  if (requests_.size() >= kMostRequests) return;
  // Before any tick is published, a save waits for the first.
  const Tick published = std::max({publisher_.tick(), context_.metadata().highest_recorded, Tick{0}});
  requests_.emplace(key, Request{command.action, now, published});
  std::visit(Overloaded{
                 [&](const Command::Repartition&) { sealer_.request_repartition(); },
                 [&](const Command::Save&) { checkpoints_.request(published); },
                 [&](Intent intent) {
                   intent_ = intent;
                   if (intent == Intent::run) rollback_limit_.reset();
                 },
                 [&](const Alarm& alarm) { raise(alarm.reason); },
                 [](const auto&) {},
             },
             command.action);
}

void Leader::serve_requests(Instant now) {
  std::erase_if(requests_, [&](const auto& entry) { return now - entry.second.asked_at > kRememberCommandFor; });
  for (auto& [key, request] : requests_) {
    if (request.reply) continue;
    request.reply = serve(request);
    if (!request.reply) continue;
    request.reply->request = key.second;
    context_.effects.send(key.first, Lane::control, *request.reply);
  }
  inputs_.forget_refusals();
}

std::optional<CommandReply> Leader::serve(const Request& request) {
  using Reply = std::optional<CommandReply>;
  const Tick saved = context_.metadata().witnessed.saved_tick;
  const auto repartition = [&](const Command::Repartition&) -> Reply {
    if (context_.rest_tick() < context_.last_tick()) return CommandReply{};
    return CommandReply{.outcome = Outcome::conflict, .detail = "every tick of the run is sealed already"};
  };
  const auto intend = [&](Intent intent) -> Reply {
    if (intent != intent_)
      return CommandReply{.outcome = Outcome::conflict, .detail = "a later command has overruled this one"};
    if (context_.metadata().intent != intent || context_.log.appending() || conflict_ ||
        !loss_guard_.is_witnessed(intent_entry_))
      return std::nullopt;
    if (!rollback_limit_.is_logged()) return std::nullopt;
    return CommandReply{.tick = std::max(context_.rest_tick(), context_.must_reach())};
  };
  return std::visit(
      Overloaded{
          [&](const Command::AddInput& input) { return inputs_.submit(input); },
          [&](const Command::Drain& asked) { return drain(asked.worker); },
          [&](const Command::Save&) { return saved >= request.tick ? Reply({.tick = saved}) : std::nullopt; },
          [&](const Alarm&) { return context_.metadata().alarm.empty() ? std::nullopt : Reply(CommandReply{}); },
          [&](const Command::Upgrade& asked) { return upgrade(asked); },
          repartition,
          intend,
      },
      request.action);
}

std::optional<CommandReply> Leader::upgrade(const Command::Upgrade& asked) {
  if (!context_.awaits_upgrade()) return CommandReply{};
  // The entry under way may be the upgrade itself.
  if (context_.log.appending()) return std::nullopt;
  const Tick last = context_.metadata().highest_recorded;
  const auto refuse = [](std::string why) {
    return CommandReply{.outcome = Outcome::conflict, .detail = std::move(why)};
  };
  if (!asked.force && asked.ticks != last + 1)
    return refuse(fmt::format("the run has published {} ticks, and {} were compared", last + 1, asked.ticks));
  if (!asked.force && last != kNoTick && context_.state().original(last) != asked.fingerprint)
    return refuse(fmt::format("this build does not end tick {} with the run's state and messages", last));
  takes_charge_ = asked.force ? Build::Basis::forced : Build::Basis::verified;
  return std::nullopt;
}

/// The worker itself remembers that it is leaving, so that the request outlives this leader.
std::optional<CommandReply> Leader::drain(WorkerId worker) {
  const auto& workers = context_.detector.workers();
  const auto heard = workers.find(worker);
  if (heard == workers.end())
    return CommandReply{.outcome = Outcome::not_found, .detail = fmt::format("there is no worker {}", raw(worker))};
  const WorkerHeartbeat& heartbeat = heard->second.heartbeat;
  if (heartbeat.leaving) return CommandReply{};
  const auto stays = [&](const auto& other) { return other.first != worker && !is_leaving(other.second.heartbeat); };
  if (std::ranges::none_of(workers, stays)) {
    return CommandReply{.outcome = Outcome::conflict,
                        .detail = "it is the last worker; add another first, or stop the run"};
  }
  // Until a worker has heard of this term, it may still obey an earlier leader that has asked it to leave.
  const Term term = context_.log.term();
  const auto surely_stays = [&](const auto& other) { return stays(other) && other.second.heartbeat.term == term; };
  if (std::ranges::none_of(workers, surely_stays)) return std::nullopt;
  context_.effects.send(heartbeat.member.address, Lane::control, Leave{heartbeat.member.incarnation, term});
  asked_to_leave_[worker] = heartbeat.member.incarnation;
  return std::nullopt;
}

bool Leader::is_leaving(const WorkerHeartbeat& heartbeat) const {
  const auto asked = asked_to_leave_.find(heartbeat.member.id);
  return heartbeat.leaving || (asked != asked_to_leave_.end() && asked->second == heartbeat.member.incarnation);
}

}  // namespace tickgrid::protocol
