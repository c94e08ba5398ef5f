// Versions of the tiles: whatever is pinned stays as it was, and whatever is released is freed.
#include <gmock/gmock.h>

#include <random>

#include "grid/step/shard_stepper.hpp"
#include "grid/windows/window.hpp"
#include "runtime/thread_pool.hpp"
#include "tickgrid/model.hpp"

namespace tickgrid::grid {
namespace {

constexpr u32 kTiles = 400;

/// Each tile does something else in each tick: it dies, sleeps, or changes its cells. If it varies in size, it also
/// changes its memo and the number of its planes, or leaves those alone, having looked at them or not.
template <TileSize kSize>
struct Moods {
  static constexpr std::string_view name = "moods";
  struct Cells {
    Plane<u32> first;
    Plane<u32> second;
  };
  static constexpr std::tuple fields{Field{"first", &Cells::first}, Field{"second", &Cells::second}};
  static constexpr Neighbourhood neighbourhood = Neighbourhood::four;
  static constexpr TileSize tile_size = kSize;
  static constexpr std::array totals{Total{"read"}};
  static constexpr std::array omits{Optional::add_input, Optional::pages, Optional::describe};

  explicit Moods(const tickgrid::Setup& /*setup*/) {}
  static bool habitable(Square square, Tick /*tick*/) { return square.y == 0 && square.x < i64{kTiles} * kTileSide; }
  static bool ignites(Square square, Tick tick) { return tick % 4 == 0 && habitable(square, tick); }

  static void step(Tile<Moods>& tile) {
    Random random(1, tile.origin(), tile.tick());
    const u64 mood = random.bits() % 8;
    // Most tiles die now and then, which leaves holes to be compacted.
    if (mood == 0 || (tile.tick() % 20 >= 15 && tile.origin().x % 640 != 0)) {
      tile.cells() = {};
      return tile.active().fill(0);
    }
    tile.active()[0] = 1;
    if (mood == 1) tile.sleep();
    if constexpr (kSize == TileSize::varying) {
      for (const std::byte byte : tile.memo()) tile.add(0, u64(byte));
      tile.template keep<u64>(std::vector(random.bits() % 4 * 40, random.bits()));
      if (mood == 2) tile.add(0, tile.cells().first[0][0]);
      if (mood == 2 || mood == 3) return tile.leave_planes_unchanged();
    }
    Cells& cells = tile.cells();
    cells.first[0][0] = mood == 4 ? 0 : cells.first[0][0] + u32(random.bits());
    cells.second[0][0] = mood == 4 || mood == 5 ? 0 : cells.second[0][0] + cells.first[0][0];
    if (mood == 4 || mood == 5) tile.leave_blank_from(mood == 4 ? &Cells::first : &Cells::second);
  }
};

/// Its tiles change their planes only in tick 0, and their memos in every tick.
struct Ash {
  static constexpr std::string_view name = "ash";
  struct Cells {
    Plane<u64> value;
  };
  static constexpr std::tuple fields{Field{"value", &Cells::value}};
  static constexpr Neighbourhood neighbourhood = Neighbourhood::four;
  static constexpr TileSize tile_size = TileSize::varying;
  static constexpr std::array totals{Total{"none"}};
  static constexpr std::array omits{Optional::add_input, Optional::pages, Optional::describe};

  explicit Ash(const tickgrid::Setup& /*setup*/) {}
  static bool habitable(Square square, Tick tick) { return Moods<TileSize::fixed>::habitable(square, tick); }
  static bool ignites(Square square, Tick tick) { return tick == 0 && habitable(square, tick); }
  static void step(Tile<Ash>& tile) {
    tile.active()[0] = 1;
    tile.keep<Tick>(std::array{tile.tick()});
    if (tile.tick() == 0) tile.cells().value[0][0] = 7;
    if (tile.tick() == 1) tile.add(0, tile.cells().value[0][0]);
    if (tile.tick() > 0) tile.leave_planes_unchanged();
  }
};

struct Stepped {
  Stepped(const ModelEntry& entry, u32 threads)
      : kernel(entry.create({.settings = Settings(nullptr)})), pool(runtime::blocking_pool(threads)) {}
  TickOutcome step() { return step_and_wait(*stepper, {next++, kernel}, pool).outcome; }
  const Tiles& tiles() const { return shard->tiles(); }

