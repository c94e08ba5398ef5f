#include "protocol/tree.hpp"

#include "base/hash.hpp"

namespace tickgrid::protocol {
namespace {

/// Consecutive shards, of which the first is the head.
using Branch = std::span<const ReplicaSet>;

/// Cuts the shards below a node into branches.
class Cutter {
 public:
  Cutter(const ReplicaSets& shards, u32 ids_per_machine)
      : ids_per_machine_(ids_per_machine),
        follows_seats_(!shards.empty() && seat_of(shards.back()) >= partition::SeatPlan{}.most_fully_linked) {}

  bool follows_seats() const { return follows_seats_; }

  /// `head` is null for the leader.
  std::vector<Branch> cut(const ReplicaSet* head, Branch below) const {
    std::vector<Branch> branches;
    const Branch near = !follows_seats_ ? below : head != nullptr ? in_group_of(*head, below) : Branch{};
    for (std::size_t at = 0, size = share_of(near.size()); at < near.size(); at += size)
      branches.push_back(near.subspan(at, std::min(size, near.size() - at)));

    std::vector<Branch> groups;
    for (Branch rest = below.subspan(near.size()); !rest.empty(); rest = rest.subspan(groups.back().size()))
      groups.push_back(in_group_of(rest.front(), rest));
    for (std::size_t at = 0, size = share_of(groups.size()); at < groups.size(); at += size)
      branches.emplace_back(groups[at].begin(), groups[std::min(at + size, groups.size()) - 1].end());
    return branches;
  }

 private:
  static std::size_t share_of(std::size_t parts) { return (parts + kTreeFanOut - 1) / kTreeFanOut; }
  u32 seat_of(const ReplicaSet& shard) const { return raw(shard.shard) / ids_per_machine_; }

  /// Those at the start of `shards` that are in the same group of seats as `member`.
  Branch in_group_of(const ReplicaSet& member, Branch shards) const {
    const auto group_of = [&](const ReplicaSet& shard) { return partition::SeatPlan{}.group_of(seat_of(shard)); };
    return {shards.begin(), std::ranges::upper_bound(shards, group_of(member), {}, group_of)};
  }

  u32 ids_per_machine_;
  bool follows_seats_;
};

std::vector<const ReplicaSet*> heads_of(const std::vector<Branch>& branches) {
  std::vector<const ReplicaSet*> heads(branches.size());
  std::ranges::transform(branches, heads.begin(), [](Branch branch) { return branch.data(); });
  return heads;
}

}  // namespace

std::vector<const ReplicaSet*> top_of_tree(const ReplicaSets& shards, u32 ids_per_machine) {
  return heads_of(Cutter(shards, ids_per_machine).cut(nullptr, shards));
}

TreePlace place_in_tree(const ReplicaSets& shards, ShardId shard, u32 ids_per_machine) {
  const ReplicaSet* self = find_shard(shards, shard);
  ensure(self != nullptr, "a shard has no place in the tree");
  const Cutter cutter(shards, ids_per_machine);
  TreePlace place;
  for (std::vector<Branch> branches = cutter.cut(nullptr, shards);;) {
    const std::size_t own = std::ranges::count_if(branches, [&](Branch branch) { return branch.data() <= self; }) - 1;
    if (place.parent == nullptr && branches.size() > 1 && !cutter.follows_seats())
      place.opposite = branches[(own + branches.size() / 2) % branches.size()].data();
    const ReplicaSet* head = branches[own].data();
    branches = cutter.cut(head, branches[own].subspan(1));
    if (head == self) {
      place.children = heads_of(branches);
      return place;
    }
    place.parent = head;
  }
}

bool are_linked(const ReplicaSet& a, const Member& of_a, const ReplicaSet& b, const Member& of_b) {
  return of_a.side == of_b.side || !a.is_pair() || !b.is_pair();
}

Coverage coverage_of(std::span<const Range> ranges) {
  // The hashes of inner boundaries cancel only where one range ends exactly as another begins.
  Coverage coverage;
  for (const Range range : ranges) {
    coverage.keys += range.width();
    coverage.hash += hash_pair(range.end, 0) - hash_pair(range.from, 0);
  }
  return coverage;
}

}  // namespace tickgrid::protocol
