#include "protocol/gateway/detours.hpp"

#include "protocol/timing/clients.hpp"

namespace tickgrid::protocol::gateway {
namespace {

const Member* find_worker(const Schedule& schedule, const Address& address) {
  for (const Roster* roster : schedule.rosters()) {
    if (const auto found = std::ranges::find(*roster, address, &Member::address); found != roster->end())
      return &*found;
  }
  return nullptr;
}

}  // namespace

void Detours::send(const Address& owner, const Query& query, Effects& effects) const {
  effects.send(owner, Lane::control, query);
  if (const auto detour = detours_.find(owner); detour != detours_.end())
    effects.send(detour->second.store, Lane::control, RelayedQuery{owner, query});
}

void Detours::hear(Instant now, const Address& peer) {
  heard_at_[peer] = now;
  detours_.erase(peer);
}

bool Detours::was_heard_lately(Instant now, const Address& peer) const {
  const auto heard = heard_at_.find(peer);
  return heard != heard_at_.end() && now - heard->second < kDetourAfter;
}

void Detours::note_overdue(Instant now, const Address& owner, const RunState& log) {
  if (was_heard_lately(now, owner)) return;
  const auto known = detours_.find(owner);
  if (known != detours_.end() && now - known->second.since < kDetourAfter) return;
  if (known != detours_.end() && was_heard_lately(now, known->second.store)) return;
  const Member* worker = find_worker(log.schedule(), owner);
  std::vector<StoreLocation> stores = log.metadata().stores;
  if (worker == nullptr || stores.empty()) return;
  // A store on the machine at either end of the path is most likely behind the same cut.
  std::ranges::stable_partition(stores, [&](const StoreLocation& store) {
    return store.machine != worker->machine && store.machine != machine_;
  });
  Detour& detour = detours_[owner];
  detour = {stores[detour.tried % stores.size()].address, now, detour.tried + 1};
}

void Detours::tidy(Instant now, const Schedule& schedule) {
  std::erase_if(detours_, [&](const auto& detour) { return find_worker(schedule, detour.first) == nullptr; });
  std::erase_if(heard_at_, [&](const auto& heard) { return now - heard.second >= kDetourAfter; });
}

}  // namespace tickgrid::protocol::gateway
