// How a leader uses its stores when they are in zones, beside pairs of replicas, and behind aggregators.
#include <gmock/gmock.h>

#include "base/hash.hpp"
#include "protocol/coordinator/durability/archiver.hpp"
#include "protocol/coordinator/durability/checkpoints.hpp"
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

  void send_answers(LogLossGuard& guard) {
    const u64 number = take<RollCall>().back().number;
    for (StoreHeartbeat answer : stores) {
      answer.roll_call = number;
      guard.hear(now, answer);
    }
  }

  void answer_roll_call(LogLossGuard& guard) {
    send_answers(guard);
    guard.count_roll();
    ASSERT_TRUE(guard.trust().is_trusted());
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

TEST_F(ManyStores, AChunkThatLacksAZoneMissesACopyAndIsGivenOneThere) {
  LogLossGuard guard(context, now);
  answer_roll_call(guard);
  Entry archived;
  archived.metadata.emplace_back(
      ArchiveRef{{{ChunkName::Kind::archive, LogIndex{1}}, 1, 1, {StoreId{0}, StoreId{3}, StoreId{1}}}});
  commit(archived);
  for (StoreHeartbeat& store : stores) store.assignment = context.state().position().index;
  hear_stores();
  ChunkPlacement placement(context, context.copy_counts, guard);
  context.copy_counts.take(now, context.metadata(), detector);
  EXPECT_EQ(context.copy_counts.missing_copies(), 1);
  Entry entry;
  placement.propose(entry, {});
  const auto* rehome = find_change<Rehome>(entry.metadata);
  ASSERT_NE(rehome, nullptr);
  const auto& [name, homes] = rehome->chunks.at(0);
  EXPECT_EQ(raw(homes.back()) % 3, 2);
}

TEST_F(ManyStores, AnArchiveIsNotLoggedOnTheWordOfAStoreThatHasStartedAgain) {
  options.archive_every = 1;
  Entry large;
  large.schedule.emplace_back(Input{.tick = 5, .json = std::string(2 * MiB, ' ')});
  context.log.append(large, std::nullopt);
  const auto write_all = [&] {
    while (context.log.writing() || context.log.preparing_base()) {
      if (!context.log.writing()) context.log.touch();
      const Transaction write = context.log.next_transaction(0).value();
      context.log.handle(now, {write.id, TransactionResult::Outcome::applied, write.puts.back().second});
    }
  };
  write_all();
  Archiver archiver(context);
  const auto sync_all = [&] {
    for (const Send& send : std::exchange(effects.sends, {})) {
      const auto& part = std::get<ChunkPart>(send.message);
      for (const StoreHeartbeat& store : stores)
        archiver.handle(now, ChunkAck{part.name, store.location.id, ChunkAck::State::synced, part.size, part.hash,
                                      store.incarnation});
    }
  };
  archiver.advance(now);
  sync_all();
  Entry entry;
  ASSERT_FALSE(archiver.propose(entry)) << "the large base is written first";
  write_all();
  commit({});
  for (StoreHeartbeat& store : stores) store.incarnation = Incarnation{100 + raw(store.location.id)};
  hear_stores();
  archiver.advance(now);
  EXPECT_FALSE(archiver.propose(entry));
  sync_all();
  archiver.advance(now);
  EXPECT_TRUE(archiver.propose(entry));
}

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

TEST_F(ManyStores, StoresThatStartTogetherShareOneRollCallAndWitnessNothingBeforeIt) {
  LogLossGuard guard(context, now);
  answer_roll_call(guard);
  for (const u32 id : {0, 1}) {
    stores[id].incarnation = Incarnation{id + 1};
    stores[id].is_current = false;
  }
  now += 100ms;
  hear_stores();
  EXPECT_FALSE(guard.may_call_roll(now));
  guard.committed(commit({.metadata = {SealLimit{9}}}));
  EXPECT_EQ(take<Witness>().size(), kMachines - 2);

  ASSERT_TRUE(guard.may_call_roll(now += 400ms));
  guard.call_roll(now);
  guard.count_roll();
  EXPECT_FALSE(guard.trust().is_trusted());
  EXPECT_EQ(take<RollCall>().size(), kMachines);
  EXPECT_FALSE(guard.is_new(stores[0]) || guard.is_new(stores[1]));
}

TEST_F(ManyStores, AColdStartDoesWithoutSomeOnlyIfTheLogNoLongerEndsInTheOlderFormat) {
  Entry entry;
  for (u32 id = kMachines; id < 21; ++id) {
    stores.push_back({.location = {StoreId{id}, std::to_string(id), std::to_string(id)},
                      .witnessed = context.state().position(),
                      .provenance = context.log.provenance()});
    entry.metadata.emplace_back(stores.back().location);
  }
  StoredLog older = context.log;
  std::string encoded = encode(commit(entry));
  stores.pop_back();
  for (StoreHeartbeat& store : stores) store.is_current = false;
  hear_stores();
  LogLossGuard guard(context, now);
  answer_roll_call(guard);

  encoded.front() = kOldestStorageVersion;
  Head head = context.log.head();
  head.position.hash = hash_text(encoded);
  ASSERT_TRUE(older.follow(now, head, {{key_prefix("log", head.position.index), encoded}}));
  context.log = older;
  LogLossGuard wary(context, now);
  send_answers(wary);
  wary.count_roll();
  EXPECT_FALSE(wary.trust().is_trusted());
  EXPECT_THAT(wary.stores_awaited(), testing::ElementsAre(20));
}

TEST_F(ManyStores, AManifestIsJoinedFromItsOwnPartsAlone) {
  const auto chunk = [](TileKey from, TileKey end) { return CheckpointChunk{.range = {from, end}}; };
  const auto saved_ends = [&] {
    std::vector<TileKey> ends;
    for (const CheckpointChunk& one : context.metadata().saved.value().chunks) ends.push_back(one.range.end);
    return ends;
  };
  commit({.metadata = {ManifestPart{0, {chunk(0, 1)}}}});
  commit({.metadata = {ManifestPart{0, {chunk(0, 2)}}}});
  commit({.metadata = {ManifestPart{1, {chunk(2, 3)}}}});
  EXPECT_FALSE(context.metadata().saved);
  commit({.metadata = {Manifest{.chunks = {chunk(3, grid::kEndKey)}}}});
  EXPECT_THAT(saved_ends(), testing::ElementsAre(2, 3, grid::kEndKey));

  commit({.metadata = {ManifestPart{0, {chunk(0, 1)}}}});
  commit({.metadata = {Manifest{.chunks = {chunk(0, grid::kEndKey)}}}});
  EXPECT_THAT(saved_ends(), testing::ElementsAre(grid::kEndKey));
  EXPECT_THROW(commit({.metadata = {ManifestPart{1, {chunk(1, 2)}}}}), Violation);
}

TEST_F(ManyStores, ThousandsOfLostChunksAreSoughtAFewAtATime) {
  constexpr u32 kChunks = 2000;
  Manifest manifest;
  for (u32 part = 0; part < kChunks; ++part) {
    manifest.chunks.push_back({{{.part = part}, 1, 1, {StoreId{0}}}});
    stores[0].shortfalls.push_back({{.part = part}, Shortfall::Cause::absent});
  }
  commit({.metadata = {manifest}});
  for (StoreHeartbeat& store : stores) {
    store.incarnation = Incarnation{raw(store.location.id) + 1};
    store.assignment = context.state().position().index;
  }
  LogLossGuard guard(context, now);
  ChunkPlacement placement(context, context.copy_counts, guard);
  std::size_t questions = 0;
  for (int round = 0; round < 20 && !context.copy_counts.has_lost_saved_tick(); ++round, now += kHeartbeatInterval) {
    hear_stores();
    context.copy_counts.take(now, context.metadata(), detector);
    effects.sends.clear();
    Entry next;
    placement.propose(next, {});
    for (const Send& send : effects.sends) {
      const StoreId store{u32(std::stoul(send.to))};
      placement.hear(send.to, ChunkMissing{std::get<ChunkRequest>(send.message).name, store});
    }
    questions += effects.sends.size();
  }
  EXPECT_TRUE(context.copy_counts.has_lost_saved_tick());
  EXPECT_LT(questions, kChunks);
  EXPECT_TRUE(context.copy_counts.chunks().back().second.search.is_put_off);
}

TEST_F(ManyStores, NoCopysetHasAStoreThatIsLeaving) {
  stores[4].leaving = true;
  // It counts as leaving only once it is clear that the other stores are not all being stopped with it.
  for (const Instant asked_at = now; now < asked_at + 3s; now += kHeartbeatInterval) hear_stores();
  const std::vector<Copyset> copysets = choose_copysets(context, 0);
  ASSERT_EQ(copysets.size(), 2);
  for (const Copyset& copyset : copysets) EXPECT_EQ(std::ranges::count(copyset, stores[4].location), 0);
}

TEST_F(ManyStores, EveryCopysetSpansTheZonesThoughOneIsLarger) {
  Entry entry;
  for (u32 id = kMachines; id < kMachines + 4; ++id) {
    stores.push_back({.location = {StoreId{id}, std::to_string(id), std::to_string(id), true, "1"}});
    entry.metadata.emplace_back(stores.back().location);
  }
  commit(entry);
  hear_stores();
  for (u32 rotation = 0; rotation < 10; ++rotation) {
    std::set<StoreId> used;
    for (const Copyset& copyset : choose_copysets(context, rotation)) {
      std::set<std::string> zones;
      for (const StoreLocation& store : copyset) {
        zones.insert(store.zone);
        used.insert(store.id);
      }
      EXPECT_EQ(zones.size(), 3) << rotation;
    }
    EXPECT_EQ(used.size(), stores.size());
  }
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
  const CheckpointOrder order{.copysets = {{at(0), at(1), at(5)}, {at(3), at(4), at(0)}},
                              .writers = {WorkerId{0}, WorkerId{1}}};
  EXPECT_NE(order.copyset_of({.id = WorkerId{0}, .machine = "0"}),
            order.copyset_of({.id = WorkerId{1}, .machine = "0"}));
  for (const WorkerId worker : order.writers)
    EXPECT_EQ(order.copyset_of({.id = worker, .machine = "4"}), order.copysets[1]);
}

TEST_F(ManyStores, WritersWithoutAStoreShareTheCopysetsWhateverTheirIds) {
  const auto at = [&](u32 id) { return stores[id].location; };
  CheckpointOrder order{.copysets = {{at(0), at(1), at(2)}, {at(3), at(4), at(5)}},
                        .writers = {WorkerId{0}, WorkerId{1000}}};
  std::set<StoreId> used_by_first;
  for (; order.id < LogIndex{200}; order.id = LogIndex{raw(order.id) + 10}) {
    EXPECT_NE(order.copyset_of({.id = WorkerId{0}}), order.copyset_of({.id = WorkerId{1000}}));
    used_by_first.insert(order.copyset_of({.id = WorkerId{0}}).front().id);
  }
  EXPECT_EQ(used_by_first.size(), 2);
}

TEST_F(ManyStores, AnAbandonedCheckpointIsDeletedThoughItHasFilledEveryStore) {
  LogLossGuard guard(context, now);
  answer_roll_call(guard);
  Entry ordered;
  const LogIndex order = successor(context.state().position().index);
  ordered.schedule.emplace_back(
      CheckpointOrder{.id = order, .copysets = choose_copysets(context, 0), .writers = {WorkerId{0}}});
  commit(ordered);
  const Publisher publisher(context, now);
  Checkpoints checkpoints(context, context.quarantine, publisher, now);
  for (StoreHeartbeat& store : stores) store.problem = "no space left on device";
  hear_stores();
  Entry entry;
  for (int review = 0; review < 2; ++review) checkpoints.save(now, entry);
  commit(entry);
  ChunkPlacement(context, context.copy_counts, guard).hear(stores.front());
  EXPECT_GT(take<ChunkAssignment>().at(0).dead_before, order);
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
