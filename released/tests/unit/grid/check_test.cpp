#include "grid/check.hpp"

#include <gmock/gmock.h>

#include "grid/keys.hpp"
#include "grid/scenario.hpp"
#include "tickgrid/model.hpp"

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
  acts_early,
  reads_unnamed_page,
  reads_beyond_rim,
  reads_far_beyond_rim,
  reads_corner,
  divides_by_zero,
  disowns_block
};

/// One cell in each of four tiles, which does the same in every tick until its flaw shows in tick 5.
template <Flaw kFlaw>
class Flawed {
 public:
  static constexpr std::string_view name = "flawed";
  struct Cells {
    Plane<std::int16_t> heat;
    Plane<float> share;
  };
  static constexpr std::tuple fields{Field{"heat", &Cells::heat, Visibility::near}, Field{"share", &Cells::share}};
  static constexpr Neighbourhood neighbourhood = Neighbourhood::four;
  static constexpr std::array totals{Total{"sum"}};
  static constexpr std::array omits{Optional::pages, Optional::describe};
  using Far = std::uint32_t;
  std::uint32_t reach() const { return kFlaw == Flaw::disowns_block ? kBlockSide : 10; }

  explicit Flawed(const Setup&) {}

  bool ignites(Square square, Tick tick) const { return tick == 0 && square.x < 128 && square.y < 128; }

  bool habitable(Square square, Tick tick) const {
    return kFlaw != Flaw::disowns_block || tick < 5 || square.side == kTileSide;
  }
  void add_input(const Settings&, Tick tick) { warm_from_ = kFlaw == Flaw::acts_early ? tick - 1 : tick; }

  void step(Tile<Flawed>& tile) {
    static std::uint32_t all_steps = 0;
    const auto shows = [&](Flaw flaw) { return kFlaw == flaw && tile.tick() >= 5; };
    const bool first_of_tick = std::exchange(last_tick_, tile.tick()) != tile.tick();
    ++all_steps;
    ++own_steps_;

    std::int16_t& heat = tile.cells().heat[2][3] = shows(Flaw::is_another) ? -2 : -1;
    if (shows(Flaw::remembers) && own_steps_ <= 4) heat = 7;
    if (shows(Flaw::depends_on_order) && first_of_tick) heat = 7;
    if (tile.tick() >= warm_from_) heat = 20;
    if (shows(Flaw::reads_unnamed_page)) tile.pages().page(3);
    if (shows(Flaw::reads_beyond_rim)) heat = tile.before(&Cells::heat)[-2][5];
    if (shows(Flaw::reads_far_beyond_rim)) heat = tile.before(&Cells::heat)[-40 * int(tile.tick())][5];
    if (shows(Flaw::reads_corner)) heat = tile.before(&Cells::heat)[-1][-1];
    if (shows(Flaw::divides_by_zero)) tile.cells().share[2][3] = std::numeric_limits<float>::quiet_NaN();
    if (shows(Flaw::disowns_block)) tile.send({kBlockSide, 0}, Far{});
    if (shows(Flaw::litters)) tile.cells().heat[9][8] = 4;
    if (shows(Flaw::lies)) tile.leave_blank_from(&Cells::heat);
    tile.active()[2] = 1 << 3;
    tile.add(0, shows(Flaw::miscounts) ? all_steps : 1);
    const Point to{tile.origin().x + (shows(Flaw::overreaches) ? 74 : 0), tile.origin().y};
    tile.send(to, Far{shows(Flaw::shares_a_global) ? all_steps : 0});
  }

 private:
  Tick last_tick_ = -1;
  Tick warm_from_ = 1000;
  int own_steps_ = 0;
};

template <Flaw kFlaw>
std::shared_ptr<const Kernel> flawed() {
  const std::array models{model<Flawed<kFlaw>>()};
  return read_scenario("test", "model = 'flawed'\nseed = 0\nticks = 9\n[flawed]", models, {}).kernel;
}

std::string verdict_of(Check check) {
  for (Tick tick = 0; tick < 20; ++tick) {
    if (const auto fault = check.step()) return *fault;
  }
  return "passes";
}

template <Flaw kFlaw>
std::string verdict(const std::vector<Check::Variant>& twins = {}) {
  return verdict_of(Check(flawed<kFlaw>(), twins));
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

TEST(Check, FindsANaN) {
  EXPECT_THAT(verdict<Flaw::divides_by_zero>(), AllOf(HasSubstr("tick 5"), HasSubstr("`share` = NaN")));
}

TEST(Check, FindsAPageThatWasNotNamed) {
  EXPECT_THAT(verdict<Flaw::reads_unnamed_page>(), HasSubstr("read page 3, which its pages() did not name"));
}

TEST(Check, FindsAReadBeyondTheRim) {
  EXPECT_THAT(verdict<Flaw::reads_beyond_rim>(), HasSubstr("with noise beyond the rim"));
  EXPECT_THAT(verdict<Flaw::reads_far_beyond_rim>(), HasSubstr("with noise beyond the rim"));
  EXPECT_THAT(verdict<Flaw::reads_corner>(), HasSubstr("with noise beyond the rim"));
}

TEST(Check, FindsAHabitableTileInABarrenSquare) {
  EXPECT_THAT(verdict<Flaw::disowns_block>(), HasSubstr("but not of a square around it"));
}

template <Flaw kFlaw>
std::string verdict_with_inputs() {
  const std::shared_ptr<Kernel> knowing = flawed<kFlaw>()->clone();
  const std::shared_ptr<Kernel> learning = Check::learning_at_each_tick(flawed<kFlaw>());
  for (const auto& model : {knowing, learning}) add_input(*model, "{}", 6);
  return verdict_of(Check(knowing, {{"when it learns", learning}}));
}

TEST(Check, FindsAnInputThatActsBeforeItsTick) {
  EXPECT_EQ(verdict_with_inputs<Flaw::none>(), "passes");
  EXPECT_EQ(verdict_with_inputs<Flaw::acts_early>(), "tick 5: cell (3, 2) has `heat` = 20, but -1 when it learns");
}

TEST(Check, NamesTheFirstCellInWhichATwinDiffers) {
  EXPECT_EQ(verdict<Flaw::none>({{"with other instructions", flawed<Flaw::is_another>()}}),
            "tick 5: cell (3, 2) has `heat` = -1, but -2 with other instructions");
}

}  // namespace
}  // namespace tickgrid::grid
