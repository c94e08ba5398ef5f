#include "protocol/log/log.hpp"

#include <gtest/gtest.h>

#include "base/hash.hpp"
#include "protocol/codec.hpp"
#include "protocol/log/stored_log.hpp"
#include "protocol/roles.hpp"

namespace tickgrid::protocol {
namespace {

constexpr ShardId kA{1};
constexpr ShardId kB{2};

Restart restart(u64 generation, u64 epoch, Tick first_tick) {
  return {Generation{generation},
          Epoch{epoch},
          first_tick,
          partition::Table{{{0, kA}}},
          {{.id = WorkerId{1}, .shard = kA}, {.id = WorkerId{2}, .shard = kB}}};
}

Cutover cutover(u64 epoch, Tick first_tick) { return {Epoch{epoch}, first_tick, {{{10, 20}, kA, kB}}}; }

TEST(Schedule, NothingChangesASealedTick) {
  Schedule schedule;
  schedule.apply(restart(1, 1, 0));
  schedule.apply(Seal{5, kNoTick});
  EXPECT_THROW(schedule.apply(cutover(2, 5)), Violation);
  EXPECT_THROW(schedule.apply(Input{5}), Violation);
  EXPECT_THROW(schedule.apply(Seal{4, kNoTick}), Violation);
  EXPECT_THROW(schedule.layout_at(6), Violation);
}

/// Earlier builds have written such entries.
TEST(Schedule, AnHeirTakesItsPlaceInEveryLayoutButNotBeforeTheRecordedTick) {
  Schedule schedule;
  schedule.apply(restart(1, 1, 0));
  schedule.apply(cutover(2, 4));
  schedule.apply(CheckpointOrder{.tick = 8});
  schedule.apply(Seal{9, 3});
  EXPECT_THROW(schedule.apply(Rebuild{WorkerId{1}, {.id = WorkerId{7}, .shard = kA, .rebuilt_at = 2}}), Violation);
  schedule.apply(Rebuild{WorkerId{1}, {.id = WorkerId{7}, .shard = kA, .rebuilt_at = 3}});
  const Schedule copy(schedule.image());
  for (const Tick tick : {3, 9}) EXPECT_EQ(copy.layout_at(tick).replicas_of(kA).members.front()->id, WorkerId{7});
  EXPECT_FALSE(copy.checkpoint());
}

TEST(Schedule, ARebuildGivesTheHorizonAnotherTableOnceEveryEarlierTickIsRecorded) {
  Schedule schedule;
  schedule.apply(restart(1, 1, 0));
  schedule.apply(cutover(2, 9));
  schedule.apply(CheckpointOrder{.tick = 8});
  schedule.apply(Seal{9, 7});
  const Cutover rebuilt{
      .epoch = Epoch{3}, .first_tick = 9, .moves = {{{10, 20}, kB, kA}}, .leaving = {kB}, .lost = {WorkerId{2}}};
  EXPECT_THROW(schedule.apply(rebuilt), Violation);
  schedule.apply(Seal{9, 8});
  schedule.apply(rebuilt);
  const Schedule copy(schedule.image());
  EXPECT_EQ(copy.layout_at(8).epoch, Epoch{1});
  EXPECT_EQ(copy.layout_at(9).epoch, Epoch{3});
  EXPECT_EQ(copy.layout_at(9).table.owner_of(10), kA);
  EXPECT_EQ(copy.replicas_with(WorkerId{2}), nullptr);
  EXPECT_FALSE(copy.checkpoint());
  EXPECT_EQ(encode(Entry{.schedule = {rebuilt}}).front(), 14);
  EXPECT_EQ(encode(Entry{.schedule = {cutover(2, 9)}}).front(), kPlainStorageVersion);
}

TEST(Schedule, KeepsATableUntilATickOfTheNextIsRecorded) {
  Schedule schedule;
  schedule.apply(restart(1, 1, 0));
  schedule.apply(cutover(2, 4));
  schedule.apply(Seal{9, 3});
  EXPECT_EQ(Schedule(schedule.image()).layout_at(3).table.owner_of(15), kA);
  EXPECT_EQ(Schedule(schedule.image()).layout_at(4).table.owner_of(15), kB);
  schedule.apply(Seal{9, 4});
  EXPECT_EQ(schedule.layouts().size(), 1);
}

TEST(RunState, ARollbackRemembersWhatMayHaveBeenPublished) {
  RunState state;
  const auto append = [&](Entry entry) {
    entry.index = successor(state.position().index);
    entry.previous_hash = state.position().hash;
    state.apply(entry);
  };
  const grid::TickSummary summary{.digest = 7};
  append({.schedule = {restart(1, 1, 0), Input{3}, Seal{6, kNoTick}}});
  append({.metadata = {Records{{{.tick = 0, .summary = summary}}}}, .schedule = {restart(2, 2, 0)}});
  EXPECT_EQ(state.metadata().replay_through, 5);
  EXPECT_EQ(state.original(0), fingerprint(summary));
  EXPECT_EQ(state.schedule().inputs().at(0).tick, 3);
  EXPECT_THROW(state.apply({.index = successor(state.position().index)}), Violation);
}

/// etcd, and one leader's writes to it.
struct StoredLogTest : testing::Test {
  TransactionResult run(const Transaction& transaction) {
    const bool applies =
        (etcd.contains("head") ? std::optional(etcd["head"]) : std::nullopt) == transaction.expected_head;
    if (applies) {
      for (const auto& [from, end] : transaction.delete_ranges)
        etcd.erase(etcd.lower_bound(from), etcd.lower_bound(end));
      for (const auto& [key, value] : transaction.puts) etcd[key] = value;
    }
    return {transaction.id, applies ? TransactionResult::Outcome::applied : TransactionResult::Outcome::refused,
            etcd["head"], etcd};
  }

