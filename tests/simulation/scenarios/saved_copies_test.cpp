// Where the copies of a checkpoint go, what that costs the links, and what they outlast at each moment of a save.
#include <gmock/gmock.h>

#include "protocol/store/files.hpp"
#include "watched_run.hpp"

namespace tickgrid::sim {
namespace {

struct Shape {
  u32 machines = 0;
  u32 replicas = 1;
  u32 zones = 0;
};

std::ostream& operator<<(std::ostream& out, const Shape& shape) {
  return out << fmt::format("{}_machines_{}_replicas_{}_zones", shape.machines, shape.replicas, shape.zones);
}

/// The replicas differ in their threads, and so in how their messages are batched.
Plan plan_for(Shape shape, u32 tiles_each = 4) {
  Plan plan = steady_plan(shape.machines, tiles_each);
  plan.run.replicas = shape.replicas;
  plan.run.checkpoint_every = 1s;
  plan.zones = shape.zones;
  plan.most_threads = 4;
  plan.slowest_step /= 4;
  return plan;
}

class SavingRun : public WatchedRun {
 public:
  explicit SavingRun(Plan plan) : WatchedRun(std::move(plan)) {
    ensure(comes([&] { return announced() != nullptr; }), "nothing is saved");
  }

  const RunMetadata& metadata() { return checker().state().metadata(); }
  const CheckpointOrder& order() { return checker().state().schedule().checkpoint().value(); }
  bool comes(const std::function<bool()>& holds) { return world().timeline.run_until(now() + 60s, holds); }

  const Manifest* announced() {
    for (const Manifest* manifest : metadata().checkpoints())
      if (manifest->order == metadata().witnessed.checkpoint) return manifest;
    return nullptr;
  }
  /// Returns its id.
  LogIndex await_order() {
    const LogIndex last = order().id;
    ensure(comes([&] { return order().id > last; }), "no checkpoint is ordered");
    return order().id;
  }
  bool announces(LogIndex id) {
    return comes([&] { return metadata().witnessed.checkpoint >= id; });
  }

  /// The machines on whose disks it would outlast a power cut.
  std::set<NodeId> holders(const ChunkRef& chunk) {
    std::set<NodeId> nodes;
    for (const Post* store : cluster().posts_of(Role::store))
      if (store->drive->durable().contains(chunk_file_name(key_of(chunk)))) nodes.insert(store->process.node());
    return nodes;
  }

  void cut_power(const std::function<bool(NodeId)>& is_struck, bool loses_disk) {
    plan().severity = Severity::rough;
    for (Post& post : cluster().posts()) {
      if (!is_struck(post.process.node())) continue;
      post.process.kill(false);
      if (!post.drive) continue;
      post.drive->lose_power();
      if (loses_disk) post.drive->overwrite({});
      post.remembered = {};
      checker().doubt_disk(StoreId{post.id});
    }
  }
};

class SavedCopies : public testing::TestWithParam<Shape> {
 protected:
  /// Strikes before a save's first copy, at some of its later ones, and as soon as it is announced.
  static void expect_to_outlast(const std::function<void(SavingRun&)>& strike) {
    for (const double share : {0.0, 0.35, 0.7, 1.0}) {
      SCOPED_TRACE(share);
      SavingRun run(plan_for(GetParam()));
      const LogIndex order = run.await_order();
      const double all_copies = double(kCopies * run.announced()->chunks.size());
      double copies = 0;
      run.watch_sends([&](const Process&, const Send& send) {
        const auto* ack = std::get_if<ChunkAck>(&send.message);
        copies += ack != nullptr && ack->state == ChunkAck::State::synced && ack->name.entry == order;
      });
      ASSERT_TRUE(run.comes(
          [&] { return (share < 1 && copies >= share * all_copies) || run.metadata().witnessed.checkpoint >= order; }));
      const Tick saved = run.announced()->tick;
      const Tick sealed = run.checker().state().schedule().horizon();
      strike(run);
      ASSERT_TRUE(run.comes([&] { return run.metadata().witnessed.saved_tick > sealed; }));
      EXPECT_GT(run.checker().state().schedule().generation(), Generation{1});
      EXPECT_GT(run.checker().state().schedule().generation_first_tick(), saved);
    }
  }

