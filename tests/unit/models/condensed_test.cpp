// A large observation, in the form in which it is logged.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <random>

#include "bundled.hpp"
#include "grid/model/large_input.hpp"
#include "grid/model/scenario.hpp"
#include "grid/step/reference.hpp"
#include "wildfire/geometry/shape.hpp"

namespace tickgrid::models::fire {
namespace {

using namespace grid;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr Bounds kThreeTiles{-1, -1, 192, 192};

std::unique_ptr<Kernel> new_model() {
  constexpr const char* kScenario = R"(model = "wildfire"
seed = 7
ticks = 100
[wildfire]
cell_m = 10
tick_s = 30
landscape = { generate = "valleys", side_m = 4500 }
weather = { wind_m_s = 7, wind_from_deg = 250, m1_pct = 4, m10_pct = 5, m100_pct = 6, mherb_pct = 30, mwoody_pct = 60 }
ignitions = [{ x = 200, y = 200, radius_m = 900 }]
)";
  return read_scenario("test", kScenario, bundled(), {}).kernel->clone();
}

/// Polygons that cross themselves, each other and the landscape's edge, as a log may have them.
std::string observation(unsigned seed, int polygons, double widest_deg) {
  std::mt19937 random(seed);
  const auto share = [&] { return double(random() % 10'000) / 10'000; };
  std::vector<std::string> texts;
  for (; polygons > 0; --polygons) {
    const Vector corner{0.044 * share() - 0.004, 0.044 * share() - 0.044};
    std::vector<std::string> ring(3 + random() % 9);
    for (std::string& text : ring) {
      const Vector at = corner + Vector{share(), share()} * widest_deg;
      text = fmt::format("[{},{}]", at.x, at.y);
    }
    texts.push_back(fmt::format("[[{}]]", fmt::join(ring, ",")));
  }
  return fmt::format(R"({{"kind":"observed","perimeter":{{"type":"MultiPolygon","coordinates":[{}]}}}})",
                     fmt::join(texts, ","));
}

std::vector<std::string> condensed(const std::string& json, Acceptance acceptance = Acceptance::offered) {
  return condense_input(*new_model(), json, 20'000, acceptance);
}

TEST(Stencil, HoldsJustTheCellsOfItsPolygon) {
  for (unsigned seed = 0; seed < 300; ++seed) {
    std::mt19937 random(seed);
    // Corners on the sides and centres of cells are where rounding could differ.
    const unsigned parts = std::array{1U, 2U, 100U}[seed % 3];
    const auto anywhere = [&] { return double(random() % (std::uint64_t{260} * parts)) / parts - 30; };
    std::vector<std::vector<Vector>> rings(1 + seed % 4);
    for (std::vector<Vector>& ring : rings) {
      for (unsigned n = 0; n < 3 + seed % 7; ++n) ring.push_back({anywhere(), n % 3 == 2 ? ring.back().y : anywhere()});
      ring.push_back(ring.front());
    }
    const double radius = seed % 2 == 0 ? 0.49 : 0.75;
    const Shape polygon(Polyline(rings), true, radius);
    const Shape stencil(Stencil::read(Stencil::trace(rings, radius, kThreeTiles, SIZE_MAX), kThreeTiles).value());
    for (std::uint32_t n = 0; n < 9; ++n) {
      const Point origin{n % 3 * kTileSide, n / 3 * kTileSide};
      const Shape::Cover cover = polygon.cover(origin);
      ASSERT_EQ(stencil.cover(origin).all, cover.all) << seed;
      ASSERT_EQ(stencil.cover(origin).rim, cover.rim) << seed;
      ASSERT_TRUE(cover.all == Mask{} || stencil.may_touch({origin.x, origin.y, kTileSide})) << seed;
    }
  }
}

/// Runs keep this text in their logs.
TEST(Stencil, KeepsItsText) {
  const std::vector<Vector> ring{{40, 2}, {43, 2}, {43, 3}, {42, 3}, {42, 4}, {40, 4}, {40, 2}};
  EXPECT_EQ(Stencil::trace({ring}, 0.49, kThreeTiles, SIZE_MAX), "DCqBCDADEA");
  EXPECT_EQ(Stencil::read("DCqBCDADEA", kThreeTiles).value().row_from(40, 3), 0b11);
  for (const char* damaged : {"", "D", "DA", "DCqBCDADE", "DCqBA", "DCqBCAA", "DDDA", "DCqBCDADDDA", "DCqBC_PA", "D!"})
    EXPECT_FALSE(Stencil::read(damaged, kThreeTiles)) << damaged;
}

TEST(CondensedObservation, GivesTheSameTicksAsItsGeoJson) {
  for (const std::string& json : {observation(1, 3, 0.03), observation(2, 30, 0.004), observation(3, 700, 0.0005)}) {
    const auto with_whole = new_model();
    add_input(*with_whole, json, 8, Acceptance::accepted);
    Reference whole(*with_whole);
    Reference in_parts(*new_model());
    const std::vector<std::string> parts = condensed(json, Acceptance::accepted);
    for (Tick tick = 9 - std::ssize(parts); const std::string& part : parts) {
      EXPECT_LE(part.size(), 20'000);
      in_parts.add_input(part, tick++);
    }
    for (Tick tick = 0; tick < 14; ++tick) ASSERT_EQ(in_parts.step(), whole.step()) << tick;
  }
}

TEST(CondensedObservation, NeedsEachOfItsPartsOnceAndInTime) {
  std::vector<std::string> parts;
  for (int patches = 50; patches <= 300 && parts.size() < 2; patches += 50)
    parts = condensed(observation(3, patches, 0.0005), Acceptance::accepted);
  ASSERT_EQ(parts.size(), 2);
  const auto model = new_model();
  const auto observing_in = [&](Tick tick) { return [&, tick] { add_input(*model->clone(), parts[1], tick); }; };
  const auto misses_it = ThrowsMessage<UserError>(HasSubstr("missing or changed"));
  add_input(*model, std::string(parts[0]).replace(100, 2, "zz"), 5);
  EXPECT_THAT(observing_in(5), misses_it);
  add_input(*model, parts[0], 5);
  EXPECT_THAT(observing_in(4), misses_it);
  add_input(*model, parts[1], 5);
  EXPECT_THAT(observing_in(6), misses_it);
}

TEST(CondensedObservation, ForgetsAPartThatIsCancelledAndNoOther) {
  std::vector<std::string> parts;
  for (int patches = 50; patches <= 300 && parts.size() < 2; patches += 50)
    parts = condensed(observation(3, patches, 0.0005), Acceptance::accepted);
  ASSERT_EQ(parts.size(), 2);
  const auto model = new_model();
  const std::string cancellation =
      extras_of(*model).condensing->cancel(Document::from_json("input", parts[0]).root(), 5);
  for (const Tick tick : {5, 6}) add_input(*model, parts[0], tick);
  for (const Tick tick : {7, 8}) add_input(*model, cancellation, tick);
  add_input(*model, parts[1], 9);
  EXPECT_THAT([&] { add_input(*model, parts[1], 9); }, ThrowsMessage<UserError>(HasSubstr("missing or changed")));
}

/// An outline of 100,000 corners, every other one `tooth` cells further out, around specks that are smaller than a
/// cell.
std::string speckled(int specks, double tooth) {
  std::vector<std::string> outline;
  for (int n = 0; n < 100'000; ++n) {
    const double radius = 100 + n % 2 * tooth;
    const double turn = 6.2831853 * n / 100'000;
    outline.push_back(fmt::format("[{:.3f},{:.3f}]", 225 + radius * std::cos(turn), 225 + radius * std::sin(turn)));
  }
  std::string rings = fmt::format("[{}]", fmt::join(outline, ","));
  for (int n = 0; n < specks; ++n) {
    const Vector at{165 + n % 240 * 0.5, 165 + 120.0 * n / specks};
    rings += fmt::format(",[[{0},{1:.3f}],[{2},{1:.3f}],[{0},{3:.3f}]]", at.x, at.y, at.x + 0.0625, at.y + 0.05);
  }
  return R"({"kind":"observed","perimeter":[)" + rings + "]}";
}

TEST(SpeckledPerimeter, CostsLittleMoreThanItsOutline) {
  const auto processor_time = [](const std::string& json) {
    const std::clock_t before = std::clock();
    EXPECT_FALSE(condensed(json).empty());
    return std::clock() - before;
  };
  EXPECT_LT(processor_time(speckled(40'000, 0)), 10 * processor_time(speckled(0, 0)));
}

TEST(SpeckledPerimeter, IsRefusedIfEachSpeckIsLevelWithMuchOfTheOutline) {
  EXPECT_THAT([] { condensed(speckled(80'000, 100)); }, ThrowsMessage<std::exception>(HasSubstr("specks")));
}

}  // namespace
}  // namespace tickgrid::models::fire
