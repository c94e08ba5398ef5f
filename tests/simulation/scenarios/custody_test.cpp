// What becomes of the copies when stores fail or leave. The run is paused, so no new checkpoint can hide a loss.
#include <gmock/gmock.h>

#include "protocol/coordinator/durability/failure_domains.hpp"
#include "protocol/store/files.hpp"
#include "simulation.hpp"

namespace tickgrid::sim {
namespace {

class Custody : public testing::Test {
 protected:
  /// Only the first `present` stores are there from the start. It returns once the run is paused and saved.
  void start(u32 stores, u32 stores_per_node = 1, u32 present = 100) {
    Plan plan = steady_plan(2, 2);
    plan.severity = Severity::rough;
    plan.stores = stores;
    plan.stores_per_node = stores_per_node;
    plan.spot_stores = spot_stores;
    plan.run.archive_every = 41;  // odd, so that archives go to different copysets
    simulation_.emplace(std::move(plan), 1, Timeline::Detail::none);
    stores_ = cluster().posts_of(Role::store);
    for (Post* store : stores_) {
      store->retired = store->id >= present;
      store->process.on_end = [store, supervise = store->process.on_end](bool drained) {
        store->retired |= drained;
        supervise(drained);
      };
    }
    ASSERT_TRUE(within(60s, [&] { return metadata().archives.size() >= 4; }));
    command(Intent::pause);
    ASSERT_TRUE(within(20s, [&] { return status().reason.text == "paused by the operator"; }));
    pass(5s);
    resting_tick = metadata().saved->tick;
  }

  Cluster& cluster() { return simulation_->cluster(); }
  Post& store(StoreId id) { return *stores_.at(raw(id)); }
  const RunMetadata& metadata() { return simulation_->checker().state().metadata(); }
  Status status() { return gateway().gateway->overview().status; }
  ChunkRef saved_chunk() { return metadata().saved->chunks.front().ref; }

  bool within(Duration limit, const std::function<bool()>& holds) {
    Timeline& timeline = simulation_->world().timeline;
    for (const Duration end = timeline.now() + limit; !holds() && timeline.now() < end;)
      timeline.run_until(timeline.now() + 10ms, [] { return false; });
    return holds();
  }
  bool at_first_moment_within(Duration limit, const std::function<bool()>& holds) {
    Timeline& timeline = simulation_->world().timeline;
    return timeline.run_until(timeline.now() + limit, holds);
  }
  void pass(Duration time) {
    within(time, [] { return false; });
  }

  /// Sends it once to every coordinator. Only the leader answers, and `answered` is then set.
  void command(const Command::Action& action) {
    answered = false;
    const LogIndex end = simulation_->checker().state().position().index;
    World& world = simulation_->world();
    world.on_send = [this, request = ++requests_, others = world.on_send](Process& process, const Send& send) {
      others(process, send);
      if (const auto* reply = std::get_if<CommandReply>(&send.message)) answered |= reply->request == request;
    };
    for (Post* coordinator : cluster().posts_of(Role::coordinator))
      coordinator->process.deliver(
          Received{gateway().process.endpoint().address, Command{requests_, action, end, kNoTick, status().roll_call}});
  }

  void destroy(StoreId id) {
    store(id).retired = true;
    store(id).process.kill(false);
    store(id).drive->overwrite({});
  }

  void drain_and_remove(StoreId id) {
    store(id).process.deliver(Terminate{.for_good = true});
    ASSERT_TRUE(within(15s, [&] { return store(id).retired; }));
    store(id).drive->overwrite({});
  }

  /// Starts one of the stores that are away, and no other.
  void bring_in(StoreId id) {
    store(id).retired = false;
    store(id).process.on_end(false);
  }

  void erase_everywhere(const ChunkRef& chunk) {
    for (Post* post : stores_) {
      Drive::Files files = post->drive->durable();
      files.erase(chunk_file_name(key_of(chunk)));
      post->drive->overwrite(std::move(files));
    }
  }

