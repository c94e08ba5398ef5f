// A model that sends all its messages to one block.
#include <gtest/gtest.h>
#include <malloc.h>

#include <numeric>

#include "grid/messages/block_messages.hpp"
#include "grid/messages/outbox.hpp"
#include "grid/step/reference.hpp"
#include "grid/step/shard.hpp"
#include "grid/step/shard_stepper.hpp"
#include "runtime/thread_pool.hpp"
#include "tickgrid/model.hpp"

namespace tickgrid::grid {
namespace {

/// Sends about 10 MiB in each tick, of which a quarter goes to one tile. Some of the tiles addressed do not exist yet.
struct Funnel {
  static constexpr std::string_view name = "funnel";
  struct Cells {
    Plane<u32> got;
  };
  static constexpr std::tuple fields{Field{"got", &Cells::got}};
  static constexpr Neighbourhood neighbourhood = Neighbourhood::four;
  static constexpr std::array totals{Total{"got"}};
  static constexpr std::array omits{Optional::habitable, Optional::add_input, Optional::pages, Optional::describe};
  using Far = std::array<u32, 4>;

  explicit Funnel(const Setup& /*setup*/) {}
  static u32 reach() { return 512; }
  static bool ignites(Square square, Tick tick) { return tick == 0 && square.x < 512 && square.y < 256; }

  static void step(Tile<Funnel>& tile) {
    tile.active().fill(~u64{0});
    for (const Arrival<Far>& one : tile.arrivals()) {
      u32& got = tile.cells().got[one.row()][one.column()];
      got = got * 31 + one.message()[0];
    }
    tile.add(0, tile.arrivals().size());
    for (u32 n = 0; n < 16000 && tile.origin().y < 256; ++n) {
      const u64 dice = hash_pair(key_of(tile.origin()) * 100 + tile.tick(), n);
      const u32 side = n % 4 == 0 ? kTileSide : 512;
      tile.send({448 ^ u32(dice % side), u32(dice / 512 % side)}, Far{u32(dice >> 32), n, 1, 1});
    }
  }
};

i64 allocated() { return i64(::mallinfo2().uordblks + ::mallinfo2().hblkhd); }

struct CrowdedBlock : testing::Test {
  static constexpr u32 kThreads = 3;

  TickSummary step(Tick tick) {
    return step_and_wait(*ShardStepper::create(shard), {tick, kernel}, runner).outcome.summary;
  }

