// A program with one model that steps soundly, but presents itself with the fault that its scenario names.
#include "tickgrid/main.hpp"
#include "tickgrid/model.hpp"

namespace {

using namespace tickgrid;

struct Painter {
  static constexpr std::string_view name = "painter";
  struct Cells {
    Plane<std::uint8_t> height;
    Plane<std::uint8_t> shade;
  };

  static void paint(std::span<const std::byte> memo, Selection /*cells*/, Plane<std::uint8_t>& values) {
    if (memo[0] != std::byte{0}) throw std::runtime_error("out of paint");
    values = {};
  }

  static constexpr std::tuple fields{Field{"höhe d'été 高", &Cells::height},
                                     Field{"shade", &Cells::shade, Visibility::own, "", &paint}};
  static constexpr Neighbourhood neighbourhood = Neighbourhood::four;
  static constexpr std::array totals{Total{"none"}};
  static constexpr std::array omits{Optional::habitable, Optional::add_input, Optional::pages};
  static constexpr TileSize tile_size = TileSize::varying;

  explicit Painter(const Setup& setup) : fault(setup.settings["fault"].text()) {}

  static bool ignites(Square square, Tick tick) { return tick == 0 && square.x == 0 && square.y == 0; }

  Description describe() const {
    Description description{.place = Georeference{.crs = "EPSG:32611", .width = 10, .height = 10}};
    if (fault == "layer") description.layers = {{.field = "shadow"}};
    if (fault == "outline") description.layers = {{.field = "shade", .outlined = true}};
    if (fault == "backdrop") description.backdrop = {.width = 10, .height = 10, .rgb = {1, 2, 3}};
    return description;
  }

  void step(Tile<Painter>& tile) const {
    tile.cells().height[0][0] = 7;
    tile.activate_where(tile.cells().height);
    const std::array<std::uint8_t, 1> memo{fault == "paint"};
    tile.keep(std::span<const std::uint8_t>(memo));
  }

  std::string fault;
};

}  // namespace

int main(int argc, char** argv) { return tickgrid::main(argc, argv, {tickgrid::model<Painter>()}); }
