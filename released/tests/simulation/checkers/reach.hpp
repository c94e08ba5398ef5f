#pragma once

#include "cluster.hpp"

namespace tickgrid::sim {

/// A checkpoint that has its copies may be given up only for the one that was announced, and only if one of its chunks
/// has been out of the leader's reach. See journal/bug-unannounced-tick-halts.md.
class ReachChecker {
 public:
  /// Of what a coordinator receives, only the stores' heartbeats matter.
  void see_received(Duration now, const Address& coordinator, const Message& message);
  /// After each entry has been checked.
  void see_log(Duration now, const RunMetadata& metadata);
  void check_given_up(Duration now, const Address& leader, const RunMetadata& remaining) const;

 private:
  struct Hearing {
    Incarnation process{};
    Duration at{};
    /// When a silence or a restart last ended.
    Duration back_at{};
    /// The chunks that it has ever called absent or unreadable.
    std::set<ChunkName> lacked;
  };

  /// At any time since the checkpoint was logged, since etcd may take long over the leader's decision.
  bool was_out_of_reach(Duration now, const Address& leader, StoreId store, const ChunkName& chunk) const;

  std::map<std::pair<Address, StoreId>, Hearing> hearings_;
  LogIndex announced_{};
  /// The newest checkpoint, with those of its first stores that are still listed.
  LogIndex newest_{};
  std::vector<ChunkRef> chunks_;
  Duration logged_at_{};
};

}  // namespace tickgrid::sim
