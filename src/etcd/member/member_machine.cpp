#include "etcd/member/member_machine.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace tickgrid::etcd {
namespace {

using Action = MemberMachine::Action;

/// A member ends its turn once it has failed to start this often in a row. Its data is bad once etcd has blamed it so
/// often.
constexpr u32 kMostFailedStarts = 2;
/// It also ends its turn once it has run this long without the quorum that it should have. Each round takes longer.
constexpr Duration kTurn = 15s;
constexpr Duration kTurnGrowth = 2s;
constexpr Duration kLookEvery = 2s;
/// One that has heard no majority for so long is stopped until it does. The others may have a forked log by then, and
/// once they have written some minutes' worth, their leader would replace its database as soon as they met.
constexpr Duration kLongestAlone = 60s;
/// A leader that steps down stays away for this long, since its log is the longest and it would be elected again.
constexpr Duration kTimeToElect = 2s;
/// It waits once more for a member that is starting, but not again so soon, in case that one is kept from serving by
/// it.
constexpr Duration kWaitForStarterEvery = 60s;
constexpr auto kHasWhatOthersLost =
    "has committed entries that the other members have lost, and keeps its data and stays out";

u32 most_failed_turns(MemberStatuses all, std::optional<std::size_t> but = {}) {
  u32 most = 0;
  for (std::size_t index = 0; index < all.size(); ++index) {
    if (all[index] && index != but) most = std::max(most, all[index]->failed_turns);
  }
  return most;
}

}  // namespace

MemberMachine::MemberMachine(Options options) : options_(std::move(options)), is_excused_(options_.trusts_disk) {}

MemberStatus MemberMachine::status(MemberStatus by_disk) const {
  const bool offers_tail = (failures_.turns > 0 && !is_cleared_) || (options_.may_refound && by_disk.joining);
  if (!offers_tail) by_disk.tail.clear();
  by_disk.cleared = is_cleared_;
  by_disk.served = attempt_.has_served;
  by_disk.joining |= is_leaving_;
  by_disk.failed_turns = failures_.turns;
  by_disk.is_excused = is_excused_;
  return by_disk;
}

// ---- While etcd is not running ----

Duration MemberMachine::time_to_stay_away() const {
  return attempt_.stop == Attempt::Stop::to_step_down ? kTimeToElect : Duration{};
}

void MemberMachine::find_disk(bool is_recognised) {
  is_cleared_ = !options_.may_refound && (options_.trusts_disk || is_recognised);
}

void MemberMachine::note_new_data() {
  is_rotten_ = is_leaving_ = false;
  failures_.on_data = crashes_on_data_ = 0;
}

bool MemberMachine::may_end_turn() const { return failures_.starts >= kMostFailedStarts; }

void MemberMachine::end_turn(MemberStatuses all) {
  // It stays within one of the others, so that it is soon tried again if one of them fails too.
  failures_.turns = std::min(failures_.turns, most_failed_turns(all, options_.own_index)) + 1;
  failures_.starts = 0;
  is_cleared_ = false;
}

void MemberMachine::clear(Instant now, bool is_learner) {
  is_excused_ |= is_learner || !is_cleared_;
  is_cleared_ = true;
  is_rotten_ = is_leaving_ = false;
  if (!is_learner) next_look_ = now + kLookEvery;
}

bool MemberMachine::note_exit(bool blames_its_data) {
  if (attempt_.has_served) {
    crashes_on_data_ = blames_its_data ? crashes_on_data_ + 1 : 0;
    is_rotten_ |= crashes_on_data_ >= kMostFailedStarts;
    return crashes_on_data_ >= kMostFailedStarts;
  }
  if (attempt_.stop == Attempt::Stop::to_take_over) return false;
  ++failures_.starts;
  if (blames_its_data) ++failures_.on_data;
  if (is_long_left_out()) failures_.most_looks_left_out *= 2;
  return failures_.on_data >= kMostFailedStarts;
}

/// For a disk that is empty or damaged, that may be old, or on which etcd has not served.
bool MemberMachine::must_consult(const Disk& disk) const {
  const bool is_in_doubt = options_.may_refound || is_rotten_ || may_end_turn() || disk.is_joining;
  return is_in_doubt || last_stop_ == Attempt::Stop::to_take_over || !is_cleared_ || !disk.is_sound;
}

/// Under `up` all the supervisors come and go together.
bool MemberMachine::are_enough_heard(MemberStatuses all) const {
  return !options_.remembers_disk || is_majority_heard(all);
}