  std::shared_ptr<const Kernel> kernel = model<Funnel>().create({.seed = 1, .settings = Settings(nullptr)});
  JobRunner runner = runtime::blocking_pool(kThreads);
  std::shared_ptr<Shard> shard = Shard::create(kernel->schema(), kThreads);
};

TEST_F(CrowdedBlock, IsSavedInChunksOfBoundedSizeAndGoesOnAsTheReferenceDoes) {
  Reference reference(*kernel);
  for (Tick tick = 0; tick < 3; ++tick) {
    ASSERT_EQ(step(tick), reference.step()) << "tick " << tick;
    const auto snapshot = shard->snapshot({kAllKeys}, 4 * MiB);
    std::vector<Bytes> chunks;
    for (std::size_t n = 0; n < snapshot->chunk_count(); ++n) {
      chunks.push_back(snapshot->pack(n).batches);
      EXPECT_LE(chunks.back().size(), 5 * MiB);
    }
    shard = Shard::create(kernel->schema(), kThreads);
    runner.run(shard->load(chunks, {kAllKeys}));
  }
}

TEST_F(CrowdedBlock, AThreadCopiesOnlyAFewOfItsMessagesAtATime) {
  step(0);
  const auto snapshot = shard->snapshot({kAllKeys}, 4 * MiB);
  const std::span groups = snapshot->messages().groups(whole_block(0));
  const i64 before = allocated();
  BlockMessages messages(shard->format());
  messages.split_by_tile(groups);
  TileStep tile;
  EXPECT_GT(messages.deliver(kBlockTiles - 1, tile).count, 0);
  EXPECT_LT(allocated() - before, i64(3 * MiB));
}

TEST_F(CrowdedBlock, TheMessagesOfACrowdedTileAreCopiedOnlyOnce) {
  step(0);
  const auto snapshot = shard->snapshot({kAllKeys}, 4 * MiB);
  const i64 before = allocated();
  BlockMessages messages(shard->format());
  messages.split_by_tile(snapshot->messages().groups(whole_block(0)));
  TileStep tile;
  messages.deliver(u32(key_of({448, 0})), tile);
  EXPECT_GT(tile.received_messages.size_bytes(), 2 * MiB);
  EXPECT_LT(allocated() - before, i64(3 * MiB));
}

TEST_F(CrowdedBlock, WhatOneTileSendsLeavesInBuffersOfBoundedSize) {
  struct Scales : Router {
    Route route(TileKey /*key*/) const override { return {0, kAllKeys.end}; }
    void send(SendBuffer buffer) override { sizes.push_back(buffer.batches.size()); }
    std::vector<u64> sizes;
  } router;
  constexpr u64 kMessages = 1'000'000;
  TileStep tile;
  tile.sent_words = kMessages * (2 + kernel->schema().message_words);
  tile.sent_messages.resize(tile.sent_words);
  MessagePool pool(1);
  Outbox outbox(shard->format(), router, pool);
  outbox.post_cell_messages(tile);
  for (Bundle& bundle : pool.drain(outbox.take_all())) outbox.send(std::move(bundle));
  EXPECT_EQ(outbox.take_ledger().count, kMessages);
  EXPECT_EQ(std::reduce(router.sizes.begin(), router.sizes.end()),
            kMessages * sizeof(CellMessage<4>) + router.sizes.size() * sizeof(BatchHeader));
  EXPECT_LE(std::ranges::max(router.sizes), 8 * MiB);
}

/// One tile sends 48 MB of messages, and notes how much memory is in use by then.
struct Geyser {
  static constexpr std::string_view name = "geyser";
  using Cells = Funnel::Cells;
  using Far = Funnel::Far;
  static constexpr auto fields = Funnel::fields;
  static constexpr auto neighbourhood = Funnel::neighbourhood;
  static constexpr auto totals = Funnel::totals;
  static constexpr auto omits = Funnel::omits;
  static inline i64 allocated_by_then = 0;

  explicit Geyser(const Setup& /*setup*/) {}
  static u32 reach() { return 512; }
  static bool ignites(Square square, Tick tick) { return tick == 0 && square.x == 0 && square.y == 0; }
  static void step(Tile<Geyser>& tile) {
    for (u32 n = 0; n < 2'000'000; ++n) tile.send({100, 100}, Far{n});
    allocated_by_then = allocated();
  }
};

TEST(CrowdedTile, ItsMessagesStayWithinTheBudget) {
  const std::shared_ptr<const Kernel> kernel = model<Geyser>().create({.seed = 1, .settings = Settings(nullptr)});
  const auto stepper = ShardStepper::create(Shard::create(kernel->schema(), 1));
  const i64 before = allocated();
  const SteppedTick stepped = step_and_wait(*stepper, {.model = kernel, .most_sent_bytes = [](u64) { return MiB; }});
  EXPECT_LT(Geyser::allocated_by_then - before, i64(16 * MiB)) << "the messages are in no budget";
  EXPECT_TRUE(stepped.outcome.overflowed);
}

TEST(CrowdedTile, MessagesThatLeaveDuringItsStepAreEachSentOnce) {
  const std::shared_ptr<const Kernel> kernel = model<Geyser>().create({.seed = 1, .settings = Settings(nullptr)});
  const auto shard = Shard::create(kernel->schema(), 1);
  const auto stepper = ShardStepper::create(shard);
  const Ledger sent = step_and_wait(*stepper, {.model = kernel}).outcome.summary.sent;

  struct Sink : Router {
    Route route(TileKey /*key*/) const override { return {0, kAllKeys.end}; }
    void send(SendBuffer /*buffer*/) override {}
  } router;
  MessagePool pool(1);
  Outbox outbox(shard->format(), router, pool);
  TileStep all_at_once;
  kernel->clone()->step(all_at_once);
  outbox.post_cell_messages(all_at_once);
  EXPECT_EQ(sent.count, 2'000'000);
  EXPECT_EQ(sent, outbox.take_ledger());
}

}  // namespace
}  // namespace tickgrid::grid
