#include "partition/forwarding.hpp"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "partition/load.hpp"
#include "partition/neighbours.hpp"

namespace tickgrid::partition {
namespace {

/// How many shards are asked for their neighbours, to judge a whole table.
constexpr std::size_t kSamples = 5;
constexpr u64 kMostSubframeBytes = 16 * KiB;
/// Without a link to its receiver, a frame of its own would be carried twice as well.
constexpr u64 kMostRoutedSubframeBytes = 32 * KiB;

/// The shards that own keys in both tables, ordered along the curve by their middle rows. The balancer keeps most of a
/// shard's rows in one region, so shards that are close in this order are close on the map.
std::vector<ShardId> along_the_curve(const Table& now, const Table& next) {
  struct Rows {
    u32 count = 0;
    u32 passed = 0;
    bool stays = false;
  };
  boost::unordered_flat_map<ShardId, Rows> rows;
  for (const Table::Row& row : now.rows) ++rows[row.worker].count;
  for (const Table::Row& row : next.rows) rows[row.worker].stays = true;
  std::vector<ShardId> shards;
  for (const Table::Row& row : now.rows) {
    Rows& own = rows[row.worker];
    if (own.passed++ == own.count / 2 && own.stays) shards.push_back(row.worker);
  }
  return shards;
}

bool is_crowded(const Table& table, std::span<const ShardId> shards, u32 reach, u32 most_neighbours) {
  if (shards.size() <= most_neighbours + 1) return false;
  std::size_t crowded = 0;
  for (std::size_t sample = 0; sample < kSamples; ++sample) {
    const ShardId shard = shards[(2 * sample + 1) * shards.size() / (2 * kSamples)];
    crowded += owners_within_reach(table, table.ranges_of(shard), reach).size() > most_neighbours + 1 ? 1 : 0;
    if (crowded > kSamples / 2 || sample + 1 - crowded > kSamples / 2) break;
  }
  return crowded > kSamples / 2;
}

/// Whether the shards are in a cluster whose machines are not all linked.
bool go_by_seats(std::span<const ShardId> shards, const ForwardingOptions& options) {
  return !shards.empty() && raw(std::ranges::max(shards)) / options.ids_per_machine >= options.seats.most_fully_linked;
}

class Groups {
 public:
  Groups(std::span<const ShardId> shards, const ForwardingOptions& options) {
    if (go_by_seats(shards, options)) {
      std::map<std::pair<u32, u32>, u32> numbers;
      for (const ShardId shard : shards) {
        // The first workers of a group's machines are one group, their second workers another.
        const u32 seat = raw(shard) / options.ids_per_machine;
        const std::pair group(options.seats.group_of(seat), raw(shard) % options.ids_per_machine);
        add(shard, {numbers.try_emplace(group, numbers.size()).first->second, options.seats.place_of(seat)});
      }
      return;
    }
    // The sizes differ by at most one.
    const std::size_t count = (shards.size() + options.group_size - 1) / options.group_size;
    for (u32 group = 0, at = 0; group < count; ++group) {
      for (u32 rank = 0; at < (group + 1) * shards.size() / count; ++rank) add(shards[at++], {group, rank});
    }
  }

  /// Nothing for a shard that is in no group.
  std::span<const ShardId> group_of(ShardId shard) const {
    const auto place = places_.find(shard);
    return place != places_.end() ? members_.at(place->second.group) : std::span<const ShardId>{};
  }

  /// The member of the receiver's group that has the same rank as the sender has in its own. Nothing unless the two are
  /// in different groups.
  std::optional<ShardId> forwarder(ShardId sender, ShardId receiver) const {
    const auto from = places_.find(sender);
    const auto to = places_.find(receiver);
    if (from == places_.end() || to == places_.end() || from->second.group == to->second.group) return std::nullopt;
    const auto same_rank = shards_.find({to->second.group, from->second.rank});
    if (same_rank != shards_.end()) return same_rank->second;
    // A rank that this group lacks goes to a different member for each sending group.
    const std::vector<ShardId>& group = members_.at(to->second.group);
    return group[(from->second.group + from->second.rank) % group.size()];
  }

 private:
  struct Place {
    u32 group = 0;
    u32 rank = 0;
  };

  void add(ShardId shard, Place place) {
    places_[shard] = place;
    shards_[{place.group, place.rank}] = shard;
    members_[place.group].push_back(shard);
  }

  boost::unordered_flat_map<ShardId, Place> places_;
  boost::unordered_flat_map<std::pair<u32, u32>, ShardId> shards_;
  boost::unordered_flat_map<u32, std::vector<ShardId>> members_;
};

/// `shards` are in ascending order.
Ranges ranges_of_all(const Table& table, std::span<const ShardId> shards) {
  Ranges ranges;
  for (std::size_t row = 0; row < table.rows.size(); ++row) {
    if (std::ranges::binary_search(shards, table.rows[row].worker)) extend(ranges, table.range_of(row));
  }
  return ranges;
}

}  // namespace

std::vector<ShardId> Forwarding::forwarders() const {
  std::vector<ShardId> shards;
  for (const auto& [receiver, forwarder] : forwarder_of) shards.push_back(forwarder);
  std::ranges::sort(shards);
  shards.erase(std::ranges::unique(shards).begin(), shards.end());
  return shards;
}

std::vector<ShardId> Forwarding::grouped_with(ShardId shard) const {
  std::vector<ShardId> shards;
  if (std::ranges::binary_search(group, shard)) shards = group;
  const ShardId its_forwarder = forwarder_of.contains(shard) ? forwarder_of.at(shard) : shard;
  for (const auto& [receiver, forwarder] : forwarder_of) {
    if (forwarder == its_forwarder) shards.push_back(receiver);
  }
  std::erase(shards, shard);
  return shards;
}

Forwarding find_forwarding(const Table& now, const Table& next, u32 reach, ShardId self,
                           std::span<const ShardId> receivers, const ForwardingOptions& options) {
  const std::vector<ShardId> shards = along_the_curve(now, next);
  const bool by_seats = go_by_seats(shards, options);
  // A frame that goes through a hub costs two packets and two acknowledgements.
  const u32 most_neighbours = options.most_direct_neighbours / (by_seats ? 4 : 1);
  if (!is_crowded(now, shards, reach, most_neighbours)) return {};
  const Groups groups(shards, options);
  const std::span<const ShardId> own_group = groups.group_of(self);

  Forwarding forwarding{.most_subframe_bytes = by_seats ? kMostRoutedSubframeBytes : kMostSubframeBytes,
                        .group = {own_group.begin(), own_group.end()}};
  std::ranges::sort(forwarding.group);
  forwarding.feeders = owners_within_reach(now, ranges_of_all(next, forwarding.group), reach);
  std::erase_if(forwarding.feeders, [&](ShardId sender) { return groups.forwarder(sender, self) != self; });
  std::erase(forwarding.group, self);
  for (const ShardId receiver : receivers) {
    if (const std::optional<ShardId> forwarder = groups.forwarder(self, receiver))
      forwarding.forwarder_of.emplace(receiver, *forwarder);
  }
  return forwarding;
}

}  // namespace tickgrid::partition