  StoredLog take_over() {
    const auto seen = etcd.contains("head") ? std::optional(etcd["head"]) : std::nullopt;
    Head head = seen ? decode_head(*seen).value() : Head{};
    head.term = successor(head.term);
    return {now, head, run(claim(seen, head)).contents};
  }

  Transaction next_of(StoredLog& log) const { return log.next_transaction(0).value(); }

  static Entry input_of(std::size_t bytes) { return {.schedule = {Input{0, "key", std::string(bytes, 'x')}}}; }

  std::map<std::string, std::string> etcd;
  Instant now;
};

TEST_F(StoredLogTest, AWriteWhoseAnswerWasLostIsFoundToHaveApplied) {
  StoredLog log = take_over();
  log.append(input_of(1), std::nullopt);
  const Transaction first = next_of(log);
  run(first);
  EXPECT_EQ(log.handle(now, {.id = first.id}), StoredLog::Progress::none);
  EXPECT_EQ(log.handle(now, run(next_of(log))), StoredLog::Progress::committed);
}

TEST_F(StoredLogTest, HalfALargeEntryIsNoEntryAndItsWriterIsFenced) {
  StoredLog old = take_over();
  old.append(input_of(3 * MiB), std::nullopt);
  for (int part = 0; part < 3; ++part) EXPECT_EQ(old.handle(now, run(next_of(old))), StoredLog::Progress::confirmed);

  StoredLog next = take_over();
  EXPECT_EQ(old.handle(now, run(next_of(old))), StoredLog::Progress::deposed);
  next.append(input_of(MiB), std::nullopt);
  while (next.writing()) next.handle(now, run(next_of(next)));
  EXPECT_EQ(take_over().state().schedule().inputs().at(0).json.size(), MiB);
}

TEST(Codec, AnEntryOfVersion9KeepsItsHashWhereverItIsSent) {
  // The version, and then: index 1, term 1, no hash before it, no changes of either kind, author 7.
  const std::string stored("\x09\x96\x01\x01\x00\x90\x90\x07", 8);
  const auto entry = decode<Entry>(stored);
  EXPECT_EQ(entry.author, Author{7});
  for (const Entry& copy : {entry, decode<Entry>(encode(entry))}) {
    RunState state;
    state.apply(copy);
    EXPECT_EQ(state.position().hash, hash_text(stored));
  }
  EXPECT_THROW(decode<Entry>(char(kStorageVersion) + stored.substr(1)), Violation);
  EXPECT_THROW(decode<Entry>(char(kOldestStorageVersion - 1) + stored.substr(1)), Violation);
}

TEST(Codec, AValueIsWrittenInTheLowestVersionThatHoldsIt) {
  // The version, and then: no origin, no planned inputs, no checkpoint.
  EXPECT_EQ(encode(Beginning{}), "\x0a\x92\x92\x90\x90\x90");
  const std::string paused = encode(Beginning{.is_paused = true});
  EXPECT_EQ(paused.front(), 11);
  EXPECT_TRUE(decode<Beginning>(paused).is_paused);
  EXPECT_FALSE(decode<Beginning>(encode(Beginning{})).is_paused);
  EXPECT_EQ(paused, "\x0b\x93\x92\x90\x90\x90\xc3");
  EXPECT_EQ(encode(Beginning{.past = {.kept = {Manifest{}}}}).front(), 15);
  EXPECT_EQ(encode(Input{}).front(), 10);
  const std::string condensed = encode(Input{.body_hash = 5});
  EXPECT_EQ(condensed.front(), 12);
  EXPECT_EQ(decode<Input>(condensed).body_hash, 5);
}

/// Or `forget` would go on retiring that store, and never be answered.
TEST(WitnessChange, NamesNoStoreOnceItIsNoLongerPending) {
  RunImage image;
  image.metadata.witness_change = {.quorum = 1, .left = {{.id = StoreId{3}}, {.id = StoreId{4}}}};
  RunState log(std::move(image));
  log.apply({LogIndex{1}, {}, log.position().hash, {Retirement{StoreId{3}, true}, Retirement{StoreId{4}, true}}});
  EXPECT_FALSE(log.metadata().witness_change.is_pending());
  EXPECT_TRUE(log.metadata().witness_change.left.empty());
}

TEST(Codec, RefusesAnotherVersionAndEveryTruncation) {
  std::string bytes = encode(Entry{.schedule = {restart(1, 1, 0), cutover(2, 4)}});
  EXPECT_EQ(encode(decode<Entry>(bytes)), bytes);
  for (std::size_t size = 0; size < bytes.size(); ++size) EXPECT_THROW(decode<Entry>(bytes.substr(0, size)), Violation);
  bytes[0] = kStorageVersion + 1;
  EXPECT_THROW(decode<Entry>(bytes), Violation);
}

}  // namespace
}  // namespace tickgrid::protocol
