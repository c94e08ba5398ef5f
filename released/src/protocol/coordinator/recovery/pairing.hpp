// Assigns workers to new shards, singly or in pairs.
#pragma once

#include <set>

#include "protocol/roster.hpp"

namespace tickgrid::protocol {

/// Hands out the ids of new shards. A shard has the id of its first worker if that is free, which with one replica it
/// always is.
class ShardIds {
 public:
  void reserve(const Roster& roster);
  ShardId take(WorkerId first);

 private:
  std::set<ShardId> taken_;
};

/// How many pairs these workers could make, if each pair spans two failure domains.
std::size_t most_pairs(const Roster& workers);

/// Up to `count` pairs of the workers, as members of a roster from this epoch on. A zone's partners are spread over
/// all the other zones, so that the survivors of its loss can pair with each other. Apart from that, the workers of one
/// machine have their partners on few others.
Roster make_pairs(const Roster& workers, std::size_t count, Epoch epoch, ShardIds ids);
/// A shard for each of the workers.
Roster make_singles(Roster workers, Epoch epoch, ShardIds ids);

}  // namespace tickgrid::protocol