  static void kill_workers(SavingRun& run) {
    for (Post* worker : run.cluster().posts_of(Role::worker)) worker->process.kill();
  }
};

TEST_P(SavedCopies, AreOnThreeDisksInEveryZoneAtEveryMoment) {
  SavingRun run(plan_for(GetParam()));
  const u32 zones = GetParam().zones;
  const auto is_exposed = [&](const CheckpointChunk& chunk) {
    const std::set<NodeId> nodes = run.holders(chunk.ref);
    std::set<u32> spanned;
    for (const NodeId node : nodes) spanned.insert(node % std::max(zones, 1u));
    return chunk.ref.size > 0 && (nodes.size() < kCopies || spanned.size() < zones);
  };
  const Tick first = run.announced()->tick;
  EXPECT_FALSE(run.world().timeline.run_until(
      run.now() + 4s, [&] { return std::ranges::any_of(run.announced()->chunks, is_exposed); }));
  EXPECT_GT(run.announced()->tick, first + 20);
}

TEST_P(SavedCopies, OutlastAPowerCutEverywhere) {
  expect_to_outlast([](SavingRun& run) { run.cut_power([](NodeId) { return true; }, false); });
}

/// They are those of the newest chunk that has the fewest copies, or else of one that is announced.
TEST_P(SavedCopies, OutlastTwoLostDisks) {
  expect_to_outlast([](SavingRun& run) {
    const auto copies = [&](const CheckpointChunk& chunk) {
      return chunk.ref.size > 0 ? run.holders(chunk.ref).size() : SIZE_MAX;
    };
    std::set<NodeId> lost = run.holders(std::ranges::min(run.metadata().saved->chunks, {}, copies).ref);
    while (lost.size() > 2) lost.erase(lost.begin());
    run.cut_power([&](NodeId node) { return lost.contains(node); }, true);
    kill_workers(run);
  });
}

using SavedCopiesInZones = SavedCopies;

TEST_P(SavedCopiesInZones, OutlastALostZone) {
  const u32 zones = GetParam().zones;
  expect_to_outlast([&](SavingRun& run) {
    run.cut_power([&](NodeId node) { return node % zones == 1; }, true);
    kill_workers(run);
  });
}

INSTANTIATE_TEST_SUITE_P(Shapes, SavedCopies,
                         testing::Values(Shape{4, 1}, Shape{4, 2}, Shape{8, 2}, Shape{6, 1, 3}, Shape{6, 2, 3}),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Shapes, SavedCopiesInZones, testing::Values(Shape{6, 1, 3}, Shape{6, 2, 3}),
                         testing::PrintToStringParamName());

/// No other store could take a third copy.
class ThreeStores : public SavingRun {
 public:
  ThreeStores(u32 workers, u32 tiles_each, u32 spot_stores = 0)
      : SavingRun(plan_of(workers, tiles_each, spot_stores)) {}

  /// Either the store's process or its disk.
  void stall(u32 number, bool is_silent, Duration duration) {
    Post& store = *cluster().posts_of(Role::store).at(number);
    checker().slow_nodes.insert(store.process.node());
    if (is_silent) return store.process.pause(duration);
    store.drive->added_delay = duration;
    world().timeline.after(duration, [&store] { store.drive->added_delay = {}; });
  }

  void cap(NodeId node, double bytes_per_s) {
    checker().slow_nodes.insert(node);
    world().network.impair(node, {.bytes_per_s = bytes_per_s});
  }

  /// Waits for the next announcement, and returns the fewest disks that then have one of its chunks, or 0 if none
  /// comes.
  std::size_t copies_of_next_save(Duration limit) {
    const LogIndex last = metadata().witnessed.checkpoint;
    if (!world().timeline.run_until(now() + limit, [&] { return metadata().witnessed.checkpoint > last; })) return 0;
    std::size_t fewest = kCopies;
    for (const CheckpointChunk& chunk : announced()->chunks)
      if (chunk.ref.size > 0) fewest = std::min(fewest, holders(chunk.ref).size());
    return fewest;
  }

