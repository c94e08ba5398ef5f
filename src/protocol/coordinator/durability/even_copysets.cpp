#include "protocol/coordinator/durability/even_copysets.hpp"

#include <map>
#include <ranges>

namespace tickgrid::protocol {
namespace {

/// In a smaller cluster, more copysets would make most triples of disks fatal.
constexpr std::size_t kLeastStores = 2 * kCopies + 1;
/// What each store receives if every machine writes one part.
constexpr int kEvenParts = kCopies - 1;

class Evener {
 public:
  Evener(const std::vector<Copyset>& copysets, const EvenCopysetRules& rules) : rules_(rules) {
    for (const Copyset& stores : copysets) {
      for (auto own = stores.begin(); own != stores.end(); ++own) {
        Copyset own_first(stores.size());
        std::ranges::rotate_copy(stores, own, own_first.begin());
        homes_.try_emplace(own->id, std::move(own_first));
      }
    }
    for (const Copyset& home : homes_ | std::views::values) {
      for (const StoreLocation& store : home | std::views::drop(1)) received_[store.id] += writes(home) ? 1 : 0;
    }
    for (const auto& [id, home] : homes_) {
      if (is_starved(home.front())) continue;
      takers_.push_back(home.front());
      if (received_[id] < kEvenParts) short_.push_back(home.front());
    }
  }

  /// Writers without a store take any copyset, and would crowd the stores that are in many. And if many stores are
  /// used twice, that is for their zones or because they last, and no others can relieve them.
  bool is_worthwhile(std::size_t copysets) const {
    const std::size_t local = std::ranges::count_if(homes_, [&](const auto& home) { return writes(home.second); });
    return homes_.size() >= kLeastStores && 2 * local > rules_.writing.size() && 2 * copysets <= homes_.size();
  }

  /// Returns the stores that have changed places.
  std::set<StoreId> hand_over_surplus() {
    std::set<StoreId> changed;
    for (auto& [id, home] : homes_) {
      for (StoreLocation& store : home | std::views::drop(1)) {
        if (!writes(home) || received_[store.id] <= (is_starved(store) ? 0 : kEvenParts)) continue;
        const StoreLocation* other = stand_in(store, home, short_, kEvenParts);
        if (other == nullptr && is_starved(store)) other = stand_in(store, home, takers_, kEvenParts + 1);
        if (other == nullptr) continue;
        changed.insert({store.id, other->id});
        --received_[store.id];
        ++received_[other->id];
        store = *other;
      }
    }
    return changed;
  }

  const Copyset& home_of(StoreId store) const { return homes_.at(store); }

 private:
  bool writes(const Copyset& home) const { return rules_.writing.contains(home.front().machine); }

  bool is_starved(const StoreLocation& store) const { return rules_.starved.contains(store.machine); }

  /// Like spread_copysets(), it leaves no copyset within a third of the list.
  bool stays_spread(const Copyset& home, StoreId replaced, StoreId by) const {
    std::set<StoreId> ids;
    for (const StoreLocation& store : home) ids.insert(store.id == replaced ? by : store.id);
    return std::distance(homes_.find(*ids.begin()), homes_.find(*ids.rbegin())) >= std::ssize(homes_) / 3;
  }

  const StoreLocation* stand_in(const StoreLocation& store, const Copyset& home,
                                const std::vector<StoreLocation>& candidates, int most_parts) {
    for (const StoreLocation& other : candidates) {
      const auto fits = [&](const StoreLocation& one) { return one.id == store.id || rules_.may_share(one, other); };
      if (received_[other.id] < most_parts && rules_.are_alike(other, store) && std::ranges::all_of(home, fits) &&
          stays_spread(home, store.id, other.id))
        return &other;
    }
    return nullptr;
  }

  const EvenCopysetRules& rules_;
  /// For each store, the copyset that its machine writes to.
  std::map<StoreId, Copyset> homes_;
  /// How many other machines' parts each store receives.
  std::map<StoreId, int> received_;
  /// The stores that are not starved, and those of them that received too few at first.
  std::vector<StoreLocation> takers_;
  std::vector<StoreLocation> short_;
};

}  // namespace

std::vector<Copyset> even_out(std::vector<Copyset> copysets, const EvenCopysetRules& rules) {
  Evener evener(copysets, rules);
  if (!evener.is_worthwhile(copysets.size())) return copysets;
  const std::set<StoreId> changed = evener.hand_over_surplus();
  std::set<StoreId> concerned;
  std::erase_if(copysets, [&](const Copyset& stores) {
    if (std::ranges::none_of(stores, [&](const StoreLocation& store) { return changed.contains(store.id); }))
      return false;
    for (const StoreLocation& store : stores) concerned.insert(store.id);
    return true;
  });
  for (const StoreId store : concerned) copysets.push_back(evener.home_of(store));
  return copysets;
}

}  // namespace tickgrid::protocol
