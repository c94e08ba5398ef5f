// Memos, derived fields, and blank planes that take no memory.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "grid/check.hpp"
#include "grid/scenario.hpp"
#include "grid/shard_stepper.hpp"
#include "grid/window.hpp"
#include "tickgrid/model.hpp"

namespace tickgrid::grid {
namespace {

constexpr u64 kTiles = 20;

/// A row of tiles, whose memos list every tick so far 25 times. In turn, they have no active cell, no plane, one
/// plane, two planes, and the same two.
struct Diary {
  static constexpr std::string_view name = "diary";
  struct Cells {
    Plane<u32> first;
    Plane<u32> second;
    Plane<u32> sum;
  };
  static std::span<const u32> entries(std::span<const std::byte> memo) {
    return {reinterpret_cast<const u32*>(memo.data()), memo.size() / sizeof(u32)};
  }
  static void paint(std::span<const std::byte> memo, Selection /*cells*/, Plane<u32>& values) {
    values = {};
    if (std::ranges::max(entries(memo)) % 5 == 0) return;
    for (const u32 entry : entries(memo)) values[0][0] += entry;
  }
  static constexpr std::tuple fields{Field{"first", &Cells::first, Visibility::near}, Field{"second", &Cells::second},
                                     Field{"sum", &Cells::sum, Visibility::own, "", &paint}};
  static constexpr Neighbourhood neighbourhood = Neighbourhood::four;
  static constexpr TileSize tile_size = TileSize::varying;
  static constexpr std::array totals{Total{"heard"}};
  static constexpr std::array omits{Optional::add_input, Optional::pages, Optional::describe};

  explicit Diary(const Setup& setup) : lies(setup.settings["lies"].flag()) {}
  static bool habitable(Square square, Tick /*tick*/) { return square.y == 0 && square.x < i64{kTiles} * kTileSide; }
  static bool ignites(Square square, Tick tick) { return tick == 0 && habitable(square, tick); }

  void step(Tile<Diary>& tile) const {
    const auto tick = u32(tile.tick());
    tile.add(0, tile.before(&Cells::first)[0][kTileSide]);
    tile.keep(entries(tile.memo()).first(std::size_t{25} * tick));
    tile.keep<u32>(std::vector(25, tick));
    tile.active()[0] = tick % 5 > 0 ? 1 : 0;
    if (tile.origin().x == 0) tile.expect_cost(7);
    if (tick % 5 == 4) {
      tile.cells().second[0][0] += lies ? 1 : 0;
      return tile.leave_planes_unchanged();
    }
    tile.cells().first[0][0] = tick % 5 >= 2 ? tile.cells().first[0][0] + tick : 0;
    tile.cells().second[0][0] = tick % 5 == 3 ? 100 : 0;
    tile.leave_blank_from(std::array{&Cells::first, &Cells::first, &Cells::second, &Cells::sum}[tick % 5]);
  }

  bool lies;
};

std::shared_ptr<const Kernel> diary(bool lies = false) {
  const std::string text = fmt::format("model = 'diary'\nseed = 1\nticks = 99\ndiary.lies = {}", lies);
  return read_scenario("diary.toml", text, std::array{model<Diary>()}, {}).kernel;
}

struct VaryingTiles : testing::Test {
  TickOutcome step(u64 most_bytes = UINT64_MAX) {
    return step_and_wait(*stepper,
                         {.tick = next++, .model = kernel, .most_tile_bytes = [=](u64) { return most_bytes; }})
        .outcome;
  }
  std::vector<u32> read(const Window& window) const {
    const Bytes rows = capture(shard->tiles(), kernel->schema(), window);
    return {Diary::entries(rows.span()).begin(), Diary::entries(rows.span()).end()};
  }

