// Damage to the databases of etcd's members, as a coordinator and a supervisor see it.
#include <gmock/gmock.h>

#include "protocol/log/etcd_quorum.hpp"
#include "protocol/log/etcd_scrub.hpp"
#include "protocol/log/stored_log.hpp"
#include "protocol/timing/etcd.hpp"

namespace tickgrid::protocol {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using Outcome = TransactionResult::Outcome;

const std::string kBase = key_prefix("base", LogIndex{1}) + "0000";
const std::string kEntry = key_prefix("log", LogIndex{2}) + "0000";

/// Three members, which start with a base image and two entries after it.
struct EtcdDamageTest : testing::Test {
  EtcdDamageTest() {
    leader = take_over();
    append();
    append(leader->state().image());
    append();
  }

  static std::optional<std::string> head_of(const LogCopy& copy) {
    return copy.contains("head") ? std::optional(copy.at("head")) : std::nullopt;
  }

  TransactionResult evaluate(const Transaction& request) {
    if (request.member == silent) return {request.id, Outcome::unknown};
    for (LogCopy& copy : members) {
      if (head_of(copy) != request.expected_head) continue;
      for (const auto& [from, end] : request.delete_ranges) copy.erase(copy.lower_bound(from), copy.lower_bound(end));
      for (const auto& [key, value] : request.puts) copy[key] = value;
    }
    const LogCopy& copy = members.at(request.member);
    return {request.id,
            Outcome::applied,
            head_of(copy),
            request.read_all ? copy : LogCopy{},
            identities[request.member],
            answer_times[request.member]};
  }

  TransactionResult run(const Transaction& transaction) {
    quorum.submit(now += 1s, transaction);
    for (std::optional<TransactionResult> result;; result = quorum.advance(now = quorum.next_call())) {
      while (!effects.transactions.empty()) {
        for (const Transaction& request : std::exchange(effects.transactions, {})) {
          if (auto decided = quorum.handle(evaluate(request))) result = std::move(decided);
        }
      }
      if (result) return *result;
    }
  }

  std::optional<StoredLog> take_over() {
    const TransactionResult seen = run({.expected_head = kNoSuchHead, .read_all = true});
    if (seen.outcome == Outcome::unknown) return std::nullopt;
    Head head = head_in(seen.head).value();
    head.term = successor(head.term);
    if (run(claim(seen.head, head)).outcome == Outcome::unknown) return std::nullopt;
    return StoredLog(now, head, seen.contents);
  }

  StoredLog::Progress append(std::optional<RunImage> new_base = std::nullopt) {
    const std::string key = std::to_string(leader->state().schedule().inputs().size());
    leader->append({.schedule = {Input{0, key, "{}"}}}, std::move(new_base));
    auto progress = StoredLog::Progress::confirmed;
    while (progress == StoredLog::Progress::confirmed)
      progress = leader->handle(now, run(leader->next_transaction(0).value()));
    return progress;
  }

  void expect_a_new_leader_to_read_the_true_log() {
    const std::optional<StoredLog> next = take_over();
    ASSERT_TRUE(next);
    EXPECT_EQ(encode(next->state().image()), encode(leader->state().image()));
  }

  std::vector<std::optional<MemberSample>> samples() const {
    std::vector<std::optional<MemberSample>> all;
    for (const LogCopy& copy : members) all.emplace_back(MemberSample{head_of(copy), head_of(copy), copy});
    if (silent) all.at(*silent).reset();
    return all;
  }

