#include "protocol/coordinator/copysets.hpp"

#include <list>

namespace tickgrid::protocol {
namespace {

/// Two machines that have the replicas of one shard, in both orders.
using PairedMachines = std::set<std::pair<std::string_view, std::string_view>>;

PairedMachines paired_machines(const Layout& layout) {
  PairedMachines pairs;
  for (const ReplicaSet& shard : *layout.shards) {
    if (!shard.is_pair()) continue;
    pairs.emplace(shard.members.front()->machine, shard.members.back()->machine);
    pairs.emplace(shard.members.back()->machine, shard.members.front()->machine);
  }
  return pairs;
}

/// Consecutive stores make a copyset, so this makes copysets span zones.
void interleave_zones(std::vector<StoreLocation>& stores) {
  std::map<std::string, u32> in_zone;
  std::multimap<u32, StoreLocation> by_turn;
  for (StoreLocation& store : stores) {
    const u32 turn = in_zone[store.zone]++;
    by_turn.emplace(turn, std::move(store));
  }
  stores.clear();
  for (auto& [turn, store] : by_turn) stores.push_back(std::move(store));
}

/// One store for each machine, or none if too few are usable. Slow and silent ones only make up the number.
std::vector<StoreLocation> stores_to_use(const LeaderContext& context) {
  const FailureDetector& detector = context.detector;
  std::vector<StoreLocation> known = context.metadata().stores;
  std::ranges::sort(known, {}, &StoreLocation::id);
  interleave_zones(known);
  const auto unusable =
      std::ranges::stable_partition(known, [&](const StoreLocation& store) { return detector.is_usable(store); });
  std::set<std::string> machines;
  const auto on_new_machine = [&](const StoreLocation& store) { return machines.insert(store.machine).second; };

  const auto slow = std::ranges::stable_partition(known.begin(), unusable.begin(), [&](const StoreLocation& store) {
    return !context.quarantine.avoids_stores_of(store.machine);
  });

  std::vector<StoreLocation> stores;
  const auto fill_up_from = [&](const auto& candidates) {
    for (const StoreLocation& store : candidates) {
      if (stores.size() < kCopies && on_new_machine(store)) stores.push_back(store);
    }
  };
  std::copy_if(known.begin(), slow.begin(), std::back_inserter(stores), on_new_machine);
  fill_up_from(slow);
  if (stores.size() < kQuorum) return {};
  // A store that is down is listed if there is no other, and fetches its copies when it is back.
  fill_up_from(unusable);
  return stores;
}

/// Every store is in some copyset. One that would be short is filled up with stores that are in another already.
/// Stores from a further zone come first, since skipping a partner would otherwise lead back to the same zone.
std::vector<Copyset> deal(const std::vector<StoreLocation>& stores, const PairedMachines& pairs) {
  std::vector<Copyset> copysets;
  for (std::list left(stores.begin(), stores.end()); !left.empty();) {
    Copyset& copyset = copysets.emplace_back();
    const auto add = [&](const StoreLocation& store, bool from_new_zone) {
      if (from_new_zone && std::ranges::count(copyset, store.zone, &StoreLocation::zone) > 0) return false;
      const auto conflicts = [&](const StoreLocation& member) {
        return member.id == store.id || pairs.contains({member.machine, store.machine});
      };
      if (std::ranges::any_of(copyset, conflicts)) return false;
      copyset.push_back(store);
      return true;
    };
    for (const bool from_new_zone : {true, false}) {
      for (auto at = left.begin(); at != left.end() && copyset.size() < kCopies;)
        at = add(*at, from_new_zone) ? left.erase(at) : std::next(at);
    }
    for (const bool from_new_zone : {true, false}) {
      for (auto at = stores.begin(); at != stores.end() && copyset.size() < kCopies; ++at) add(*at, from_new_zone);
    }
  }
  return copysets;
}

}  // namespace

std::vector<Copyset> choose_copysets(const LeaderContext& context, u32 rotation) {
  std::vector<StoreLocation> stores = stores_to_use(context);
  if (stores.empty()) return {};
  std::ranges::rotate(stores, stores.begin() + rotation % std::ssize(stores));
  std::vector<Copyset> copysets = deal(stores, paired_machines(context.schedule().newest()));
  std::erase_if(copysets, [&](const Copyset& copyset) { return !has_quorum(context, copyset); });
  return copysets.empty() ? deal(stores, {}) : copysets;
}

bool has_quorum(const LeaderContext& context, const Copyset& copyset) {
  const auto is_usable = [&](const StoreLocation& store) { return context.detector.is_usable(store); };
  return std::cmp_greater_equal(std::ranges::count_if(copyset, is_usable), kQuorum);
}

void assign_missing_copies(const LeaderContext& context, ChunkRef& chunk) {
  if (chunk.size == 0 || chunk.stores.size() >= kCopies) return;
  const std::vector<StoreLocation>& known = context.metadata().stores;
  std::set<std::string_view> machines;
  for (const StoreLocation& store : known) {
    if (std::ranges::count(chunk.stores, store.id) > 0) machines.insert(store.machine);
  }
  for (const StoreLocation& store : stores_to_use(context)) {
    if (chunk.stores.size() < kCopies && !machines.contains(store.machine)) chunk.stores.push_back(store.id);
  }
}

bool can_form_copyset(const LeaderContext& context) {
  std::set<std::string_view> machines;
  return std::ranges::any_of(context.metadata().stores, [&](const StoreLocation& store) {
    return context.detector.is_usable(store) && machines.insert(store.machine).second && machines.size() == kQuorum;
  });
}

}  // namespace tickgrid::protocol
