// The MemberMachines of real supervisors, over a model of Raft whose members crash, and come back with old or empty
// disks. The model elects whomever Raft could, and takes a change of members in one step.
#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "etcd/member_machine.hpp"
#include "world/random.hpp"

namespace tickgrid::sim {
namespace {

using etcd::MemberMachine;
using etcd::MemberStatus;
using etcd::RaftPosition;
using Statuses = std::vector<std::optional<MemberStatus>>;

struct Data {
  /// The term of each entry.
  std::vector<u64> log;
  u64 committed = 0;
  bool is_stamped = false;
  bool is_joining = false;
  u64 identity = 0;

  RaftPosition at(u64 index) const { return {index == 0 ? 0 : log[index - 1], index}; }
  RaftPosition end() const { return at(log.size()); }
};

struct Seat {
  Data data;
  Data backup;
  /// Nothing while its supervisor is down.
  std::optional<MemberMachine> machine;
  bool runs = false;
  /// Its machine would recognise the disk.
  bool is_remembered = false;
  /// Its disk is old or empty, as all are at first, and it has not caught up.
  bool is_stale = true;
  /// These two are what Raft's own list says.
  u64 identity = 0;
  bool is_learner = false;

  bool takes_part() const { return runs && data.identity == identity; }
  bool votes() const { return takes_part() && !is_learner; }
};

class Members {
 public:
  Members(u64 seed, bool trusts_disks) : random_(seed), seats_(seed % 2 == 0 ? 3 : 5), trusts_disks_(trusts_disks) {}

  /// Returns what went wrong, or nothing.
  std::string run() {
    for (int step = 0; step < 600 && !has_lost_a_write_; ++step) {
      if (!acknowledged_.empty() && random_.one_in(12)) inject_fault(random_.pick_from(seats_));
      take_step();
    }
    const auto serves = [](const Seat& seat) { return seat.votes() && seat.machine->has_served(); };
    for (int step = 0; step < 5000 && !has_lost_a_write_; ++step) {
      if (std::ranges::all_of(seats_, serves) && write()) return has_lost_a_write_ ? "a write is lost" : "";
      take_step();
    }
    return has_lost_a_write_ ? "a write is lost" : "a member never serves again";
  }

 private:
  std::size_t index_of(const Seat& seat) const { return &seat - seats_.data(); }
  bool are_quorum(std::ptrdiff_t count) const {
    return 2 * count > std::ranges::count(seats_, false, &Seat::is_learner);
  }
  bool has_quorum() const { return are_quorum(std::ranges::count_if(seats_, &Seat::votes)); }

  void take_step() {
    now_ += random_.between(10ms, 500ms);
    Seat& seat = random_.pick_from(seats_);
    if (!seat.machine) return start_supervisor(seat);
    seat.runs ? check(seat) : prepare(seat);
    if (random_.one_in(20)) seat.backup = seat.data;
  }

  void inject_fault(Seat& seat) {
    // It may end a write half done.
    if (leader_ != nullptr && leader_->votes()) leader_->data.log.push_back(term_);
    const u64 severity = random_.below(6);
    for (Seat& struck : seats_) {
      if (&struck != &seat && !random_.one_in(2)) continue;
      stop(struck);
      if (severity >= 1) struck.machine.reset();
      if (severity >= 2) struck.is_remembered = false;
    }
    const std::size_t stale = std::ranges::count(seats_, true, &Seat::is_stale);
    if (severity < 3 || 2 * (stale + 1) >= seats_.size()) return;
    seat.data = severity == 3 ? Data{} : seat.backup;
    seat.is_stale = true;
  }

  // ---- Raft ----

  void elect() {
    std::vector<Seat*> electable;
    for (Seat& seat : seats_) {
      const auto grants = [&](const Seat& voter) { return voter.votes() && voter.data.end() <= seat.data.end(); };
      if (seat.votes() && are_quorum(std::ranges::count_if(seats_, grants))) electable.push_back(&seat);
    }
    leader_ = random_.pick_from(electable);
    ++term_;
    has_lost_a_write_ |= std::ranges::mismatch(acknowledged_, leader_->data.log).in1 != acknowledged_.end();
  }

  /// It reaches a quorum, and perhaps no more.
  bool write() {
    if (!has_quorum()) return false;
    if (leader_ == nullptr || !leader_->votes()) elect();
    leader_->data.log.push_back(term_);
    acknowledged_ = leader_->data.log;
    std::set<Seat*> reached{leader_};
    while (!are_quorum(std::ranges::count_if(reached, &Seat::votes)) || random_.one_in(3)) {
      if (Seat& seat = random_.pick_from(seats_); seat.takes_part()) reached.insert(&seat);
    }
    for (Seat* seat : reached) catch_up(*seat);
    return true;
  }

