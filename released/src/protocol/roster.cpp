#include "protocol/roster.hpp"

#include <algorithm>

namespace tickgrid::protocol {

const Member* find_member(const Roster& roster, WorkerId id) {
  const auto found = std::ranges::lower_bound(roster, id, {}, &Member::id);
  return found != roster.end() && found->id == id ? &*found : nullptr;
}

const Member* ReplicaSet::partner_of(WorkerId worker) const {
  if (!is_pair()) return nullptr;
  return members.front()->id == worker ? members.back() : members.front();
}

ReplicaSets replica_sets_of(const Roster& roster) {
  std::vector<const Member*> members;
  for (const Member& member : roster) members.push_back(&member);
  std::ranges::sort(members, {}, [](const Member* member) { return std::pair(member->shard, member->side); });
  ReplicaSets shards;
  for (const Member* member : members) {
    if (shards.empty() || shards.back().shard != member->shard) shards.push_back({member->shard});
    ensure(member->side < kMostReplicas &&
               (shards.back().members.empty() || shards.back().members.back()->side < member->side),
           "a shard has two replicas on one side");
    shards.back().members.push_back(member);
  }
  return shards;
}

const ReplicaSet* find_shard(const ReplicaSets& shards, ShardId shard) {
  const auto found = std::ranges::lower_bound(shards, shard, {}, &ReplicaSet::shard);
  return found != shards.end() && found->shard == shard ? &*found : nullptr;
}

u32 count_unpaired(const ReplicaSets& shards) { return std::ranges::count(shards, false, &ReplicaSet::is_pair); }

}  // namespace tickgrid::protocol
