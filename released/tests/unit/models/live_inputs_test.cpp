// What live inputs cost the bundled models. Memory stands for work here, as it is the same on every machine.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <malloc.h>

#include <thread>

#include "bundled.hpp"
#include "grid/large_input.hpp"
#include "grid/reference.hpp"
#include "grid/scenario.hpp"

namespace tickgrid::models {
namespace {

using namespace grid;

constexpr const char* kWildfire = R"(model = "wildfire"
seed = 7
ticks = 100000
[wildfire]
cell_m = 10
tick_s = 20
landscape = { generate = "valleys", side_m = 6000 }
weather = "weather.csv"
ignitions = [{ x = 300, y = 300, radius_m = 30 }]
)";
constexpr const char* kWeather =
    R"(hours_since_start,wind_m_s,wind_from_deg,m1_pct,m10_pct,m100_pct,mherb_pct,mwoody_pct
0,4,270,4,5,6,30,60
0.02,7,200,3,5,6,30,60
0.05,2,10,6,7,8,40,70
0.1,9,90,3,4,5,30,60
)";
constexpr const char* kHotspot =
    "model = 'hotspot'\nseed = 7\nticks = 100000\nhotspot = { ember_rate = 600, ember_reach = 9 }";

std::unique_ptr<Kernel> model_of(const char* scenario) {
  return read_scenario("test", scenario, bundled(), [](const std::string&) { return kWeather; }).kernel->clone();
}

std::string repeated(int count, const std::function<std::string(int)>& item) {
  std::string list = item(0);
  for (int n = 1; n < count; ++n) list += "," + item(n);
  return list;
}

std::string wind(int n) { return fmt::format(R"({{"kind":"wind","speed_m_s":{},"from_deg":{}}})", n % 9, n * 7 % 360); }
std::string point(int n) { return fmt::format(R"({{"kind":"ignite","x":{},"y":{}}})", n * 37 % 600, n * 91 % 600); }
std::string stroke(int n) {
  return fmt::format(R"({{"kind":"firebreak","line":[[{},{}.3],[{}.1,{}]]}})", n * 37 % 600 + 9, n * 91 % 600,
                     n * 37 % 600 - 5, n * 91 % 600 + 40);
}
std::string spot(int n) {
  return fmt::format(R"({{"spot":{{"rounds":{},"keys":[[{},{},900,40,0],[9,999,{},{},9]]}}}})", 1 + n % 3, n % 4,
                     900 + n * 37 % 600, 900 + n * 91 % 600, n % 2 * 70);
}

struct Kind {
  const char* scenario;
  std::string (*input)(int n);
};
constexpr std::array kKinds{Kind{kWildfire, wind}, Kind{kWildfire, point}, Kind{kWildfire, stroke},
                            Kind{kHotspot, spot}};

struct LiveInputMemory : testing::Test {
  void SetUp() override {
#ifdef TICKGRID_SANITIZED
    GTEST_SKIP() << "a sanitizer replaces the allocator";
#endif
  }
  static std::size_t heap_bytes() { return mallinfo2().uordblks + mallinfo2().hblkhd; }
};

TEST_F(LiveInputMemory, CopyingAModelAndAddingAnInputCostsLittleMoreInALongLog) {
  for (const auto& [scenario, input] : kKinds) {
    std::vector<std::unique_ptr<Kernel>> models;
    models.reserve(2001);
    models.push_back(model_of(scenario));
    const auto bytes_for_more = [&, input = input](int inputs) {
      const std::size_t before = heap_bytes();
      for (; inputs > 0; --inputs) {
        const int n = int(models.size());
        add_input(*models.emplace_back(models.back()->clone()), input(n), n);
      }
      return heap_bytes() - before;
    };
    const std::size_t at_first = bytes_for_more(200);
    bytes_for_more(1600);
    EXPECT_LT(bytes_for_more(200), 2 * at_first) << input(0);
  }
}

