// What a worker sends, and how soon, when its links are idle, busy or stalled.
#include <gtest/gtest.h>

#include "bundled.hpp"
#include "grid/step/shard_stepper.hpp"
#include "protocol/codec.hpp"
#include "protocol/coordinator/durability/checkpoints.hpp"
#include "protocol/timing/links.hpp"
#include "protocol/worker/checkpoint_writer.hpp"
#include "protocol/worker/frames/frame_receiver.hpp"
#include "protocol/worker/frames/link_meter.hpp"
#include "protocol/worker/frames/link_warmer.hpp"
#include "protocol/worker/frames/relay_sender.hpp"
#include "tickgrid/model.hpp"
#include "unit/protocol/jobs.hpp"

namespace tickgrid::protocol {
namespace {

constexpr u32 kWorkers = 8;

/// Worker 0 of eight, each on its own machine and within reach of all the others, which has just begun tick 0.
struct Exchange : testing::Test {
  static WorkerContext first_worker(const Instant& now) {
    Restart restart{.generation = Generation{1}, .epoch = Epoch{1}};
    for (u32 id = 0; id < kWorkers; ++id) {
      restart.roster.push_back(
          {.id = WorkerId{id}, .address = std::to_string(id), .machine = std::to_string(id), .shard = ShardId{id}});
      restart.table.rows.push_back({id, ShardId{id}});
    }
    const std::string text = "model = 'hotspot'\nseed = 0\nticks = 9\n[hotspot]\nember_rate = 1\nember_reach = 999";
    WorkerContext context{.options = {.self = restart.roster[0], .stopwatch = [&now] { return now; }},
                          .kernel = grid::read_scenario("test", text, models::bundled(), {}).kernel->clone(),
                          .leader = "leader"};
    context.schedule.apply(restart);
    context.schedule.apply(Seal{.horizon = 5});
    return context;
  }

  Exchange() {
    neighbours.find(context, 0);
    sender.begin(0);
  }

  std::size_t take_sends() { return std::exchange(effects.sends, {}).size(); }

  static Bytes batch_of(grid::Contents contents, std::size_t bytes) {
    Buffer batch;
    batch.append_value(grid::BatchHeader{0, contents, u32(bytes)});
    std::fill_n(batch.extend(bytes), bytes, std::byte{1});
    return batch.share();
  }

  static grid::WeighedBatches messages_of(std::size_t bytes) {
    return {batch_of(grid::Contents::cell_messages, bytes), grid::weight_of_batch(bytes)};
  }

  void post_to(u32 worker, std::size_t bytes) {
    const Bytes messages = messages_of(bytes).bytes;
    sender.send({.destination = worker, .batches = messages, .sizes = format.measure(messages.span())});
  }

  /// Reports the links to these workers as stalled, and returns what is then sent.
  std::vector<Send> stall(std::initializer_list<u32> workers, u64 unacknowledged_bytes = 1 * MiB) {
    effects.sends.clear();
    for (const u32 worker : workers) relay.handle({std::to_string(worker), Lane::tick, unacknowledged_bytes});
    relay.advance(now += kPollLinksEvery);
    return std::exchange(effects.sends, {});
  }

  /// Ends the step, and lets the time pass that slow peers get to catch up by themselves.
  void finish_and_wait() {
    sender.finish();
    relay.advance(now);
    now += 60ms;
  }

  /// All that a relay sends, at once or when the turns of its copies have come.
  std::vector<Send> passed_on(StateMachine& worker) {
    worker.advance(now += kStalledAfter);
    std::vector<Send> sends = worker.take_effects().sends;
    std::erase_if(sends, [](const Send& send) { return send.to != "2"; });
    return sends;
  }