bool MemberMachine::raises_no_doubt(MemberStatuses all) const {
  return are_enough_heard(all) && !is_any_foreign_log_cleared(all) && !was_restored(all) && !is_another_restored(all) &&
         !is_any_fork_cleared(all);
}

bool MemberMachine::was_restored(MemberStatuses all) const {
  const std::size_t own = options_.own_index;
  return std::ranges::any_of(all, [&](const auto& other) { return other && shows_restored(*other, all[own], own); });
}

bool MemberMachine::is_another_restored(MemberStatuses all) const {
  for (std::size_t index = 0; index < all.size(); ++index) {
    if (shows_restored(*all[options_.own_index], all[index], index)) return true;
  }
  return false;
}

Action MemberMachine::decide(Instant now, const Disk& disk, const Findings& found) const {
  if (!must_consult(disk) && !has_been_away(now)) return Start{};
  if (!found.statuses) return Question::statuses;
  const MemberStatuses all = *found.statuses;
  // A machine that has been restored, or has been away since an earlier run, still knows its disk.
  if (!must_consult(disk) && raises_no_doubt(all)) return Start{};
  if (std::optional<Action> action = judge_own_log(all, found.quorum)) return *std::move(action);

  const bool may_be_up = std::ranges::any_of(all, [](const auto& member) { return !member || member->served; });
  if (may_be_up && !found.quorum) return Question::quorum;
  if (!may_be_up || !*found.quorum) return decide_without_quorum(now, disk, all);
  return are_enough_heard(all) ? decide_beside_quorum(disk, found) : wait_to_compare(now);
}

std::optional<Action> MemberMachine::judge_own_log(MemberStatuses all, std::optional<bool> quorum) const {
  if (may_be_foreign(all, options_.own_index)) {
    return Disown{
        "has the log of another run than other members have, and stays out; move away the folder of the wrong run"};
  }
  if (is_any_foreign_log_cleared(all)) return Wait{"waits for a member with the log of another run to stop"};
  if (was_restored(all))
    return Disown{"has an older disk than another member remembers, so its machine has been restored"};
  if (!is_forked(all, options_.own_index)) return std::nullopt;
  if (!quorum) return Question::quorum;
  return Disown{*quorum ? kHasWhatOthersLost : "has committed other entries than another member, and stays out"};
}

/// The others have taken a write without it, so a majority holds whatever it may have forgotten.
Action MemberMachine::decide_beside_quorum(const Disk& disk, const Findings& found) const {
  if (!found.leader) return Question::leader;
  const std::optional<Leader>& leader = *found.leader;
  if (leader && has_lost(leader->status, found.statuses.value()[options_.own_index].value()))
    return Wait{kHasWhatOthersLost};
  const bool cannot_start = !disk.is_sound || (leader && !leader->lists_member_as_voter);
  if (!cannot_start && !is_rotten_ && failures_.on_data < kMostFailedStarts) return Follow{};
  if (!found.obstacle) return Question::obstacle;
  if (found.obstacle->empty()) return Rejoin{};
  const std::string delay = "has no sound data, and waits to rejoin until " + *found.obstacle;
  return cannot_start ? Action(Wait{delay}) : Follow{delay};
}

/// A member that cannot start, or one that is joining, may be the only one that still has an acknowledged write.
std::span<const RaftEntry> MemberMachine::tail_to_add(MemberStatuses all) const {
  const std::span<const RaftEntry> tail = tail_to_take_over(all, options_.own_index);
  return tail.empty() && options_.may_refound ? tail_for_survivor(all, options_.own_index) : tail;
}

