// The operator's word that machines are gone for good.
#include <fmt/format.h>

#include "protocol/coordinator/leader.hpp"

namespace tickgrid::protocol {
namespace {

std::set<std::string_view> machines_of_living_witnesses(const LeaderContext& context) {
  std::set<std::string_view> machines;
  for (const StoreLocation& store : context.metadata().stores) {
    if (store.is_lasting && context.detector.stores().contains(store.id)) machines.insert(store.machine);
  }
  return machines;
}

/// If one of two witnesses is left, it has all that was witnessed, but can list no partner. Null if there is none.
const StoreLocation* find_stand_in(const LeaderContext& context, const std::set<StoreId>& lost) {
  const auto is_lost = [&](const StoreLocation& store) { return store.is_lasting && lost.contains(store.id); };
  if (std::ranges::none_of(context.metadata().stores, is_lost)) return nullptr;
  const std::set<std::string_view> left = machines_of_living_witnesses(context);
  if (count_witnesses(context.metadata()) != kQuorum || left.size() != 1) return nullptr;
  for (const auto& [id, heard] : context.detector.stores()) {
    const StoreLocation& store = heard.heartbeat.location;
    const bool is_fit = store.is_lasting && context.detector.is_usable(store) && !heard.heartbeat.leaving;
    if (is_fit && !left.contains(store.machine)) return &store;
  }
  return nullptr;
}

/// Empty if the run may forget these stores.
std::string objection_to_forgetting(const LeaderContext& context, const std::set<StoreId>& stores) {
  for (const auto& [id, heard] : context.detector.stores()) {
    if (stores.contains(id))
      return fmt::format("{} is up; to remove it, send its `node` SIGTERM", heard.heartbeat.location.machine);
  }
  const bool are_enough =
      machines_of_living_witnesses(context).size() >= kQuorum || find_stand_in(context, stores) != nullptr;
  return are_enough ? "" : "fewer than two lasting machines have a store that is up; start more first";
}

}  // namespace

void Leader::propose_forgetting(Entry& entry) const {
  if (stores_to_forget_.empty()) return;
  if (const StoreLocation* stand_in = find_stand_in(context_, stores_to_forget_))
    entry.metadata.emplace_back(*stand_in);
  for (const StoreId store : stores_to_forget_) entry.metadata.emplace_back(Retirement{store, true});
}

std::optional<CommandReply> Leader::forget(Request& request, const Command::Forget& asked) {
  using enum CommandReply::Outcome;
  if (context_.log.appending() || context_.log.writes_confirmed() < request.after_write) return std::nullopt;
  std::set<StoreId> stores;
  const RunMetadata& metadata = context_.metadata();
  for (const auto* list :
       {&metadata.stores, &metadata.retired_stores, &metadata.absent_stores, &metadata.witness_change.left}) {
    for (const StoreLocation& store : *list) {
      if (std::ranges::count(asked.machines, store.machine) > 0) stores.insert(store.id);
    }
  }
  if (stores.empty() && request.retires_in != LogIndex{})
    return loss_guard_.is_witnessed(request.retires_in) ? std::optional(CommandReply{}) : std::nullopt;
  if (stores.empty())
    return CommandReply{.outcome = not_found, .detail = "the run has no store on a machine of that name, or no longer"};
  if (std::string why = objection_to_forgetting(context_, stores); !why.empty())
    return CommandReply{.outcome = conflict, .detail = std::move(why)};

  // The word counts once, so it does not answer a later roll call.
  if (asked.trusts_log && request.retires_in == LogIndex{}) {
    if (auto reply = trust_log(request, stores); !reply || reply->outcome != done) return reply;
  } else if (!trust_.is_trusted()) {
    return CommandReply{
        .outcome = conflict,
        .detail = "the stores that are up cannot confirm the log; if no disk was restored, add --trust-log"};
  }
  stores_to_forget_.merge(stores);
  request.retires_in = successor(context_.state().position().index);
  return std::nullopt;
}

}  // namespace tickgrid::protocol
