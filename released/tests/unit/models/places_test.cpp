#include <gmock/gmock.h>
#include <malloc.h>

#include "bundled.hpp"
#include "grid/place_rows.hpp"
#include "grid/reference.hpp"
#include "grid/scenario.hpp"
#include "grid/shard_stepper.hpp"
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
      const Window window = window_of_place(watching, n);
      const std::array parts{run.capture(window)};
      const PlaceHistory history = join_history(parts, schema, window, {&watching, tick});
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

std::shared_ptr<const Kernel> town_of(int places) {
  std::string list;
  for (int n = 0; n < places; ++n) list += "{ name = '" + std::to_string(n) + "', x = 70, y = 100 },";
  return model_with("places = [" + list + "]");
}

TEST(Places, NoCopyOfALongDiaryOutlastsItsStep) {
  const auto heap_beside_tiles = [](int places) {
    const auto heap_bytes = [] { return i64(::mallinfo2().uordblks + ::mallinfo2().hblkhd); };
    const auto model = town_of(places);
    const i64 before = heap_bytes();
    const auto shard = Shard::create(model->schema(), 1);
    const auto stepper = ShardStepper::create(shard);
    for (Tick tick = 0; tick < 60; ++tick) step_and_wait(*stepper, {.tick = tick, .model = model});
    return heap_bytes() - before - i64(shard->tiles().bytes());
  };
  const i64 with_one = heap_beside_tiles(1);
  EXPECT_LT(heap_beside_tiles(10'000), with_one + i64{MiB});
}

TEST(Places, AnAnswerIsNoLargerForTheOtherPlacesInItsTile) {
  const auto answer_among = [](int places) {
    const auto model = town_of(places);
    Reference run(*model);
    for (Tick tick = 0; tick < 20; ++tick) run.step();
    return run.capture(window_of_place(*extras_of(*model).watching, 0)).size();
  };
  EXPECT_GT(answer_among(1), 0U);
  EXPECT_EQ(answer_among(1000), answer_among(1));
}

TEST(Places, AnErrorInTheModelsHistoryReachesOnlyTheReader) {
  struct Failing : Watching {
    std::span<const NamedPlace> places() const override { return {&place, 1}; }
    PlaceHistory history(std::size_t /*place*/, std::span<const std::byte> /*memo*/, Tick /*tick*/) const override {
      throw std::runtime_error("no diary");
    }
    NamedPlace place{"alight", {40, 100}};
  } const failing;
  const auto model = model_with("");
  const auto shard = Shard::create(model->schema(), 1);
  step_and_wait(*ShardStepper::create(shard), {.tick = 0, .model = model});
  const Window window = window_of_place(failing, 0);
  const std::array parts{capture(shard->tiles(), model->schema(), window, {&failing, 0})};
  EXPECT_THAT(
      [&] {
        join_history(parts, model->schema(), window, {&failing, 0});
      },
      testing::ThrowsMessage<std::logic_error>(testing::StrEq("no diary")));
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