  Instant now;
  WorkerContext context = first_worker(now);
  grid::BatchFormat format{context.kernel->schema()};
  Effects effects;
  Neighbours neighbours;
  FrameReceiver receiver{format, 0};
  FrameSender sender{context, neighbours, effects};
  Reporter reporter{context, effects};
  RelaySender relay{context, neighbours, sender, reporter, effects};
};

TEST_F(Exchange, AFewMessagesWaitForMoreOrForTheMarker) {
  post_to(1, 30 * KiB);
  post_to(2, 30 * KiB);
  EXPECT_EQ(take_sends(), 0);
  post_to(1, 30 * KiB);
  EXPECT_EQ(take_sends(), 2);
  sender.finish();
  EXPECT_EQ(take_sends(), 1 + (kWorkers - 1));
}

TEST_F(Exchange, TilesThatComeByARelayTakeNoRoomFromMessages) {
  const auto hear = [&](u32 worker, grid::Contents contents, std::size_t bytes) {
    receiver.add({.epoch = Epoch{1},
                  .sender = WorkerId{worker},
                  .batches = batch_of(contents, bytes),
                  .shard = ShardId{worker},
                  .weight = contents == grid::Contents::tile ? 0 : grid::weight_of_batch(bytes)});
  };
  receiver.limit_messages(10 * KiB);
  hear(1, grid::Contents::tile, format.item_bytes(grid::Contents::tile));
  hear(2, grid::Contents::cell_messages, 8 * KiB);
  EXPECT_TRUE(receiver.dropped().empty());
  hear(3, grid::Contents::cell_messages, 8 * KiB);
  EXPECT_FALSE(receiver.dropped().empty());
}

TEST_F(Exchange, ScatteredMessagesTakeRoomForTheirIndexes) {
  Buffer batches;
  for (int n = 0; n < 200; ++n) batches.append(batch_of(grid::Contents::cell_messages, 8).span());
  receiver.limit_messages(2 * batches.size());
  const auto [bytes, weight] = format.weigh(batches.share());
  receiver.add({.epoch = Epoch{1}, .sender = WorkerId{1}, .batches = bytes, .weight = weight});
  EXPECT_TRUE(receiver.over_limit());
}

TEST_F(Exchange, FramesAreCountedAndPassedOnWithoutBeingRead) {
  const Bytes unreadable = Bytes::copy_of(std::string(64 * KiB, 'x'));
  const grid::SendBuffer buffer{.destination = 1, .batches = unreadable, .sizes = {.weight = 80 * KiB}};
  LinkMeter meter(context);
  meter.count_sent(buffer, context.schedule.newest());
  sender.send(buffer);
  sender.finish();
  for (const Send& send : effects.sends) {
    if (send.to != "1") continue;
    Frame frame = std::get<Frame>(send.message);
    frame.sender = WorkerId{1};
    frame.shard = ShardId{1};
    meter.count_received(now, "1", frame);
    receiver.add(frame);
  }
  const auto shard = grid::Shard::create(context.kernel->schema(), 1);
  shard->accept_messages(receiver.take_batches(neighbours).at(0));
  EXPECT_EQ(shard->inbox().weight(), 80 * KiB);
  EXPECT_EQ(shard->inbox().unparsed.at(0).bytes.data(), unreadable.data());
  EXPECT_THROW(grid::MessageIndex::of(shard->inbox()), Violation);
}

TEST_F(Exchange, AFalseWeightIsRefusedOnArrivalOrWhenTheMessagesAreIndexed) {
  const auto [bytes, weight] = messages_of(1 * KiB);
  EXPECT_THROW(receiver.add({.batches = bytes, .shard = ShardId{1}, .weight = 1}), Violation);
  EXPECT_THROW(receiver.add({.batches = bytes, .shard = ShardId{2}, .weight = UINT64_MAX}), Violation);
  const auto shard = grid::Shard::create(context.kernel->schema(), 1);
  EXPECT_THROW(run_inline(shard->adopt_tiles({bytes})), Violation) << "no weight means tiles";
  shard->accept_messages({bytes, weight + 1});
  EXPECT_THROW(grid::MessageIndex::of(shard->inbox()), Violation);
}

TEST_F(Exchange, AWorkerHoldsOnlyAsMuchForOthersAsItHasRoomFor) {
  const auto worker = make_worker({.kernel = context.kernel}, {.self = context.options.self, .memory_bytes = 48 * MiB});
  const auto pass_on = [&](std::size_t bytes) {
    worker->handle(now, Received{"1", Relay{"2", Frame{.batches = batch_of(grid::Contents::cell_messages, bytes)}}});
  };
  for (int n = 0; n < 50; ++n) pass_on(1 * MiB);
  std::vector<Send> queued = passed_on(*worker);
  EXPECT_GE(queued.size(), 2);
  EXPECT_LE(queued.size(), 5);
  queued.clear();
  pass_on(8 * MiB);
  EXPECT_EQ(worker->take_effects().sends.size(), 1);
}

TEST_F(Exchange, TheSubframesOfARelayedMarkerTakeRoomToo) {
  const auto worker = make_worker({.kernel = context.kernel}, {.self = context.options.self, .memory_bytes = 48 * MiB});
  const Frame marker = marker_with({}, std::array{Subframe{.batches = {messages_of(1 * MiB)}}});
  for (int n = 0; n < 50; ++n) worker->handle(now, Received{"1", Relay{"2", marker}});
  const std::size_t queued = passed_on(*worker).size();
  EXPECT_GE(queued, 2);
  EXPECT_LE(queued, 5);
}

/// A host sends what an event has caused before it calls advance(). A leader with no pace would publish at once.
TEST_F(Exchange, AReportThatLeavesStraightAfterAnEventHasThePace) {
  const auto worker = make_worker({.kernel = context.kernel}, {.self = context.options.self, .memory_bytes = 48 * MiB});
  const Pace pace{.id = LogIndex{7}, .elapsed = 1s, .period = 3s};
  worker->handle(now, Received{"leader", ScheduleUpdate{.leader = "leader", .delta = encode_delta({}), .pace = pace}});
  worker->take_effects();
  worker->handle(now + 2s, Received{"1", Relay{"leader", Report{}}});
  const std::vector<Send> sends = worker->take_effects().sends;
  ASSERT_EQ(sends.size(), 1);
  const std::optional<Pace> sent = std::get<Report>(sends[0].message).pace;
  ASSERT_TRUE(sent);
  EXPECT_EQ(sent->id, pace.id);
  EXPECT_EQ(sent->elapsed, 3s);
}

TEST_F(Exchange, AWriterThatHoldsAChunkBackAsksItsStoresBeforeItCallsThemSilent) {
  const Copyset stores{{StoreId{0}, "a", "a"}, {StoreId{1}, "b", "b"}, {StoreId{2}, "c", "c"}};
  context.schedule.apply(CheckpointOrder{LogIndex{1}, 4, {stores}, 1h, {context.id()}});
  const auto shard = grid::Shard::create(context.kernel->schema(), 1);
  shard->accept_messages(messages_of(1 * MiB));
  const MemoryBudget budget(1024 * MiB, 1);
  CheckpointWriter writer(context, budget, effects);
  writer.begin_if_ordered(now, *shard, 4, {grid::kAllKeys});
  run_jobs(effects, writer);
  while (take_sends() == 0) {
    ASSERT_EQ(writer.stuck_order(), LogIndex{});
    writer.advance(now += 100ms, true);
  }
}

TEST_F(Exchange, APartThatGetsNoTimeLagsAndIsSentBeforeItsMachineWouldBeEvicted) {
  const Copyset stores{{StoreId{0}, "a", "a"}, {StoreId{1}, "b", "b"}, {StoreId{2}, "c", "c"}};
  constexpr Duration kSpread = 30s;
  context.paced = true;
  context.schedule.apply(CheckpointOrder{LogIndex{1}, 4, {stores}, kSpread, {context.id()}});
  const auto shard = grid::Shard::create(context.kernel->schema(), 1);
  shard->accept_messages(messages_of(1 * MiB));
  const MemoryBudget budget(1024 * MiB, 1);
  CheckpointWriter writer(context, budget, effects);
  writer.begin_if_ordered(now, *shard, 4, {grid::kAllKeys});
  run_jobs(effects, writer);
  for (const Instant end = now + kSpread - 100ms; now < end;) writer.advance(now += 100ms, false);
  EXPECT_EQ(take_sends(), 0);
  for (const Instant end = now + 1s; now < end;) writer.advance(now += 100ms, false);
  EXPECT_GT(take_sends(), 0);
  WorkerHeartbeat heartbeat;
  writer.describe(heartbeat);
  EXPECT_TRUE(heartbeat.upload_lags);
}

TEST_F(Exchange, AStoreThatPrunesAnEarlierCheckpointIsNotTakenToBeFailing) {
  const Copyset stores{{StoreId{0}, "a", "a"}, {StoreId{1}, "b", "b"}, {StoreId{2}, "c", "c"}};
  context.schedule.apply(CheckpointOrder{LogIndex{2}, 4, {stores}, 0s, {context.id()}});
  const auto shard = grid::Shard::create(context.kernel->schema(), 1);
  shard->accept_messages(messages_of(1 * MiB));
  const MemoryBudget budget(1024 * MiB, 1);
  CheckpointWriter writer(context, budget, effects);
  writer.begin_if_ordered(now, *shard, 4, {grid::kAllKeys});
  run_jobs(effects, writer);
  writer.handle(now, ChunkAck{{.entry = LogIndex{1}}, StoreId{1}, ChunkAck::State::failed, 1 * KiB});
  for (int second = 0; second < 10; ++second) {
    writer.advance(now += 1s, true);
    ASSERT_EQ(writer.stuck_order(), LogIndex{});
    writer.handle(now, ChunkAck{{.entry = LogIndex{2}}, StoreId{1}, ChunkAck::State::receiving, 1 * KiB});
  }
}

TEST_F(Exchange, AShardsTickIsTakenWholeFromOneReplica) {
  const auto hear = [&](u32 worker, u32 sequence, bool last, std::size_t bytes) {
    receiver.add({.epoch = Epoch{1},
                  .sender = WorkerId{worker},
                  .sequence = sequence,
                  .last = last,
                  .batches = batch_of(grid::Contents::cell_messages, bytes),
                  .shard = ShardId{1},
                  .weight = grid::weight_of_batch(bytes)});
  };
  receiver.limit_messages(10 * KiB);
  hear(1, 0, false, 6 * KiB);
  hear(9, 1, true, 4 * KiB);
  EXPECT_TRUE(receiver.take_batches(neighbours).empty());
  hear(9, 0, false, 4 * KiB);
  hear(1, 1, true, 2 * KiB);
  const std::vector<grid::WeighedBatches> batches = receiver.take_batches(neighbours);
  ASSERT_EQ(batches.size(), 2);
  EXPECT_EQ(batches[0].bytes.size(), batches[1].bytes.size());
  EXPECT_FALSE(receiver.over_limit());
}

/// Its group is workers 0 to 3. Worker 4 forwards its subframes to the other group, and is its only feeder.
struct ForwardedExchange : Exchange {
  ForwardedExchange() {
    context.options.forwarding = {.most_direct_neighbours = 1, .group_size = 4};
    neighbours = {};
    neighbours.find(context, 0);
    sender.begin(0);
  }

