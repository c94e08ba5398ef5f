#include "etcd/member_status.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <utility>
#include <vector>

namespace tickgrid::etcd {
namespace {

using Members = std::vector<std::optional<MemberStatus>>;

MemberStatus waiting(u64 index) { return {.position = {.term = 2, .index = index}}; }
MemberStatus running(u64 index) { return {.cleared = true, .position = {.term = 2, .index = index}}; }

/// Each takes its turn, and sees what those before it did.
void start_in_turn(Members& all, std::span<const std::size_t> order) {
  for (const std::size_t seat : order) {
    if (const auto tail = tail_to_take_over(all, seat); !tail.empty()) all[seat]->position = tail.back().position;
    all[seat]->cleared |= may_start(all, seat);
  }
}

void end_turn(MemberStatus& member) {
  member.cleared = false;
  ++member.failed_turns;
  member.tail.clear();
  for (u64 index = member.committed.index + 1; index <= member.position.index; ++index)
    member.tail.push_back({{2, index}, "1 2\n"});
}

TEST(EtcdMemberStatus, TwoOfThreeCannotTellThatNeitherIsOld) {
  EXPECT_FALSE(may_start(Members{waiting(46), std::nullopt, running(46)}, 0));
}

TEST(EtcdMemberStatus, ALogOfAnotherRunCountsAsEmptyHoweverLongItIs) {
  const auto of_run = [](u64 run, u64 index) {
    return parse_member_status(to_text({.position = {2, index}, .committed = {2, index}, .run = run}));
  };
  Members all{of_run(1, 40), of_run(1, 46), of_run(2, 9000)};
  disregard_foreign_logs(all);
  EXPECT_TRUE(may_start(all, 0) && may_start(all, 1));
  EXPECT_FALSE(may_be_foreign(all, 0));
  EXPECT_TRUE(may_be_foreign(all, 2));

  const Members undecided{of_run(0, 40), of_run(1, 46), of_run(2, 9000)};
  EXPECT_TRUE(may_be_foreign(undecided, 1) && may_be_foreign(undecided, 2));
  EXPECT_FALSE(may_be_foreign(Members{of_run(0, 40), of_run(1, 46), std::nullopt}, 1));
}

TEST(EtcdMemberStatus, AMemberThatLacksWhatItWasHeardToCommitHasBeenRestored) {
  const MemberStatus observer = parse_member_status(to_text({.heard = {{2, 50}, {}, {}}})).value();
  EXPECT_TRUE(shows_restored(observer, MemberStatus{.cleared = true, .position = {2, 49}}, 0));
  EXPECT_FALSE(shows_restored(observer, MemberStatus{.cleared = true, .position = {2, 50}}, 0));
  EXPECT_FALSE(shows_restored(observer, MemberStatus{.cleared = true, .position = {2, 49}}, 1));
  // These do not take their disks for current, or were never heard.
  EXPECT_FALSE(shows_restored(observer, MemberStatus{.position = {2, 49}}, 0));
  EXPECT_FALSE(shows_restored(observer, MemberStatus{.cleared = true, .joining = true, .position = {2, 49}}, 0));
  EXPECT_FALSE(shows_restored(observer, MemberStatus{.cleared = true, .position = {2, 49}, .is_excused = true}, 0));
  EXPECT_FALSE(shows_restored(observer, MemberStatus{.cleared = true, .position = {2, 49}, .run = 7}, 0));
}

TEST(EtcdMemberStatus, FourOfFiveCannotTellThatTwoAreNotOld) {
  EXPECT_FALSE(may_start(Members{waiting(46), waiting(46), std::nullopt, waiting(46), waiting(46)}, 0));
  EXPECT_TRUE(may_start(Members(5, waiting(46)), 0));
}

TEST(EtcdMemberStatus, AQuorumStartsAndAnyQuorumHasTheLongestLog) {
  for (u32 lengths = 0; lengths < 27; ++lengths) {
    for (std::size_t survivor = 0; survivor <= 3; ++survivor) {
      std::vector<std::size_t> order{0, 1, 2};
      do {
        Members all{waiting(1 + lengths % 3), waiting(1 + lengths / 3 % 3), waiting(1 + lengths / 9)};
        if (survivor < all.size()) all[survivor]->cleared = true;
        const RaftPosition longest = std::max({all[0]->position, all[1]->position, all[2]->position});
        start_in_turn(all, order);
        EXPECT_GE(std::ranges::count_if(all, [](const auto& one) { return one->cleared; }), 2);
        EXPECT_LE(std::ranges::count_if(all, [&](const auto& one) { return one->cleared && one->position < longest; }),
                  1);
      } while (std::ranges::next_permutation(order).found);
    }
  }
}

TEST(EtcdMemberStatus, ALearnerKeepsNoVoterWaiting) {
  for (const u64 index : {5, 15, 25}) {
    Members all{waiting(10), waiting(20), running(index)};
    all[2]->joining = true;
    EXPECT_TRUE(may_start(all, 0) && may_start(all, 1));
  }
}

TEST(EtcdMemberStatus, OfTwoThatWereAboutToRejoinEitherMayStillHaveItsVote) {
  Members all{waiting(30), waiting(10), running(20)};
  all[1]->joining = all[2]->joining = true;
  EXPECT_TRUE(may_start(all, 1));
}

TEST(EtcdMemberStatus, AMemberThatCannotStartKeepsNoSoundOneWaiting) {
  for (const u64 index : {5, 15, 25}) {
    Members all{waiting(10), waiting(20), running(index)};
    // While it may be running it can vote, so it must end its turn first.
    EXPECT_TRUE(is_awaited(all, 2));
    end_turn(*all[2]);
    start_in_turn(all, std::array<std::size_t, 3>{0, 1, 2});
    EXPECT_TRUE(all[0]->cleared && all[1]->cleared);
    EXPECT_FALSE(may_start(all, 2));
  }
}

TEST(EtcdMemberStatus, FailingMembersStillCountIfThereIsNoQuorumWithoutThem) {
  Members all{running(30), running(10), waiting(20)};
  all[0]->failed_turns = all[1]->failed_turns = 1;
  EXPECT_TRUE(may_start(all, 0));
  EXPECT_FALSE(may_start(all, 2));
}

TEST(EtcdMemberStatus, TheTurnsComeRoundToAQuorumWithoutAMemberThatHangs) {
  for (u32 lengths = 0; lengths < 27; ++lengths) {
    for (std::size_t hanging = 0; hanging < 3; ++hanging) {
      Members all{waiting(1 + lengths % 3), waiting(1 + lengths / 3 % 3), waiting(1 + lengths / 9)};
      const auto serve = [&] { return all[(hanging + 1) % 3]->cleared && all[(hanging + 2) % 3]->cleared; };
      for (int round = 0; start_in_turn(all, std::array<std::size_t, 3>{0, 1, 2}), !serve(); ++round) {
        ASSERT_LT(round, 3) << lengths << ", " << hanging;
        ASSERT_TRUE(is_majority_cleared(all) && is_awaited(all, hanging));
        for (auto& member : all) {
          if (member->cleared) end_turn(*member);
        }
      }
      EXPECT_LE(all[hanging]->position, std::max(all[(hanging + 1) % 3]->position, all[(hanging + 2) % 3]->position));
    }
  }
}

TEST(EtcdMemberStatus, AMemberThatMayBeRunningIsNeverLeftOut) {
  Members all{waiting(10), waiting(20), running(5)};
  all[2]->failed_turns = 1;
  EXPECT_FALSE(may_start(all, 0));
}

TEST(EtcdMemberStatus, NoQuorumFormsWithoutAnEntryThatIsKnownToBeCommitted) {
  Members all{waiting(10), waiting(10), waiting(30)};
  all[2]->failed_turns = 1;
  all[2]->committed = {.term = 2, .index = 29};
  EXPECT_FALSE(may_start(all, 0) && may_start(all, 1));
  EXPECT_TRUE(may_start(all, 2));

  all[2]->position = {};  // its log is damaged
  EXPECT_FALSE(may_start(all, 0) || may_start(all, 1));
}

TEST(EtcdMemberStatus, NoQuorumFormsWithoutTheLastEntriesOfAMemberThatCannotStart) {
  MemberStatus failing{.position = {2, 12}, .committed = {2, 10}};
  end_turn(failing);
  const std::string text = to_text(failing);
  for (std::size_t size = text.find('\n') + 1; size <= text.size(); ++size) {
    const Members all{waiting(9), waiting(10), parse_member_status(text.substr(0, size))};
    const bool is_whole = size == text.size();
    EXPECT_FALSE(may_start(all, 0) && may_start(all, 1));
    EXPECT_EQ(may_start(all, 2), !is_whole);
    EXPECT_TRUE(tail_to_take_over(all, 0).empty());
    EXPECT_EQ(tail_to_take_over(all, 1).size(), is_whole ? 2U : 0U);
  }
  EXPECT_EQ(parse_member_status(text)->tail.back().data, failing.tail.back().data);
  EXPECT_TRUE(is_left_out(Members{waiting(9), waiting(12), failing}, 2));
}

TEST(EtcdMemberStatus, WhatAnEarlierBuildSaysIsNotMisread) {
  EXPECT_FALSE(parse_member_status("0 1 1 0 0 0 0 2 12 2 10 77 2 4 88\n"));
}

TEST(EtcdMemberStatus, NoEntriesAreAddedToALogThatHasForked) {
  MemberStatus failing{.position = {2, 12}, .committed = {2, 10}, .term_starts = {{2, 4, 77}}};
  end_turn(failing);
  const MemberStatus forked{.position = {2, 10}, .term_starts = {{2, 4, 88}}};
  EXPECT_TRUE(tail_to_take_over(Members{forked, forked, failing}, 0).empty());
}

TEST(EtcdMemberStatus, ALeaderHasLostAnEntryHoweverFarItsLogHasGrownSince) {
  const MemberStatus leader =
      parse_member_status(to_text({.position = {4, 900}, .term_starts = {{2, 5, 77}, {4, 21, 88}}})).value();
  EXPECT_FALSE(has_lost(leader, {}));
  EXPECT_FALSE(has_lost(leader, {.committed = {2, 20}, .term_starts = {{2, 5, 77}}}));
  EXPECT_FALSE(has_lost(leader, {.committed = {4, 800}, .term_starts = {{4, 700}}}));
  EXPECT_TRUE(has_lost(leader, {.committed = {2, 21}}));
  EXPECT_TRUE(has_lost(leader, {.committed = {3, 15}}));
  EXPECT_TRUE(has_lost(leader, {.committed = {4, 901}}));
  EXPECT_TRUE(has_lost(leader, {.committed = {4, 50}, .term_starts = {{4, 21, 99}}}));
}

TEST(EtcdMemberStatus, OnlyTheLongestLogOfAMinorityFoundsTheClusterAgain) {
  const MemberStatus empty{.blank = true};
  const Members two_of_five{waiting(10), empty, waiting(20), empty, empty};
  for (std::size_t seat = 0; seat < 5; ++seat) EXPECT_EQ(is_best_survivor(two_of_five, seat), seat == 2);
  EXPECT_FALSE(is_best_survivor(Members{waiting(20), empty, std::nullopt}, 0));
  EXPECT_FALSE(is_best_survivor(Members{waiting(20), empty, waiting(10)}, 0));
}

TEST(EtcdMemberStatus, AHalfJoinedLearnerIsNoSurvivorUnlessItHasMore) {
  Members all{waiting(20), MemberStatus{.joining = true, .position = {2, 20}}, MemberStatus{.blank = true}};
  EXPECT_TRUE(is_best_survivor(all, 0));
  all[1]->position.index = 21;
  EXPECT_FALSE(is_best_survivor(all, 0));
}

TEST(EtcdMemberStatus, OnlyTheBestSurvivorTakesOverTheLastEntriesOfALearner) {
  const MemberStatus learner{
      .joining = true, .position = {2, 21}, .committed = {2, 19}, .tail = {{{2, 20}}, {{2, 21}}}};
  const MemberStatus lost{.blank = true};
  const Members all{waiting(20), waiting(19), learner, lost, lost};
  EXPECT_EQ(tail_for_survivor(all, 0).size(), 2);
  EXPECT_TRUE(tail_for_survivor(all, 1).empty());
  EXPECT_TRUE(tail_for_survivor(all, 2).empty());
  EXPECT_TRUE(tail_for_survivor(Members{waiting(18), learner, lost}, 0).empty());
  EXPECT_TRUE(tail_for_survivor(Members{waiting(20), learner, waiting(19)}, 0).empty());
  EXPECT_TRUE(tail_for_survivor(Members{waiting(20), learner, std::nullopt}, 0).empty());
}

MemberStatus on_branch(u32 mark, u64 index) {
  return {.position = {3, index}, .committed = {3, index}, .term_starts = {{2, 4}, {3, 10, mark}}};
}

TEST(EtcdMemberStatus, ALogIsReplacedOnlyIfAMajorityIsSeenToHoldIt) {
  const MemberStatus own = on_branch(1, 50);
  EXPECT_TRUE(is_held_by_majority(Members{own, on_branch(1, 900), std::nullopt}, 0));
  EXPECT_TRUE(is_held_by_majority(Members{own, on_branch(1, 900), on_branch(2, 800)}, 0));
  EXPECT_FALSE(is_held_by_majority(Members{own, on_branch(2, 900), on_branch(2, 800)}, 0));
  // The sender's supervisor is silent, and the third member has stopped for the fork, is behind, or has no data.
  for (const MemberStatus& third : {on_branch(2, 800), on_branch(1, 20), MemberStatus{}})
    EXPECT_FALSE(is_held_by_majority(Members{own, std::nullopt, third}, 0));
}

TEST(EtcdMemberStatus, ALogThatHasForkedFromAnotherNeedsAMajorityOnItsSide) {
  EXPECT_FALSE(is_forked(Members{on_branch(1, 50), on_branch(1, 20), std::nullopt}, 0));
  Members all{on_branch(1, 50), on_branch(2, 900), on_branch(2, 800)};
  for (std::size_t seat = 0; seat < 3; ++seat) EXPECT_EQ(is_forked(all, seat), seat == 0);
  EXPECT_FALSE(is_any_fork_cleared(all));
  all[0]->cleared = true;
  EXPECT_TRUE(is_any_fork_cleared(all));
  all[2].reset();
  EXPECT_FALSE(is_forked(all, 0));
  EXPECT_TRUE(is_forked(all, 1));
  all[1]->cleared = true;
  EXPECT_TRUE(is_forked(all, 0) && is_forked(all, 1));
}

TEST(EtcdMemberStatus, AFounderThatHasNeverServedIsNoSurvivor) {
  Members all{waiting(3), MemberStatus{.blank = true}, MemberStatus{.blank = true}};
  all[0]->blank = true;
  EXPECT_FALSE(is_best_survivor(all, 0));
}

TEST(EtcdMemberStatus, TheLossOfTwoMachinesLeavesNoWitnessOnlyAmongThreeStores) {
  const std::optional<MemberStatus> lost = parse_member_status(to_text({.blank = true, .has_empty_store = true}));
  EXPECT_TRUE(are_most_stores_empty(Members{waiting(20), lost, lost}, 3));
  EXPECT_FALSE(are_most_stores_empty(Members{waiting(20), lost, lost}, 4));
  EXPECT_FALSE(are_most_stores_empty(Members{waiting(20), lost, MemberStatus{.blank = true}}, 3));
}

TEST(EtcdMemberStatus, HalfAnAnswerIsNone) {
  const std::string text = to_text(running(123));
  EXPECT_EQ(parse_member_status(text)->position.index, 123U);
  for (std::size_t size = 0; size < text.size(); ++size) EXPECT_FALSE(parse_member_status(text.substr(0, size)));
}

}  // namespace
}  // namespace tickgrid::etcd
