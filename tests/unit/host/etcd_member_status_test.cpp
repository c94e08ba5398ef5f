#include "etcd/member_status.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

namespace tickgrid::etcd {
namespace {

using Members = std::vector<std::optional<MemberStatus>>;

MemberStatus waiting(u64 index) { return {.position = {.term = 2, .index = index}}; }
MemberStatus running(u64 index) { return {.cleared = true, .position = {.term = 2, .index = index}}; }

/// Each takes its turn, and sees what those before it did.
void start_in_turn(Members& all, std::span<const std::size_t> order) {
  for (const std::size_t index : order) all[index]->cleared |= may_start(all, index);
}

TEST(EtcdMemberStatus, TwoOfThreeCannotTellThatNeitherIsOld) {
  EXPECT_FALSE(may_start(Members{waiting(46), std::nullopt, running(46)}, 0));
  EXPECT_TRUE(may_start(Members{waiting(46), waiting(46), std::nullopt, waiting(46), waiting(46)}, 0));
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
    all[2]->failing = true;
    EXPECT_TRUE(may_start(all, 0) && may_start(all, 1));
    EXPECT_FALSE(may_start(all, 2));
  }
}

TEST(EtcdMemberStatus, FailingMembersStillCountIfThereIsNoQuorumWithoutThem) {
  Members all{running(30), running(10), waiting(20)};
  all[0]->failing = all[1]->failing = true;
  EXPECT_TRUE(may_start(all, 0));
  EXPECT_FALSE(may_start(all, 2));
}

TEST(EtcdMemberStatus, HalfAnAnswerIsNone) {
  const std::string text = to_text(running(123));
  EXPECT_EQ(parse_member_status(text)->position.index, 123U);
  for (std::size_t size = 0; size < text.size(); ++size) EXPECT_FALSE(parse_member_status(text.substr(0, size)));
}

}  // namespace
}  // namespace tickgrid::etcd
