#include "protocol/coordinator/durability/copysets.hpp"

#include <list>
#include <map>

#include "base/hash.hpp"
#include "protocol/coordinator/durability/even_copysets.hpp"
#include "protocol/coordinator/ticks/starved.hpp"
#include "protocol/routing/router.hpp"

namespace tickgrid::protocol {
namespace {

PairedMachines paired_machines(const Layout& layout) {
  PairedMachines pairs;
  for (const ReplicaSet& shard : *layout.shards) {
    if (!shard.is_pair()) continue;
    pairs.emplace(shard.members.front()->machine, shard.members.back()->machine);
    pairs.emplace(shard.members.back()->machine, shard.members.front()->machine);
  }
  return pairs;
}

/// The listed stores, without those that are leaving unless there would then be no quorum.
std::vector<StoreLocation> without_leavers(const LeaderContext& context) {
  const FailureDetector& detector = context.detector;
  std::vector<StoreLocation> stores = context.metadata().stores;
  std::set<std::string_view> staying;
  for (const StoreLocation& store : context.metadata().stores) {
    if (store.is_lasting && detector.is_usable(store) && !detector.is_leaving(store.id)) staying.insert(store.machine);
  }
  std::erase_if(stores, [&](const StoreLocation& store) {
    return detector.is_leaving(store.id) && (staying.size() >= kQuorum || !store.is_lasting);
  });
  return stores;
}

/// One store for each machine, or none if too few are usable. Slow and silent ones only make up the number.
std::vector<StoreLocation> stores_to_use(const LeaderContext& context) {
  const FailureDetector& detector = context.detector;
  std::vector<StoreLocation> known = without_leavers(context);
  std::ranges::sort(known, {}, &StoreLocation::id);
  const auto unusable =
      std::ranges::stable_partition(known, [&](const StoreLocation& store) { return detector.is_usable(store); });
  std::set<std::string> machines;
  const auto on_new_machine = [&](const StoreLocation& store) { return machines.insert(store.machine).second; };

  const auto slow = std::ranges::stable_partition(known.begin(), unusable.begin(), [&](const StoreLocation& store) {
    return !context.quarantine.avoids_stores_of(store.machine);
  });

  std::vector<StoreLocation> stores;
  const auto lasting = [&]() -> std::size_t { return std::ranges::count_if(stores, &StoreLocation::is_lasting); };
  const auto fill_up_from = [&](const auto& candidates) {
    for (const StoreLocation& store : candidates) {
      const bool is_wanted = stores.size() < kCopies || (store.is_lasting && lasting() < kQuorum);
      if (is_wanted && on_new_machine(store)) stores.push_back(store);
    }
  };
  std::copy_if(known.begin(), slow.begin(), std::back_inserter(stores), on_new_machine);
  fill_up_from(slow);
  if (lasting() < kQuorum) return {};
  // A store that is down is listed if there is no other, and fetches its copies when it is back.
  fill_up_from(unusable);
  return stores;
}

bool may_share(const StoreLocation& one, const StoreLocation& other, const PairedMachines& pairs) {
  return failure_domain(one) != failure_domain(other) && !pairs.contains({one.machine, other.machine});
}

/// Every store is in some copyset. One that would be short is filled up with stores that are in another already.
/// Stores from a further zone come first, since skipping a partner would otherwise lead back to the same zone. If none
/// is left, one is used again, so that no copyset is lost with a zone.
std::vector<Copyset> deal(const std::vector<StoreLocation>& stores, const PairedMachines& pairs) {
  std::vector<Copyset> copysets;
  // A store may be in the list several times.
  std::set<StoreId> unused;
  for (const StoreLocation& store : stores) unused.insert(store.id);
  const std::size_t zones = zones_to_span(stores);
  std::size_t searched = 0;
  for (std::list left(stores.begin(), stores.end()); !unused.empty();) {
    Copyset& copyset = copysets.emplace_back();
    const auto add = [&](const StoreLocation& store, bool from_new_zone) {
      if (from_new_zone && std::ranges::count(copyset, store.zone, &StoreLocation::zone) > 0) return false;
      if (!std::ranges::all_of(copyset, [&](const auto& member) { return may_share(member, store, pairs); }))
        return false;
      copyset.push_back(store);
      unused.erase(store.id);
      return true;
    };
    // Each search goes on where the last one ended, so that the stores share the extra load.
    const auto use_again = [&](std::size_t up_to, bool from_new_zone) {
      for (std::size_t tried = 0; tried < stores.size() && copyset.size() < up_to; ++tried)
        add(stores[searched++ % stores.size()], from_new_zone);
    };
    for (const bool from_new_zone : {true, false}) {
      for (auto at = left.begin(); at != left.end() && copyset.size() < kCopies;)
        at = add(*at, from_new_zone) ? left.erase(at) : std::next(at);
      use_again(zones, true);
    }
    for (const bool from_new_zone : {true, false}) use_again(kCopies, from_new_zone);
  }
  return copysets;
}

/// The machines at one place in all the groups of seats are linked to each other, and are spread over the list. So
/// copysets are made within these sets, if each is large enough, and no hub has to carry a checkpoint.
std::vector<std::vector<StoreLocation>> linked_sets(const routing::Router* router, std::vector<StoreLocation> stores) {
  if (router == nullptr || !router->is_routing()) return {std::move(stores)};
  std::map<u32, std::vector<StoreLocation>> places;
  for (const StoreLocation& store : stores) places[router->plan().place_of(raw(store.id))].push_back(store);
  std::vector<std::vector<StoreLocation>> sets;
  for (auto& [place, set] : places) {
    const std::size_t lasting = std::ranges::count_if(set, &StoreLocation::is_lasting);
    if (lasting < 2 * kCopies) return {std::move(stores)};
    sets.push_back(std::move(set));
  }
  return sets;
}

std::set<std::string_view> starved_machines(const FailureDetector& detector) {
  std::vector<const WorkerHeartbeat*> workers;
  for (const auto& [id, heard] : detector.workers()) workers.push_back(&heard.heartbeat);
  std::set<std::string_view> machines;
  for (const WorkerId id : starved_workers(workers, 0))
    machines.insert(detector.workers().at(id).heartbeat.member.machine);
  return machines;
}

EvenCopysetRules even_copyset_rules(const LeaderContext& context, const PairedMachines& pairs) {
  EvenCopysetRules rules{.starved = starved_machines(context.detector)};
  for (const Member& member : *context.schedule().newest().roster) rules.writing.insert(member.machine);
  rules.are_alike = [router = context.options.router](const StoreLocation& one, const StoreLocation& other) {
    const bool is_routing = router != nullptr && router->is_routing();
    return one.is_lasting == other.is_lasting && one.zone == other.zone &&
           (!is_routing || router->plan().place_of(raw(one.id)) == router->plan().place_of(raw(other.id)));
  };
  rules.may_share = [&](const StoreLocation& one, const StoreLocation& other) { return may_share(one, other, pairs); };
  return rules;
}

}  // namespace

std::vector<Copyset> choose_copysets(const LeaderContext& context, u32 rotation) {
  std::vector<StoreLocation> stores = stores_to_use(context);
  if (stores.empty()) return {};
  if (stores.size() <= kCopies) {
    std::ranges::rotate(stores, stores.begin() + rotation % std::ssize(stores));
  } else {
    // Dealing keeps these copysets, unless zones or pairs stand against them.
    for (std::vector<StoreLocation>& set : linked_sets(context.options.router, std::exchange(stores, {}))) {
      for (const Copyset& spread : spread_copysets(std::move(set), rotation))
        stores.insert(stores.end(), spread.begin(), spread.end());
    }
  }
  const PairedMachines pairs = context.begun() ? paired_machines(context.schedule().newest()) : PairedMachines{};
  std::vector<Copyset> copysets = deal(stores, pairs);
  if (context.begun()) copysets = even_out(std::move(copysets), even_copyset_rules(context, pairs));
  std::erase_if(copysets, [&](const Copyset& copyset) { return !has_quorum(context, copyset); });
  return copysets.empty() ? deal(stores, {}) : copysets;
}

bool has_quorum(const LeaderContext& context, const Copyset& copyset) {
  const auto is_usable = [&](const StoreLocation& store) { return context.detector.is_usable(store); };
  return std::cmp_greater_equal(std::ranges::count_if(copyset, is_usable), kQuorum);
}

bool is_any_void(const LeaderContext& context, std::span<const SyncedCopy> copies) {
  return std::ranges::any_of(copies, [&](const SyncedCopy& copy) {
    const FailureDetector& detector = context.detector;
    const bool may_be_retired = !detector.stores().contains(copy.store) || detector.is_leaving(copy.store);
    return detector.is_replaced(copy.store, copy.process) ||
           (may_be_retired && std::ranges::count(context.metadata().stores, copy.store, &StoreLocation::id) == 0);
  });
}

PairFinder::PairFinder(std::span<const Copyset> copysets) {
  for (const Copyset& stores : copysets) {
    for (const StoreLocation& store : stores) {
      if (store.is_lasting) lasting_stores_[store.machine] = store.id;
      for (const StoreLocation& other : stores) together_.emplace(store.machine, other.machine);
    }
  }
}

std::optional<WriterPair> PairFinder::find(const Member& first, const Member& second) const {
  if (!lasting_stores_.contains(first.machine) || !lasting_stores_.contains(second.machine) ||
      together_.contains({first.machine, second.machine}))
    return std::nullopt;
  return WriterPair{{first.id, lasting_stores_.at(first.machine)}, {second.id, lasting_stores_.at(second.machine)}};
}

void FlappingStores::note_failure(const LeaderContext& context, std::span<const SyncedCopy> copies) {
  std::set<StoreId> stores;
  for (const SyncedCopy& copy : copies) {
    if (is_any_void(context, {&copy, 1})) stores.insert(copy.store);
  }
  if (stores.empty()) voided_by_.clear();
  voided_by_.merge(stores);
}

std::vector<Copyset> FlappingStores::leave_out_of(const LeaderContext& context, std::vector<Copyset> copysets) const {
  for (Copyset& stores : copysets) {
    Copyset steady = stores;
    std::erase_if(steady, [&](const StoreLocation& store) { return voided_by_.count(store.id) > 1; });
    if (has_quorum(context, steady)) stores = std::move(steady);
  }
  return copysets;
}

void assign_missing_copies(const LeaderContext& context, ChunkRef& chunk) {
  if (chunk.size == 0 || chunk.stores.size() >= kCopies) return;
  const std::vector<StoreLocation>& known = context.metadata().stores;
  std::set<std::string> machines;
  for (const StoreLocation& store : known) {
    if (std::ranges::count(chunk.stores, store.id) > 0) machines.emplace(failure_domain(store));
  }
  for (const StoreLocation& store : stores_to_use(context)) {
    if (chunk.stores.size() < kCopies && machines.emplace(failure_domain(store)).second)
      chunk.stores.push_back(store.id);
  }
}

HomeFinder::HomeFinder(const Layout& layout, std::span<const StoreLocation> hosts)
    : hosts_(hosts),
      lasting_(std::ranges::count_if(hosts, &StoreLocation::is_lasting)),
      pairs_(paired_machines(layout)) {
  for (const StoreLocation& host : hosts) zones_.insert(host.zone);
}

void HomeFinder::add_homes(std::vector<const StoreLocation*> homes, std::vector<StoreId>& stores,
                           std::size_t zones) const {
  // The chunks of one copyset stay together, and those of different ones go to different stores.
  const std::size_t first = hash_bytes(std::as_bytes(std::span(stores))) % std::max<std::size_t>(lasting_, 1);
  std::set<std::string_view> machines;
  for (const StoreLocation* home : homes) machines.insert(failure_domain(*home));
  for (std::size_t count = machines.size(); count < kCopies; ++count) {
    const StoreLocation* host = best_host(first, homes, stores);
    if (host == nullptr) return;
    homes.push_back(host);
    stores.push_back(host->id);
  }
  std::set<std::string_view> spanned;
  for (const StoreLocation* home : homes) spanned.insert(home->zone);
  for (std::size_t tried = 0; tried < lasting_ && spanned.size() < zones; ++tried) {
    const StoreLocation& host = hosts_[(first + tried) % lasting_];
    if (std::ranges::count(stores, host.id) == 0 && spanned.insert(host.zone).second) stores.push_back(host.id);
  }
}

const StoreLocation* HomeFinder::best_host(std::size_t first, std::span<const StoreLocation* const> homes,
                                           std::span<const StoreId> listed) const {
  const auto has_zone = [&](std::string_view zone) {
    return std::ranges::count(homes, zone, &StoreLocation::zone) > 0;
  };
  const bool has_all_zones = std::ranges::all_of(zones_, has_zone);
  const StoreLocation* best = nullptr;
  std::pair<bool, bool> fewest;
  for (std::size_t tried = 0; tried < hosts_.size(); ++tried) {
    const StoreLocation& host = hosts_[(first + tried) % hosts_.size()];
    const auto fails_with_it = [&](const StoreLocation* home) { return failure_domain(*home) == failure_domain(host); };
    if (std::ranges::count(listed, host.id) > 0 || std::ranges::any_of(homes, fails_with_it)) continue;
    const auto is_paired = [&](const StoreLocation* home) { return pairs_.contains({home->machine, host.machine}); };
    const std::pair drawbacks(std::ranges::any_of(homes, is_paired), !has_all_zones && has_zone(host.zone));
    if (!drawbacks.first && !drawbacks.second) return &host;
    if (best != nullptr && drawbacks >= fewest) continue;
    best = &host;
    fewest = drawbacks;
  }
  return best;
}

bool can_form_copyset(const LeaderContext& context) {
  std::set<std::string_view> machines;
  return std::ranges::any_of(context.metadata().stores, [&](const StoreLocation& store) {
    return store.is_lasting && context.detector.is_usable(store) && machines.insert(store.machine).second &&
           machines.size() == kQuorum;
  });
}

}  // namespace tickgrid::protocol