  /// For each peer that has been sent a marker, the shards whose subframes are in it, as pairs of from and to.
  std::map<Address, std::vector<std::pair<u32, u32>>> take_markers() {
    std::map<Address, std::vector<std::pair<u32, u32>>> markers;
    for (const Send& send : std::exchange(effects.sends, {})) {
      const auto& frame = std::get<Frame>(send.message);
      if (frame.last) markers[send.to];
      for (const SubframeHeader& subframe : frame.subframes)
        markers[send.to].emplace_back(raw(subframe.from), raw(subframe.to));
    }
    return markers;
  }

  void hear_marker(u32 shard, Tick tick, std::vector<Subframe> subframes = {}) {
    Frame marker = marker_with({}, subframes);
    marker.epoch = Epoch{1};
    marker.tick = tick;
    marker.sender = WorkerId{shard};
    marker.shard = ShardId{shard};
    receiver.add(std::move(marker));
  }

  static Subframe subframe(u32 from, u32 to) { return {ShardId{from}, ShardId{to}, {messages_of(1 * KiB)}}; }
};

TEST_F(Exchange, WorkersOfManyThreadsSendDirectlyToMoreNeighbours) {
  const auto forwards = [&](u32 threads, u32 threads_of_last, bool rebuilds) {
    Restart restart = context.schedule.image().oldest;
    for (Member& member : restart.roster) member.threads = threads;
    restart.roster.back().threads = threads_of_last;
    WorkerContext other{.options = context.options, .kernel = context.kernel};
    other.options.forwarding = {.most_direct_neighbours = 4, .group_size = 4};
    if (rebuilds) other.saved_tick = kNoTick;
    other.schedule.apply(restart);
    other.schedule.apply(Seal{.horizon = 5});
    Neighbours found;
    found.find(other, 0);
    return !found.forwarding.group.empty();
  };
  EXPECT_TRUE(forwards(2, 2, true));
  EXPECT_FALSE(forwards(8, 8, true));
  EXPECT_TRUE(forwards(8, 1, true)) << "the smallest worker decides";
  EXPECT_TRUE(forwards(8, 8, false)) << "with replicas, workers may not agree on who is the smallest";
}

TEST_F(ForwardedExchange, TheSameMessagesTakeTheSameWayHoweverTheyAreBatched) {
  post_to(5, 16 * KiB);
  for (int batch = 0; batch < 2048; ++batch) post_to(6, 8);
  for (int batch = 0; batch < 2049; ++batch) post_to(7, 8);
  sender.finish();
  EXPECT_EQ(take_markers(), (decltype(take_markers()){{"4", {{0, 5}, {0, 6}}}, {"7", {}}}));
}

TEST_F(ForwardedExchange, TheGroupGetsItsMarkersOnceEveryFeederHasBeenHeard) {
  sender.finish();
  take_markers();
  EXPECT_EQ(receiver.missing(neighbours), std::vector{ShardId{4}});
  EXPECT_FALSE(receiver.take_subframes(neighbours));
  hear_marker(4, 0, {subframe(4, 1), subframe(4, 3)});
  sender.forward(receiver.take_subframes(neighbours).value());
  EXPECT_EQ(take_markers(), (decltype(take_markers()){{"1", {{4, 1}}}, {"2", {}}, {"3", {{4, 3}}}}));

  for (const u32 member : {1, 2, 3}) hear_marker(member, 0, {subframe(member + 4, 0)});
  EXPECT_TRUE(receiver.missing(neighbours).empty());
  EXPECT_EQ(receiver.take_batches(neighbours).size(), 3);
}

TEST_F(ForwardedExchange, AMemberOfTheGroupGetsOneFrameOfWhichTheReceiverKeepsOnlyWhatItCounts) {
  post_to(1, 2 * KiB);
  post_to(1, 3 * KiB);
  sender.finish();
  effects.sends.clear();
  sender.forward({subframe(4, 1), {ShardId{5}, ShardId{1}}});
  ASSERT_EQ(std::ranges::count(effects.sends, "1", &Send::to), 1);
  const Frame marker = std::get<Frame>(effects.sends.front().message);

  receiver.add(marker);
  std::vector<std::size_t> sizes;
  for (const auto& [batches, weight] :
       receiver.take_batches(neighbours = {.next_epoch = Epoch{1}, .senders = {ShardId{0}, ShardId{4}, ShardId{5}}})) {
    sizes.push_back(batches.size());
    EXPECT_EQ(weight, format.measure(batches.span()).weight);
    EXPECT_TRUE(batches.data() < marker.batches.data() ||
                batches.data() >= marker.batches.data() + marker.batches.size());
  }
  constexpr std::size_t kHeader = sizeof(grid::BatchHeader);
  EXPECT_EQ(sizes, (std::vector{1 * KiB + kHeader, 5 * KiB + 2 * kHeader}));
}

TEST_F(ForwardedExchange, AMarkerWhoseSubframesAreCutShortIsRefused) {
  Frame marker = marker_with({}, std::array{subframe(4, 1), subframe(4, 3)});
  marker.batches = marker.batches.slice(0, marker.batches.size() - 1);
  EXPECT_THROW(receiver.add(marker), Violation);
}

TEST_F(ForwardedExchange, AReplicaThatHadNoRoomForASubframeForwardsNothingAndWaitsForNobody) {
  receiver.limit_backlog(1536);
  hear_marker(4, 2, {subframe(4, 1), subframe(4, 3)});
  receiver.close_tick();
  receiver.close_tick();
  EXPECT_FALSE(receiver.take_subframes(neighbours));
  EXPECT_TRUE(receiver.missing(neighbours).empty());
  EXPECT_TRUE(receiver.over_limit());
}

TEST_F(ForwardedExchange, SubframesOfThisTickCountAgainstItsMessagesAndAreStillForwarded) {
  receiver.limit_messages(1536);
  hear_marker(4, 0, {subframe(4, 1), subframe(4, 3)});
  EXPECT_TRUE(receiver.over_limit());
  EXPECT_EQ(receiver.take_subframes(neighbours).value().size(), 2);
}

TEST_F(Exchange, AFrameThatIsRepeatedOrFollowsAWholeReplicaIsNoProgress) {
  const auto hear = [&](u32 worker, u32 sequence, bool last) {
    return receiver.add(
        {.epoch = Epoch{1}, .sender = WorkerId{worker}, .sequence = sequence, .last = last, .shard = ShardId{1}});
  };
  EXPECT_TRUE(hear(1, 0, false));
  EXPECT_FALSE(hear(1, 0, false));
  EXPECT_TRUE(hear(1, 1, true));
  EXPECT_FALSE(hear(9, 0, true));
}

TEST_F(Exchange, OnlyTheUnacknowledgedFramesOfAFinishedTickAreRelayed) {
  for (int frame = 0; frame < 3; ++frame) post_to(1, 100 * KiB);
  for (const Instant end = now + 1s; now < end;) EXPECT_TRUE(stall({1}).empty());
  finish_and_wait();
  std::vector<u32> sequences;
  for (const Send& send : stall({1}, 50 * KiB)) {
    const auto& relayed = std::get<Relay>(send.message);
    EXPECT_EQ(relayed.to, "1");
    sequences.push_back(std::get<Frame>(relayed.message).sequence);
  }
  EXPECT_EQ(sequences, (std::vector<u32>{2, 3}));
}

TEST_F(Exchange, TheFirstCopyWaitsUnlessTheLinkNeededCopiesInTheLastTick) {
  sender.finish();
  for (const Instant end = now + 50ms; now < end;) EXPECT_TRUE(stall({1}).empty());
  now += 20ms;
  EXPECT_EQ(stall({1}).size(), 1);
  sender.begin(1);
  sender.finish();
  EXPECT_TRUE(stall({2}).empty());
  EXPECT_FALSE(stall({1}).empty());
}

TEST_F(Exchange, ARelayIsAWorkerWhoseOwnLinkIsWell) {
  finish_and_wait();
  for (int poll = 0; poll < 6; ++poll) {
    const std::vector<Send> sends = stall({1, 2, 3, 4, 5, 6});
    ASSERT_EQ(sends.size(), 1);
    EXPECT_EQ(sends.front().to, "7");
  }
}

struct Spray {
  static constexpr std::string_view name = "spray";
  struct Cells {
    Plane<u32> got;
  };
  static constexpr std::tuple fields{Field{"got", &Cells::got}};
  static constexpr Neighbourhood neighbourhood = Neighbourhood::four;
  static constexpr std::array totals{Total{"got"}};
  static constexpr std::array omits{Optional::habitable, Optional::add_input, Optional::pages, Optional::describe};
  using Far = u32;