  std::size_t machines_with(const ChunkRef& chunk) {
    std::set<NodeId> nodes;
    for (const Post* post : cluster().posts_of(Role::store)) {
      if (!post->drive->dead && post->drive->durable().contains(chunk_file_name(key_of(chunk))))
        nodes.insert(post->process.node());
    }
    return nodes.size();
  }

  /// Of any chunk of the saved tick, and any archive.
  std::size_t fewest_copies() {
    std::size_t fewest = stores_.size();
    for (const CheckpointChunk& chunk : metadata().saved->chunks)
      if (chunk.ref.size > 0) fewest = std::min(fewest, machines_with(chunk.ref));
    for (const ArchiveRef& archive : metadata().archives) fewest = std::min(fewest, machines_with(archive.chunk));
    return fewest;
  }

  bool is_listed(StoreId id) { return std::ranges::count(metadata().stores, id, &StoreLocation::id) > 0; }
  void roll_back() { cluster().posts_of(Role::worker).front()->process.kill(); }
  void excuse_lost_checkpoint() { simulation_->checker().checkpoint_destroyed = true; }

  void expect_to_go_on() {
    command(Intent::run);
    EXPECT_TRUE(within(30s, [&] { return status().tick > resting_tick; })) << status().reason.text;
  }

  void restart_everything() {
    for (const Role role : {Role::coordinator, Role::store, Role::worker})
      for (Post* post : cluster().posts_of(role)) post->process.kill();
  }

  /// As an edit of the cluster file does, or an upgrade from a build to which every machine was lasting.
  void restart_with_spot_stores(u32 count) {
    simulation_->plan().spot_stores = count;
    restart_everything();
  }

  u32 spot_stores = 0;
  Tick resting_tick = kNoTick;
  bool answered = false;

 private:
  Post& gateway() { return *cluster().posts_of(Role::gateway).front(); }

