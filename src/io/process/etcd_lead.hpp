#pragma once

#include <future>

#include "io/etcd.hpp"

namespace tickgrid {

/// Has one member give up Raft's lead if its disk is much slower than another's. Every write waits for the leader's
/// disk, and for no one follower's, yet Raft keeps a leader for as long as its heartbeats arrive. The checks run on a
/// thread of their own. See journal/bug-slow-disk-leads-etcd.md.
class EtcdLead {
 public:
  EtcdLead(const EtcdOptions& etcd, std::size_t member) : etcd_(etcd), member_(member), syncs_(etcd.endpoints.size()) {}

  /// Starts a check if one is due. Returns whether a finished check has passed the lead on.
  bool poll();

 private:
  bool check();
  /// The mean since it was last asked. It is nothing if the member does not answer, or has not synced meanwhile.
  std::optional<Duration> sync_time_of(std::size_t member);
  bool pass_to(std::size_t heir) const;

  EtcdOptions etcd_;
  std::size_t member_;
  /// These two belong to the check's thread.
  std::vector<std::optional<EtcdSyncs>> syncs_;
  u32 slow_checks_ = 0;
  Instant next_check_;
  std::future<bool> check_;
};

}  // namespace tickgrid