  explicit Spray(const tickgrid::Setup& /*setup*/) {}
  static u32 reach() { return 512; }
  static bool ignites(Square square, Tick tick) { return tick == 0 && square.x == 0 && square.y == 0; }
  static void step(Tile<Spray>& tile) {
    for (u32 n = 0; n < 1000; ++n) tile.send({n * 7 % 512, n % 512}, Far{n});
  }
};

TEST_F(Exchange, MessagesForAnotherMachineTravelTightAndArriveAsTheyWere) {
  const std::shared_ptr<const Kernel> model =
      tickgrid::model<Spray>().create({.seed = 1, .settings = Settings(nullptr)});
  const auto step = [&](std::vector<u32> remote) {
    const auto stepper = grid::ShardStepper::create(grid::Shard::create(model->schema(), 1));
    const auto to_other = [](TileKey) { return grid::Route{1, grid::kEndKey}; };
    return step_and_wait(*stepper, {.model = model, .route = to_other, .remote = std::move(remote)}).sent.at(0);
  };
  const Bytes messages = step({}).batches;
  sender.send(step(sender.remote_receivers()));
  sender.finish();
  EXPECT_LT(sender.sent_bytes(), messages.size() * 4 / 5);
  const Frame& frame = std::get<Frame>(effects.sends.at(0).message);
  Buffer plain;
  for (const grid::Batch& batch : format.parse(frame.batches.span())) format.append(batch, ~grid::TileSet{0}, plain);
  EXPECT_TRUE(plain.share().text() == messages.text());
  EXPECT_EQ(frame.weight, format.measure(messages.span()).weight);

  context.options.self.machine = "1";
  EXPECT_EQ(std::ranges::count(sender.remote_receivers(), 1), 0) << "they stay on the machine";
}

TEST_F(Exchange, AQueueDelaysMostPathsInMostTicksAndAStallDoesNot) {
  LinkMeter meter(context);
  const auto allowance_after = [&](int ticks, u32 slow_paths) {
    for (int tick = 0; tick < ticks; ++tick) {
      for (u32 id = 1; id < kWorkers; ++id) {
        const MarkerStamp stamp{now.time_since_epoch(), id <= slow_paths ? 300ms : 2ms};
        meter.count_received(now, std::to_string(id), {.sender = WorkerId{id}, .stamp = stamp});
      }
      meter.take();
    }
    return meter.allowance_for_queues();
  };
  EXPECT_EQ(allowance_after(20, 2), 0s);
  EXPECT_EQ(allowance_after(3, kWorkers), 0s);
  EXPECT_EQ(allowance_after(10, kWorkers), kMostAllowanceForQueues);
  EXPECT_EQ(allowance_after(10, 0), 0s);
}

TEST_F(Exchange, OnACrowdedLinkAPathThatMovesWaitsOutItsQueueAndASilentOneDoesNot) {
  relay.allow_for_queues(300ms);
  const Instant finished_at = now;
  finish_and_wait();
  for (take_sends(); effects.sends.empty(); relay.advance(now += kPollLinksEvery)) {
    ASSERT_LT(now, finished_at + 1s);
    relay.handle({"1", Lane::tick, 1 * MiB, true});
  }
  EXPECT_EQ(now, finished_at + kMostWaitToRelay + 300ms);

  sender.begin(1);
  finish_and_wait();
  EXPECT_FALSE(stall({2}).empty());
}

TEST_F(Exchange, TheRelayThatHasBroughtAPeersFrameIsTriedFirst) {
  for (const Address way : {"3", "6"}) {
    sender.begin(sender.finished_tick() + 1);
    relay.heard_from({.sender = WorkerId{1}}, way);
    finish_and_wait();
    EXPECT_EQ(stall({1}).at(0).to, way);
  }
}

TEST_F(Exchange, AWorkerWhoseLinksAreAllStalledSendsNothingMore) {
  finish_and_wait();
  for (int poll = 0; poll < 100; ++poll) EXPECT_TRUE(stall({1, 2, 3, 4, 5, 6, 7}).empty());
}

TEST_F(Exchange, CopiesBecomeRarerAndStopOnceThePeerHasGoneOn) {
  finish_and_wait();
  std::size_t copies = 0;
  for (const Instant end = now + 1s; now < end;) copies += stall({1}).size();
  EXPECT_EQ(copies, 14);
  sender.heard_from({.tick = 1, .sender = WorkerId{1}, .shard = ShardId{1}});
  for (const Instant end = now + 5s; now < end;) EXPECT_TRUE(stall({1}).empty());
}

TEST_F(Exchange, APathThatStaysCutIsRememberedThroughATickWithoutCopies) {
  finish_and_wait();
  for (const Instant end = now + 3s; now < end;) stall({1});
  for (const Tick tick : {1, 2}) {
    sender.begin(tick);
    sender.finish();
    relay.advance(now);
  }
  EXPECT_FALSE(stall({1}).empty());
}

TEST_F(Exchange, ALargeCopyIsRepeatedLongBeforeItHasBeenPaidFor) {
  post_to(1, 16 * MiB);
  finish_and_wait();
  std::set<Address> relays;
  for (const Instant end = now + 7s; now < end;) {
    for (const Send& send : stall({1})) relays.insert(send.to);
  }
  EXPECT_EQ(relays.size(), 4);
}

TEST_F(Exchange, CopiesAddOnlyASmallShareToALinkThatAlwaysLooksStalled) {
  u64 copied_bytes = 0;
  for (Tick tick = 0; tick < 4; ++tick) {
    sender.begin(tick);
    for (u32 worker = 1; worker < kWorkers; ++worker) post_to(worker, 1 * MiB);
    sender.finish();
    for (const Instant end = now + 300ms; now < end;) {
      for (const Send& send : stall({1, 2, 3, 4, 5}))
        copied_bytes += std::get<Frame>(std::get<Relay>(send.message).message).batches.size();
    }
  }
  EXPECT_GT(copied_bytes, 0);
  EXPECT_LT(copied_bytes, sender.sent_bytes() / 5);
}

TEST_F(Exchange, AReportTakesASecondWayOnlyIfItsLinkStallsBeforeItsTickIsRecorded) {
  finish_and_wait();
  take_sends();
  for (const Tick tick : {0, 1}) reporter.add({.tick = tick, .sender = context.id(), .replicas = {{}}});
  EXPECT_EQ(take_sends(), 2);
  context.schedule.apply(Seal{.horizon = 6, .recorded = 0});
  reporter.schedule_changed();

  relay.handle({"leader", Lane::control, 1 * KiB});
  relay.advance(now += kStalledAfter);
  ASSERT_EQ(effects.sends.size(), 1);
  const auto& copy = std::get<Relay>(effects.sends.front().message);
  EXPECT_EQ(copy.to, "leader");
  EXPECT_EQ(std::get<Report>(copy.message).tick, 1);
}

TEST_F(Exchange, AProfileTakesASecondWayIfTheLinkToTheLeaderStalls) {
  finish_and_wait();
  reporter.send({.tick = 2});
  take_sends();

  relay.handle({"leader", Lane::control, 1 * KiB});
  relay.advance(now += kStalledAfter);
  ASSERT_EQ(effects.sends.size(), 1);
  EXPECT_EQ(std::get<ProfileReport>(std::get<Relay>(effects.sends.front().message).message).tick, 2);
}

TEST_F(Exchange, AProfileGoesByTheAggregatorAndIsStillKeptForASecondWay) {
  context.uplink.handle(now, "aggregator", {.reached = {"leader"}, .origin = "leader", .invites = true});
  take_sends();
  reporter.send({.tick = 2});
  ASSERT_EQ(effects.sends.size(), 1);
  EXPECT_EQ(effects.sends.front().to, "aggregator");
  EXPECT_NE(reporter.profile_sent_to("leader"), nullptr);
}

TEST_F(Exchange, CopiesOfAReportBecomeRarerWhileItsLinkStaysStalled) {
  finish_and_wait();
  reporter.add({.tick = 0, .sender = context.id(), .replicas = {{}}});
  take_sends();
  const auto copies_within = [&](Duration time) {
    for (const Instant end = now + time; now < end;) {
      relay.handle({"leader", Lane::control, 1 * KiB});
      relay.advance(now += kPollLinksEvery);
    }
    return take_sends();
  };
  EXPECT_GE(copies_within(100ms), 3);
  EXPECT_LE(copies_within(10s), 21);
  EXPECT_LE(copies_within(10s), 6);
}

TEST_F(Exchange, ANewNeighbourIsDialledWhenItsEpochIsSealed) {
  LinkWarmer warmer(context, effects);
  const auto dialled = [&] {
    warmer.schedule_changed(now);
    for (Instant next = now; next != kNever; next = warmer.advance(now)) now = next;
    std::set<Address> peers;
    for (const Send& send : std::exchange(effects.sends, {})) {
      if (send.lane == Lane::tick) peers.insert(send.to);
    }
    return peers;
  };
  EXPECT_EQ(dialled().size(), kWorkers - 1);
  context.schedule.apply(
      Cutover{.epoch = Epoch{2},
              .first_tick = 6,
              .moves = {{{8, 9}, ShardId{7}, ShardId{8}}},
              .joining = {{.id = WorkerId{8}, .address = "8", .machine = "8", .shard = ShardId{8}}}});
  EXPECT_EQ(dialled(), std::set<Address>{"8"});
  EXPECT_GE(warmer.connections(), 2 * kWorkers);
}

TEST_F(Exchange, AWorkerThatIsNoCounterpartIsDialledWhenItBecomesANeighbour) {
  LinkWarmer warmer(context, effects);
  const auto dials = [&](const Cutover& cutover) {
    context.schedule.apply(cutover);
    warmer.schedule_changed(now);
    for (Instant next = now; next != kNever; next = warmer.advance(now)) now = next;
    return std::ranges::count(std::exchange(effects.sends, {}), "8", &Send::to) > 0;
  };
  const Member second{.id = WorkerId{8}, .address = "8", .machine = "7", .shard = ShardId{8}};
  EXPECT_FALSE(dials({.epoch = Epoch{2}, .first_tick = 6, .joining = {second}}));
  EXPECT_TRUE(dials({.epoch = Epoch{3}, .first_tick = 7, .moves = {{{8, 9}, ShardId{7}, ShardId{8}}}}));
}

}  // namespace
}  // namespace tickgrid::protocol
