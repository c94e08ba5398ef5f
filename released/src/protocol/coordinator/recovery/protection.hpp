#pragma once

#include "protocol/coordinator/balance/capacities.hpp"
#include "protocol/coordinator/health/health_monitor.hpp"

namespace tickgrid::protocol {

/// Decides whether a run with two replicas can afford them, and steers the roster towards that.
///
/// A replica never joins a shard that is running. Instead spares join in pairs, as new shards, and a shard that has
/// lost a replica is drained by ordinary moves, after which its survivor is a spare too. If pairs would be short of
/// memory or could not keep the pace, it goes the other way: replicas are dropped, and join again as shards of their
/// own.
class Protection {
 public:
  /// How many shards the grid would fill completely.
  struct Load {
    double by_time = 0;
    double by_memory = 0;
  };

  Protection(const LeaderContext& context, PathTests& paths) : context_(context), paths_(paths) {}

  /// A generation has begun with this layout.
  void restart(Instant now, const Layout& layout);
  void observe(Instant now, const ClusterHealth& health);
  /// Call this for each tick that is sealed, before the next three functions.
  void review(Instant now, const Layout& layout, Load load);

  bool wants_pairs() const { return wants_pairs_; }
  /// Marks as many unprotected shards as leaving as the rest can take over, or else a pair whose workers the
  /// spares need as partners. `shards` are those of `capacities`.
  void drain_unpaired(const ReplicaSets& shards, std::span<partition::WorkerCapacity> capacities) const;
  /// Looks at the shards that cannot be drained, because the others have no room or there are no others.
  void note_blocked_drains(const ReplicaSets& shards);

  /// Whether only a new generation can pair the workers. It stays so until that has begun.
  bool needs_restart() const { return needs_restart_; }
  /// Drops the replicas that are needed as shards of their own, and those that want to leave a shard which cannot be
  /// drained. The entry must have no other drops.
  void propose(Instant now, Entry& entry);

 private:
  /// Alive, and neither leaving nor evicted.
  bool is_usable(const Member& worker) const;
  /// Counts the usable workers that are in no roster. Some may not be ready to join yet.
  std::size_t count_usable_spares() const;
  /// The usable workers that are not in this layout. Some may have only just left, and not be spares yet.
  Roster free_workers(const Layout& layout) const;
  void decide_on_pairs(Instant now, const Layout& layout, Load load);
  void note_free_workers(Instant now, const Roster& free);

  const LeaderContext& context_;
  PathTests& paths_;
  /// The time of the last review, and the workers that were free then.
  Instant reviewed_at_;
  Roster free_;
  bool wants_pairs_ = context_.options.replicas > 1;
  /// Pairs that have proved too small are not tried again before this.
  Instant next_attempt_ = Instant::min();
  /// Since when pairs that are still wanted have seemed not to fit. Meanwhile no shard is drained for their sake.
  std::optional<Instant> in_doubt_since_;
  /// It rises while the cluster is too small, and falls while it is not.
  Duration time_behind_{};
  std::optional<Instant> observed_at_;
  /// Since when two free workers could have made a pair, and whether they may still be about to join.
  std::optional<Instant> free_pair_since_;
  bool awaits_pair_ = false;
  /// How many pairs the workers could make, and how many shards the load needs.
  std::size_t possible_pairs_ = 0;
  std::size_t needed_shards_ = 0;
  std::size_t pairs_to_split_ = 0;
  std::optional<ShardId> pair_to_drain_;
  bool drains_are_blocked_ = false;
  /// When each replica was first seen to be leaving a shard that cannot be drained.
  std::map<Incarnation, Instant> leaving_since_;
  bool needs_restart_ = false;
};

}  // namespace tickgrid::protocol