  std::optional<Simulation> simulation_;
  std::vector<Post*> stores_;
  u64 requests_ = 1'000'000;
};

TEST_F(Custody, SevenOfManyStoresKeepTheManifestAndOthersTakeTheirPlace) {
  start(20);
  const auto keepers = [&] {
    std::vector<StoreId> found;
    for (const Post* post : cluster().posts_of(Role::store)) {
      if (essentials_in_witness_file(post->drive->durable().at(std::string(kWitnessFile)).span()).saved != 0)
        found.push_back(StoreId{post->id});
    }
    return found;
  };
  const std::vector<StoreId> first = keepers();
  ASSERT_EQ(first.size(), 7);
  for (const StoreId id : std::span(first).first(2)) destroy(id);
  EXPECT_TRUE(within(10s, [&] { return keepers().size() == 7; }));
  expect_to_go_on();
}

TEST_F(Custody, TheSavedTickOutlastsReadErrorsOnAllItsStores) {
  start(3);
  for (Post* post : cluster().posts_of(Role::store)) post->drive->unreadable = true;
  roll_back();
  pass(60s);
  ASSERT_TRUE(metadata().saved);
  EXPECT_EQ(metadata().saved->tick, resting_tick);
  EXPECT_THAT(status().reason.text, testing::HasSubstr("cannot read a chunk"));
  for (Post* post : cluster().posts_of(Role::store)) post->drive->unreadable = false;
  expect_to_go_on();
}

TEST_F(Custody, ATickThatIsGivenUpKeepsItsFilesUntilItIsSavedAgain) {
  start(3);
  const ChunkRef other = metadata().saved->chunks.back().ref;
  ASSERT_NE(other.name, saved_chunk().name);
  excuse_lost_checkpoint();
  erase_everywhere(saved_chunk());
  roll_back();
  ASSERT_TRUE(within(20s, [&] { return !metadata().saved; }));
  for (Post* worker : cluster().posts_of(Role::worker)) worker->process.pause(2s);
  pass(1500ms);
  EXPECT_EQ(machines_with(other), kCopies);
  EXPECT_TRUE(within(60s, [&] { return metadata().saved && machines_with(other) == 0; }));
  EXPECT_EQ(status().given_up_tick, resting_tick);
}

TEST_F(Custody, ACopyThatIsNoLongerListedSavesTheTick) {
  start(5);
  const ChunkRef chunk = saved_chunk();
  const StoreId away = chunk.stores.front();
  // It has yet to hear that its copy is surplus.
  auto& deliver = store(away).process.endpoint().deliver;
  deliver = [usual = deliver](Event event) {
    auto* arrival = std::get_if<Received>(&event);
    if (auto* assignment = arrival != nullptr ? std::get_if<ChunkAssignment>(&arrival->message) : nullptr)
      assignment->surplus.clear();
    usual(std::move(event));
  };
  store(away).drive->dead = true;
  command(Command::Save{});
  ASSERT_TRUE(within(39s, [&] { return std::ranges::count(saved_chunk().stores, away) == 0; }));
  ASSERT_TRUE(within(40s, [&] { return !is_listed(away); }));
  store(away).drive->dead = false;
  ASSERT_TRUE(within(40s, [&] { return is_listed(away); }));
  for (const StoreId holder : saved_chunk().stores) {
    Drive::Files files = store(holder).drive->durable();
    files.erase(chunk_file_name(key_of(chunk)));
    store(holder).drive->overwrite(std::move(files));
  }
  ASSERT_EQ(machines_with(chunk), 1);
  roll_back();
  expect_to_go_on();
  EXPECT_EQ(status().given_up_tick, kNoTick);
}

TEST_F(Custody, AStoreThatDiesInTheSearchForALostChunkIsNotWaitedForWithoutEnd) {
  start(5);
  const ChunkRef chunk = saved_chunk();
  StoreId other{};
  while (std::ranges::count(chunk.stores, other) > 0) other = successor(other);
  excuse_lost_checkpoint();
  erase_everywhere(chunk);
  destroy(other);
  roll_back();
  const std::string reason = fmt::format("may be on store {}", raw(other));
  EXPECT_TRUE(within(10s, [&] { return status().reason.text.ends_with(reason); })) << status().reason.text;
  EXPECT_TRUE(within(30s, [&] { return status().given_up_tick == resting_tick; })) << status().reason.text;
}

TEST_F(Custody, AStoreDrainsOnlyOnceItsChunksAreOnThreeOtherMachines) {
  start(7);
  for (int removed = 0; removed < 4; ++removed) {
    const StoreId leaver = saved_chunk().stores.front();
    store(leaver).process.deliver(Terminate{.for_good = true});
    ASSERT_TRUE(within(15s, [&] { return store(leaver).retired; }));
    EXPECT_EQ(fewest_copies(), kCopies);
    EXPECT_FALSE(is_listed(leaver));
  }
  roll_back();
  expect_to_go_on();
}

TEST_F(Custody, OneOfThreeStoresMayLeaveButNoSecond) {
  start(3);
  store(StoreId{0}).process.deliver(Terminate{.for_good = true});
  ASSERT_TRUE(within(15s, [&] { return store(StoreId{0}).retired; }));
  store(StoreId{1}).process.deliver(Terminate{.for_good = true});
  pass(60s);
  EXPECT_EQ(fewest_copies(), kQuorum);
  EXPECT_GT(status().missing_copies, 0u);
}

TEST_F(Custody, StoresThatCannotLeaveYetHelpToReplaceTheLost) {
  start(6);
  for (const u32 lost : {0U, 1U, 5U}) destroy(StoreId{lost});
  for (const u32 leaver : {3U, 4U}) store(StoreId{leaver}).process.deliver(Terminate{.for_good = true});
  pass(30s);
  command(Command::Forget{{"node0", "node1", "node5"}});
  EXPECT_TRUE(within(30s, [&] { return metadata().stores.size() == kCopies; }));
  expect_to_go_on();
}

TEST_F(Custody, ANewStoreDoesNotKeepTheLostFromBeingForgotten) {
  start(7, 1, 6);
  for (const u32 lost : {0U, 1U, 5U}) destroy(StoreId{lost});
  pass(5s);
  bring_in(StoreId{6});
  pass(30s);
  command(Command::Forget{{"node0", "node1", "node5"}});
  EXPECT_TRUE(within(30s, [&] { return metadata().stores.size() == 4; }));
  expect_to_go_on();
}

TEST_F(Custody, ARunRestartsWithoutTheOneOfThreeStoresThatHasDrained) {
  start(3);
  drain_and_remove(StoreId{0});
  for (const Role role : {Role::coordinator, Role::store, Role::worker})
    for (Post* post : cluster().posts_of(role)) post->process.kill();
  pass(30s);
  expect_to_go_on();
}

TEST_F(Custody, NobodyWaitsForAChunkFromAStoreThatHasDrained) {
  start(3);
  drain_and_remove(StoreId{0});
  excuse_lost_checkpoint();
  erase_everywhere(saved_chunk());
  roll_back();
  EXPECT_TRUE(within(20s, [&] { return status().given_up_tick == resting_tick; }));
}

TEST_F(Custody, NewStoresDoNotStandInForOneOfTheTwoThatStayed) {
  start(5, 1, 3);
  drain_and_remove(StoreId{0});
  store(StoreId{1}).process.pause(40s);
  pass(5s);
  for (const u32 late : {3U, 4U}) bring_in(StoreId{late});
  EXPECT_FALSE(within(30s, [&] { return is_listed(StoreId{3}) || is_listed(StoreId{4}); }));
  EXPECT_TRUE(within(30s, [&] { return fewest_copies() == kCopies; }));
}

class StandIn : public Custody, public testing::WithParamInterface<u32> {};
INSTANTIATE_TEST_SUITE_P(DrainedOrNew, StandIn, testing::Values(0, 3));

TEST_P(StandIn, TakesThePlaceOfOneOfTheTwoThatStayedAtTheOperatorsWord) {
  start(4, 1, 3);
  store(StoreId{0}).process.deliver(Terminate{.for_good = true});
  ASSERT_TRUE(within(15s, [&] { return store(StoreId{0}).retired; }));
  destroy(StoreId{1});
  pass(5s);
  bring_in(StoreId{GetParam()});
  pass(30s);
  EXPECT_THAT(status().reason.text, testing::HasSubstr("bring back node1, or `tickgrid forget`"));
  EXPECT_FALSE(is_listed(StoreId{GetParam()}));
  command(Command::Forget{{"node1"}, true});
  ASSERT_TRUE(within(5s, [&] { return !is_listed(StoreId{1}); }));
  EXPECT_TRUE(is_listed(StoreId{GetParam()}));
  EXPECT_TRUE(within(15s, [&] { return fewest_copies() == kQuorum; }));
  expect_to_go_on();
  EXPECT_EQ(status().given_up_tick, kNoTick);
}

TEST_F(Custody, ARestingTickIsSavedAgainWhenItsStoresAreGone) {
  start(7);
  for (const StoreId holder : saved_chunk().stores) destroy(holder);
  ASSERT_TRUE(within(15s, [&] { return machines_with(saved_chunk()) >= kQuorum; }));
  // The order may name a store that had not been missed yet.
  ASSERT_TRUE(within(30s, [&] { return machines_with(saved_chunk()) == kCopies; }));
  EXPECT_EQ(metadata().saved->tick, resting_tick);
  roll_back();
  expect_to_go_on();
}

TEST_F(Custody, ATickWithNoCopyIsNotConfirmed) {
  start(7);
  const ChunkRef chunk = saved_chunk();
  for (const StoreId holder : chunk.stores) store(holder).process.pause(15s);
  roll_back();
  pass(5s);
  command(Command::Save{});
  pass(5s);
  EXPECT_FALSE(answered);
  EXPECT_FALSE(status().saved_tick_is_held);
  pass(10s);
  command(Command::Save{});
  EXPECT_TRUE(within(5s, [&] { return answered; }));
}

TEST_F(Custody, ASaveFindsOutThatTheFilesHaveJustVanished) {
  start(3);
  erase_everywhere(saved_chunk());
  command(Command::Save{});
  ASSERT_TRUE(within(8s, [&] { return answered; }));
  EXPECT_GE(machines_with(saved_chunk()), kQuorum);
}

TEST_F(Custody, DeadDisksUnderLivingStoresAreReplaced) {
  start(7);
  for (int dead = 0; dead < 4; ++dead) {
    const StoreId victim = saved_chunk().stores.front();
    store(victim).drive->dead = true;
    ASSERT_TRUE(within(90s, [&] { return status().missing_copies > 0; }));
    ASSERT_TRUE(within(40s, [&] { return fewest_copies() == kCopies && !is_listed(victim); }));
    ASSERT_TRUE(within(5s, [&] { return status().missing_copies == 0; }));
  }
  roll_back();
  expect_to_go_on();
}

TEST_F(Custody, ADiskThatHangsIsReplaced) {
  start(4);
  const StoreId victim = saved_chunk().stores.front();
  store(victim).drive->added_delay = 1h;
  store(victim).drive->overwrite({});
  EXPECT_TRUE(within(90s, [&] { return fewest_copies() == kCopies; }));
}

TEST_F(Custody, WhatWasWrittenToTwoStoresGetsAThirdCopy) {
  start(4, 1, 2);
  ASSERT_EQ(fewest_copies(), kQuorum);
  cluster().replace_lost_stores();
  EXPECT_TRUE(within(15s, [&] { return fewest_copies() == kCopies; }));
}

/// Whenever it comes back at the same port, nothing is written to the log, and it has nothing new to witness.
TEST_F(Custody, AStoreThatRestartsUnderItsSupervisorRepairsItsCopies) {
  start(3);
  const ChunkRef chunk = saved_chunk();
  Post& restarted = store(chunk.stores.front());
  cluster().slowest_restart = 200ms;
  for (int restart = 0; restart < 8; ++restart) {
    restarted.process.kill(true);
    Drive::Files files = restarted.drive->durable();
    files.erase(chunk_file_name(key_of(chunk)));
    restarted.drive->overwrite(std::move(files));
    ASSERT_TRUE(within(15s, [&] { return machines_with(chunk) == kCopies; }));
    pass(2s);
  }
}

TEST_F(Custody, NewCopiesGoToOtherMachines) {
  start(15, 3);
  // Five machines make two copysets, which share the first.
  for (const NodeId node : {0, 2}) {
    for (const Post* post : cluster().posts_of(Role::store))
      if (post->process.node() == node) destroy(StoreId{post->id});
    pass(60s);
    EXPECT_EQ(fewest_copies(), kCopies);
  }
}

TEST_F(Custody, ALostArchiveDoesNotKeepItsStoresFromBeingRetired) {
  start(7);
  const ChunkRef archive = metadata().archives.front().chunk;
  for (const StoreId holder : archive.stores) destroy(holder);
  EXPECT_TRUE(within(60s, [&] { return metadata().stores.size() == 4; }));
  EXPECT_EQ(metadata().archives.front().chunk.stores, archive.stores) << "one of them may come back with it";
  EXPECT_GE(status().missing_copies, kCopies);
}

TEST_F(Custody, AllStoresThatAreNotLastingMayVanishTogether) {
  spot_stores = 6;
  start(9);
  for (u32 id = 3; id < 9; ++id) destroy(StoreId{id});
  EXPECT_EQ(fewest_copies(), kQuorum);
  restart_everything();
  pass(5s);
  expect_to_go_on();
  EXPECT_TRUE(within(60s, [&] { return metadata().stores.size() == 3 && fewest_copies() == kCopies; }));
  EXPECT_EQ(status().given_up_tick, kNoTick);
}

TEST_F(Custody, ALostLastingCopyIsMadeAgainOnALastingStore) {
  spot_stores = 6;
  start(9);
  destroy(StoreId{0});
  pass(40s);
  EXPECT_TRUE(is_listed(StoreId{0})) << "two witnesses are too few to carry on for good";
  for (u32 id = 3; id < 9; ++id) destroy(StoreId{id});
  EXPECT_EQ(fewest_copies(), kQuorum);
}

TEST_F(Custody, OtherStoresDoNotStandInForTheLastingOnes) {
  spot_stores = 6;
  start(9);
  for (const u32 away : {0U, 1U}) store(StoreId{away}).process.pause(30s);
  pass(10s);
  EXPECT_THAT(status().reason.text, testing::HasSubstr("the lasting machines are too few"));
}

TEST_F(Custody, StoresThatCeaseToBeLastingAreSoonNotNeeded) {
  start(9);
  restart_with_spot_stores(6);
  pass(15s);
  for (u32 id = 3; id < 9; ++id) destroy(StoreId{id});
  EXPECT_EQ(fewest_copies(), kQuorum);
  restart_everything();
  pass(5s);
  expect_to_go_on();
}

TEST_F(Custody, ARunEndsOnlyOnceItNeedsNoStoreThatHasCeasedToBeLasting) {
  start(9);
  restart_with_spot_stores(6);
  for (u32 id = 0; id < 3; ++id) store(StoreId{id}).drive->added_delay = 400ms;
  ASSERT_TRUE(within(20s, [&] { return count_witnesses(metadata()) < 9; }));
  command(Intent::stop);
  ASSERT_TRUE(within(60s, [&] { return status().ending.kind == Ending::Kind::stopped; })) << status().reason.text;
  EXPECT_EQ(count_witnesses(metadata()), 3);
  for (u32 id = 3; id < 9; ++id) destroy(StoreId{id});
  EXPECT_GE(fewest_copies(), 1);
}

/// The log then keeps one of the others as a witness.
TEST_F(Custody, ARunWithAFullLastingStoreEndsOnlyOnceTheOtherTwoHaveEveryChunk) {
  start(9);
  store(StoreId{2}).drive->health = Drive::Health::full;
  restart_with_spot_stores(6);
  for (u32 id = 0; id < 2; ++id) store(StoreId{id}).drive->added_delay = 400ms;
  ASSERT_TRUE(within(20s, [&] { return count_witnesses(metadata()) < 9; }));
  command(Intent::stop);
  ASSERT_TRUE(within(60s, [&] { return status().ending.kind == Ending::Kind::stopped; })) << status().reason.text;
  for (u32 id = 3; id < 9; ++id) destroy(StoreId{id});
  EXPECT_GE(fewest_copies(), 1);
}

TEST_F(Custody, StoresThatBecomeLastingLetTheOthersLeave) {
  spot_stores = 3;
  start(6);
  restart_with_spot_stores(0);
  pass(10s);
  for (u32 id = 0; id < 3; ++id) drain_and_remove(StoreId{id});
  EXPECT_EQ(fewest_copies(), kCopies);
}

TEST_F(Custody, StoresThatAllBeginToLeaveWithinAMomentStayWitnesses) {
  start(4);
  for (u32 id = 0; id < 4; ++id) {
    store(StoreId{id}).process.deliver(Terminate{.for_good = true});
    if (id == 0) pass(1500ms);
  }
  pass(20s);
  EXPECT_EQ(metadata().stores.size(), 4U);
}

TEST_F(Custody, NobodyWaitsForAChunkFromMachinesThatAreGoneForGood) {
  start(7);
  excuse_lost_checkpoint();
  Command::Forget forget;
  for (const StoreId holder : saved_chunk().stores) {
    destroy(holder);
    forget.machines.push_back(fmt::format("node{}", raw(holder)));
  }
  roll_back();
  pass(40s);
  ASSERT_EQ(status().given_up_tick, kNoTick);
  command(forget);
  EXPECT_TRUE(within(10s, [&] { return answered && status().given_up_tick == resting_tick; })) << status().reason.text;
}

TEST_F(Custody, AMachineThatIsUpIsNotForgotten) {
  start(4);
  command(Command::Forget{{"node3"}});
  ASSERT_TRUE(within(5s, [&] { return answered; }));
  EXPECT_TRUE(is_listed(StoreId{3}));
}

TEST_F(Custody, MostWitnessesAreForgottenOnlyWithTheOperatorsWordForTheLog) {
  start(5);
  excuse_lost_checkpoint();
  for (u32 id = 2; id < 5; ++id) destroy(StoreId{id});
  restart_everything();
  pass(30s);
  for (const bool trusts_log : {false, true}) {
    command(Command::Forget{{"node2", "node3", "node4"}, trusts_log});
    ASSERT_TRUE(within(5s, [&] { return answered; }));
    EXPECT_EQ(metadata().stores.size(), trusts_log ? 2U : 5U);
  }
  expect_to_go_on();
}

TEST_F(Custody, ARetirementThatTheFormerWitnessesCannotWitnessWaitsForTheOperator) {
  start(4);
  destroy(StoreId{3});
  ASSERT_TRUE(at_first_moment_within(30s, [&] { return !is_listed(StoreId{3}); }));
  ASSERT_TRUE(metadata().witness_change.is_pending());
  destroy(StoreId{2});
  pass(30s);
  EXPECT_THAT(status().reason.text, testing::HasSubstr("bring back node2, node3, or `tickgrid forget`"));
  command(Command::Forget{{"node3"}});
  ASSERT_TRUE(within(5s, [&] { return answered; }));
  expect_to_go_on();
}

TEST_F(Custody, HalfOfTheWitnessesGoOnOnceTheRestAreForgotten) {
  start(6);
  excuse_lost_checkpoint();
  for (u32 id = 3; id < 6; ++id) destroy(StoreId{id});
  pass(30s);
  EXPECT_EQ(metadata().stores.size(), 6U);
  command(Command::Forget{{"node3", "node4", "node5"}});
  ASSERT_TRUE(within(5s, [&] { return answered; }));
  expect_to_go_on();
}

TEST_F(Custody, AStoreThatComesBackDeletesTheCopiesThatHaveMoved) {
  start(5);
  const StoreId away = saved_chunk().stores.front();
  store(away).process.deliver(Terminate{.for_good = true});
  ASSERT_TRUE(within(15s, [&] { return store(away).retired; }));
  const auto chunk_files = [&] {
    return std::ranges::count_if(store(away).drive->durable(),
                                 [](const auto& file) { return parse_chunk_file_name(file.first).has_value(); });
  };
  ASSERT_GT(chunk_files(), 0);
  bring_in(away);
  EXPECT_TRUE(within(15s, [&] { return chunk_files() == 0; }));
  EXPECT_EQ(status().missing_copies, 0);
}

TEST_F(Custody, RetiredStoresThatAChunkStillNamesCanBeForgotten) {
  start(16);
  excuse_lost_checkpoint();
  const ChunkRef chunk = saved_chunk();
  std::set<StoreId> lost(chunk.stores.begin(), chunk.stores.end());
  for (u32 id = 15; lost.size() < 7; --id) lost.insert(StoreId{id});
  Command::Forget forget;
  for (const StoreLocation& location : metadata().stores) {
    if (lost.contains(location.id)) forget.machines.push_back(location.machine);
  }
  for (const StoreId id : chunk.stores) destroy(id);
  roll_back();
  pass(2s);
  for (const StoreId id : lost) {
    if (!store(id).retired) destroy(id);
  }
  pass(30s);
  const auto is_retired = [&](StoreId id) {
    return std::ranges::count(metadata().stores, id, &StoreLocation::id) == 0;
  };
  ASSERT_TRUE(std::ranges::any_of(saved_chunk().stores, is_retired));
  command(forget);
  ASSERT_TRUE(within(10s, [&] { return answered; }));
  for_each_chunk(metadata(), [&](const ChunkRef& ref) {
    for (const StoreId id : ref.stores) EXPECT_FALSE(lost.contains(id));
  });
}

}  // namespace
}  // namespace tickgrid::sim
