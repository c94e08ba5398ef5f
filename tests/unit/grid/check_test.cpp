#include "grid/check.hpp"

#include <gmock/gmock.h>

#include <cmath>

#include "grid/scenario.hpp"
#include "unit/default_hooks.hpp"

namespace tickgrid::grid {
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
  is_another,
  makes_a_nan,
  reads_the_halo,
  reads_a_row_too_far,
  reads_a_column_too_far,
  reads_a_corner
};

/// One cell in each of four tiles, which does the same in every tick until its flaw shows in tick 5.
template <Flaw kFlaw>
class Flawed : public DefaultHooks {
 public:
  static constexpr std::string_view name = "flawed";
  struct Cells {
    Plane<std::int16_t> heat;
    Plane<float> damp;
  };
  static constexpr std::tuple fields{Field{"heat", &Cells::heat, Visibility::halo}, Field{"damp", &Cells::damp}};
  static constexpr Neighbourhood neighbourhood = Neighbourhood::four;
  static constexpr std::array totals{Total{"sum"}};
  using Message = std::uint32_t;
  std::uint32_t reach() const { return 10; }

  explicit Flawed(const Setup&) {}

  bool activates(Square square, Tick tick) const { return tick == 0 && square.x < 128 && square.y < 128; }

  void step(Tile<Flawed>& tile) {
    static std::uint32_t all_steps = 0;
    const auto shows = [&](Flaw flaw) { return kFlaw == flaw && tile.tick() >= 5; };
    const bool first_of_tick = std::exchange(last_tick_, tile.tick()) != tile.tick();
    ++all_steps;
    ++own_steps_;

    const auto was = tile.with_halo(&Cells::heat);
    std::int16_t& heat = tile.cells().heat[2][3] = shows(Flaw::is_another) ? -2 : -1;
    if (shows(Flaw::remembers) && own_steps_ <= 4) heat = 7;
    if (shows(Flaw::depends_on_order) && first_of_tick) heat = 7;
    if (shows(Flaw::litters)) tile.cells().heat[9][8] = 4;
    if (shows(Flaw::lies)) tile.leave_blank_from(&Cells::heat);
    if (shows(Flaw::makes_a_nan)) tile.cells().damp[2][3] = std::sqrt(float(heat));
    if (shows(Flaw::reads_the_halo)) heat = was[-1][3] + was[kTileSide][3] + was[2][-1] + was[2][kTileSide];
    if (shows(Flaw::reads_a_row_too_far)) heat = was[-2][3];
    if (shows(Flaw::reads_a_column_too_far)) heat = was[2][kTileSide + 1];
    if (shows(Flaw::reads_a_corner)) heat = was[-1][-1];
    tile.active()[2] = 1 << 3;
    tile.add("sum", shows(Flaw::miscounts) ? all_steps : 1);
    const Point to{tile.origin().x + (shows(Flaw::overreaches) ? 74 : 0), tile.origin().y};
    tile.send(to, Message{shows(Flaw::shares_a_global) ? all_steps : 0});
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
std::string verdict(const std::vector<Check::Variant>& variants = {}) {
  Check check(flawed<kFlaw>(), variants);
  for (Tick tick = 0; tick < 20; ++tick) {
    if (const auto fault = check.step()) return *fault;
  }
  return "passes";
}

TEST(Check, PassesASoundModel) { EXPECT_EQ(verdict<Flaw::none>({{"as a variant", flawed<Flaw::none>()}}), "passes"); }

TEST(Check, FindsAModelThatRemembers) {
  EXPECT_THAT(verdict<Flaw::remembers>(), AllOf(HasSubstr("tick 5: cell ("), HasSubstr("`heat` = -1, but 7")));
}

TEST(Check, FindsAModelThatDependsOnThePartition) {
  EXPECT_THAT(verdict<Flaw::depends_on_order>(), AllOf(HasSubstr("tick 5: cell ("), HasSubstr("on 5 workers")));
}

TEST(Check, FindsMessagesAndTotalsThatVary) {
  EXPECT_THAT(verdict<Flaw::shares_a_global>(), HasSubstr("tick 5: the tile at cell (0, 0) sends other messages"));
  EXPECT_THAT(verdict<Flaw::miscounts>(),
              HasSubstr("tick 5: the tile at cell (0, 0) adds other amounts to the totals"));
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

TEST(Check, FindsANaN) {
  EXPECT_THAT(verdict<Flaw::makes_a_nan>(), AllOf(HasSubstr("tick 5"), HasSubstr("has `damp` = NaN")));
}

TEST(Check, FindsAReadBeyondTheHalo) {
  const auto is_found = AllOf(HasSubstr("tick 5: cell ("), HasSubstr("the model reads beyond the halo"));
  EXPECT_THAT(verdict<Flaw::reads_a_row_too_far>(), is_found);
  EXPECT_THAT(verdict<Flaw::reads_a_column_too_far>(), is_found);
  EXPECT_THAT(verdict<Flaw::reads_a_corner>(), is_found);
  EXPECT_EQ(verdict<Flaw::reads_the_halo>(), "passes");
}

TEST(Check, NamesTheFirstCellInWhichAVariantDiffers) {
  EXPECT_EQ(verdict<Flaw::none>({{"with other instructions", flawed<Flaw::is_another>()}}),
            "tick 5: cell (3, 2) has `heat` = -1, but -2 with other instructions");
}

}  // namespace
}  // namespace tickgrid::grid