  void catch_up(Seat& seat) const {
    seat.data.log = acknowledged_;
    seat.data.committed = acknowledged_.size() - (&seat == leader_ ? 0 : 1);
    seat.is_stale &= seat.data.is_joining;
  }

  bool write_through(Seat& seat) {
    if (!seat.takes_part() || !write()) return false;
    catch_up(seat);
    return true;
  }

  // ---- What src/etcd/member_service.cpp does ----

  MemberStatus status_of(const Seat& seat) const {
    const Data& data = seat.data;
    MemberStatus status{.blank = !data.is_stamped && data.end().term <= 1,
                        .joining = data.is_joining,
                        .position = data.end(),
                        .committed = data.at(data.committed)};
    for (u64 index = 1; index <= data.log.size(); ++index) {
      if (data.at(index).term != data.at(index - 1).term) status.term_starts.push_back({data.at(index).term, index});
      if (index > data.committed) status.tail.push_back({data.at(index), ""});
    }
    return seat.machine->status(std::move(status));
  }

  Statuses ask_everybody(const Seat& asker) {
    Statuses all;
    for (const Seat& seat : seats_) {
      const bool answers = seat.machine && (&seat == &asker || !random_.one_in(10));
      all.push_back(answers ? std::optional(status_of(seat)) : std::nullopt);
    }
    return all;
  }

  void start_supervisor(Seat& seat) const {
    seat.machine.emplace(MemberMachine::Options{.names = std::vector<std::string>(seats_.size()),
                                                .own_index = index_of(seat),
                                                .trusts_disk = trusts_disks_,
                                                .remembers_disk = true});
    seat.machine->find_disk(seat.is_remembered);
  }

  void stop(Seat& seat) {
    if (std::exchange(seat.runs, false)) seat.machine->note_exit(false);
    if (leader_ == &seat) leader_ = nullptr;
  }

  MemberMachine::Action inquire(const Seat& seat, MemberMachine::Findings& found) {
    using enum MemberMachine::Question;
    const Data& data = seat.data;
    const MemberMachine::Disk disk{!data.log.empty(), !data.log.empty(), data.is_joining, data.end()};
    while (true) {
      MemberMachine::Action action = seat.machine->decide(now_, disk, found);
      const auto* question = std::get_if<MemberMachine::Question>(&action);
      if (question == nullptr) return action;
      if (*question == statuses) found.statuses = ask_everybody(seat);
      if (*question == quorum) found.quorum = write();
      if (*question == leader)
        found.leader = MemberMachine::Leader{status_of(*leader_), !seat.is_learner && seat.identity == data.identity};
      if (*question == obstacle) found.obstacle = "";
    }
  }

  void prepare(Seat& seat) {
    MemberMachine& machine = *seat.machine;
    machine.begin_attempt();
    if (const Statuses all = ask_everybody(seat); machine.may_end_turn() && is_awaited(all, index_of(seat)) && !write())
      machine.end_turn(all);
    MemberMachine::Findings found;
    const auto start = [&](bool is_learner) {
      machine.clear(now_, is_learner);
      seat.runs = true;
    };
    std::visit(Overloaded{
                   [&](const MemberMachine::Disown&) { machine.doubt_disk(); },
                   [&](const MemberMachine::TakeOver& tail) {
                     seat.data.log.resize(tail.entries.front().position.index - 1);
                     for (const etcd::RaftEntry& entry : tail.entries) seat.data.log.push_back(entry.position.term);
                     machine.note_taken_over();
                   },
                   [&](MemberMachine::Bootstrap) {
                     seat.data = {.log = {1}};
                     seat.runs = true;
                   },
                   [&](MemberMachine::Rejoin) {
                     seat.data = {.is_stamped = true, .is_joining = true, .identity = ++seat.identity};
                     seat.is_learner = seat.is_stale = true;
                     machine.note_new_data();
                     start(true);
                   },
                   [&](const MemberMachine::Follow&) {
                     seat.data.is_joining = false;
                     start(false);
                   },
                   [&](MemberMachine::Start) { start(false); },
                   [](MemberMachine::Refound) { ADD_FAILURE() << "nobody has allowed that"; },
                   [](const auto&) {},
               },
               inquire(seat, found));
    if (seat.runs && found.statuses) machine.note_company(now_);
    seat.is_remembered = machine.is_cleared() && seat.data.is_stamped;
  }

