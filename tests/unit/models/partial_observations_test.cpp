// Observations of part of the land, of points, and those that would erase most of a fire.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <map>

#include "bundled.hpp"
#include "grid/model/judge_input.hpp"
#include "grid/model/large_input.hpp"
#include "grid/model/scenario.hpp"
#include "grid/step/reference.hpp"
#include "grid/windows/survey.hpp"

namespace tickgrid::models {
namespace {

using namespace grid;
using testing::HasSubstr;
using testing::ThrowsMessage;

using Arrivals = std::map<std::pair<u32, u32>, float>;
using Inputs = std::vector<std::string>;

constexpr Tick kSeen = 40;

/// By the tick kSeen, its head is some way beyond column 130.
std::unique_ptr<Kernel> model_with(const Inputs& inputs, Acceptance acceptance = Acceptance::offered) {
  constexpr const char* kScenario = R"(model = "wildfire"
seed = 7
ticks = 100
[wildfire]
cell_m = 10
tick_s = 30
wind_height = "midflame"
landscape = { generate = "uniform", fuel = 4, side_m = 4500 }
weather = { wind_m_s = 3, wind_from_deg = 270, m1_pct = 4, m10_pct = 5, m100_pct = 6, mherb_pct = 30, mwoody_pct = 60 }
ignitions = [{ x = 80, y = 128 }]
embers.per_hectare = 0
smoke.g_per_kg = 0
)";
  auto model = read_scenario("test", kScenario, bundled(), {}).kernel->clone();
  for (const std::string& input : inputs) add_input(*model, input, kSeen, acceptance);
  return model;
}

Arrivals burn(const Inputs& inputs, Tick ticks = kSeen + 1, Acceptance acceptance = Acceptance::offered) {
  const auto model = model_with(inputs, acceptance);
  Reference grid(*model, {}, acceptance);
  for (Tick tick = 0; tick < ticks; ++tick) grid.step();
  const Bytes rows = grid.capture({{0, 0, kMapSide, kMapSide}});
  Arrivals arrivals;
  for (const std::byte* row = rows.data(); row != rows.data() + rows.size(); row += row_bytes(model->schema())) {
    const auto cell = read_value<Point>(row);
    arrivals[{cell.x, cell.y}] = read_value<float>(row + 9);
  }
  return arrivals;
}

std::string box(int west, int north, int east, int south) {
  return fmt::format("[[[{0},{1}],[{2},{1}],[{2},{3}],[{0},{3}]]]", west, north, east, south);
}

std::string observed(const std::string& perimeter, const std::string& more = "") {
  return fmt::format(R"({{"kind":"observed","perimeter":{}{}}})", perimeter, more);
}

std::string glimpsed(const std::string& perimeter, const std::string& within) {
  return observed(perimeter, R"(,"within":)" + within);
}

/// Those of the cells that had burnt when the observation came, or that it lit.
Arrivals by_then(Arrivals arrivals) {
  std::erase_if(arrivals, [](const auto& cell) { return cell.second > kSeen * 30; });
  return arrivals;
}

/// In the cells (300, 200) and (311, 200).
constexpr const char* kPoints = R"({"type":"MultiPoint","coordinates":[[0.02699,-0.01801],[0.02798,-0.01801]]})";

/// The head is over half of the fire.
std::string without_head(const std::string& perimeter, int east_and_south) {
  return observed(perimeter, R"(,"erase":true,"within":)" + box(130, 0, east_and_south, east_and_south));
}

TEST(PartialObservation, ChangesOnlyTheLandThatWasSeen) {
  Arrivals expected = by_then(burn({}));
  ASSERT_GT(std::erase_if(expected, [](const auto& cell) { return cell.first.first >= 130; }), 100);
  for (u32 n = 0; n < 100; ++n) expected[{290 + n % 10, 120 + n / 10}] = kSeen * 30;
  EXPECT_EQ(by_then(burn({without_head(box(290, 120, 310, 130), 300)})), expected);
}

TEST(PartialObservation, LeavesTheFireElsewhereAsItWouldHaveGoneOn) {
  EXPECT_EQ(burn({glimpsed("[]", box(0, 300, 400, 400))}, 80), burn({}, 80));
  const auto in_the_south_west = [](Arrivals arrivals) {
    std::erase_if(arrivals, [](const auto& cell) { return cell.first.first > 100 || cell.first.second < 128; });
    return arrivals;
  };
  const Arrivals beheaded = burn({without_head("[]", 400)}, 60);
  EXPECT_LT(beheaded.size(), burn({}, 60).size());
  EXPECT_EQ(in_the_south_west(beheaded), in_the_south_west(burn({}, 60)));
}

TEST(PartialObservation, OverrulesEarlierInputsOfItsTickOnlyWhereItSaw) {
  const std::string north = glimpsed(box(300, 10, 310, 20), box(250, 0, 400, 100));
  const std::string south = glimpsed(box(300, 310, 310, 320), box(250, 300, 400, 400));
  const std::string beside = R"({"kind":"ignite","x":300,"y":200})";
  const Arrivals all = burn({R"({"kind":"ignite","x":350,"y":350})", beside, north, south}, 50);
  EXPECT_EQ(all, burn({south, north, beside}, 50));
  EXPECT_TRUE(all.contains({305, 15}) && all.contains({305, 315}) && all.contains({300, 200}));
}

TEST(ObservedPoints, OnlyAddFire) {
  EXPECT_EQ(burn({observed(kPoints)}, 60),
            burn({R"({"kind":"ignite","x":300,"y":200})", R"({"kind":"ignite","x":311,"y":200})"}, 60));
}

TEST(PartialObservation, IsTheSameWhenItIsCondensed) {
  for (const std::string& json :
       {without_head(box(120, 120, 310, 130), 300), observed(kPoints), without_head("[]", 300),
        glimpsed(kPoints, box(0, 0, 305, 300)), observed(box(78, 126, 82, 130), R"(,"erase":true)")}) {
    EXPECT_EQ(burn(condense_input(*model_with({}), json, 20'000, Acceptance::offered), 50), burn({json}, 50)) << json;
  }
}

TEST(Observation, ThatWouldEraseMostOfTheFireMustSaySo) {
  const std::string heel = box(70, 120, 90, 136);
  for (const std::string& json :
       {observed(heel), observed(box(200, 200, 400, 400)), glimpsed(heel, box(-10, -10, 500, 500)),
        observed(box(0, 0, 100, 400)), glimpsed("[]", box(130, 0, 300, 300))}) {
    EXPECT_THAT([&] { burn({json}); }, ThrowsMessage<UserError>(HasSubstr("would erase most"))) << json;
  }
  const Arrivals erased = burn({observed(heel, R"(,"erase":true)")});
  EXPECT_EQ(by_then(erased).size(), 20 * 16);
  EXPECT_EQ(burn({observed(heel)}, kSeen + 1, Acceptance::accepted), erased);
  EXPECT_NO_THROW(burn({observed(box(70, 100, 150, 160))}));
}

TEST(Observation, ThatMayEraseSpeaksForNoOtherOfItsTick) {
  const std::string erase = R"(,"erase":true)";
  const std::string all = glimpsed("[]", box(0, 0, 450, 450));
  const std::string corner = observed("[]", erase + R"(,"within":)" + box(0, 0, 9, 9));
  const std::string whole_fire = observed(box(0, 0, 300, 300), erase);
  for (const Inputs& inputs : std::vector<Inputs>{{corner, all}, {all, corner}, {whole_fire, all}})
    EXPECT_THAT([&] { burn(inputs); }, ThrowsMessage<UserError>(HasSubstr("would erase most"))) << inputs[0];

  const std::string head = glimpsed("[]", box(130, 0, 300, 300));
  const std::string flank = glimpsed("[]", box(0, 0, 110, 126));
  for (const Inputs& inputs : std::vector<Inputs>{{without_head("[]", 300), head},
                                                  {observed(box(70, 120, 90, 136), erase), head},
                                                  {flank, without_head("[]", 300)},
                                                  {whole_fire, flank, without_head("[]", 300)}})
    EXPECT_NO_THROW(burn(inputs)) << inputs[0];
}

TEST(Observation, IsWeighedAgainstWhatEarlierOnesHaveLeftOfASurvey) {
  Survey survey{kSeen - 1, {}};
  for (u32 x = 0; x < 100; ++x) survey.cells.push_back({x, 128});
  const auto doubts = [&](const std::string& first, const std::string& second) {
    const auto model = model_with({first});
    add_input(*model, second, kSeen + 1);
    return weigh_inputs(*model, kSeen + 1, [&] { return survey; }).has_value();
  };
  const std::string heel = box(70, 120, 90, 136);
  EXPECT_FALSE(doubts(observed(heel, R"(,"erase":true)"), observed(heel)));
  EXPECT_TRUE(doubts(glimpsed("[]", box(0, 0, 40, 400)), glimpsed("[]", box(40, 0, 80, 400))));
}

TEST(Observation, IsWeighedByManyCellsHoweverMuchSmokeThereIs) {
  const auto model = model_with({});
  Reference grid(*model);
  for (Tick tick = 0; tick < kSeen; ++tick) grid.step();
  const auto through = [&](const Window& window) {
    return survey_from(std::array{grid.capture(window)}, window, *model, kSeen - 1);
  };
  constexpr u64 kWithSmoke = 20'000'000;
  const Window whole = window_of_survey(kWithSmoke);
  const Survey first = through(whole);
  ASSERT_LT(first.cells.size(), 100U);
  EXPECT_GT(through(closer_windows(first, whole, kWithSmoke).at(0)).cells.size(), 2000U);
}

TEST(Observation, IsWeighedByManyCellsOfSmallFiresThatLieFarApart) {
  const auto model = read_scenario("test", R"(model = "wildfire"
seed = 7
ticks = 100
[wildfire]
cell_m = 10
tick_s = 30
wind_height = "midflame"
landscape = { generate = "uniform", fuel = 4, side_m = 100000 }
weather = { wind_m_s = 0, wind_from_deg = 270, m1_pct = 4, m10_pct = 5, m100_pct = 6, mherb_pct = 30, mwoody_pct = 60 }
ignitions = [{ x = 100, y = 100, radius_m = 180 }, { x = 9000, y = 9000, radius_m = 200 }]
embers.per_hectare = 0
smoke.g_per_kg = 0
)",
                                   bundled(), {})
                         .kernel;
  Reference grid(*model);
  grid.step();
  const auto share_in_the_west = [](const Survey& survey) {
    return double(std::ranges::count_if(survey.cells, [](Point cell) { return cell.x < 5000; })) /
           double(survey.cells.size());
  };
  const auto through = [&](const Window& window) {
    return survey_from(std::array{grid.capture(window)}, window, *model, 0);
  };
  constexpr u64 kWithSmoke = 50'000'000;
  const Window whole = window_of_survey(kWithSmoke);
  const Survey first = through(whole);
  ASSERT_LT(first.cells.size(), 30U);
  std::vector<Survey> closer;
  for (const Window& window : closer_windows(first, whole, kWithSmoke)) closer.push_back(through(window));
  ASSERT_EQ(closer.size(), 2U);
  const Survey sample = sample_of(closer);
  EXPECT_GT(sample.cells.size(), 2000U);
  EXPECT_NEAR(share_in_the_west(sample), share_in_the_west(through({{0, 0, kMapSide, kMapSide}})), 0.01);
}

TEST(Observation, ThatWasLoggedKeepsItsMeaning) {
  const std::string polygon = R"({"type":"Polygon","coordinates":[[[0.02,-0.02],[0.03,-0.02],[0.03,-0.03]]]})";
  const Arrivals plain = burn({observed(polygon)}, 45, Acceptance::accepted);
  for (const char* properties : {R"({"FeatureCategory":"Closure Area"})", R"({"acq_date":"2001-01-01","acq_time":5})",
                                 R"({"flown":"2001-01-01 10:00","radius_m":900})", "7"}) {
    const std::string json = observed(fmt::format(
        R"({{"type":"FeatureCollection","numberMatched":9,"features":[{{"type":"Feature","geometry":null}},)"
        R"({{"type":"Feature","properties":{},"geometry":{}}}]}})",
        properties, polygon));
    EXPECT_THROW(model_with({json}), UserError);
    EXPECT_EQ(burn({json}, 45, Acceptance::accepted), plain) << properties;
  }
}

}  // namespace
}  // namespace tickgrid::models