  std::shared_ptr<const Kernel> kernel = diary();
  std::shared_ptr<Shard> shard = Shard::create(kernel->schema(), 1);
  Instant now;
  std::shared_ptr<ShardStepper> stepper = ShardStepper::create(shard, [this] { return now += Duration(1000); });
  Tick next = 0;
};

TEST_F(VaryingTiles, WeighOnlyThePlanesThatTheyUse) {
  for (const u64 planes : {0, 0, 1, 2, 2, 0}) {
    step();
    EXPECT_GT(shard->tiles().bytes(), shard->tiles().stored_bytes());
    EXPECT_GT(shard->tiles().bytes() / kTiles, planes * sizeof(Plane<u32>) + sizeof(TileRecord));
    EXPECT_LT(shard->tiles().bytes() / kTiles, planes * sizeof(Plane<u32>) * 9 / 8 + 2 * KiB);
  }
}

TEST_F(VaryingTiles, AreReadWhetherAFieldIsStoredBlankOrDerived) {
  const std::vector<std::vector<u32>> rows{
      {}, {64, 0, 0, 0, 25}, {64, 0, 2, 0, 75}, {64, 0, 5, 100, 150}, {64, 0, 5, 100, 250}, {}};
  for (const std::vector<u32>& row : rows) {
    step();
    EXPECT_EQ(read({{64, 0, 64, 64}}), row);
    EXPECT_EQ(read({{64, 0, 64, 64}, 8, Reduce::max}), row);
  }
}

TEST_F(VaryingTiles, SendTheirNearFields) {
  for (const u64 heard : {0, 0, 0, 2, 5, 5, 0}) EXPECT_EQ(step().summary.totals[0], heard * (kTiles - 1));
}

TEST_F(VaryingTiles, DoNotGrowBeyondTheLimit) {
  step();
  EXPECT_FALSE(step(100 * KiB).overflowed);
  const TickOutcome outcome = step(100 * KiB);
  EXPECT_TRUE(outcome.overflowed);
  EXPECT_LE(shard->tiles().weight(), 100 * KiB);
  ASSERT_EQ(outcome.made.size(), kTiles);
  EXPECT_THAT(outcome.made, testing::Each(testing::Field(&Growth::bytes, testing::Ge(sizeof(Plane<u32>)))));
}

TEST_F(VaryingTiles, AreSavedAsTheyWereBeforeTheyMoved) {
  for (int tick = 0; tick < 7; ++tick) {
    const u64 digest = step().summary.digest;
    const auto snapshot = shard->snapshot({kAllKeys}, UINT64_MAX);
    step();
    EXPECT_EQ(load_range(kernel->schema(), snapshot->pack(0).batches)->tiles().sum().digest, digest);
  }
}

TEST_F(VaryingTiles, AreRefusedWithADamagedMemo) {
  step();
  Buffer damaged;
  damaged.append(copy_range(*shard).batches.span());
  damaged.data()[sizeof(BatchHeader) + sizeof(TileRecord) + 9] ^= std::byte{1};
  EXPECT_THROW(load_range(kernel->schema(), damaged.share()), Violation);
}

TEST_F(VaryingTiles, CostWhatTheModelExpects) {
  step();
  const Tiles::Block& block = shard->tiles().blocks().at(0);
  EXPECT_GT(block.cost_ns[1], 0);
  EXPECT_EQ(block.cost_ns[0], 7 * block.cost_ns[1]);
}

TEST_F(VaryingTiles, AreTheSameThroughMovesAndCrashes) {
  Check check(kernel, {});
  for (int tick = 0; tick < 12; ++tick) ASSERT_EQ(check.step(), std::nullopt);
}

TEST_F(VaryingTiles, MayNotCallChangedPlanesUnchanged) {
  Check check(diary(true), {});
  for (int tick = 0; tick < 4; ++tick) ASSERT_EQ(check.step(), std::nullopt);
  EXPECT_THAT(check.step().value_or(""), testing::HasSubstr("calls planes unchanged that are not"));
}

}  // namespace
}  // namespace tickgrid::grid
