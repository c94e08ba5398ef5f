// What a worker sends, and how soon, when its links are well, busy or stalled.
#include <gtest/gtest.h>

#include "bundled.hpp"
#include "protocol/worker/checkpoint_writer.hpp"
#include "protocol/worker/frame_sender.hpp"
#include "protocol/worker/reporter.hpp"
#include "protocol/worker/resend_requester.hpp"
#include "unit/protocol/jobs.hpp"

namespace tickgrid {
namespace {

constexpr u32 kWorkers = 8;

/// Worker 0 of eight, each on its own machine and within reach of all the others, which has just begun tick 0.
struct Exchange : testing::Test {
  static WorkerContext first_worker(const Instant& now) {
    Restart restart{.generation = Generation{1}, .epoch = Epoch{1}};
    for (u32 id = 0; id < kWorkers; ++id) {
      restart.roster.push_back({.id = WorkerId{id}, .address = std::to_string(id), .machine = std::to_string(id)});
      restart.table.rows.push_back({id, WorkerId{id}});
    }
    const std::string text = "model = 'hotspot'\nseed = 0\nticks = 9\n[hotspot]\nember_rate = 1\nember_reach = 999";
    WorkerContext context{.options = {.self = restart.roster[0], .stopwatch = [&now] { return now; }},
                          .kernel = read_scenario("test", text, models::bundled(), {}).kernel->clone(),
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

  static Bytes batch_of(Contents contents, std::size_t bytes) {
    Buffer batch;
    batch.append_value(BatchHeader{0, contents, u32(bytes)});
    std::fill_n(batch.extend(bytes), bytes, std::byte{1});
    return batch.share();
  }

  void post_to(u32 worker, std::size_t bytes) {
    sender.send({.destination = worker, .batches = batch_of(Contents::far_messages, bytes)});
  }

  void hear_marker_of(u32 worker) {
    receiver.add({.epoch = Epoch{1}, .sender = WorkerId{worker}, .last = true});
    receiver.take_batches(neighbours);
  }

  Instant now;
  WorkerContext context = first_worker(now);
  BatchFormat format{context.kernel->schema()};
  Effects effects;
  RetryBudget retry_budget;
  Neighbours neighbours;
  FrameReceiver receiver{format, 0};
  FrameSender sender{context, neighbours, effects};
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
  const auto hear = [&](u32 worker, Contents contents, std::size_t bytes) {
    receiver.add({.epoch = Epoch{1}, .sender = WorkerId{worker}, .batches = batch_of(contents, bytes)});
  };
  receiver.limit_messages(10 * KiB);
  hear(1, Contents::tile, format.item_bytes(Contents::tile));
  hear(2, Contents::far_messages, 8 * KiB);
  EXPECT_TRUE(receiver.dropped().empty());
  hear(3, Contents::far_messages, 8 * KiB);
  EXPECT_FALSE(receiver.dropped().empty());
}

TEST_F(Exchange, AWorkerThatNeverWaitsAsksItsStoresBeforeItCallsThemSilent) {
  const Copyset stores{{StoreId{0}, "a", "a"}, {StoreId{1}, "b", "b"}, {StoreId{2}, "c", "c"}};
  context.schedule.apply(CheckpointOrder{LogIndex{1}, 4, {stores}, 1h});
  const auto shard = Shard::create(context.kernel->schema(), 1);
  shard->accept_messages(batch_of(Contents::far_messages, 1 * MiB));
  const MemoryBudget budget(1024 * MiB, 1);
  CheckpointWriter writer(context, budget, effects);
  writer.begin_if_ordered(*shard, 4, {kAllKeys});
  run_jobs(effects, writer);
  while (take_sends() == 0) {
    ASSERT_EQ(writer.stuck_order(), LogIndex{});
    writer.advance(now += 100ms, {.idle_until = Instant::min(), .paced = context.paced});
  }
}

TEST_F(Exchange, NobodyIsAskedToResendUntilFramesStopComing) {
  ResendRequester requester(context, retry_budget, 0, now);
  Instant next = requester.advance(now, neighbours, receiver, effects);
  for (u32 worker = 1; worker < kWorkers - 1; ++worker) {
    hear_marker_of(worker);
    next = requester.advance(now += 50ms, neighbours, receiver, effects);
  }
  EXPECT_EQ(take_sends(), 0);
  requester.advance(next, neighbours, receiver, effects);
  ASSERT_EQ(effects.sends.size(), 2);
  for (const Send& send : effects.sends) EXPECT_EQ(std::get<Relay>(send.message).to, "7");
}

TEST_F(Exchange, ResendRequestsInVainDwindleAndThoseThatBringFramesDoNot) {
  for (const u32 worker : {5, 6, 7}) hear_marker_of(worker);
  ResendRequester requester(context, retry_budget, 0, now);
  const auto senders_asked = [&] {
    for (const Instant end = now + 2s; effects.sends.empty() && now < end;)
      requester.advance(now += 1ms, neighbours, receiver, effects);
    return take_sends() / 2;
  };
  EXPECT_EQ(senders_asked(), 4);
  for (int attempt = 0; attempt < 20; ++attempt) senders_asked();
  EXPECT_EQ(senders_asked(), 1);

  const Frame marker{.epoch = Epoch{1}, .sender = WorkerId{1}, .last = true};
  requester.note(marker, "1", receiver);
  EXPECT_EQ(senders_asked(), 1);
  requester.note(marker, "2", receiver);
  EXPECT_EQ(senders_asked(), 4);
}

TEST_F(Exchange, AReportTakesAFewMoreWaysOnlyIfItsTickIsNotRecordedInTime) {
  context.paced = true;
  context.metronome.start(LogIndex{1}, 100ms, 0, now);
  Reporter reporter(context, neighbours, effects);
  for (const Tick tick : {0, 1}) reporter.add({.tick = tick, .sender = context.id(), .workers = {{}}});
  context.schedule.apply(Seal{.horizon = 6, .recorded = 0});
  reporter.forget_recorded();
  take_sends();

  EXPECT_EQ(reporter.advance(now), now + 200ms);
  while (now != kNever) now = reporter.advance(now);
  ASSERT_EQ(effects.sends.size(), 3);
  for (const Send& send : effects.sends) {
    const auto& relay = std::get<Relay>(send.message);
    EXPECT_EQ(relay.to, "leader");
    EXPECT_EQ(std::get<Report>(relay.message).tick, 1);
  }
}

}  // namespace
}  // namespace tickgrid
