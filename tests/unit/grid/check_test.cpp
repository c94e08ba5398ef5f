#include "grid/check.hpp"

#include <gmock/gmock.h>

#include "grid/scenario.hpp"
#include "tickgrid/model.hpp"

namespace tickgrid {
namespace {

using testing::AllOf;
using testing::HasSubstr;

enum class Flaw {
  none,
  remembers,
  depends_on_order,
  shares_a_global,
  overreaches,
  litters,
  lies,
  miscounts,
  is_another
};

/// One cell in each of four tiles, which does the same in every tick until its flaw shows in tick 5.
template <Flaw kFlaw>
class Flawed {
 public:
  static constexpr std::string_view name = "flawed";
  struct Cells {
    Plane<std::int16_t> heat;
  };
  static constexpr std::tuple fields{Field{"heat", &Cells::heat}};
  static constexpr Neighbourhood neighbourhood = Neighbourhood::four;
  static constexpr std::array totals{Total{"sum"}};
  using Far = std::uint32_t;
  std::uint32_t reach() const { return 10; }

  explicit Flawed(const Setup&) {}

  bool ignites(Square square, Tick tick) const { return tick == 0 && square.x < 128 && square.y < 128; }

  void step(Tile<Flawed>& tile) {
    static std::uint32_t all_steps = 0;
    const auto shows = [&](Flaw flaw) { return kFlaw == flaw && tile.tick() >= 5; };
    const bool first_of_tick = std::exchange(last_tick_, tile.tick()) != tile.tick();
    ++all_steps;
    ++own_steps_;

    std::int16_t& heat = tile.cells().heat[2][3] = shows(Flaw::is_another) ? -2 : -1;
    if (shows(Flaw::remembers) && own_steps_ <= 4) heat = 7;
    if (shows(Flaw::depends_on_order) && first_of_tick) heat = 7;
    if (shows(Flaw::litters)) tile.cells().heat[9][8] = 4;
    if (shows(Flaw::lies)) tile.leave_blank_from(&Cells::heat);
    tile.active()[2] = 1 << 3;
    tile.add(0, shows(Flaw::miscounts) ? all_steps : 1);
    const Point to{tile.origin().x + (shows(Flaw::overreaches) ? 74 : 0), tile.origin().y};
    tile.send(to, Far{shows(Flaw::shares_a_global) ? all_steps : 0});
  }

 private:
  Tick last_tick_ = -1;
  int own_steps_ = 0;
};

template <Flaw kFlaw>
std::shared_ptr<const Kernel> flawed() {
  const std::array models{model<Flawed<kFlaw>>()};
  return read_scenario("test", "model = 'flawed'\nseed = 0\nticks = 9\n[flawed]", models, {}).kernel;
}

template <Flaw kFlaw>
std::string verdict(const std::vector<Check::Twin>& twins = {}) {
  Check check(flawed<kFlaw>(), twins);
  for (Tick tick = 0; tick < 20; ++tick) {
    if (const auto fault = check.step()) return *fault;
  }
  return "passes";
}

TEST(Check, PassesASoundModel) { EXPECT_EQ(verdict<Flaw::none>({{"as a twin", flawed<Flaw::none>()}}), "passes"); }

TEST(Check, FindsAModelThatRemembers) {
  EXPECT_THAT(verdict<Flaw::remembers>(), AllOf(HasSubstr("tick 5: cell ("), HasSubstr("`heat` = -1, but 7")));
}

TEST(Check, FindsAModelThatDependsOnThePartition) {
  EXPECT_THAT(verdict<Flaw::depends_on_order>(), AllOf(HasSubstr("tick 5: cell ("), HasSubstr("on 5 workers")));
}

TEST(Check, FindsMessagesAndTotalsThatVary) {
  EXPECT_THAT(verdict<Flaw::shares_a_global>(), HasSubstr("tick 5: the tile at cell (0, 0) sends other far messages"));
  EXPECT_THAT(verdict<Flaw::miscounts>(), HasSubstr("tick 5: the tile at cell (0, 0) adds other totals"));
}

TEST(Check, FindsAMessageBeyondTheReach) {
  EXPECT_THAT(verdict<Flaw::overreaches>(), AllOf(HasSubstr("tick 5"), HasSubstr("(74, 0), beyond the model's reach")));
}

TEST(Check, FindsAValueInAnInactiveCell) {
  EXPECT_THAT(verdict<Flaw::litters>(), AllOf(HasSubstr("tick 5"), HasSubstr("cell (8, 9) is not active")));
}

TEST(Check, FindsAValueInAPlaneThatIsSaidToBeBlank) {
  EXPECT_THAT(verdict<Flaw::lies>(), AllOf(HasSubstr("tick 5"), HasSubstr("calls planes blank")));
}

TEST(Check, NamesTheFirstCellInWhichATwinDiffers) {
  EXPECT_EQ(verdict<Flaw::none>({{"with other instructions", flawed<Flaw::is_another>()}}),
            "tick 5: cell (3, 2) has `heat` = -1, but -2 with other instructions");
}

}  // namespace
}  // namespace tickgrid