Action MemberMachine::decide_without_quorum(Instant now, const Disk& disk, MemberStatuses all) const {
  const std::size_t own = options_.own_index;
  if (is_any_fork_cleared(all)) return Wait{"waits for a member that has committed other entries to stop"};
  // Only now, since a member that has a quorum does not stop.
  if (is_another_restored(all)) return Wait{"waits for a member whose machine has been restored to stop"};

  const std::span<const RaftEntry> tail = tail_to_add(all);
  if (!tail.empty()) return TakeOver{{tail.begin(), tail.end()}};

  const auto is_blank = [](const auto& member) { return member && member->blank; };
  if (std::ranges::all_of(all, is_blank)) {
    // A disk that has been emptied since this member began to found draws a new lot, and so founds another cluster.
    const bool is_outdated = disk.founding != 0 && disk.founding != sum_of_lots(all);
    if (disk.log_end == RaftPosition{} || is_outdated) return Bootstrap{};
  }
  if (!disk.has_data)
    return Wait{
        "has no data, and waits until the other members have a quorum, or are all there to found a new cluster"};
  if (options_.may_refound && is_best_survivor(all, own)) {
    if (options_.trusts_disk || !are_most_stores_empty(all, options_.stores)) return Refound{};
    return Wait{"may lack what was acknowledged, and waits for a lost disk, since most of the stores are lost too"};
  }
  if (!disk.is_sound || is_left_out(all, own))
    return Wait{"cannot start from its data, and waits until the other members have a quorum"};
  if (!is_cleared_ && !may_start(all, own)) return explain_wait(all);
  return are_enough_heard(all) ? Action(Start{}) : wait_to_compare(now);
}

MemberMachine::Wait MemberMachine::explain_wait(MemberStatuses all) const {
  std::vector<std::string> silent;
  for (std::size_t index = 0; index < all.size(); ++index) {
    if (!all[index]) silent.push_back(options_.names[index]);
  }
  if (!are_enough_to_compare(all)) {
    return {fmt::format(
        "cannot tell whether its disk is old, and waits for a quorum, or for {} to compare it with{}",
        fmt::join(silent, " and "),
        options_.remembers_disk ? "; if that is gone and no disk was restored, use --trust-etcd-disk" : "")};
  }
  if (is_an_entry_lost(all)) return {"lacks entries that only a damaged log has, and waits for a newer disk"};
  return {"is behind, and lets the other members elect a leader without it"};
}

/// Even if the others have a quorum, for its leader might replace this member's log as soon as they met.
MemberMachine::Wait MemberMachine::wait_to_compare(Instant now) const {
  return {fmt::format("{} no majority of the members, and waits to compare its log with theirs",
                      last_in_company_ && has_been_away(now) ? "has long heard" : "hears")};
}

// ---- While it runs ----

bool MemberMachine::has_been_away(Instant now) const {
  return !last_in_company_ || (options_.remembers_disk && now - *last_in_company_ > kLongestAlone);
}

bool MemberMachine::is_look_due(Instant now) {
  if (now < next_look_) return false;
  next_look_ = now + kLookEvery;
  return true;
}

void MemberMachine::note_write(Instant now) {
  attempt_.stuck_for = {};
  note_company(now);
}

/// Its turn is over if it has long run without a quorum, beside enough others to make one, while another member waits.
/// One whose log may be of another run or is forked, or whose machine was restored, has no turn at all.
std::optional<bool> MemberMachine::judge_turn(Instant now, MemberStatuses all, std::optional<bool> quorum) {
  const std::size_t own = options_.own_index;
  if (is_majority_heard(all)) note_company(now);
  if (!may_be_foreign(all, own) && !was_restored(all) && !is_forked(all, own)) {
    if (!is_majority_cleared(all)) {
      if (tail_to_add(all).empty()) return false;
      attempt_.stop = Attempt::Stop::to_take_over;
      return true;
    }
    if (!is_awaited(all, own) || quorum == true) return false;
    if (!quorum) return std::nullopt;
    // The time adds up while its partners change, or they might all take their turns beside it for ever.
    attempt_.stuck_for += kLookEvery;
    if (attempt_.stuck_for <= kTurn + kTurnGrowth * most_failed_turns(all)) return false;
  }
  failures_.starts = kMostFailedStarts;
  return true;
}

void MemberMachine::note_served() {
  attempt_.has_served = is_cleared_ = true;
  is_excused_ = options_.may_refound = false;
  failures_ = {};
}

void MemberMachine::hear_while_serving(MemberStatuses all) {
  is_another_starting_ = std::ranges::any_of(all, [](const auto& one) { return one && one->cleared && !one->served; });
  // Such a member still answers reads, and so seems to serve.
  if (is_forked(all, options_.own_index)) is_cleared_ = false;
}

bool MemberMachine::steps_down(Instant now) {
  // One that has just started follows Raft, but may answer no client until etcd has repeated its announcement.
  if (is_another_starting_ && now >= next_wait_for_starter_) {
    next_wait_for_starter_ = now + kWaitForStarterEvery;
    return false;
  }
  attempt_.stop = Attempt::Stop::to_step_down;
  return true;
}

}  // namespace tickgrid::etcd
