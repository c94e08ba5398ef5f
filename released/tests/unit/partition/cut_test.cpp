#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <map>
#include <ranges>

#include "arbitrary.hpp"
#include "partition/balancer.hpp"
#include "partition/memory_fit.hpp"

namespace tickgrid::partition {
namespace {

constexpr u64 kPieceBytes = 512 * KiB;

std::vector<WorkerCapacity> capacities_for(u32 workers, u64 capacity_bytes = 1024 * MiB) {
  std::vector<WorkerCapacity> capacities;
  for (u32 id = 0; id < workers; ++id) capacities.push_back({ShardId{id}, id / 4, capacity_bytes, MiB});
  return capacities;
}

/// Pieces of 16 tiles. The first quarter of them cost `hot` times as much as the rest.
std::vector<OwnedLoad> strip(u32 count, u64 hot = 1) {
  std::vector<OwnedLoad> pieces;
  for (TileKey i = 0; i < count; ++i) {
    pieces.push_back({{{4096 + 16 * i, 4096 + 16 * (i + 1)}, 100'000 * (i < count / 4 ? hot : 1), kPieceBytes}});
  }
  return pieces;
}

double most_held(const Table& table, const std::vector<OwnedLoad>& pieces, u64 RangeLoad::*measure) {
  std::map<ShardId, double> held;
  for (const auto& [piece, owner] : pieces) {
    for (TileKey key = piece.range.from; key < piece.range.end; ++key) {
      held[table.owner_of(key)] += static_cast<double>(piece.*measure) / static_cast<double>(piece.range.width());
    }
  }
  return std::ranges::max(held | std::views::values);
}

RC_GTEST_PROP(Cut, GivesEveryKeyToAWorkerThatStays, ()) {
  std::vector<WorkerCapacity> capacities = capacities_for(1 + static_cast<u32>(any_up_to(9)), any_magnitude(36));
  for (WorkerCapacity& capacity : std::span(capacities).subspan(1)) capacity.leaving = any_up_to(3) == 0;
  std::vector<OwnedLoad> pieces;
  const bool owned = any_up_to(1) == 0;
  for (const RangeLoad& piece : any_pieces(60)) {
    pieces.push_back({piece, owned ? std::optional(ShardId{static_cast<u32>(any_up_to(12))}) : std::nullopt});
  }
  const Table table = cut(pieces, capacities);
  RC_ASSERT(table.valid());
  for (const Table::Row row : table.rows) RC_ASSERT(!capacities.at(raw(row.worker)).leaving);
}

TEST(Cut, SharesOutCostInOneRangeEach) {
  const auto pieces = strip(2400, 5);
  const Table table = cut(pieces, capacities_for(24));
  EXPECT_EQ(table.rows.size(), 24u);
  EXPECT_LE(most_held(table, pieces, &RangeLoad::cost_ns), 1.03 * 20e6);
}

TEST(Cut, SharesOutCostInProportionToThreads) {
  const auto pieces = strip(3000);
  std::vector<WorkerCapacity> workers = capacities_for(3, 4096 * MiB);
  workers[1].threads = 24;
  workers[2].threads = 5;
  const Table table = cut(pieces, workers);
  EXPECT_EQ(table.rows.size(), 3u);
  for (const WorkerCapacity& worker : workers) {
    const auto owns = [&](const OwnedLoad& owned) { return table.owner_of(owned.load.range.from) == worker.id; };
    EXPECT_NEAR(std::ranges::count_if(pieces, owns), 100 * worker.threads, 7 * worker.threads);
  }
}

TEST(Cut, DividesOneCoarsePiece) {
  const std::vector<OwnedLoad> pieces{{{{1024, 2048}, 0, 32 * MiB}}};
  EXPECT_EQ(most_held(cut(pieces, capacities_for(4)), pieces, &RangeLoad::bytes), 8 * MiB);
}

TEST(Cut, GivesEachTileItsOwnWorkerIfThereAreEnough) {
  std::vector<OwnedLoad> pieces;
  for (const TileKey key : {7, 8, 900}) pieces.push_back({{{key, key + 1}, 0, 100}});
  EXPECT_EQ(most_held(cut(pieces, capacities_for(8)), pieces, &RangeLoad::bytes), 100);
}

TEST(Cut, PartsTwoTilesThatAreEachHeavierThanTheSharedHeadroomAllows) {
  const std::vector<RangeLoad> load{
      {{50, 60}, 200'000, MiB}, {{1134, 1135}, 0, 60 * MiB}, {{1339, 1340}, 110'000, 60 * MiB}};
  std::vector<WorkerCapacity> workers = capacities_for(4, 100 * MiB);
  share_headroom(load, 0.5, workers);
  const std::vector<OwnedLoad> pieces{{load[0], ShardId{1}}, {load[1], ShardId{0}}, {load[2], ShardId{0}}};
  const Table table = cut(pieces, workers);
  EXPECT_NE(table.owner_of(1134), table.owner_of(1339));
}

TEST(Cut, KeepsToMemoryWhereCheapTilesAreMany) {
  const auto pieces = strip(2400, 8);
  const Table table = cut(pieces, capacities_for(24, 62 * MiB));
  EXPECT_LE(most_held(table, pieces, &RangeLoad::bytes), 62 * MiB);
}

TEST(MemoryFit, EvenAnEmptyGridNeedsAWorker) {
  EXPECT_FALSE(MemoryFit(0, {}).fits());
  EXPECT_EQ(MemoryFit(0, {}).workers_needed(1), 1);
  EXPECT_TRUE(MemoryFit(0, capacities_for(1)).fits());
}

RC_GTEST_PROP(Cut, GivesNoWorkerMoreThanItsCapacityIfTheGridFits, ()) {
  std::vector<WorkerCapacity> workers = capacities_for(2 + static_cast<u32>(any_up_to(20)));
  for (WorkerCapacity& worker : workers) {
    worker.capacity_bytes = (8 * MiB) << any_up_to(6);
    worker.threads = 1 + static_cast<u32>(any_up_to(32));
  }
  const u64 most_pieces = MemoryFit(0, workers).free_bytes() / kPieceBytes;
  auto pieces = strip(static_cast<u32>(most_pieces - any_up_to(most_pieces / 2)), 1 + any_up_to(30));
  if (const u64 run = any_up_to(400); run >= 40) {
    for (std::size_t i = 0; i < pieces.size(); ++i) pieces[i].owner = ShardId{static_cast<u32>(i / run)};
  }
  const Table table = cut(pieces, workers);
  std::vector<u64> held(workers.size());
  for (const auto& [piece, owner] : pieces) {
    for (TileKey key = piece.range.from; key < piece.range.end; ++key)
      held[raw(table.owner_of(key))] += piece.bytes / piece.range.width();
  }
  for (const WorkerCapacity& worker : workers) RC_ASSERT(held[raw(worker.id)] <= worker.capacity_bytes);
}

TEST(Cut, LeavesSurvivorsTheirPiecesAndSpreadsTheRest) {
  auto pieces = strip(2400);
  const Table before = cut(pieces, capacities_for(24));
  for (auto& [piece, owner] : pieces) owner = before.owner_of(piece.range.from);
  std::vector<WorkerCapacity> survivors = capacities_for(24);
  survivors.erase(survivors.begin() + 5);
  const Table after = cut(pieces, survivors);
  const auto kept =
      std::ranges::count_if(pieces, [&](auto& p) { return after.owner_of(p.load.range.from) == p.owner; });
  EXPECT_GE(kept, 2280);
  EXPECT_LE(most_held(after, pieces, &RangeLoad::cost_ns), 1.1 * 240e6 / 23);
}

}  // namespace
}  // namespace tickgrid::partition
