#include "test_model.hpp"

#include <algorithm>

#include "base/hash.hpp"
#include "tickgrid/model.hpp"

namespace tickgrid::sim {
namespace {

/// The soil is a pattern of square pages, which repeats.
constexpr i64 kSoilSide = 256;
constexpr i64 kSoilsAcross = 6;

PageNumber soil_at(i64 x, i64 y) {
  return PageNumber(y / kSoilSide % kSoilsAcross * kSoilsAcross + x / kSoilSide % kSoilsAcross);
}

/// Moles hop from cell to cell, and each leaves a mound that depends on all who came before, in order, and on the
/// soil, which is imported.
class TestModel {
 public:
  static constexpr std::string_view name = "test_model";

  struct Cells {
    Plane<std::uint16_t> mound;
  };
  struct Far {
    std::array<u32, 4> memory;
  };
  static constexpr std::tuple fields{Field{"mound", &Cells::mound, Visibility::near}};
  static constexpr Neighbourhood neighbourhood = Neighbourhood::eight;
  static constexpr std::array totals{Total{"cells"}};
  static constexpr std::array omits{Optional::habitable, Optional::describe};

  explicit TestModel(const Setup& setup)
      : corner_(point_in(setup.settings)),
        side_(u32(setup.settings["side"].integer(1, 1 << 20))),
        reach_(u32(setup.settings["reach"].integer(1, 1 << 20))) {
    setup.import({});
    for (u64 mole = 0; mole < kMoles; ++mole) {
      const u64 chance = hash_pair(setup.seed, mole);
      releases_.push_back({0, {corner_.x + u32(chance) % side_, corner_.y + u32(chance >> 32) % side_}});
    }
  }

  u32 reach() const { return reach_; }
  static std::vector<PageNumber> pages(Square square) {
    std::vector<PageNumber> numbers;
    for (i64 y = square.y; y < square.y + square.side; y += kSoilSide) {
      for (i64 x = square.x; x < square.x + square.side; x += kSoilSide) numbers.push_back(soil_at(x, y));
    }
    return numbers;
  }
  void add_input(const Settings& input, Tick tick) { releases_.push_back({tick, point_in(input)}); }
  bool ignites(Square square, Tick tick) const {
    return std::ranges::any_of(releases_, [&](const Release& release) { return release.is_in(square, tick); });
  }

  void step(Tile<TestModel>& tile) const {
    Plane<std::uint16_t>& mound = tile.cells().mound;
    const auto was = tile.before(&Cells::mound);
    u64 mood = hash_pair(morton(tile.origin()), u64(tile.tick()));
    mood += hash_bytes(tile.pages().page(soil_at(tile.origin().x, tile.origin().y)));
    for (int i = 0; i < kTileSide; ++i) mood += was[-1][i] + was[kTileSide][i] + was[i][-1] + was[i][kTileSide];

    const auto visit = [&](int row, int column, u64 memory) {
      mood = hash_pair(mood, memory + mound[row][column]);
      mound[row][column] = std::uint16_t(mood | 1);
      const Point from{tile.origin().x + u32(column), tile.origin().y + u32(row)};
      const Point to{hop(from.x, corner_.x, u32(mood >> 8)), hop(from.y, corner_.y, u32(mood >> 32))};
      tile.send(to, Far{{u32(mood), u32(mood >> 32), from.x, from.y}});
    };
    for (const auto& arrival : tile.arrivals()) {
      const auto memory = arrival.message().memory;
      visit(arrival.row(), arrival.column(), hash_pair(memory[0] ^ memory[2], memory[1] ^ memory[3]));
    }
    for (const Release& release : releases_)
      if (release.is_in(tile.square(), tile.tick())) visit(release.at.y % kTileSide, release.at.x % kTileSide, 0);

    if (mood % 16 == 0) mound = {};
    tile.activate_where(mound);
    tile.add(0, count(tile.active()));
    if (mood % 3 != 0) tile.sleep();
  }

 private:
  static constexpr u64 kMoles = 8;

  struct Release {
    Tick tick = 0;
    Point at;

    bool is_in(Square square, Tick now) const {
      return now == tick && u64(at.x - square.x) < u64(square.side) && u64(at.y - square.y) < u64(square.side);
    }
  };

  static Point point_in(const Settings& settings) {
    return {u32(settings["x"].integer(0, 1 << 30)), u32(settings["y"].integer(0, 1 << 30))};
  }

  u32 hop(u32 from, u32 corner, u32 chance) const {
    const i64 to = i64{from} + chance % (2 * reach_ + 1) - reach_;
    return to >= corner && to < corner + side_ ? u32(to) : from;
  }

  Point corner_;
  u32 side_;
  u32 reach_;
  std::vector<Release> releases_;
};

}  // namespace

ModelEntry test_model() { return model<TestModel>(); }

grid::ImportFiles import_soil() {
  Buffer records;
  const auto add = [&](std::string_view record) {
    records.append_value(u32(record.size()));
    records.append(std::as_bytes(std::span(record)));
  };
  add("{}");
  add("");
  for (i64 page = 0; page < kSoilsAcross * kSoilsAcross; ++page) add(std::to_string(hash_pair(page, 0)));
  return grid::pack_import("soil", records.span());
}

}  // namespace tickgrid::sim
