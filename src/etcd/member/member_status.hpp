// Who may start from their disks when etcd has no quorum, and any minority of the disks may be old.
#pragma once

#include <span>

#include "etcd/files/disk.hpp"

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
  /// The store on its machine has witnessed nothing.
  bool has_empty_store = false;
  /// How often it has given up its turn to start since it last served. See is_awaited().
  u32 failed_turns = 0;
  /// The end of its Raft log. It is zero if the member has no data, or if its log is damaged.
  RaftPosition position;
  /// As in WalReading. Even a damaged log tells these.
  RaftPosition committed;
  std::vector<TermStart> term_starts;
  /// The id of the run whose log it has, or 0 if it does not know.
  u64 run = 0;
  /// Its share of the token of a cluster that is yet to be founded.
  u64 lot = 0;
  /// As in WalReading, but only from a member that has failed its turn, or was joining when most disks were lost. It
  /// may be incomplete, or begin with committed entries.
  std::vector<RaftEntry> tail;
  /// It was cleared although its disk might be old, and has not served since.
  bool is_excused = false;
  /// By index, the last entry that it has heard each member call committed.
  std::vector<RaftPosition> heard;
  /// Random. It tells apart two supervisors of one name, even on copies of one disk.
  u64 process = 0;
  /// By index, the process that answered under that name when it last asked, or 0.
  std::vector<u64> sightings;
  /// etcd's id for it, or 0.
  u64 member = 0;
};

std::string to_text(const MemberStatus& status);
std::optional<MemberStatus> parse_member_status(const std::string& text);

/// The status of each member, or nothing for one that has not answered.
using MemberStatuses = std::span<const std::optional<MemberStatus>>;

/// Whether another member has the log of another run than this one has, and no majority shares this one's. Two runs of
/// one cluster file look alike to etcd, and the longer log would replace the other.
bool may_be_foreign(MemberStatuses all, std::size_t index);
/// Whether such a member runs, or may start. It could be elected.
bool is_any_foreign_log_cleared(MemberStatuses all);
/// Makes the logs of such members count as empty.
void disregard_foreign_logs(std::span<std::optional<MemberStatus>> all);

/// Whether the member at this index takes its disk for current, though it lacks an entry that the observer has heard it
/// call committed. Its machine has then been restored together with its memory.
bool shows_restored(const MemberStatus& observer, const std::optional<MemberStatus>& member, std::size_t index);

/// Whether a majority of so many voters serves, and finds this very supervisor under its name. Two machines of one name
/// cannot both have that, whoever is silent.
bool is_vouched_for(MemberStatuses all, std::size_t index, std::size_t voters);

/// An acknowledged write is on a majority, of which all but one may have forgotten it. So it takes every member to be
/// sure of meeting it.
bool are_enough_to_compare(MemberStatuses all);
bool is_majority_heard(MemberStatuses all);
/// It tells one founding from another. Every member must have been heard.
u64 sum_of_lots(MemberStatuses all);

/// Whether this member has failed more turns than each of a majority, which lacks nothing that it knows to be
/// committed. It then does not start, and they do not allow for its vote. Its last entries may have been acknowledged
/// too, so one of them must have those, or be able to take them over.
bool is_left_out(MemberStatuses all, std::size_t index);

/// The entries that this member should add to its log, since only one that is left out has them. Mostly there are none.
std::span<const RaftEntry> tail_to_take_over(MemberStatuses all, std::size_t index);

/// Whether every quorum will still include a member with the longest log, which Raft then elects.
bool may_start(MemberStatuses all, std::size_t index);

/// Whether some member knows of a committed entry that is in no log that could be started.
bool is_an_entry_lost(MemberStatuses all);

/// Whether another member is waiting to start. If this one does not serve, for whatever reason, it then ends its turn:
/// it stops, and is no longer cleared.
bool is_awaited(MemberStatuses all, std::size_t index);
/// Whether enough members are cleared that they should have a quorum.
bool is_majority_cleared(MemberStatuses all);

/// Whether too few members have a log for there ever to be a quorum, and this one has the longest.
bool is_best_survivor(MemberStatuses all, std::size_t index);
/// The entries that this member must add to its log to become that, since only one that is joining has them.
std::span<const RaftEntry> tail_for_survivor(MemberStatuses all, std::size_t index);
/// The last that the best of the voters knows to be committed. One that is joining must offer it all after that.
std::optional<u64> last_entry_of_survivors(MemberStatuses all);
/// Whether a majority of the run's stores is known to be empty, so that all who witnessed some entry may be gone.
bool are_most_stores_empty(MemberStatuses all, std::size_t stores);

/// Whether Raft's leader lacks an entry that the member knows to be committed, which means that etcd has gone back.
bool has_lost(const MemberStatus& leader, const MemberStatus& member);
/// Gives each member the terms from before its log's oldest entry, from the others that have committed that entry. It
/// gets none if those have forked from each other, since a fork can give two terms one number.
void lend_earlier_terms(std::span<std::optional<MemberStatus>> all);
/// Whether this member and another each lack an entry that the other knows to be committed, and no majority is on this
/// one's side. Raft would replace its log, which may be the only one with what was acknowledged.
bool is_forked(MemberStatuses all, std::size_t index);
/// Whether such a member runs, or may start.
bool is_any_fork_cleared(MemberStatuses all);
/// Whether a majority, this member included, is seen to have every entry that it knows to be committed.
bool is_held_by_majority(MemberStatuses all, std::size_t index);

}  // namespace tickgrid::etcd
