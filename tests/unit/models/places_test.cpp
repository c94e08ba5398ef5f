#include <gmock/gmock.h>

#include "bundled.hpp"
#include "grid/memo_rows.hpp"
#include "grid/reference.hpp"
#include "grid/scenario.hpp"
#include "tickgrid/extras.hpp"

namespace tickgrid::models {
namespace {

using namespace grid;

std::shared_ptr<const Kernel> model_with(const std::string& places, Tick ticks = 100) {
  const std::string text = "model = 'wildfire'\nseed = 7\nticks = " + std::to_string(ticks) + R"(
[wildfire]
cell_m = 10
tick_s = 20
landscape = { generate = "uniform", fuel = 102, side_m = 3000 }
weather = { wind_m_s = 5, wind_from_deg = 270, m1_pct = 4, m10_pct = 5, m100_pct = 6, mherb_pct = 30, mwoody_pct = 60 }
ignitions = [{ x = 40, y = 100, radius_m = 150 }]
)" + places;
  return read_scenario("test", text, bundled(), {}).kernel;
}

template <class T>
T value_at(Point cell, std::string_view name, const Reference& run, const Schema& schema) {
  const Bytes row = run.capture({{cell.x, cell.y, 1, 1}});
  std::size_t offset = sizeof(Point);
  for (auto field = schema.fields.begin(); field->name != name; ++field) offset += field->value_bytes;
  return row.empty() ? T{} : read_value<T>(row.data() + offset);
}

TEST(Places, AHistoryIsWhatItsCellShowedInEveryTickAndChangesNoFire) {
  const auto model = model_with(R"(places = [{ name = "burnt", x = 58, y = 100 }, { name = "beside", x = 63, y = 127 },
      { name = "downwind", x = 130, y = 100 }, { name = "clear", x = 299, y = 299 }])");
  const Watching& watching = *extras_of(*model).watching;
  const Schema& schema = model->schema();
  Reference run(*model);
  Reference unwatched(*model_with(""));
  for (Reference* one : {&run, &unwatched}) {
    one->add_input(R"({"kind":"observed","perimeter":[[[1,1],[3,1],[3,3]]]})", 30);
    one->add_input(R"({"kind":"wind","speed_m_s":9,"from_deg":170})", 30);
  }
  std::array<std::vector<float>, 4> shown;
  std::array<int, 4> ticks_burnt{};
  for (Tick tick = 0; tick < 70; ++tick) {
    ASSERT_EQ(run.step().totals, unwatched.step().totals);
    for (std::size_t n = 0; n < shown.size(); ++n) {
      const Point cell = watching.places()[n].cell;
      shown[n].push_back(value_at<std::uint16_t>(cell, "pm25", run, schema));
      const Window window{{cell.x, cell.y, 1, 1}, 1, Reduce::memo};
      const std::array parts{run.capture(window)};
      const PlaceHistory history = watching.history(n, join_memo(parts, schema, window), tick);
      ASSERT_EQ(history.values, shown[n]) << tick;
      ASSERT_EQ(history.arrival_s.value_or(0), value_at<float>(cell, "arrival_s", run, schema));
      ticks_burnt[n] += history.arrival_s ? 1 : 0;
    }
  }
  EXPECT_THAT(ticks_burnt, testing::ElementsAre(testing::AllOf(testing::Gt(0), testing::Lt(30)), 0, 0, 0));
  for (std::size_t n = 0; n < shown.size(); ++n) {
    EXPECT_EQ(std::ranges::max(shown[n]) > 0, n < 3) << n;
    EXPECT_EQ(shown[n].back(), 0) << n;
  }
}

TEST(Places, BadOnesAreRefused) {
  const auto refused_as = [](const char* why) { return testing::ThrowsMessage<UserError>(testing::HasSubstr(why)); };
  EXPECT_THAT([] { model_with("places = [{ name = 'A', x = 1, y = 1 }, { name = 'A', x = 9, y = 9 }]"); },
              refused_as("two places named \"A\""));
  EXPECT_THAT([] { model_with("places = [{ name = 'A', x = 0.01, y = -0.01 }]"); }, refused_as("longitude"));
  EXPECT_THAT([] { model_with("places = [{ name = 'A', x = 301, y = 9 }]"); }, refused_as("from 0 to 300"));
  std::string crowd = "places = [";
  for (int n = 0; n < 21; ++n) crowd += "{ x = 9, y = 9, name = '" + std::to_string(n) + "' },";
  EXPECT_THAT([&] { model_with(crowd + "]", 200'000); }, refused_as("lower ticks"));
}

}  // namespace
}  // namespace tickgrid::models
