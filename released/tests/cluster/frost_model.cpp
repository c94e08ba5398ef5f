// A program with one model, whose only field is negative and has no layer on the map.
#include "tickgrid/main.hpp"
#include "tickgrid/model.hpp"

namespace {

using namespace tickgrid;

struct Frost {
  static constexpr std::string_view name = "frost";
  struct Cells {
    Plane<std::int8_t> celsius;
  };
  static constexpr std::tuple fields{Field{"celsius", &Cells::celsius}};
  static constexpr Neighbourhood neighbourhood = Neighbourhood::four;
  static constexpr std::array totals{Total{"celsius"}};
  static constexpr std::array omits{Optional::habitable, Optional::add_input, Optional::pages};

  explicit Frost(const Setup& /*setup*/) {}

  static bool ignites(Square square, Tick tick) { return tick == 0 && square.x == 0 && square.y == 0; }
  static Description describe() { return {.place = Georeference{.crs = "EPSG:32611", .width = 10, .height = 10}}; }

  static void step(Tile<Frost>& tile) {
    tile.add(0, tile.cells().celsius[0][0] = -3);
    tile.activate_where(tile.cells().celsius);
  }
};

}  // namespace

int main(int argc, char** argv) { return tickgrid::main(argc, argv, {tickgrid::model<Frost>()}); }
