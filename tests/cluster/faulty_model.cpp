// A program with one model, in which one tile misbehaves in tick 20, as the scenario says. That tile also flips a bit
// of its state in any process for which a test has made the file $FLIP_FOLDER/PID. While there is a file
// $FLIP_FOLDER/once, no process can step a tick a second time.
#include <unistd.h>

#include <atomic>
#include <filesystem>
#include <stdexcept>
#include <thread>

#include "tickgrid/main.hpp"
#include "tickgrid/model.hpp"

namespace {

using namespace tickgrid;

class Faulty {
 public:
  static constexpr std::string_view name = "faulty";
  struct Cells {
    Plane<std::uint32_t> age;
  };
  static constexpr std::tuple fields{Field{"age", &Cells::age}};
  static constexpr Neighbourhood neighbourhood = Neighbourhood::four;
  static constexpr std::array totals{Total{"tiles"}};
  static constexpr std::array omits{Optional::add_input, Optional::pages, Optional::describe};

  explicit Faulty(const Setup& setup)
      : throws_(setup.settings["throws"].flag()),
        uses_pid_(setup.settings["uses_pid"].flag()),
        stall_(setup.settings["stall_s"].number(0, 60)) {}

  static bool ignites(Square square, Tick tick) { return tick == 0 && square.x < kSide && square.y < kSide; }
  static bool habitable(Square square, Tick /*tick*/) { return square.x < kSide && square.y < kSide; }

  void step(Tile<Faulty>& tile) const {
    if (tile.origin().x == 5 * kTileSide && tile.origin().y == 9 * kTileSide) misbehave(tile);
    ++tile.cells().age[0][0];
    tile.activate_where(tile.cells().age);
    tile.add(0, 1);
  }

 private:
  static constexpr std::int64_t kSide = 16 * kTileSide;

  static void step_once(Tick tick) {
    static std::atomic<Tick> last = -1;
    if (tick <= last) throw std::runtime_error("cannot step a tick twice");
    last = tick;
  }

  void misbehave(Tile<Faulty>& tile) const {
    const char* folder = std::getenv("FLIP_FOLDER");
    if (folder != nullptr && std::filesystem::remove(std::filesystem::path(folder) / std::to_string(getpid())))
      tile.cells().age[0][0] ^= 1U << 20;
    if (folder != nullptr && std::filesystem::exists(std::filesystem::path(folder) / "once")) step_once(tile.tick());
    if (tile.tick() != 20) return;
    if (throws_) throw std::runtime_error("the fuel table has no such row");
    if (uses_pid_) tile.cells().age[0][0] += std::uint32_t(getpid());
    std::this_thread::sleep_for(stall_);
  }

  bool throws_;
  bool uses_pid_;
  std::chrono::duration<double> stall_;
};

}  // namespace

int main(int argc, char** argv) { return tickgrid::main(argc, argv, {tickgrid::model<Faulty>()}); }
