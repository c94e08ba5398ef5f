#pragma once

#include <map>

#include "protocol/gateway/detours.hpp"

namespace tickgrid::protocol::gateway {

/// The shards that have left a query unanswered until its client was refused. A load balancer then sends no more
/// clients, so the gateway itself asks each for one cell, until it answers or leaves the run.
class SilentOwners {
 public:
  /// `request` must be the number of no other query.
  void add(ShardId owner, u64 request) { requests_.try_emplace(owner, request); }
  void hear(ShardId owner) { requests_.erase(owner); }
  bool is_empty() const { return requests_.empty(); }

  /// Returns when to call it again.
  Instant probe(Instant now, const RunState& log, Detours& detours, Effects& effects) {
    const Schedule& schedule = log.schedule();
    std::erase_if(requests_, [&](const auto& silent) {
      return schedule.layouts().empty() || find_shard(*schedule.newest().shards, silent.first) == nullptr;
    });
    if (is_empty()) return kNever;
    if (now < next_probe_) return next_probe_;
    for (const auto& [owner, request] : requests_) {
      const Query query{request, schedule.generation(), schedule.recorded(), {.box = {0, 0, 1, 1}}, 1, {}};
      for (const Member* replica : schedule.newest().replicas_of(owner).members) {
        detours.note_overdue(now, replica->address, log);
        detours.send(replica->address, query, effects);
      }
    }
    return next_probe_ = now + kProbeEvery;
  }

 private:
  static constexpr Duration kProbeEvery = 500ms;

  std::map<ShardId, u64> requests_;
  Instant next_probe_;
};

}  // namespace tickgrid::protocol::gateway
