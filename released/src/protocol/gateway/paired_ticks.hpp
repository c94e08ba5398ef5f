#pragma once

#include <utility>

#include "protocol/log/schedule.hpp"

namespace tickgrid::protocol::gateway {

/// The latest stretch of the log in which two replicas of every shard have computed each recorded tick.
class PairedTicks {
 public:
  /// Nothing is known of the ticks that are recorded already.
  explicit PairedTicks(const Schedule& schedule)
      : last_unknown_(schedule.recorded()), was_paired_(is_paired(schedule)) {}

  /// Call it after each entry.
  void follow(const Schedule& schedule) {
    const bool is = is_paired(schedule);
    const bool stays = std::exchange(was_paired_, is) && is;
    last_unknown_ = stays ? std::min(last_unknown_, schedule.recorded()) : schedule.recorded();
  }

  /// The tick before counts too, since a pair may have got its tiles from a single replica then.
  bool covers(Tick recorded) const { return recorded - 1 > last_unknown_; }

 private:
  static bool is_paired(const Schedule& schedule) {
    return std::ranges::all_of(schedule.layouts(), [](const Layout& layout) {
      return std::ranges::all_of(*layout.shards, &ReplicaSet::is_pair);
    });
  }

  Tick last_unknown_;
  bool was_paired_;
};

}  // namespace tickgrid::protocol::gateway
