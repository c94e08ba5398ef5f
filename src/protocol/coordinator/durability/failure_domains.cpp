#include "protocol/coordinator/durability/failure_domains.hpp"

#include <fmt/format.h>

namespace tickgrid::protocol {

bool do_enough_stores_stay(const RunMetadata& metadata, const FailureDetector& detector) {
  std::set<std::string_view> machines;
  std::size_t staying = 0;
  for (const StoreLocation& store : metadata.stores) {
    if (!store.is_lasting || !detector.is_usable(store) || detector.stores().at(store.id).heartbeat.leaving) continue;
    machines.insert(store.machine);
    ++staying;
  }
  return machines.size() >= kCopies || (machines.size() >= kQuorum && are_quorum(staying, metadata));
}

const StoreLocation* find_change_of_lasting(const RunMetadata& metadata, const FailureDetector& detector) {
  const std::size_t able = std::ranges::count_if(
      metadata.stores, [&](const StoreLocation& store) { return store.is_lasting && detector.is_usable(store); });
  const bool can_spare_one = able > kCopies && able - 1 >= witness_quorum(count_witnesses(metadata) - 1);
  for (const StoreLocation& store : metadata.stores) {
    if (!detector.is_usable(store)) continue;
    const StoreLocation& said = detector.stores().at(store.id).heartbeat.location;
    if (said.is_lasting != store.is_lasting && (said.is_lasting || can_spare_one)) return &said;
  }
  return nullptr;
}

std::size_t zones_to_span(const std::vector<StoreLocation>& stores) {
  constexpr std::size_t kMostOverload = 4;
  std::map<std::string_view, std::size_t> sizes;
  std::size_t largest = 0;
  for (const StoreLocation& store : stores) largest = std::max(largest, ++sizes[store.zone]);
  const auto is_able = [&](const auto& zone) { return kMostOverload * zone.second >= largest; };
  return std::clamp<std::size_t>(std::ranges::count_if(sizes, is_able), std::min(sizes.size(), kQuorum), kCopies);
}

std::vector<Copyset> spread_copysets(std::vector<StoreLocation> stores, u32 rotation) {
  const auto others = std::ranges::stable_partition(stores, &StoreLocation::is_lasting);
  const std::span lasting(stores.begin(), others.begin());
  ensure(stores.size() >= kCopies && lasting.size() >= kQuorum, "there are too few stores for a copyset");
  std::ranges::rotate(lasting, lasting.begin() + rotation % std::ssize(lasting));

  // A copyset takes one store from each third of the list. The last third grows to hold all that are not lasting.
  const std::size_t last = std::min(2 * stores.size() / 3, lasting.size());
  const std::array thirds{lasting.first(last / 2), lasting.first(last).subspan(last / 2),
                          std::span(stores).subspan(last)};
  std::vector<Copyset> copysets(thirds.back().size());
  for (std::size_t at = 0; at < copysets.size(); ++at) {
    for (std::size_t third = 0; third < thirds.size(); ++third)
      copysets[at].push_back(thirds[third][(at + third * rotation) % thirds[third].size()]);
  }
  return copysets;
}

std::string describe_lasting_shortage(const RunMetadata& metadata, const FailureDetector& detector) {
  std::size_t lasting = 0;
  std::size_t all = 0;
  for (const StoreLocation& store : metadata.stores) {
    if (!detector.is_usable(store)) continue;
    lasting += store.is_lasting;
    ++all;
  }
  if (kCopies * lasting >= kQuorum * all) return {};
  return fmt::format(
      "; the lasting machines are too few: they hold two copies of everything, and have {} of the {} stores that are "
      "up (see `lasting` in the cluster file)",
      lasting, all);
}

}  // namespace tickgrid::protocol
