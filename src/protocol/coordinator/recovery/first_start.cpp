#include "protocol/coordinator/recovery/first_start.hpp"

#include <fmt/format.h>

#include "protocol/witness_quorum.hpp"

namespace tickgrid::protocol {
namespace {

/// The stores that are up, and need only witness the log to be listed.
std::set<StoreId> stores_about_to_be_listed(const LeaderContext& context) {
  std::set<StoreId> stores;
  for (const auto& [id, heard] : context.detector.stores()) {
    if (context.detector.is_prompt(id) && !heard.heartbeat.leaving) stores.insert(id);
  }
  for (const StoreLocation& store : context.metadata().stores) stores.erase(store.id);
  return stores;
}

/// Of the lasting stores on these machines, or on any if none is named.
std::size_t count_present_stores(const LeaderContext& context, const std::set<StoreId>& unlisted,
                                 const std::set<std::string_view>& machines) {
  return std::ranges::count_if(context.detector.stores(), [&](const auto& heard) {
    const StoreLocation& store = heard.second.heartbeat.location;
    return store.is_lasting && (machines.empty() || machines.contains(store.machine)) && !unlisted.contains(store.id);
  });
}

/// Any lasting machine may be the last to hold an earlier run, even one that only joined it. With the operator's word,
/// most of those that the run is to start with will do.
HaltReason wait_for_lasting_machines(const LeaderContext& context, const std::set<StoreId>& unlisted) {
  const CoordinatorOptions& options = context.options;
  const std::size_t first = count_present_stores(context, unlisted, {options.machines.begin(), options.machines.end()});
  const std::size_t later = std::min(count_present_stores(context, unlisted, {}) - first, options.later_witnesses);
  const std::size_t least = std::min(options.expected_witnesses, majority_of(options.expected_witnesses));
  const bool has_word = context.has_operators_word;
  const std::size_t present = has_word ? first : first + later;
  const std::size_t all = has_word ? options.expected_witnesses : options.planned_witnesses();
  const std::size_t needed = has_word ? least : all;
  if (present >= needed) return {};
  return {HaltReason::Kind::too_few_stores,
          fmt::format("a new run waits for {} of the {} lasting machines with a store, since the rest may hold an "
                      "earlier one; {} are up{}",
                      needed, all, present, first >= least ? ". If none does, run `tickgrid trust-log`" : "")};
}

}  // namespace

HaltReason find_refusal_to_begin(const LeaderContext& context) {
  for (const auto& [address, question] : context.detector.refusals_to_begin()) {
    // A branch's log shows its run from the founding on, and machines may remember it from then.
    if (context.metadata().origin && question.run == context.log.run()) continue;
    return {HaltReason::Kind::log_lost, fmt::format("{} says: {}", address, question.refusal_to_begin)};
  }
  return {};
}

HaltReason wait_before_first_start(const LeaderContext& context) {
  const std::set<StoreId> unlisted = stores_about_to_be_listed(context);
  if (HaltReason wait = wait_for_lasting_machines(context, unlisted)) return wait;
  const std::size_t witnesses = std::ranges::count_if(context.metadata().stores, &StoreLocation::is_lasting);
  if (witnesses < kQuorum || (!unlisted.empty() && !context.detector.has_listened_long_enough()))
    return {HaltReason::Kind::in_progress, "a new run waits for its stores to witness the log"};
  const std::vector<Address> unheard = context.etcd.unheard_members();
  if (!context.options.expects_whole_etcd || unheard.empty()) return {};
  return {HaltReason::Kind::in_progress,
          fmt::format("a new run waits for etcd at {} to join the others", fmt::join(unheard, " and "))};
}

}  // namespace tickgrid::protocol
