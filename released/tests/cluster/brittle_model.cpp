// A program with one model, which an input can make crash or send a message beyond its reach.
#include <cstdlib>

#include "tickgrid/main.hpp"
#include "tickgrid/model.hpp"

namespace {

using namespace tickgrid;

struct Brittle {
  static constexpr std::string_view name = "brittle";
  struct Cells {
    Plane<std::uint32_t> unused;
  };
  static constexpr std::tuple fields{Field{"unused", &Cells::unused}};
  static constexpr Neighbourhood neighbourhood = Neighbourhood::four;
  static constexpr std::array totals{Total{"arrivals"}};
  static constexpr std::array omits{Optional::habitable, Optional::pages, Optional::describe};
  using Far = std::uint32_t;

  explicit Brittle(const Setup& /*setup*/) {}
  static std::uint32_t reach() { return 100; }
  bool ignites(Square square, Tick tick) const {
    if (fault == "crash when foreseen" && tick == from + 3) std::abort();
    return (tick == 0 || tick == from) && square.x == 0 && square.y == 0;
  }

  void add_input(const Settings& input, Tick tick) {
    if (tick < from) throw UserError("the ticks must not fall");
    fault = input["fault"].text();
    from = tick;
    if (fault == "crash when read") std::abort();
  }

  void step(Tile<Brittle>& tile) const {
    tile.active().fill(~std::uint64_t{0});
    tile.add(0, tile.arrivals().size());
    if (tile.tick() < from) return;
    if (fault == "crash when stepped") std::abort();
    if (fault == "overreach") tile.send({5000, 0}, Far{});
  }

  std::string fault;
  Tick from = 0;
};

}  // namespace

int main(int argc, char** argv) { return tickgrid::main(argc, argv, {tickgrid::model<Brittle>()}); }
