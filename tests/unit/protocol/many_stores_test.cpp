// How a leader uses its stores when they are in zones, beside pairs of replicas, and behind aggregators.
#include <gmock/gmock.h>

#include "protocol/coordinator/durability/chunk_placement.hpp"
#include "protocol/coordinator/durability/copysets.hpp"

namespace tickgrid::protocol {
namespace {

constexpr u32 kMachines = 6;

/// Machine n is in zone n % 3. The one shard has its replicas on machines 0 and 2.
struct ManyStores : testing::Test {
  ManyStores() {
    Entry entry;
    Restart restart{.generation = Generation{1}, .epoch = Epoch{1}};
    restart.table.rows.push_back({0, ShardId{0}});
    restart.roster = {{.id = WorkerId{0}, .machine = "0"}, {.id = WorkerId{2}, .machine = "2", .side = 1}};
    entry.schedule.emplace_back(restart);
    for (u32 id = 0; id < kMachines; ++id) {
      const StoreLocation store{StoreId{id}, std::to_string(id), std::to_string(id), true, std::to_string(id % 3)};
      entry.metadata.emplace_back(store);
      stores.push_back({.location = store, .assignment = LogIndex{1}, .is_current = true});
    }
    commit(entry);
    for (StoreHeartbeat& store : stores) {
      store.witnessed = context.state().position();
      store.provenance = context.log.provenance();
      store.keeps_catalogue = true;
    }
    hear_stores();
  }

  const Entry& commit(Entry entry) {
    context.log.append(std::move(entry), std::nullopt);
    const Transaction write = context.log.next_transaction(0).value();
    context.log.handle(now, {write.id, TransactionResult::Outcome::applied, write.puts.back().second});
    return context.log.links().back().entry;
  }

  void hear_stores() {
    detector.pass_time(now);
    for (const StoreHeartbeat& store : stores) detector.hear(store);
  }

  void answer_roll_call(LogLossGuard& guard) {
    const u64 number = take<RollCall>().back().number;
    for (StoreHeartbeat answer : stores) {
      answer.roll_call = number;
      guard.hear(now, answer);
    }
    ASSERT_TRUE(guard.trusts_log());
    effects.sends.clear();
  }

  template <class Kind>
  std::vector<Kind> take() {
    std::vector<Kind> found;
    for (const Send& send : std::exchange(effects.sends, {})) {
      if (const auto* message = std::get_if<Kind>(&send.message)) found.push_back(*message);
    }
    return found;
  }

