// Who may start from their disks when etcd has no quorum, and any one of the disks may be old.
#pragma once

#include <span>

#include "io/process/etcd_disk.hpp"

namespace tickgrid {

/// What a member's supervisor tells the others.
struct Standing {
  /// It has never been in a cluster, as far as it knows.
  bool blank = false;
  /// It runs on this disk, or may start on it at any moment.
  bool cleared = false;
  /// It has been in a quorum since it last started.
  bool served = false;
  /// It has most likely no vote.
  bool joining = false;
  /// Its etcd keeps exiting by itself before it has served, so its data is probably damaged where we do not check it.
  bool failing = false;
  /// Zero if it has no data, or if its log is damaged.
  RaftPosition position;
};

std::string to_text(const Standing& standing);
std::optional<Standing> parse_standing(const std::string& text);

/// One for each seat, with nothing for those that have not answered.
using Standings = std::span<const std::optional<Standing>>;

/// An acknowledged write is on a majority, less the one that has forgotten it. So it takes one more than a majority to
/// be sure of meeting it.
bool are_enough_to_compare(Standings all);

/// Whether this is a failing member, and the sound ones are enough for a quorum. It then does not start, and they
/// compare their logs as if its disk were empty.
bool is_left_out(Standings all, std::size_t seat);

/// Whether every quorum will still include a member with the longest log, which Raft then elects.
bool may_start(Standings all, std::size_t seat);

}  // namespace tickgrid
