#include "protocol/tree.hpp"

#include "base/hash.hpp"

namespace tickgrid::protocol {
namespace {

/// The shards below a node are cut into branches of this size, each headed by its first.
std::size_t branch_size(std::span<const ReplicaSet> below) { return (below.size() + kTreeFanOut - 1) / kTreeFanOut; }

std::vector<const ReplicaSet*> heads_of(std::span<const ReplicaSet> below) {
  std::vector<const ReplicaSet*> heads;
  for (std::size_t at = 0; at < below.size(); at += branch_size(below)) heads.push_back(&below[at]);
  return heads;
}

}  // namespace

std::vector<const ReplicaSet*> top_of_tree(const ReplicaSets& shards) { return heads_of(shards); }

TreePlace place_in_tree(const ReplicaSets& shards, ShardId shard) {
  const ReplicaSet* self = find_shard(shards, shard);
  ensure(self != nullptr, "a shard has no place in the tree");
  const std::vector<const ReplicaSet*> heads = heads_of(shards);
  const std::size_t branch = (self - shards.data()) / branch_size(shards);
  const ReplicaSet* opposite = heads.size() > 1 ? heads[(branch + heads.size() / 2) % heads.size()] : nullptr;
  const ReplicaSet* parent = nullptr;
  for (std::span<const ReplicaSet> below = shards;;) {
    const std::size_t size = branch_size(below);
    const std::size_t start = (self - below.data()) / size * size;
    const ReplicaSet* head = &below[start];
    below = below.subspan(start + 1, std::min(size, below.size() - start) - 1);
    if (head == self) return {parent, heads_of(below), opposite};
    parent = head;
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
