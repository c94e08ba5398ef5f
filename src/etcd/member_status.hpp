// Decides which members of etcd may start from their disks when there is no quorum. Any one disk may have been restored
// from an old copy, and so may lack writes that its member once acknowledged.
#pragma once

#include <span>

#include "etcd/disk.hpp"

namespace tickgrid::etcd {

/// What a member's supervisor tells the others.
struct MemberStatus {
  /// The member's disk shows no sign of ever having been in a cluster.
  bool blank = false;
  /// The member is allowed to use this disk: it is running on it, or may start at any moment.
  bool cleared = false;
  /// The member has been part of a quorum since it last started.
  bool served = false;
  /// The member is rejoining as a learner, and so most likely has no vote.
  bool joining = false;
  /// Its etcd keeps exiting by itself before it has served, so its data is probably damaged where we do not check it.
  bool failing = false;
  /// The end of its Raft log. It is zero if the member has no data, or if its log is damaged.
  RaftPosition position;
};

std::string to_text(const MemberStatus& status);
std::optional<MemberStatus> parse_member_status(const std::string& text);

/// The status of each member, or nothing for one that has not answered.
using MemberStatuses = std::span<const std::optional<MemberStatus>>;

/// Whether enough members have answered to include one that has every acknowledged write. Such a write is on a majority
/// of the disks, but one of those may be old. So one more than a majority must answer.
bool are_enough_to_compare(MemberStatuses all);

/// Whether this is a failing member, and the sound ones are enough for a quorum. It then does not start, and they
/// compare their logs as if its disk were empty.
bool is_left_out(MemberStatuses all, std::size_t index);

/// Whether this member may start. It may if every possible quorum then still includes a member with the longest log,
/// which is the one that Raft elects.
bool may_start(MemberStatuses all, std::size_t index);

}  // namespace tickgrid::etcd