 private:
  static Plan plan_of(u32 workers, u32 tiles_each, u32 spot_stores) {
    Plan plan = steady_plan(workers, tiles_each);
    plan.stores = kCopies + spot_stores;
    plan.spot_stores = spot_stores;
    return plan;
  }
};

TEST(ThirdCopies, AreAwaitedBehindFullLinks) {
  ThreeStores run(3, 100);
  for (NodeId node = 0; node < kCopies; ++node) run.cap(node, 0.5e6);
  for (int save = 0; save < 3; ++save) EXPECT_EQ(run.copies_of_next_save(90s), kCopies);
}

/// It has no worker, so nothing names its machine as slow. Its copies would take minutes.
TEST(ThirdCopies, OnAStoreThatIsFarSlowerThanTheOthersDoNotStopTheSaving) {
  ThreeStores run(2, 100);
  run.cap(2, 30e3);
  for (int save = 0; save < 3; ++save) EXPECT_GE(run.copies_of_next_save(50s), kQuorum);
}

/// A cluster that leaves may have to announce three in a row, within its grace.
TEST(ThirdCopies, OnSuchAStoreAreAwaitedOnceForSavesInARow) {
  ThreeStores run(2, 100);
  run.cap(2, 30e3);
  ASSERT_GE(run.copies_of_next_save(50s), kQuorum);
  for (int save = 0; save < 2; ++save) EXPECT_GE(run.copies_of_next_save(10s), kQuorum);
}

TEST(ThirdCopies, AreAwaitedWhileADiskStallsOrAStoreIsSilentForUnderTwentySeconds) {
  for (const bool is_silent : {false, true}) {
    SCOPED_TRACE(is_silent);
    ThreeStores run(2, 4);
    run.plan().severity = Severity::gentle;
    const Duration began = run.now();
    run.stall(2, is_silent, 17s);
    while (run.now() < began + 25s) ASSERT_EQ(run.copies_of_next_save(30s), kCopies);
  }
}

TEST(ThirdCopies, AreDoneWithoutOnceTheStallHasLastedLonger) {
  for (const bool is_silent : {false, true}) {
    SCOPED_TRACE(is_silent);
    ThreeStores run(2, 4);
    run.plan().severity = Severity::gentle;
    run.stall(2, is_silent, 1h);
    run.world().timeline.run_until(run.now() + 21s, [] { return false; });
    for (int save = 0; save < 3; ++save) EXPECT_EQ(run.copies_of_next_save(6s), kQuorum);
  }
}

/// Three stores are lasting, so two of them are a majority.
TEST(ThirdCopies, GoToAnIdleStoreIfTheirOwnStalls) {
  for (u32 victim = 0; victim < 4; ++victim) {
    SCOPED_TRACE(victim);
    ThreeStores run(2, 4, 1);
    run.plan().severity = Severity::gentle;
    for (Post* store : run.cluster().posts_of(Role::store)) store->drive->added_delay = 100ms;
    run.await_order();
    run.stall(victim, false, 1h);
    for (int save = 0; save < 4; ++save) EXPECT_EQ(run.copies_of_next_save(15s), kCopies);
  }
}

/// Each disk has room for the run's own checkpoints and two or three more, of the thirteen that would be kept.
TEST(KeptCheckpoints, GiveWayBeforeADiskIsFull) {
  Plan plan = plan_for({3, 1}, 40);
  plan.run.keep_last = 120;
  SavingRun run(plan);
  for (Post* store : run.cluster().posts_of(Role::store)) store->drive->capacity = 6 * run.announced()->bytes();
  bool was_full = false;
  run.watch_sends([&](const Process&, const Send& send) {
    const auto* ack = std::get_if<ChunkAck>(&send.message);
    was_full |= ack != nullptr && ack->state == ChunkAck::State::failed;
  });
  EXPECT_TRUE(run.comes([&] { return run.metadata().witnessed.saved_tick > 300; }));
  EXPECT_FALSE(was_full);
  EXPECT_GE(run.metadata().kept.size(), 2);
}

TEST(KeptCheckpoints, DoNotGiveWayToASaveThatIsOnTheDisksAlready) {
  Plan plan = plan_for({3, 1}, 40);
  plan.run.keep_every = 10;
  SavingRun run(plan);
  for (Post* store : run.cluster().posts_of(Role::store)) store->drive->capacity = 13 * run.announced()->bytes() / 2;
  ASSERT_TRUE(run.comes([&] { return run.metadata().kept.size() == 5; }));
  std::size_t fewest = 5;
  EXPECT_TRUE(run.comes([&] {
    fewest = std::min(fewest, run.metadata().kept.size());
    return run.metadata().witnessed.saved_tick > 200;
  }));
  EXPECT_EQ(fewest, 5);
}

TEST(KeptCheckpoints, GiveWayWhenOtherFilesHaveFilledEveryDisk) {
  for (const bool are_asked_for : {false, true}) {
    SCOPED_TRACE(are_asked_for);
    Plan plan = plan_for({3, 1}, 40);
    (are_asked_for ? plan.run.keep_every : plan.run.keep_last) = are_asked_for ? 10 : 120;
    SavingRun run(plan);
    ASSERT_TRUE(run.comes([&] { return run.metadata().kept.size() >= 10; }));
    run.plan().severity = Severity::rough;
    for (Post* store : run.cluster().posts_of(Role::store)) store->drive->capacity = 9 * run.announced()->bytes();
    const Tick sealed = run.checker().state().schedule().horizon();
    EXPECT_TRUE(run.comes([&] { return run.metadata().witnessed.saved_tick > sealed + 50; }));
    EXPECT_GE(run.metadata().kept.size(), 3);
  }
}

/// What a run sends from one machine to another for one checkpoint.
struct Traffic {
  Traffic(SavingRun& run, LogIndex order) {
    std::map<Address, NodeId> nodes;
    for (const StoreLocation& store : run.metadata().stores) nodes[store.address] = std::stoi(store.machine.substr(4));
    run.watch_sends([=, this](const Process& sender, const Send& send) {
      const auto* part = std::get_if<ChunkPart>(&send.message);
      if (part == nullptr || part->name.entry != order || nodes.at(send.to) == sender.node()) return;
      by_sender[sender.node()] += part->bytes.size();
      all += part->bytes.size();
    });
  }

