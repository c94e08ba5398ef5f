// A crop blight. It creeps from plant to plant, and ripe plants give spores to the wind.
// docs/writing-a-model.md walks through this file.
#include <algorithm>
#include <vector>

#include "tickgrid/main.hpp"
#include "tickgrid/model.hpp"

using namespace tickgrid;

class Blight {
 public:
  static constexpr std::string_view name = "blight";

  struct Cells {
    Plane<std::uint8_t> sickness;  // 0 is healthy, and takes no memory
  };
  static constexpr std::tuple fields{Field{"sickness", &Cells::sickness, Visibility::near}};
  static constexpr Neighbourhood neighbourhood = Neighbourhood::four;
  static constexpr std::array totals{Total{"sick"}, Total{"spores"}};
  static constexpr std::array omits{Optional::habitable, Optional::pages, Optional::describe};

  struct Far {
    std::uint32_t vigour;
  };
  std::uint32_t reach() const { return std::max(wind_.x, wind_.y); }

  explicit Blight(const Setup& setup) : seed_(setup.seed) {
    const std::vector<Settings> wind = setup.settings["wind"].list();
    if (wind.size() != 2) setup.settings["wind"].refuse("write [east, south]");
    wind_ = {std::uint32_t(wind[0].integer(0, 1000)), std::uint32_t(wind[1].integer(0, 1000))};
    for (const Settings& outbreak : setup.settings["outbreaks"].list()) add_input(outbreak, 0);
  }

  // A live input is one more outbreak: {"x": 7000, "y": 7000}.
  void add_input(const Settings& input, Tick tick) {
    const auto coordinate = [&](const char* key) { return std::uint32_t(input[key].integer(0, kMapSide - 1)); };
    outbreaks_.push_back({{coordinate("x"), coordinate("y")}, tick});
  }

  bool ignites(Square square, Tick tick) const {
    return std::ranges::any_of(outbreaks_, [&](const Outbreak& outbreak) { return outbreak.is_in(square, tick); });
  }

  void step(Tile<Blight>& tile) const {
    Plane<std::uint8_t>& sickness = tile.cells().sickness;
    const auto was = tile.before(&Cells::sickness);
    for (int r = 0; r < kTileSide; ++r) {
      for (int c = 0; c < kTileSide; ++c) {
        const bool exposed = std::max({was[r - 1][c], was[r + 1][c], was[r][c - 1], was[r][c + 1]}) >= kContagious;
        if (was[r][c] > 0 ? was[r][c] < kDead : exposed) ++sickness[r][c];
        if (sickness[r][c] == kRipe) release_spore(tile, {tile.origin().x + c, tile.origin().y + r});
      }
    }
    const auto infect = [&](int r, int c) { sickness[r][c] = std::max<std::uint8_t>(sickness[r][c], 1); };
    for (const auto& spore : tile.arrivals()) {
      if (spore.message().vigour >= kHardy) infect(spore.row(), spore.column());
    }
    for (const Outbreak& outbreak : outbreaks_) {
      if (outbreak.is_in(tile.square(), tile.tick())) infect(outbreak.at.y % kTileSide, outbreak.at.x % kTileSide);
    }
    tile.activate_where(sickness);
    tile.add(0, count(tile.active()));
  }

 private:
  static constexpr std::uint8_t kContagious = 2;
  static constexpr std::uint8_t kRipe = 10;
  static constexpr std::uint8_t kDead = 20;
  static constexpr std::uint32_t kHardy = 95;  // of 100

  struct Outbreak {
    Point at;
    Tick tick;

    bool is_in(Square square, Tick now) const {
      return now == tick && at.x - at.x % square.side == square.x && at.y - at.y % square.side == square.y;
    }
  };

  void release_spore(Tile<Blight>& tile, Point from) const {
    const std::uint64_t dice = roll(from, tile.tick());
    const Point to{from.x + std::uint16_t(dice) % (wind_.x + 1), from.y + std::uint16_t(dice >> 16) % (wind_.y + 1)};
    tile.send(to, Far{std::uint32_t(dice >> 32) % 100});
    tile.add(1, 1);
  }

  // Chance is a hash of the seed, the cell and the tick (here SplitMix64's), so every worker rolls the same dice.
  std::uint64_t roll(Point cell, Tick tick) const {
    const auto mix = [](std::uint64_t bits) {
      bits = (bits ^ bits >> 30) * 0xbf58476d1ce4e5b9;
      bits = (bits ^ bits >> 27) * 0x94d049bb133111eb;
      return bits ^ bits >> 31;
    };
    return mix(mix(morton(cell)) + (std::uint64_t(tick) << 32 | seed_));
  }

  std::uint32_t seed_;
  Point wind_;
  std::vector<Outbreak> outbreaks_;
};

int main(int argc, char** argv) { return tickgrid::main(argc, argv, {tickgrid::model<Blight>()}); }