  Instant now{1h};
  CoordinatorOptions options{.most_direct_senders = 2};
  grid::Scenario scenario;
  Effects effects;
  FailureDetector detector;
  EtcdQuorum etcd{{"etcd"}, effects};
  Downlink downlink{options, detector, effects};
  LeaderContext context{options, scenario, detector, etcd, downlink, effects, StoredLog(now, {}, {})};
  std::vector<StoreHeartbeat> stores;
};

TEST_F(ManyStores, ANewProcessIsCalledEvenIfItHasWitnessedEverything) {
  LogLossGuard guard(context, now);
  answer_roll_call(guard);
  stores[0].assignment = {};
  guard.hear(now, stores[0]);
  EXPECT_EQ(take<Witness>().size(), 1);
}

TEST_F(ManyStores, OnlyAnEntryOnWhichNothingReliesWaitsForItsWitnesses) {
  LogLossGuard guard(context, now);
  answer_roll_call(guard);
  guard.committed(commit({}));
  guard.hear(now, stores[0]);
  EXPECT_EQ(take<Witness>().size(), 0);
  guard.hear(now + kSealLimitHeadroom + 1ms, stores[1]);
  EXPECT_EQ(take<Witness>().size(), 1);
  guard.committed(commit({.metadata = {Retirement{StoreId{5}}}}));
  guard.hear(now, stores[0]);
  EXPECT_EQ(take<Witness>().size(), 1);
}

TEST_F(ManyStores, AStoreThatIsBehindKeepsEvidenceAgainstTheLog) {
  LogLossGuard guard(context, now);
  answer_roll_call(guard);
  guard.committed(commit({}));
  ++stores[0].witnessed.hash;
  guard.hear(now + 2 * kSealLimitHeadroom, stores[0]);
  EXPECT_EQ(take<Witness>().size(), 0);
}

TEST_F(ManyStores, ABurstOfNewStoresWithdrawsTrustAtOnceAndSharesOneRollCall) {
  LogLossGuard guard(context, now);
  answer_roll_call(guard);
  for (int joined = 0; joined < 50; ++joined) guard.call_roll(now += 1ms);
  EXPECT_FALSE(guard.trusts_log());
  EXPECT_EQ(take<RollCall>().size(), 0);
  guard.hear(now += 50ms, stores[0]);
  EXPECT_GE(take<RollCall>().size(), kMachines);
}

TEST_F(ManyStores, NoCopysetHasAStoreThatIsLeaving) {
  stores[4].leaving = true;
  // It counts as leaving only once it is clear that the other stores are not all being stopped with it.
  for (const Instant asked_at = now; now < asked_at + 3s; now += kHeartbeatInterval) hear_stores();
  const std::vector<Copyset> copysets = choose_copysets(context, 0);
  ASSERT_EQ(copysets.size(), 2);
  for (const Copyset& copyset : copysets) EXPECT_EQ(std::ranges::count(copyset, stores[4].location), 0);
}

TEST_F(ManyStores, EveryCopysetSpansTwoZonesThoughOneZoneHasMostStores) {
  Entry entry;
  for (StoreHeartbeat& store : stores) {
    store.location.zone = store.location.id == StoreId{1} ? "small" : "large";
    entry.metadata.emplace_back(store.location);
  }
  commit(entry);
  hear_stores();
  std::set<StoreId> used;
  for (const Copyset& copyset : choose_copysets(context, 0)) {
    EXPECT_EQ(copyset.size(), kCopies);
    EXPECT_EQ(std::ranges::count(copyset, "small", &StoreLocation::zone), 1);
    for (const StoreLocation& store : copyset) used.insert(store.id);
  }
  EXPECT_EQ(used.size(), kMachines);
}

TEST_F(ManyStores, WorkersOfAMachineThatIsInTwoCopysetsUseBoth) {
  const auto at = [&](u32 id) { return stores[id].location; };
  const CheckpointOrder order{.copysets = {{at(0), at(1), at(5)}, {at(3), at(4), at(0)}}};
  for (const u32 worker : {0, 1}) {
    EXPECT_EQ(order.copyset_of({.id = WorkerId{worker}, .machine = "0"}), order.copysets[worker]);
    EXPECT_EQ(order.copyset_of({.id = WorkerId{worker}, .machine = "4"}), order.copysets[1]);
  }
}

TEST_F(ManyStores, ANewHomeIsInAFurtherZoneAndNotBesideAPartner) {
  const std::map<std::vector<StoreId>, StoreId> right_homes{{{StoreId{0}, StoreId{1}}, StoreId{5}},
                                                            {{StoreId{0}, StoreId{4}}, StoreId{5}},
                                                            {{StoreId{1}, StoreId{2}}, StoreId{3}},
                                                            {{StoreId{2}, StoreId{4}}, StoreId{3}}};
  u64 entry = 0;
  for (const auto& [holders, home] : right_homes)
    commit({.metadata = {ArchiveRef{{{ChunkName::Kind::archive, LogIndex{++entry}}, 1, 1, holders}}}});
  LogLossGuard guard(context, now);
  ChunkPlacement placement(context, context.copy_counts, guard);
  for (StoreHeartbeat& store : stores) store.assignment = context.state().position().index;
  hear_stores();
  context.copy_counts.take(now, context.metadata(), detector);

  Entry next;
  placement.propose(next, {});
  const auto* rehome = find_change<Rehome>(next.metadata);
  ASSERT_NE(rehome, nullptr);
  ASSERT_EQ(rehome->chunks.size(), right_homes.size());
  for (const auto& [name, listed] : rehome->chunks)
    EXPECT_EQ(listed.at(2), right_homes.at({listed.at(0), listed.at(1)}));
}

}  // namespace
}  // namespace tickgrid::protocol
