// What operators and forecasters ask of the leader, through a gateway.
#include <fmt/format.h>

#include "protocol/coordinator/leader.hpp"

namespace tickgrid {
namespace {

using Outcome = CommandReply::Outcome;

/// A gateway repeats a command until it is answered. One that it no longer repeats is forgotten after this long.
constexpr Duration kRememberFor = 10s;
constexpr std::size_t kMostRequests = 16'384;

bool relies_on_saved_tick(const Command::Action& action) {
  const auto* intent = std::get_if<Intent>(&action);
  return std::holds_alternative<Command::Save>(action) || (intent != nullptr && *intent == Intent::stop);
}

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
  const Tick published = std::max({publisher_.tick(), context_.books().highest_recorded, Tick{0}});
  requests_.emplace(key, Request{command.action, now, published});
  if (!doubt_ && relies_on_saved_tick(command.action) && context_.state().saved_tick() >= published)
    custodian_.inspect();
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
  std::erase_if(requests_, [&](const auto& entry) { return now - entry.second.asked_at > kRememberFor; });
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
  const Tick saved = context_.books().witnessed.saved_tick;
  const auto repartition = [&](const Command::Repartition&) -> Reply {
    if (context_.rest_tick() < context_.last_tick()) return CommandReply{};
    return CommandReply{.outcome = Outcome::conflict, .detail = "every tick of the run is sealed already"};
  };
  const auto intend = [&](Intent intent) -> Reply {
    if (intent != intent_)
      return CommandReply{.outcome = Outcome::conflict, .detail = "a later command has overruled this one"};
    if (context_.books().intent != intent || context_.log.appending() || doubt_ || !notary_.is_witnessed(intent_entry_))
      return std::nullopt;
    if (!rollback_limit_.is_logged()) return std::nullopt;
    return CommandReply{.tick = std::max(context_.rest_tick(), context_.must_reach())};
  };
  return std::visit(
      Overloaded{
          [&](const Command::AddInput& input) { return inputs_.submit(input); },
          [&](const Command::Drain& asked) { return drain(asked.worker); },
          [&](const Command::Save&) {
            return saved >= request.tick && context_.saved_is_held() ? Reply({.tick = saved}) : std::nullopt;
          },
          [&](const Alarm&) { return context_.books().alarm.empty() ? std::nullopt : Reply(CommandReply{}); },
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
  const Tick last = context_.books().highest_recorded;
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

/// The wish to leave is kept by the worker itself, so that it outlives this leader.
std::optional<CommandReply> Leader::drain(WorkerId worker) {
  const auto& workers = context_.roll.workers();
  const auto heard = workers.find(worker);
  if (heard == workers.end())
    return CommandReply{.outcome = Outcome::not_found, .detail = fmt::format("there is no worker {}", raw(worker))};
  const WorkerBeat& beat = heard->second.beat;
  if (beat.leaving) return CommandReply{};
  if (std::ranges::count_if(workers, [](const auto& other) { return !other.second.beat.leaving; }) == 1) {
    return CommandReply{.outcome = Outcome::conflict,
                        .detail = "it is the last worker; add another first, or stop the run"};
  }
  context_.effects.send(beat.member.address, Lane::control, Leave{beat.member.incarnation});
  return std::nullopt;
}

}  // namespace tickgrid
