// The operator's word that machines are gone for good.
#include <fmt/format.h>

#include "protocol/coordinator/leader.hpp"

namespace tickgrid::protocol {
namespace {

/// Empty if the run may forget these stores.
std::string objection_to_forgetting(const LeaderContext& context, const std::set<StoreId>& stores) {
  std::set<std::string_view> lasting;
  for (const StoreLocation& store : context.metadata().stores) {
    if (stores.contains(store.id) && context.detector.stores().contains(store.id))
      return fmt::format("{} is up; to remove it, send its `node` SIGTERM", store.machine);
    if (store.is_lasting && context.detector.stores().contains(store.id)) lasting.insert(store.machine);
  }
  return lasting.size() >= kQuorum ? "" : "fewer than two lasting machines have a store that is up; start more first";
}

}  // namespace

std::optional<CommandReply> Leader::forget(Request& request, const Command::Forget& asked) {
  using enum CommandReply::Outcome;
  if (context_.log.appending() || context_.log.writes_confirmed() < request.after_write) return std::nullopt;
  std::set<StoreId> stores;
  for (const StoreLocation& store : context_.metadata().stores) {
    if (std::ranges::count(asked.machines, store.machine) > 0) stores.insert(store.id);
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
