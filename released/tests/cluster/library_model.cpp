// A program with one model, whose rule is in a shared library: the one that it is linked with, or else a plugin.
#include <dlfcn.h>

#include <stdexcept>
#include <utility>

#include "tickgrid/main.hpp"
#include "tickgrid/model.hpp"

extern "C" std::uint32_t warm(std::uint32_t heat);

namespace {

using namespace tickgrid;

class Heat {
 public:
  static constexpr std::string_view name = "heat";
  struct Cells {
    Plane<std::uint32_t> heat;
  };
  static constexpr std::tuple fields{Field{"heat", &Cells::heat}};
  static constexpr Neighbourhood neighbourhood = Neighbourhood::four;
  static constexpr std::array totals{Total{"heat"}};
  static constexpr std::array omits{Optional::habitable, Optional::add_input, Optional::pages};

  /// The plugin is opened in the step of tick `open_in_tick`, or here if that is -1. Its name says how.
  explicit Heat(const Setup& setup)
      : plugin_(setup.settings["plugin"].text()), open_in_tick_(setup.settings["open_in_tick"].integer(-1, 1000)) {
    if (!plugin_.empty() && open_in_tick_ < 0) open_plugin();
  }

  static bool ignites(Square square, Tick tick) { return tick == 0 && square.x == 0 && square.y == 0; }

  void step(Tile<Heat>& tile) {
    if (tile.tick() == open_in_tick_) open_plugin();
    std::uint32_t& heat = tile.cells().heat[0][0];
    heat = warm_ != nullptr ? warm_(heat) : heat + degrees_;
    tile.add(0, heat);
    tile.activate_where(tile.cells().heat);
  }

  static Description describe() {
    return {.place = Georeference{.crs = "EPSG:32611", .width = kTileSide, .height = kTileSide},
            .layers = {{.field = "heat", .stops = {{.value = 1}}}}};
  }

 private:
  void open_plugin() {
    void* const library = plugin_ == "apart.so" ? open_apart() : ::dlopen(plugin_.c_str(), RTLD_NOW);
    if (library == nullptr) throw std::runtime_error(::dlerror());
    warm_ = reinterpret_cast<decltype(warm_)>(::dlsym(library, "warm"));
    if (plugin_ != "closed.so") return;
    degrees_ = std::exchange(warm_, nullptr)(0);
    ::dlclose(library);
  }

  static void* open_apart() {
    static void* const library = ::dlmopen(LM_ID_NEWLM, "apart.so", RTLD_NOW);
    return library;
  }

  std::string plugin_;
  Tick open_in_tick_;
  std::uint32_t degrees_ = 0;
  decltype(&warm) warm_ = &warm;
};

}  // namespace

int main(int argc, char** argv) { return tickgrid::main(argc, argv, {tickgrid::model<Heat>()}); }