  void check(Seat& seat) {
    MemberMachine& machine = *seat.machine;
    if (machine.has_been_away(now_)) return stop(seat);
    if (machine.is_look_due(now_)) {
      if (machine.has_served() && write_through(seat))
        machine.note_write(now_);
      else if (machine.judge_turn(now_, ask_everybody(seat), has_quorum()).value())
        return stop(seat);
    }
    if (machine.has_served()) return machine.hear_while_serving(ask_everybody(seat));
    if (write_through(seat)) {
      seat.is_learner = seat.data.is_joining = seat.is_stale = false;
      seat.is_remembered = seat.data.is_stamped = true;
      return machine.note_served();
    }
    if (has_quorum()) machine.note_left_out();
    if (machine.is_long_left_out()) stop(seat);
  }

  Random random_;
  std::vector<Seat> seats_;
  bool trusts_disks_;
  Instant now_;
  Seat* leader_ = nullptr;
  u64 term_ = 1;
  std::vector<u64> acknowledged_;
  bool has_lost_a_write_ = false;
};

constexpr u64 kSeeds = 3000;

TEST(EtcdMembers, LoseNoWriteAndAllServeAgainThoughAnyMinorityOfTheDisksIsOldOrEmpty) {
  for (u64 seed = 0; seed < kSeeds; ++seed) EXPECT_EQ(Members(seed, false).run(), "") << "seed " << seed;
}

TEST(EtcdMembers, DoLoseWritesIfTheOperatorVouchesForOldDisks) {
  bool is_lost = false;
  for (u64 seed = 0; seed < kSeeds && !is_lost; ++seed) is_lost = Members(seed, true).run() == "a write is lost";
  EXPECT_TRUE(is_lost);
}

TEST(EtcdCrashes, AMemberThatServesAndThenDiesOfItsDataTwiceInARowRejoins) {
  const auto rejoins_after = [](std::initializer_list<bool> exits) {
    MemberMachine machine({.names = {"a", "b", "c"}});
    machine.find_disk(true);
    for (const bool blames_its_data : exits) {
      machine.note_served();
      machine.note_exit(blames_its_data);
      machine.begin_attempt();
    }
    const MemberStatus serving{.cleared = true, .served = true, .position = {2, 90}, .committed = {2, 90}};
    const MemberMachine::Findings found{.statuses = Statuses{machine.status({.position = {2, 20}}), serving, serving},
                                        .quorum = true,
                                        .leader = MemberMachine::Leader{serving, true},
                                        .obstacle = ""};
    const auto action = machine.decide({}, {.has_data = true, .is_sound = true, .log_end = {2, 20}}, found);
    return std::holds_alternative<MemberMachine::Rejoin>(action);
  };
  EXPECT_TRUE(rejoins_after({true, true}));
  EXPECT_FALSE(rejoins_after({true, false, true}));
  EXPECT_FALSE(rejoins_after({false, false, false}));
}

TEST(KnownIssue, AMemberThatHangsOnItsDataRejoins) {
  MemberMachine machine({.names = {"a", "b", "c"}});
  machine.find_disk(true);
  for (int start = 0; start < 10; ++start) {
    machine.begin_attempt();
    while (!machine.is_long_left_out()) machine.note_left_out();
    machine.note_exit(false);
  }
  const MemberStatus serving{.cleared = true, .served = true, .position = {2, 90}, .committed = {2, 90}};
  const MemberMachine::Findings found{.statuses = Statuses{machine.status({.position = {2, 20}}), serving, serving},
                                      .quorum = true,
                                      .leader = MemberMachine::Leader{serving, true},
                                      .obstacle = ""};
  const auto action = machine.decide({}, {.has_data = true, .is_sound = true, .log_end = {2, 20}}, found);
  EXPECT_TRUE(std::holds_alternative<MemberMachine::Rejoin>(action)) << "it stays out";
}

TEST(EtcdRefounding, FiveAreFoundedAgainThoughOnlyALearnerHasTheLastCommittedEntries) {
  const MemberStatus voter{.position = {2, 20}, .committed = {2, 20}};
  const MemberStatus learner{
      .joining = true, .position = {2, 22}, .committed = {2, 21}, .tail = {{{2, 21}}, {{2, 22}}}};
  const Statuses all{voter, voter, learner, MemberStatus{.blank = true}, MemberStatus{.blank = true}};
  EXPECT_EQ(last_entry_of_survivors(all), 20U);
  bool acts = false;
  for (std::size_t index = 0; index < 3; ++index) {
    const MemberMachine machine({.names = std::vector<std::string>(5), .own_index = index, .may_refound = true});
    const MemberStatus& own = all[index].value();
    const auto action = machine.decide({}, {true, true, own.joining, own.position}, {.statuses = all, .quorum = false});
    acts |= std::holds_alternative<MemberMachine::Refound>(action) ||
            std::holds_alternative<MemberMachine::TakeOver>(action);
  }
  EXPECT_TRUE(acts) << "it stays out";
}

}  // namespace
}  // namespace tickgrid::sim
