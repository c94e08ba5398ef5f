// A program with one model, which has no times of arrival. A spring at a random cell fills a square that grows.
#include "tickgrid/main.hpp"
#include "tickgrid/model.hpp"

namespace {

using namespace tickgrid;

struct Pond {
  static constexpr std::string_view name = "pond";
  struct Cells {
    Plane<double> depth_m;
  };
  static constexpr std::tuple fields{Field{"depth_m", &Cells::depth_m, Visibility::own, "m"}};
  static constexpr Neighbourhood neighbourhood = Neighbourhood::four;
  static constexpr std::array totals{Total{"wet"}};
  static constexpr std::array omits{Optional::habitable, Optional::add_input, Optional::pages};

  explicit Pond(const Setup& setup)
      : spring(int(10 + setup.seed % 20)),
        rain_m(setup.settings["rain"]["m"].number(0, 10)),
        side(setup.settings["sides"].list().at(0).integer(1, kTileSide)) {}

  static bool ignites(Square square, Tick tick) { return tick == 0 && square.x == 0 && square.y == 0; }

  Description describe() const {
    return {.place = Georeference{"EPSG:32611", 450'000, 3'740'000, 30, side, side},
            .layers = {{.field = "depth_m", .stops = {{.value = 1}}, .outlined = true}}};
  }

  void step(Tile<Pond>& tile) const {
    for (int r = 0; r < kTileSide; ++r) {
      for (int c = 0; c < kTileSide; ++c) {
        if (std::max(std::abs(r - spring), std::abs(c - spring)) <= tile.tick()) tile.cells().depth_m[r][c] += rain_m;
      }
    }
    tile.activate_where(tile.cells().depth_m);
    tile.add(0, count(tile.active()));
  }

  int spring;
  double rain_m;
  std::int64_t side;
};

}  // namespace

int main(int argc, char** argv) { return tickgrid::main(argc, argv, {tickgrid::model<Pond>()}); }
