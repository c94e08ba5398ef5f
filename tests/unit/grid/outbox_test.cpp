// Several threads' outboxes and their pool.
#include "grid/messages/outbox.hpp"

#include <gtest/gtest.h>

#include <deque>

namespace tickgrid::grid {
namespace {

using Message = CellMessage<1>;
/// A message's target, as its tile and cell, and its payload.
using Addressed = std::tuple<TileKey, u32, u32>;

/// Its owners take turns along the curve, and their ranges end in the middle of blocks.
struct PooledOutboxes : testing::Test, Router {
  static constexpr u32 kThreads = 8;
  static constexpr u32 kReach = 14'000;

  PooledOutboxes() {
    for (u32 thread = 0; thread < kThreads; ++thread) outboxes.emplace_back(format, *this, pool);
  }

  Route route(TileKey key) const override {
    return {u32(key / range_tiles % 35), (key / range_tiles + 1) * range_tiles};
  }
  void send(SendBuffer buffer) override {
    for (const Batch& batch : format.parse(buffer.batches.span())) {
      ++batches;
      received_ledger += format.ledger_of(batch);
      for_each_cell_message_in<Message>(batch, [&](const Message& message) {
        const TileKey tile = batch.block + (message.place >> kCellBits);
        ASSERT_EQ(route(tile).destination, buffer.destination);
        received.emplace_back(tile, message.place % (1 << kCellBits), message.payload[0]);
      });
    }
  }

  /// Each thread throws a hundred messages from each of so many tiles.
  void throw_from(Point origin, u32 tiles) {
    for (u32 tile = 0; tile < tiles * kThreads; ++tile) {
      TileStep step;
      step.origin = origin;
      for (u32 n = 0; n < 100; ++n) {
        const u64 dice = hash_pair(tile, n);
        const Point target{origin.x - kReach + u32(dice) % (2 * kReach),
                           origin.y - kReach + u32(dice >> 32) % (2 * kReach)};
        step.sent_messages.insert(step.sent_messages.end(), {target.x, target.y, tile});
        if (std::max(target.x, target.y) < kMapSide)
          thrown.emplace_back(key_of(target), target.y % kTileSide * kTileSide + target.x % kTileSide, tile);
      }
      step.sent_words = step.sent_messages.size();
      outboxes[tile % kThreads].post_cell_messages(step);
    }
  }

  void finish_and_compare() {
    std::vector<Packet> packets;
    Ledger sent;
    for (Outbox& outbox : outboxes) {
      std::ranges::move(outbox.take_all(), std::back_inserter(packets));
      sent += outbox.take_ledger();
    }
    for (Bundle& bundle : pool.drain(std::move(packets))) outboxes[0].send(std::move(bundle));
    std::ranges::sort(thrown);
    std::ranges::sort(received);
    EXPECT_TRUE(thrown == received);
    EXPECT_EQ(sent, std::exchange(received_ledger, {}));
  }

  const BatchFormat format{Schema{.message_words = 1, .reach = kReach}};
  TileKey range_tiles = 9'001;
  MessagePool pool{kThreads};
  std::deque<Outbox> outboxes;
  std::vector<Addressed> thrown;
  std::vector<Addressed> received;
  Ledger received_ledger;
  u64 batches = 0;
};

TEST_F(PooledOutboxes, FarMessagesTravelInLargeBatchesAndMostLeaveDuringTheStep) {
  for (const double least_early : {0.6, 0.8}) {
    throw_from({1'000'000, 1'000'000}, 1200);
    EXPECT_GT(double(received.size()), least_early * double(thrown.size()));
    finish_and_compare();
    EXPECT_GT(thrown.size() / std::exchange(batches, 0), 60);
    thrown = received = {};
  }
}

TEST_F(PooledOutboxes, EachMessageFindsItsOwnerAmongRangesSmallerThanABlock) {
  range_tiles = 23;
  throw_from({1'000'000, 1'000'000}, 10);
  finish_and_compare();
}

TEST_F(PooledOutboxes, MessagesThatLeaveTheMapAreDropped) {
  throw_from({0, 0}, 10);
  throw_from({kMapSide - kTileSide, kMapSide - kTileSide}, 10);
  EXPECT_LT(thrown.size(), 2 * 10 * kThreads * 100 / 3);
  finish_and_compare();
}

}  // namespace
}  // namespace tickgrid::grid