  std::shared_ptr<const Kernel> kernel;
  JobRunner pool;
  std::shared_ptr<Shard> shard = Shard::create(kernel->schema(), pool.threads);
  std::shared_ptr<ShardStepper> stepper = ShardStepper::create(shard);
  Tick next = 0;
};

/// Adopting a tile checks all its bytes against its digest.
u64 checked_digest(const Tiles::Version& version, const Schema& schema) {
  Tiles copy(schema, 1);
  for_each_indexed(version.blocks(), kAllKeys, [&](TileKey key, const Tiles::Block& block) {
    std::vector<std::byte> stored(block.stored_bytes[key % kBlockTiles]);
    write_stored(*block.tiles[key % kBlockTiles], stored.size(), stored.data());
    copy.writer(0).adopt(stored);
  });
  copy.commit();
  return copy.sum().digest;
}

struct Versions : testing::TestWithParam<ModelEntry> {};
INSTANTIATE_TEST_SUITE_P(OfTiles, Versions,
                         testing::Values(model<Moods<TileSize::fixed>>(), model<Moods<TileSize::varying>>()),
                         [](const auto& test) { return test.index == 0 ? "fixed" : "varying"; });

TEST_P(Versions, StayAsTheyWereAndChangeNoResultInWhateverOrderTheyAreReleased) {
  Stepped plain(GetParam(), 1);
  Stepped pinned(GetParam(), 3);
  std::mt19937 dice(5);
  std::vector<std::pair<std::shared_ptr<const Tiles::Version>, u64>> versions;
  for (int tick = 0; tick < 50; ++tick) {
    ASSERT_EQ(pinned.step().summary, plain.step().summary) << tick;
    ASSERT_EQ(pinned.tiles().weight(), plain.tiles().weight());
    if (dice() % 4 != 0) versions.emplace_back(pinned.shard->pin(), pinned.tiles().sum().digest);
    while (versions.size() > dice() % 12) {
      const auto released = versions.begin() + i64(dice() % versions.size());
      ASSERT_EQ(checked_digest(*released->first, plain.kernel->schema()), released->second) << tick;
      versions.erase(released);
    }
  }
  versions.clear();
  pinned.shard->free_versions();
  EXPECT_EQ(pinned.tiles().bytes_with_versions(), plain.tiles().bytes_with_versions());
}

TEST_P(Versions, CostNothingOnceReleased) {
  Stepped run(GetParam(), 1);
  run.step();
  run.shard->pin();
  const auto places = [&] {
    std::map<TileKey, const TileRecord*> found;
    run.tiles().for_each(kAllKeys, [&](const TileRecord& tile) { found[tile.key] = &tile; });
    return found;
  };
  const auto before = places();
  run.step();
  EXPECT_GT(std::ranges::count_if(
                places(),
                [&](const auto& tile) { return before.contains(tile.first) && before.at(tile.first) == tile.second; }),
            kTiles / 10);
  EXPECT_LT(run.tiles().bytes_with_versions(), run.tiles().bytes() * 11 / 10);
}

TEST(VersionsOfPlanes, AreSharedWhileTheModelLeavesThemUnchanged) {
  Stepped run(model<Ash>(), 1);
  run.step();
  const u64 one_copy = run.tiles().bytes_with_versions();
  std::vector<std::shared_ptr<const Tiles::Version>> versions;
  for (int tick = 1; tick <= 8; ++tick) {
    versions.push_back(run.shard->pin());
    run.step();
    EXPECT_LT(versions.back()->bytes(), one_copy / 20);
  }
  EXPECT_LT(run.tiles().bytes_with_versions(), one_copy * 5 / 4);
}

TEST(VersionsOfSlabs, LeaveNoHolesBehind) {
  Stepped run(model<Moods<TileSize::fixed>>(), 1);
  std::deque<std::shared_ptr<const Tiles::Version>> versions;
  while (run.next < 20) {
    run.step();
    versions.push_back(run.shard->pin());
    if (versions.size() > 2) versions.pop_front();
  }
  std::set<std::uintptr_t> huge_pages;
  run.tiles().for_each(kAllKeys, [&](const TileRecord& tile) {
    huge_pages.insert(reinterpret_cast<std::uintptr_t>(&tile) / kHugePageBytes);
  });
  EXPECT_LE(huge_pages.size(), 3);
}

}  // namespace
}  // namespace tickgrid::grid
