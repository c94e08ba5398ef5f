// Conway's Game of Life, from a pattern in the middle of the map. The shortest useful model: read this one first.
#include <map>
#include <memory>

#include "bundled.hpp"
#include "life/rle.hpp"
#include "tickgrid/model.hpp"

namespace tickgrid::models {
namespace {

class Life {
 public:
  static constexpr std::string_view name = "life";

  // A tile of 64 x 64 cells has one plane for each field. Neighbours may read `alive`.
  struct Cells {
    Plane<std::uint8_t> alive;
  };
  static constexpr std::tuple fields{Field{"alive", &Cells::alive, Visibility::near}};
  static constexpr Neighbourhood neighbourhood = Neighbourhood::eight;
  static constexpr std::array totals{Total{"cells"}};
  static constexpr std::array omits{Optional::habitable, Optional::add_input, Optional::pages, Optional::describe};

  explicit Life(const Setup& setup) {
    const Settings path = setup.settings["pattern"];
    const std::string text = setup.read_file(path);
    Pattern pattern;
    try {
      read_rle(text, [&](std::uint32_t column, std::uint32_t row) {
        const Point tile{kCorner + column / kTileSide * kTileSide, kCorner + row / kTileSide * kTileSide};
        pattern[morton(tile)][row % kTileSide] |= std::uint64_t{1} << column % kTileSide;
      });
    } catch (const UserError& error) {
      path.refuse(path.text() + ", " + error.what());
    }
    pattern_ = std::make_shared<const Pattern>(std::move(pattern));
  }

  // Cells appear from nothing only in tick 0, where the pattern is. After that they spread by themselves.
  bool ignites(Square square, Tick tick) const {
    const std::uint64_t first = morton({std::uint32_t(square.x), std::uint32_t(square.y)});
    return tick == 0 && pattern_->lower_bound(first) != pattern_->lower_bound(first + square.side * square.side);
  }

  void step(Tile<Life>& tile) const {
    if (tile.tick() == 0) {
      place_pattern(tile);
    } else {
      apply_rules(tile);
    }
    tile.activate_where(tile.cells().alive);
    tile.add(0, count(tile.active()));
  }

 private:
  using Pattern = std::map<std::uint64_t, Mask>;  // by the Morton key of each tile's origin

  static constexpr std::uint32_t kCorner = kMapSide / 2;

  void place_pattern(Tile<Life>& tile) const {
    const Mask& pattern = pattern_->at(morton(tile.origin()));
    for (int r = 0; r < kTileSide; ++r) for_each_column(pattern[r], [&](int c) { tile.cells().alive[r][c] = 1; });
  }

  static void apply_rules(Tile<Life>& tile) {
    // The last generation, with a rim from the tiles around, whichever machines they are on.
    const auto was = tile.before(&Cells::alive);
    Plane<std::uint8_t>& alive = tile.cells().alive;
    for (int r = 0; r < kTileSide; ++r) {
      tile.look_ahead(r);  // only for speed: it fetches a part of the next tile
      for (int c = 0; c < kTileSide; ++c) {
        const std::uint8_t neighbours = was[r - 1][c - 1] + was[r - 1][c] + was[r - 1][c + 1] +  //
                                        was[r][c - 1] + was[r][c + 1] +                          //
                                        was[r + 1][c - 1] + was[r + 1][c] + was[r + 1][c + 1];
        alive[r][c] = neighbours == 3 || (neighbours == 2 && was[r][c] == 1);
      }
    }
  }

  std::shared_ptr<const Pattern> pattern_;  // shared, so that the model is cheap to copy
};

}  // namespace

ModelEntry life() { return model<Life>(); }

}  // namespace tickgrid::models