  std::array<LogCopy, 3> members;
  std::array<u64, 3> identities{1, 2, 3};
  std::array<Duration, 3> answer_times{};
  std::optional<u32> silent;
  Effects effects;
  EtcdQuorum quorum{{"a", "b", "c"}, effects};
  Instant now;
  std::optional<StoredLog> leader;
};

struct SlowEtcdTest : EtcdDamageTest {
  void poll_for(int seconds, const std::array<Duration, 3>& times) {
    answer_times = times;
    for (int second = 0; second < seconds; ++second) run({.expected_head = ""});
  }
};

TEST_F(SlowEtcdTest, AMemberIsNamedOnceItHasBeenSlowerThanTheOthersForThreeSeconds) {
  poll_for(2, {2ms, 2ms, 100ms});
  EXPECT_THAT(quorum.slow_members(), IsEmpty());
  poll_for(1, {2ms, 2ms, 100ms});
  EXPECT_THAT(quorum.slow_members(), ElementsAre("c"));
  poll_for(3, {2ms, 2ms, 2ms});
  EXPECT_THAT(quorum.slow_members(), IsEmpty());
  poll_for(10, {100ms, 150ms, 200ms});
  EXPECT_THAT(quorum.slow_members(), IsEmpty());
}

TEST_F(SlowEtcdTest, ATransactionIsNotRepeatedBeforeItsAnswerIsDue) {
  const auto first_repeat_after = [&](Duration usual) {
    poll_for(1, {usual, usual, usual});
    quorum.submit(now, {.expected_head = ""});
    return quorum.next_call() - now;
  };
  EXPECT_EQ(first_repeat_after(2ms), kEtcdRetryInterval);
  EXPECT_EQ(first_repeat_after(200ms), 400ms);
  EXPECT_EQ(first_repeat_after(1500ms), 600ms);
}

TEST_F(EtcdDamageTest, EveryBitOfEveryKeyAndValueIsCovered) {
  const LogCopy sound = members[0];
  ASSERT_EQ(sound.size(), 4);
  EXPECT_EQ(find_damage(sound), "");
  for (const auto& [key, value] : sound) {
    LogCopy without = sound;
    without.erase(key);
    EXPECT_NE(find_damage(without), "") << key;
    for (std::size_t bit = 0; bit < 8 * (key.size() + value.size()); ++bit) {
      std::string both = key + value;
      both[bit / 8] = char(both[bit / 8] ^ 1 << bit % 8);
      LogCopy copy = without;
      copy[both.substr(0, key.size())] = both.substr(key.size());
      // The number of a value's only part says nothing, so the value is still read as it was written.
      const bool is_part_number = key != "head" && bit / 8 < key.size() && bit / 8 >= key.size() - 4;
      EXPECT_EQ(find_damage(copy).empty(), is_part_number) << key << ", bit " << bit;
    }
  }
}

TEST_F(EtcdDamageTest, ADamagedMemberIsReadAroundAndNamedUntilItIsReplaced) {
  members[0][kBase].back() ^= 1;
  expect_a_new_leader_to_read_the_true_log();
  run({.expected_head = ""});
  EXPECT_THAT(quorum.damaged_members(), ElementsAre("a"));
  EXPECT_THAT(quorum.describe_damage(), HasSubstr("base image"));

  members[0] = members[1];
  identities[0] = 4;
  run({.expected_head = ""});
  EXPECT_THAT(quorum.damaged_members(), IsEmpty());
}

TEST_F(EtcdDamageTest, AMemberThatStaysSilentIsNamedUntilItAnswers) {
  const auto ask_for = [&](int seconds) {
    for (; seconds > 0; --seconds) {
      now += 1s;
      run({.expected_head = ""});
    }
  };
  silent = 2;
  ask_for(3);
  EXPECT_THAT(quorum.missing_members(), IsEmpty());
  ask_for(4);
  EXPECT_THAT(quorum.missing_members(), ElementsAre("c"));
  silent.reset();
  ask_for(1);
  EXPECT_THAT(quorum.missing_members(), IsEmpty());
}

TEST_F(EtcdDamageTest, AMemberThatHasNeverAnsweredIsNotCalledUp) {
  EtcdQuorum fresh({"a", "b", "c"}, effects);
  silent = 2;
  fresh.submit(now, {.expected_head = kNoSuchHead, .read_all = true});
  for (const Transaction& request : std::exchange(effects.transactions, {})) fresh.handle(evaluate(request));
  EXPECT_THAT(fresh.missing_members(), ElementsAre("c"));
}

TEST_F(EtcdDamageTest, TheLogIsPiecedTogetherFromMembersThatAreAllDamaged) {
  members[0][kBase].back() ^= 1;
  members[1][kBase].clear();
  members[2].erase(kEntry);
  expect_a_new_leader_to_read_the_true_log();
  EXPECT_THAT(quorum.damaged_members(), ElementsAre("a", "b", "c"));
  EXPECT_TRUE(readable_log(samples()));
  EXPECT_EQ(choose_donor(samples(), 0), std::nullopt);
}

TEST_F(EtcdDamageTest, NobodyLeadsWhileAValueHasNoSoundCopy) {
  const std::string sound = members[0].at(kEntry);
  for (LogCopy& copy : members) copy[kEntry].back() ^= 1;
  EXPECT_FALSE(take_over());
  EXPECT_THAT(quorum.obstacle(), HasSubstr("etcd at c has no sound copy of entry 2"));
  EXPECT_FALSE(readable_log(samples()));

  members[2][kEntry] = sound;
  expect_a_new_leader_to_read_the_true_log();
  EXPECT_EQ(quorum.obstacle(), "");
}

TEST_F(EtcdDamageTest, AMemberWithADamagedHeadDeposesNobody) {
  members[0]["head"][3] ^= 1;
  EXPECT_EQ(append(), StoredLog::Progress::committed);
  EXPECT_THAT(quorum.damaged_members(), ElementsAre("a"));
  expect_a_new_leader_to_read_the_true_log();
}

TEST_F(EtcdDamageTest, HeadsThatAreDamagedAlikeMakeNoMajority) {
  members[0]["head"][3] ^= 1;
  members[1]["head"][3] ^= 1;
  EXPECT_EQ(append(), StoredLog::Progress::none);
  EXPECT_THAT(quorum.obstacle(), HasSubstr("checksum"));
  EXPECT_EQ(choose_donor(samples(), 0), 2);
}

TEST_F(EtcdDamageTest, ADeposedLeaderCannotCommitOnAMemberThatHasItsHeadAgain) {
  const std::string old_head = members[0].at("head");
  ASSERT_TRUE(take_over());
  members[0]["head"] = old_head;
  EXPECT_EQ(append(), StoredLog::Progress::deposed);
  ASSERT_NE(members[0].at("head"), old_head);
  EXPECT_EQ(find_damage(members[0]), "");
  EXPECT_THAT(quorum.damaged_members(), ElementsAre("a"));
  EXPECT_EQ(readable_log(samples()).value().first.position.index, LogIndex{3});
}

TEST_F(EtcdDamageTest, OneMemberAloneIsNotBelievedAgainstAnother) {
  const LogCopy old = members[0];
  append();
  members[0] = old;
  silent = 2;
  EXPECT_EQ(run({.expected_head = ""}).outcome, Outcome::unknown);
}

TEST_F(EtcdDamageTest, ALeaderThatWritesDuringAScrubMakesNoMemberLookDamaged) {
  auto all = samples();
  for (const auto head : {&MemberSample::first_head, &MemberSample::second_head}) {
    for (std::size_t member = 0; member < 3; ++member) {
      append();
      (*all[member]).*head = head_of(members[member]);
    }
  }
  for (std::size_t member = 0; member < 3; ++member) EXPECT_EQ(find_damage(all, member), "");
}

TEST_F(EtcdDamageTest, DamagedMembersRejoinOneAtATimeFromASoundOneAndOnlyIfTheQuorumCanSpareThem) {
  members[0].erase(kEntry);
  members[1].erase(kBase);
  EXPECT_EQ(choose_donor(samples(), 0), 2);
  EXPECT_EQ(choose_donor(samples(), 1), std::nullopt);
  members[0] = members[2];
  silent = 0;
  EXPECT_EQ(choose_donor(samples(), 1), std::nullopt);
  silent.reset();
  EXPECT_EQ(choose_donor(samples(), 1), 0);
}

TEST_F(EtcdDamageTest, AnOutvotedMemberWithTheLongestLogKeepsItsData) {
  const LogCopy old = members[0];
  append();
  members[0] = members[1] = old;
  EXPECT_EQ(find_damage(samples(), 2), kDivergedHead);
  EXPECT_EQ(choose_donor(samples(), 2), std::nullopt);
}

}  // namespace
}  // namespace tickgrid::protocol
