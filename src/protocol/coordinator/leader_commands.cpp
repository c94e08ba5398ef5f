// The commands that clients send to the leader through a gateway.
#include <fmt/format.h>

#include "protocol/coordinator/leader.hpp"
#include "protocol/input_in_parts.hpp"
#include "protocol/timing/clients.hpp"

namespace tickgrid::protocol {
namespace {

using Outcome = CommandReply::Outcome;

constexpr std::size_t kMostRequests = 16'384;

bool is_stop(const Command::Action& action) {
  const auto* intent = std::get_if<Intent>(&action);
  return std::holds_alternative<Command::Suspend>(action) || (intent != nullptr && *intent == Intent::stop);
}

bool relies_on_saved_tick(const Command::Action& action) {
  return std::holds_alternative<Command::Save>(action) || is_stop(action);
}

/// A gateway may deliver an alarm long after a later generation has computed all its ticks anew.
Alarm as_it_stands(Alarm alarm, Generation raised_in, const Schedule& schedule) {
  if (raised_in < schedule.generation() && schedule.generation_first_tick() <= alarm.first_in_doubt)
    alarm.first_in_doubt = Alarm::kNoDoubt;
  return alarm;
}

/// A branch has its snapshot's tick even before its log says so.
Tick inherited_tick(const LeaderContext& context) {
  const auto& origin =
      context.awaits_founding() ? context.options.beginning->founding.origin : context.metadata().origin;
  return origin ? origin->tick : kNoTick;
}

}  // namespace

/// Before any tick is published, a save waits for the first.
Tick Leader::tick_to_save() const {
  const Tick before = std::min(published_before_, context_.last_owed_tick());
  return std::max({publisher_.tick(), context_.metadata().highest_recorded, before, Tick{0}});
}

void Leader::accept(Instant now, const Address& gateway, const Command& command) {
  const std::pair key{gateway, command.request};
  if (const auto known = requests_.find(key); known != requests_.end()) {
    known->second.asked_at = now;
    if (known->second.is_told) context_.effects.send(gateway, Lane::control, *known->second.reply);
    return;
  }
  if (requests_.size() >= kMostRequests) return;
  const auto refuse = [&](const char* why) {
    context_.effects.send(gateway, Lane::control,
                          CommandReply{command.request, context_.log.term(), Outcome::outrun, kNoTick, why});
  };
  if (vouches_for_log(command.action) && command.roll_call != loss_guard_.roll_call_id())
    return refuse("the leader or a store has changed since the word was given; see /v1/status, and check the disks");
  if (const auto* input = std::get_if<Command::AddInput>(&command.action); input && inputs_.needs_parts(*input))
    return context_.effects.send(gateway, Lane::control,
                                 CommandReply{command.request, context_.log.term(), Outcome::not_found});
  // The final snapshot may be written already, and would lack the order.
  const auto* wanted = std::get_if<Intent>(&command.action);
  if (wanted != nullptr && *wanted != Intent::stop && leavers() == Ending::Leavers::everybody) return;
  const bool undoes_stop = wanted != nullptr && *wanted != Intent::stop && !intents_.has_logged(command.request);
  if (undoes_stop && intents_.has_any_departed() && !recovery_.may_be_cold()) {
    return context_.effects.send(gateway, Lane::control,
                                 CommandReply{command.request, context_.log.term(), Outcome::conflict, kNoTick,
                                              "the run is stopped, and its nodes are exiting; start them again"});
  }
  if (std::holds_alternative<Command::Repartition>(command.action) && context_.awaits_upgrade()) {
    return context_.effects.send(gateway, Lane::control,
                                 CommandReply{command.request, context_.log.term(), Outcome::conflict, kNoTick,
                                              "the run has no tiles to move until it is upgraded; see /v1/status"});
  }
  if (intents_.is_outrun(command) && !is_done_already(command.action))
    return refuse("another order has come meanwhile, so this one is dropped; see /v1/status");
  const Tick published = std::max(tick_to_save(), command.published);
  awaited_write_ = context_.log.writes_begun() + 1;
  requests_.emplace(key, Request{command.action, now, published, context_.state().position().index, awaited_write_,
                                 command.published});
  // A retry may be next on the link, and must find it queued.
  if (const auto* input = input_in_parts(command.action)) inputs_.submit(*input, LogIndex{}, is_ending());
  if (!trust_.is_in_doubt() && relies_on_saved_tick(command.action) && context_.state().saved_tick() >= published)
    placement_.inspect();
  std::visit(Overloaded{
                 [&](const Command::Repartition&) {
                   if (context_.rest_tick() < context_.last_tick() && intents_.note_repartition(command.request))
                     sealer_.request_repartition();
                 },
                 [&](const Command::Save&) { checkpoints_.request(published); },
                 [&](Intent intent) {
                   const bool is_new = intents_.obey(command.request, intent, recovery_.may_be_cold());
                   if (is_new && intent == Intent::run) rollback_limit_.reset();
                 },
                 [&](const Command::Hold& hold) { intents_.obey(command.request, hold); },
                 [&](const Command::Suspend&) { intents_.suspend(command.request, recovery_.may_be_cold()); },
                 [&](const Alarm& alarm) { raise(as_it_stands(alarm, command.raised_in, context_.schedule())); },
                 [](const auto&) {},
             },
             command.action);
}

/// A retry that asks for what holds already is confirmed, whatever has been ordered since.
bool Leader::is_done_already(const Command::Action& action) const {
  if (std::holds_alternative<Command::Upgrade>(action)) return !context_.awaits_upgrade();
  const auto* asked = std::get_if<Command::Drain>(&action);
  const auto& workers = context_.detector.workers();
  const auto heard = asked != nullptr ? workers.find(asked->worker) : workers.end();
  return heard != workers.end() && is_leaving(heard->second.heartbeat);
}

void Leader::serve_requests(Instant now) {
  std::erase_if(requests_, [&](const auto& entry) { return now - entry.second.asked_at > kRememberCommandFor; });
  stores_to_forget_.clear();
  for (auto& [key, request] : requests_) {
    if (!request.reply) request.reply = serve(now, key.second, request);
    if (!request.reply || request.is_told || context_.log.writes_confirmed() < request.after_write) continue;
    request.is_told = true;
    request.reply->request = key.second;
    request.reply->term = context_.log.term();
    context_.effects.send(key.first, Lane::control, *request.reply);
  }
}

/// The gateway does not repeat a large command, so it cannot ask for an answer that was lost.
void Leader::answer_again(const Address& gateway) {
  for (auto at = requests_.lower_bound({gateway, 0}); at != requests_.end() && at->first.first == gateway; ++at) {
    if (is_large(at->second.action) || input_in_parts(at->second.action) != nullptr) at->second.is_told = false;
  }
}

std::optional<CommandReply> Leader::serve(Instant now, u64 number, Request& request) {
  using Reply = std::optional<CommandReply>;
  const Tick saved = context_.metadata().witnessed.saved_tick;
  const auto repartition = [&](const Command::Repartition&) -> Reply {
    if (intents_.has_logged(number)) return CommandReply{};
    if (context_.rest_tick() >= context_.last_tick())
      return CommandReply{.outcome = Outcome::conflict, .detail = "every tick of the run is sealed already"};
    return std::nullopt;
  };
  const auto save = [&](const Command::Save&) -> Reply {
    // A log that has gone back does not know what was published.
    if (saved < request.tick || !trust_.is_trusted() || !context_.saved_is_held()) return std::nullopt;
    return CommandReply{.tick = saved};
  };
  const auto settle = [&](bool is_overruled) -> Reply {
    if (!intents_.has_logged(number)) return std::nullopt;
    if (is_overruled)
      return CommandReply{.outcome = Outcome::conflict, .detail = "a later command has overruled this one"};
    if (!is_intent_witnessed() || !rollback_limit_.is_logged()) return std::nullopt;
    const std::optional<Tick> tick = tick_to_name(now, request);
    return tick ? Reply(CommandReply{.tick = std::max(*tick, inherited_tick(context_))}) : std::nullopt;
  };
  return std::visit(
      Overloaded{
          [&](const Command::AddInput& input) { return inputs_.submit(input, request.log_end, is_ending()); },
          [&](const Command::Drain& asked) {
            Reply reply = drain(asked.worker);
            if (!reply || reply->outcome == Outcome::done) intents_.note_repartition(number);
            return reply;
          },
          [&](const Alarm&) { return alarmed() && alarm_ == logged_alarm() ? Reply(CommandReply{}) : std::nullopt; },
          [&](const Command::Upgrade& asked) { return upgrade(asked); },
          [&](const Command::TrustLog&) { return trust_log(request); },
          [&](const Command::Forget& asked) { return forget(request, asked); },
          repartition,
          save,
          [&](Intent intent) { return settle(intent != intents_.intent()); },
          [&](const Command::Hold& hold) { return settle(!hold.lifts && intents_.intent() == Intent::run); },
          [&](const Command::Suspend&) { return settle(intents_.intent() != Intent::stop); },
          [&](const Command::Depart& asked) -> Reply {
            if (!intents_.note_departure(asked.stop))
              return CommandReply{.outcome = Outcome::conflict, .detail = "that stop no longer stands"};
            return intents_.is_logged() ? Reply(CommandReply{.tick = saved}) : std::nullopt;
          },
      },
      request.action);
}

/// A pause waits for room if a tick does not fit, but a stop ends the run there. So a stop is answered only when its
/// tick has been computed, or the run has ended short of it. After an alarm no further tick comes.
std::optional<Tick> Leader::tick_to_name(Instant now, const Request& request) const {
  if (is_stop(request.action) && !context_.saved_is_held()) return std::nullopt;
  if (is_stopped_at_start()) return std::min(context_.last_owed_tick(), context_.metadata().witnessed.saved_tick);
  if (is_halted_by_alarm())
    return std::max({publisher_.tick(), context_.metadata().highest_recorded, request.published_by_gateway});
  const Tick goal = tick_to_rest_on();
  if (!is_stop(request.action) || context_.schedule().recorded() >= goal) return goal;
  return has_stopped(now) ? std::optional(context_.metadata().witnessed.saved_tick) : std::nullopt;
}

bool Leader::owes_answer_to_stop() const {
  const auto is_owed = [](const auto& entry) { return is_stop(entry.second.action) && !entry.second.is_told; };
  return context_.metadata().intent == Intent::stop && std::ranges::any_of(requests_, is_owed);
}

bool Leader::owes_word_on_saved_tick() const {
  const auto is_owed = [](const auto& entry) {
    return relies_on_saved_tick(entry.second.action) && !entry.second.is_told;
  };
  return std::ranges::any_of(requests_, is_owed);
}

bool Leader::is_intent_witnessed() const {
  return intents_.is_logged() && !context_.log.appending() && !trust_.is_in_doubt() &&
         loss_guard_.is_witnessed(context_.metadata().commanded.entry);
}

std::optional<CommandReply> Leader::upgrade(const Command::Upgrade& asked) {
  if (!context_.awaits_upgrade()) return CommandReply{};
  // The entry under way may be the upgrade itself.
  if (context_.log.appending()) return std::nullopt;
  const Tick last = context_.metadata().highest_recorded;
  const auto refuse = [](std::string why) {
    return CommandReply{.outcome = Outcome::conflict, .detail = std::move(why)};
  };
  if (!asked.force && context_.lacks_records()) return refuse(describe_unrecorded_ticks());
  if (!asked.force && asked.ticks != last + 1)
    return refuse(fmt::format("the run has published {} ticks, and {} were compared", last + 1, asked.ticks));
  if (!asked.force && last != kNoTick && context_.state().original(last) != asked.fingerprint)
    return refuse(fmt::format("this build does not end tick {} with the run's state and messages", last));
  takes_charge_ = asked.force ? Build::Basis::forced : Build::Basis::verified;
  return std::nullopt;
}

std::optional<CommandReply> Leader::trust_log(const Request& request, const std::set<StoreId>& lost) {
  if (trust_.credit() == LogCredit::contradicted)
    return CommandReply{.outcome = Outcome::conflict, .detail = "etcd has lost an entry, and no word can replace it"};
  // If etcd is away, the lapse with which it returns would undo the word.
  if (trust_.is_in_doubt() || context_.log.writes_confirmed() < request.after_write) return std::nullopt;
  if (loss_guard_.take_operators_word(lost)) return CommandReply{};
  return CommandReply{.outcome = Outcome::conflict, .detail = "too few stores are up; start more of them first"};
}

void Leader::refuse_waiting_trust(StoreId started) {
  for (auto& [key, request] : requests_) {
    if (request.reply || !vouches_for_log(request.action)) continue;
    request.reply = CommandReply{
        .outcome = Outcome::conflict,
        .detail = fmt::format("store {} has started meanwhile; see /v1/status, and check its disk", raw(started))};
  }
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
  if (!is_leaving(heartbeat) && std::ranges::none_of(workers, stays)) {
    return CommandReply{
        .outcome = Outcome::conflict,
        .detail = "it is the last worker that has not been asked to leave; add another, or stop the run"};
  }
  // Until a worker has heard of this term, it may still obey an earlier leader that has asked it to leave.
  const Term term = context_.log.term();
  const auto surely_stays = [&](const auto& other) { return stays(other) && other.second.heartbeat.term == term; };
  if (!is_leaving(heartbeat) && std::ranges::none_of(workers, surely_stays)) return std::nullopt;
  asked_to_leave_[worker] = heartbeat.member.incarnation;
  context_.effects.send(heartbeat.member.address, Lane::control, Leave{heartbeat.member.incarnation, term});
  return std::nullopt;
}

bool Leader::is_leaving(const WorkerHeartbeat& heartbeat) const {
  const auto asked = asked_to_leave_.find(heartbeat.member.id);
  return heartbeat.leaving || (asked != asked_to_leave_.end() && asked->second == heartbeat.member.incarnation);
}

}  // namespace tickgrid::protocol
