// A program with one model, which an input can make crash or send a message beyond its reach.
#include <condition_variable>
#include <cstdlib>
#include <mutex>
#include <thread>

#include "tickgrid/main.hpp"
#include "tickgrid/model.hpp"

namespace {

using namespace tickgrid;

/// It is started once for the process, as a pool is, and lives as long.
class OwnThread {
 public:
  static void ask() {
    static auto* const one = new OwnThread;
    std::unique_lock lock(one->mutex_);
    const std::uint64_t question = ++one->asked_;
    one->changed_.notify_all();
    one->changed_.wait(lock, [&] { return one->answered_ >= question; });
  }

 private:
  OwnThread() { std::thread(&OwnThread::serve, this).detach(); }

  void serve() {
    for (std::unique_lock lock(mutex_);; changed_.wait(lock)) {
      answered_ = asked_;
      changed_.notify_all();
    }
  }

  std::mutex mutex_;
  std::condition_variable changed_;
  std::uint64_t asked_ = 0;
  std::uint64_t answered_ = 0;
};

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

  explicit Brittle(const Setup& setup) {
    if (const auto given = setup.settings.find("has_thread")) has_thread = given->integer(0, 1) == 1;
    if (has_thread) OwnThread::ask();
  }
  static std::uint32_t reach() { return 100; }
  bool ignites(Square square, Tick tick) const {
    if (fault == "crash when foreseen" && tick == from + 3) std::abort();
    return (tick == 0 || tick == from) && square.x == 0 && square.y == 0;
  }

  void add_input(const Settings& input, Tick tick) {
    if (has_thread) OwnThread::ask();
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

  bool has_thread = false;
  std::string fault;
  Tick from = 0;
};

}  // namespace

int main(int argc, char** argv) { return tickgrid::main(argc, argv, {tickgrid::model<Brittle>()}); }