  std::map<NodeId, u64> by_sender;
  u64 all = 0;
};

TEST(SharedParts, CrossTheLinksOnceAndHalfFromEachReplica) {
  for (const Shape shape : {Shape{4, 2}, Shape{8, 2}, Shape{6, 2, 2}, Shape{6, 2, 3}}) {
    SCOPED_TRACE(shape);
    Plan plan = plan_for(shape, 40);
    plan.run.checkpoint_every = 5s;
    SavingRun run(plan);
    const LogIndex order = run.await_order();
    const Traffic traffic(run, order);
    const std::vector<WriterPair> pairs = run.order().pairs;
    ASSERT_EQ(pairs.size(), shape.machines / 2);
    ASSERT_TRUE(run.announces(order));

    EXPECT_EQ(traffic.all, run.announced()->bytes());
    for (const WriterPair& pair : pairs) {
      const auto sent_by = [&](WorkerId id) { return traffic.by_sender.at(run.cluster().worker(id).process.node()); };
      // The halves are equal in their tiles, but not in their messages, nor in how well they compress.
      const double first = double(sent_by(pair.first.worker));
      EXPECT_NEAR(first / (first + double(sent_by(pair.second.worker))), 0.5, 0.2);
    }
  }
}

/// It is one pair's own store, and has the third copies of others.
TEST(SharedParts, AreSavedOnThreeDisksThoughAStoreFreezesOrFillsUp) {
  for (const bool freezes : {true, false}) {
    for (u32 victim = 0; victim < 6; ++victim) {
      SCOPED_TRACE(fmt::format("store {}, freezes {}", victim, freezes));
      SavingRun run(plan_for({6, 2}));
      const LogIndex order = run.await_order();
      ASSERT_EQ(run.order().pairs.size(), 3);
      run.plan().severity = Severity::gentle;
      Post& store = *run.cluster().posts_of(Role::store).at(victim);
      if (freezes)
        store.process.pause(1h);
      else
        store.drive->health = Drive::Health::full;
      const Duration began = run.now();
      ASSERT_TRUE(run.announces(order));
      EXPECT_LT(run.now() - began, 10s);
      for (const CheckpointChunk& chunk : run.announced()->chunks)
        EXPECT_TRUE(chunk.ref.size == 0 || run.holders(chunk.ref).size() >= kCopies);
    }
  }
}

}  // namespace
}  // namespace tickgrid::sim
