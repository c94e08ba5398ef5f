// When a member of etcd may start, and when it must stop. It has no clock, socket or file, so the simulator runs it
// too. journal/etcd-membership.md has the reasons for each rule.
#pragma once

#include <variant>

#include "etcd/member/member_status.hpp"

namespace tickgrid::etcd {

class MemberMachine {
 public:
  /// As in EtcdServiceOptions.
  struct Options {
    std::vector<std::string> names;
    std::size_t own_index = 0;
    std::size_t stores = 0;
    bool trusts_disk = false;
    bool may_refound = false;
    bool remembers_disk = false;
  };

  struct Disk {
    bool has_data = false;
    /// It has entries, and neither its log nor its database is damaged. On a log without entries etcd would take its
    /// old identity, and vote as if it had never held anything.
    bool is_sound = false;
    bool is_joining = false;
    RaftPosition log_end;
    u64 founding = 0;  ///< as in EtcdDisk
  };

  /// Raft's leader, which has just taken a write.
  struct Leader {
    MemberStatus status;
    bool lists_member_as_voter = false;
  };

  /// Each takes time to answer, so it is asked only if it matters.
  enum class Question : u8 { statuses, quorum, leader, obstacle };
  /// The answers so far, in the same order.
  struct Findings {
    std::optional<std::vector<std::optional<MemberStatus>>> statuses;
    /// Whether the others take a write without this member.
    std::optional<bool> quorum;
    std::optional<std::optional<Leader>> leader;
    /// What a replacement for this member would have to wait for. Empty if one can catch up now.
    std::optional<std::string> obstacle;
  };

  /// The reasons complete a sentence that begins with the member's name.
  struct Wait {
    std::string reason;
  };
  /// It waits, and no later supervisor on this machine may recognise the disk either.
  struct Disown {
    std::string reason;
  };
  /// Adds these to the log.
  struct TakeOver {
    std::vector<RaftEntry> entries;
  };
  struct Bootstrap {};
  struct Refound {};
  struct Rejoin {};
  /// Starts from its disk beside a quorum, whose leader may replace its log.
  struct Follow {
    /// Why it does not rejoin, if it should.
    std::string delay;
  };
  struct Start {};
  using Action = std::variant<Question, Wait, Disown, TakeOver, Bootstrap, Refound, Rejoin, Follow, Start>;

  explicit MemberMachine(Options options);

  /// Completes what the disk tells. A tail that nobody may need is left out.
  MemberStatus status(MemberStatus by_disk) const;
  bool is_cleared() const { return is_cleared_; }
  bool has_served() const { return attempt_.has_served; }

  // ---- While etcd is not running ----

  /// Before the next attempt.
  Duration time_to_stay_away() const;
  void begin_attempt() { last_stop_ = std::exchange(attempt_, {}).stop; }
  /// The first look at the disk. It is recognised if this machine has last run on it, and its log is whole.
  void find_disk(bool is_recognised);
  /// The disk has been swapped, or its log has lost its end.
  void doubt_disk() { is_cleared_ = false; }
  void note_new_data();
  bool may_end_turn() const;
  /// Call if another member is awaited, and there is no quorum. This one keeps its vote and its data, and starts again
  /// when it is the best choice.
  void end_turn(MemberStatuses all);
  Action decide(Instant now, const Disk& disk, const Findings& found) const;
  /// Call when the disk is ready for any action that starts etcd on data of its own, or as a learner.
  void clear(Instant now, bool is_learner = false);
  /// Call if etcd starts after the others have been asked.
  void note_company(Instant now) { last_in_company_ = now; }
  /// The next attempt then asks the others again.
  void note_taken_over() { attempt_.stop = Attempt::Stop::to_take_over; }
  void note_failed_start() { ++failures_.starts; }
  /// Returns whether etcd has now proved its data bad.
  bool note_exit(bool blames_its_data);

  // ---- While it runs ----

  /// Whether it has been without a quorum, and has heard no majority, for so long that it must stop and ask again.
  bool has_been_away(Instant now) const;
  bool is_look_due(Instant now);
  void note_write(Instant now);
  /// For a look at which it has taken no write. Returns whether it must stop, or nothing if that depends on `quorum`.
  std::optional<bool> judge_turn(Instant now, MemberStatuses all, std::optional<bool> quorum);
  /// It has taken its first write since it started.
  void note_served();
  /// It has not, though the others have a quorum.
  void note_left_out() { ++attempt_.looks_left_out; }
  bool is_long_left_out() const { return attempt_.looks_left_out >= failures_.most_looks_left_out; }
  void hear_while_serving(MemberStatuses all);
  /// It leads, and commits nothing. Returns whether it must stop for that.
  bool steps_down(Instant now);
  /// Its data is damaged, and it tells the others that it means to give that up.
  void announce_leaving(bool is_leaving) { is_leaving_ = is_leaving; }
  /// No other member is doing the same, so etcd is stopped for that.
  void give_up_data() { is_rotten_ = true; }
  bool is_rotten() const { return is_rotten_; }

 private:
  /// One start of etcd.
  struct Attempt {
    bool has_served = false;
    u64 looks_left_out = 0;
    Duration stuck_for{};
    /// Why the supervisor has stopped it, if that bears on the next.
    enum class Stop : u8 { other, to_take_over, to_step_down } stop = Stop::other;
  };

  /// Since it last served.
  struct Failures {
    u32 starts = 0;
    /// Those of them for which etcd blamed its data.
    u32 on_data = 0;
    u32 turns = 0;
    /// One that stays outside the others' quorum for this many looks is started again, and given twice as long.
    u64 most_looks_left_out = 30;
  };

  std::optional<Action> judge_own_log(MemberStatuses all, std::optional<bool> quorum) const;
  Action decide_beside_quorum(const Disk& disk, const Findings& found) const;
  std::span<const RaftEntry> tail_to_add(MemberStatuses all) const;
  Action decide_without_quorum(Instant now, const Disk& disk, MemberStatuses all) const;
  Wait explain_wait(MemberStatuses all) const;
  Wait wait_to_compare(Instant now) const;
  bool must_consult(const Disk& disk) const;
  bool are_enough_heard(MemberStatuses all) const;
  bool raises_no_doubt(MemberStatuses all) const;
  bool was_restored(MemberStatuses all) const;
  bool is_another_restored(MemberStatuses all) const;

  Options options_;
  /// These two are as in MemberStatus.
  bool is_cleared_ = false;
  bool is_excused_;
  bool is_leaving_ = false;
  bool is_rotten_ = false;
  Attempt attempt_;
  Attempt::Stop last_stop_ = Attempt::Stop::other;
  Failures failures_;
  /// How often in a row it has served, and then died of its data. Some damage is met only by a read.
  u32 crashes_on_data_ = 0;
  /// When it was last in a quorum, or compared its log with a majority's.
  std::optional<Instant> last_in_company_;
  Instant next_look_;
  bool is_another_starting_ = false;
  Instant next_wait_for_starter_;
};

}  // namespace tickgrid::etcd