TEST_F(LiveInputMemory, ManyCopiesOfAModelTakeNoMoreThanIsSetAside) {
  const auto expect_within_allowance = [](const char* scenario, const std::string& json) {
    constexpr int kInputs = 200;
    const auto bare = model_of(scenario);
    const auto bytes_of_copies = [&](int inputs) {
      const std::size_t before = heap_bytes();
      std::array<std::unique_ptr<Kernel>, 24> copies{bare->clone()};
      for (int tick = 0; tick < inputs; ++tick) add_input(*copies[0], json, tick);
      for (auto& copy : copies) copy = copies[0]->clone();
      return heap_bytes() - before;
    };
    EXPECT_LE(bytes_of_copies(kInputs), bytes_of_copies(0) + kInputs * model_bytes_for_input(json.size()))
        << json.substr(0, 60);
  };
  for (const auto& [scenario, input] : kKinds) expect_within_allowance(scenario, input(1));

  // The densest that JSON can be, in numbers that leave the trees' last levels nearly empty.
  const std::string points = repeated(4098, [](int n) { return fmt::format("[{},1]", n % 2); });
  const std::string rings = repeated(1367, [](int) { return "[[1,1],[2,2]]"; });
  const std::string keys = repeated(1025, [](int n) { return fmt::format("[{},99,99,0,0]", n); });
  expect_within_allowance(kWildfire, R"({"kind":"firebreak","line":[)" + points + "]}");
  expect_within_allowance(kWildfire, R"({"kind":"ignite","perimeter":[)" + rings + "]}");
  for (const std::string ring : {"[0.01,-0.01],[0.0101,-0.01],[0.01,-0.0101]", "[0.01,0],[0.0101,0],[0.01,-0.0021]",
                                 "[0.01,0],[0.0101,0],[0.01,-0.05]"}) {
    const std::string polygons = repeated(8, [&](int) { return "[[" + ring + "]]"; });
    const std::string json =
        R"({"kind":"observed","perimeter":{"type":"MultiPolygon","coordinates":[)" + polygons + "]}}";
    expect_within_allowance(kWildfire, condense_input(*model_of(kWildfire), json, 64 * KiB, Acceptance::offered).at(0));
  }
  expect_within_allowance(kHotspot, R"({"spot":{"rounds":1,"keys":[)" + keys + "]}}");
}

/// Two inputs of each kind in each tick, added in no particular order.
std::unique_ptr<Kernel> with_many_inputs(const char* scenario) {
  auto model = model_of(scenario);
  for (int n = 0; n < 60; ++n) {
    for (const Kind& kind : kKinds) {
      if (kind.scenario == scenario) add_input(*model, kind.input(n), n * 7 % 30);
    }
  }
  return model;
}

u64 digest_after(Tick ticks, const Kernel& model) {
  Reference reference(model);
  while (--ticks > 0) reference.step();
  return reference.step().digest;
}

/// Hotspot's digest is from commit 063af41, whose models kept their inputs in plain lists. Wildfire's is from the last
/// change to its rules.
TEST(LiveInputs, CopiesOnSeveralThreadsGiveTheKnownDigests) {
  for (const auto& [scenario, digest] :
       {std::pair{kWildfire, u64{0x547e0cd59749e6ae}}, std::pair{kHotspot, u64{0x79e12c7525047527}}}) {
    const std::unique_ptr<const Kernel> model = with_many_inputs(scenario);
    std::vector<std::jthread> threads;
    for (int thread = 0; thread < 3; ++thread)
      threads.emplace_back([&model, expected = digest] { EXPECT_EQ(digest_after(40, *model), expected); });
  }
}

TEST(LiveInputs, AModelSaysWhenAndWhereAnInputIgnites) {
  EXPECT_FALSE(add_input(*model_of(kWildfire), wind(1), 5));
  EXPECT_FALSE(add_input(*model_of(kWildfire), stroke(1), 5));
  const IgnitionSite lit = add_input(*model_of(kWildfire), point(1), 5).value();
  EXPECT_EQ(lit.tick, 5);
  EXPECT_TRUE(lit.bounds.overlaps({37, 91, 37, 91}) && !lit.bounds.overlaps({0, 0, 30, 30}));
  EXPECT_EQ(add_input(*model_of(kHotspot), spot(3), 5).value().tick, 8);
}

}  // namespace
}  // namespace tickgrid::models
