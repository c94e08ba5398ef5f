// A program with one model, in which 1,024 tiles send 273 MiB of messages to one tile in every tick.
#include "tickgrid/main.hpp"
#include "tickgrid/model.hpp"

namespace {

using namespace tickgrid;

struct Sink {
  static constexpr std::string_view name = "sink";
  struct Cells {
    Plane<std::uint32_t> unused;
  };
  static constexpr std::tuple fields{Field{"unused", &Cells::unused}};
  static constexpr Neighbourhood neighbourhood = Neighbourhood::four;
  static constexpr std::array totals{Total{"arrivals"}};
  static constexpr std::array omits{Optional::habitable, Optional::add_input, Optional::pages, Optional::describe};
  using Far = std::array<std::uint32_t, 4>;
  static constexpr std::uint32_t kSide = 32 * kTileSide;

  explicit Sink(const Setup& /*setup*/) {}
  static std::uint32_t reach() { return kSide; }
  static bool ignites(Square square, Tick tick) { return tick == 0 && square.x < kSide && square.y < kSide; }

  static void step(Tile<Sink>& tile) {
    tile.active().fill(~std::uint64_t{0});
    tile.add(0, tile.arrivals().size());
    for (std::uint32_t n = 0; n < 14000; ++n) tile.send({n % kTileSide, n / kTileSide % kTileSide}, Far{n, 1, 1, 1});
  }
};

}  // namespace

int main(int argc, char** argv) { return tickgrid::main(argc, argv, {tickgrid::model<Sink>()}); }
