#pragma once

#include <future>

#include "etcd/admin.hpp"
#include "etcd/slow_link.hpp"

namespace tickgrid::etcd {

/// Has one member give up Raft's lead if it gets writes through badly. Every write waits for the leader's disk and
/// link, and for no one follower's, yet Raft keeps a leader for as long as its heartbeats arrive. The checks run on a
/// thread of their own. See journal/bug-bad-member-leads-etcd.md.
class EtcdLead {
 public:
  enum class Finding : u8 {
    nothing,
    /// Its disk is much slower than another member's, which now leads.
    passed_on,
    /// All the other members are slow to reach from it, and one of them now leads.
    passed_on_for_link,
    /// It commits nothing, or most members are out of its reach. The lead can only be passed to a member that has every
    /// entry, so it must stop for a while.
    stuck
  };

  EtcdLead(const EtcdOptions& etcd, std::size_t member) : etcd_(etcd), member_(member), syncs_(etcd.endpoints.size()) {}

  /// Starts a check if one is due. Returns what a finished check has found.
  Finding poll();

 private:
  Finding check();
  bool is_stuck_at(u64 committed);
  /// Also notes `round_trips_`.
  bool reaches_a_majority();
  bool can_be_replaced() const;
  bool passes_on_for_its_disk();
  bool passes_on_for_its_link();
  /// The mean since it was last asked. It is nothing if the member does not answer, or has not synced meanwhile.
  std::optional<Duration> sync_time_of(std::size_t member);
  bool pass_to(std::size_t heir) const;
  EtcdAdmin admin_of(std::size_t member) const;

  EtcdOptions etcd_;
  std::size_t member_;
  /// These six belong to the check's thread.
  RoundTrips round_trips_;
  SlowLink link_{member_};
  std::vector<std::optional<EtcdSyncs>> syncs_;
  u32 slow_checks_ = 0;
  u32 times_stuck_ = 0;
  Instant stuck_at_;
  Instant next_check_;
  std::future<Finding> check_;
};

}  // namespace tickgrid::etcd
