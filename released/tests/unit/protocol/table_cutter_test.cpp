// The load with which a generation is expected to start, and the least that it could have.
#include "protocol/coordinator/recovery/table_cutter.hpp"

#include <gtest/gtest.h>

#include "tickgrid/model.hpp"

#include "grid/tiles.hpp"

namespace tickgrid::protocol {
namespace {

constexpr u64 kTiles = 1024;

/// It says that 32 x 32 tiles ignite, and lights only their western quarter.
struct Boaster {
  static constexpr std::string_view name = "boaster";
  struct Cells {
    Plane<u8> heat;
  };
  static constexpr std::tuple fields{Field{"heat", &Cells::heat}};
  static constexpr Neighbourhood neighbourhood = Neighbourhood::four;
  static constexpr std::array totals{Total{"cells"}};
  static constexpr std::array omits{Optional::habitable, Optional::add_input, Optional::pages, Optional::describe};

  explicit Boaster(const Setup& /*setup*/) {}
  static bool ignites(Square square, Tick /*tick*/) { return std::max(square.x, square.y) < i64{32} * kTileSide; }
  static void step(Tile<Boaster>& tile) { tile.active()[0] = tile.origin().x < 8 * kTileSide ? 1 : 0; }
};

double least_tiles(const std::optional<Manifest>& saved, const std::shared_ptr<const Kernel>& model) {
  const auto ignitions = std::make_shared<const ActivatedTiles>(find_activations(*model->clone(), 0, 1, MiB).at(0));
  Effects effects;
  TableCutter cutter(effects);
  EXPECT_FALSE(cutter.least_load(saved, ignitions, {}, model));
  JobOutput output{effects.jobs.at(0).id, run_inline(effects.jobs.at(0).job).at(0)};
  cutter.handle(output);
  return double(cutter.least_load(saved, ignitions, {}, model)->total.bytes) /
         double(grid::tile_bytes(model->schema()));
}

TEST(TableCutter, TheLeastLoadLeavesOutIgnitionsThatLightNothingOrMayExistAlready) {
  const std::array models{model<Boaster>()};
  const auto kernel =
      grid::read_scenario("test", "model = 'boaster'\nseed = 1\nticks = 9\nboaster = {}", models, {}).kernel;
  EXPECT_NEAR(least_tiles(std::nullopt, kernel), kTiles / 4.0, 8);

  // The saved tiles could lie anywhere in a piece that is nearly all empty.
  const RangeLoad sparse{{0, 1000 * kTiles}, 0, kTiles / 4 * grid::tile_bytes(kernel->schema())};
  EXPECT_NEAR(least_tiles(Manifest{.tick = 3, .chunks = {{.range = grid::kAllKeys, .load = {sparse}}}}, kernel),
              kTiles / 4.0, 8);
}

}  // namespace
}  // namespace tickgrid::protocol
