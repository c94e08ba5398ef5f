// Whole fires on uniform ground, where the right answer is known.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <map>

#include "base/document.hpp"
#include "bundled.hpp"
#include "grid/page_cache.hpp"
#include "grid/reference.hpp"
#include "grid/scenario.hpp"
#include "grid/shard_stepper.hpp"
#include "tickgrid/random.hpp"
#include "wildfire/behaviour.hpp"
#include "wildfire/rothermel.hpp"

namespace tickgrid::models::fire {
namespace {

using namespace grid;

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr ByClass kMoisture{4, 5, 6, 30, 60};
constexpr const char* kMoistureKeys = "m1_pct = 4, m10_pct = 5, m100_pct = 6, mherb_pct = 30, mwoody_pct = 60";
constexpr const char* kCsvHeadings =
    "hours_since_start,wind_m_s,wind_from_deg,m1_pct,m10_pct,m100_pct,mherb_pct,mwoody_pct\n";
constexpr int kMiddle = 1000;
constexpr Vector kOrigin{kMiddle, kMiddle};
constexpr std::uint8_t kChaparral = 4;
/// The most cells that a fire may run in a tick.
constexpr double kLongestRun = 32 / 1.5;

/// Cells of 10 m, lit in the middle.
struct Plan {
  double wind_m_s = 0;
  double from_deg = 270;
  double tick_s = 10;
  int slope_deg = 0;
  int aspect_deg = 0;
  std::string more = "embers.per_hectare = 0\nsmoke.g_per_kg = 0";
  std::string weather_csv = {};
  std::string ignition = "x = 1000, y = 1000";
  Tick ticks = 5000;
  int fuel = kChaparral;
  Acceptance acceptance = Acceptance::offered;
  std::string canopy = {};  ///< more of the landscape's keys, each after a comma

  Scenario scenario(const Warner& warn = {}) const {
    const std::string weather = weather_csv.empty() ? fmt::format("{{ wind_m_s = {}, wind_from_deg = {}, {} }}",
                                                                  wind_m_s, from_deg, kMoistureKeys)
                                                    : "'weather.csv'";
    const std::string text = fmt::format(
        "model = 'wildfire'\nseed = 1\nticks = {}\n[wildfire]\ncell_m = 10\ntick_s = {}\nwind_height = 'midflame'\n"
        "landscape = {{ generate = 'uniform', side_m = 20000, fuel = {}, slope_deg = {}, aspect_deg = {}{} }}\n"
        "weather = {}\nignitions = [{{ {} }}]\n{}",
        ticks, tick_s, fuel, slope_deg, aspect_deg, canopy, weather, ignition, more);
    return read_scenario(
        "fire.toml", text, bundled(), [&](const std::string&) { return weather_csv; }, {}, warn, acceptance);
  }

  Spread spread() const {
    const double turn = from_deg - aspect_deg;
    const Vector wind = Vector{maths::cos_degrees(turn), maths::sin_degrees(turn)} * (wind_m_s * 60 / kFoot_m);
    return FuelBed(*find_fuel_model(kChaparral), kMoisture)
        .spread({wind, std::tan(slope_deg * std::numbers::pi / 180)});
  }
  double head_cells_s() const { return spread().head_ft_min * kFoot_m / 60 / 10; }
};

using Place = std::pair<double, double>;

struct Cell {
  Vector at;  ///< from the middle
  u8 fire;
  float arrival_s;
  float flame_m;
  std::uint16_t intensity_kw_m;
  std::uint16_t pm25;
};

std::string wind_input(double speed_m_s, double from_deg) {
  return fmt::format(R"({{"kind":"wind","speed_m_s":{},"from_deg":{}}})", speed_m_s, from_deg);
}

class Fire {
 public:
  explicit Fire(Scenario scenario) : scenario_(std::move(scenario)), grid_(*scenario_.kernel) {}
  explicit Fire(const Plan& plan) : Fire(plan.scenario()) {}

  Fire& run(Tick ticks) {
    for (; ticks > 0; --ticks, ++next_) tally_ = grid_.step();
    return *this;
  }
  void input(const std::string& json, Tick delay = 0) { grid_.add_input(json, next_ + delay); }

  const TickSummary& tally() const { return tally_; }
  u64 total(std::string_view name) const {
    const auto& totals = scenario_.kernel->schema().totals;
    return tally_.totals.at(std::ranges::find(totals, name, &Total::name) - totals.begin());
  }

  std::vector<Cell> cells(const Window& window = {{0, 0, kMapSide, kMapSide}}) const {
    const Bytes rows = grid_.capture(window);
    std::vector<Cell> all;
    for (const std::byte* row = rows.data(); row != rows.data() + rows.size();
         row += row_bytes(scenario_.kernel->schema())) {
      const auto point = read_value<Point>(row);
      all.push_back({Vector{double(point.x), double(point.y)} - kOrigin, read_value<u8>(row + 8),
                     read_value<float>(row + 9), read_value<float>(row + 13), read_value<std::uint16_t>(row + 17),
                     read_value<std::uint16_t>(row + 19)});
    }
    return all;
  }
  /// By the places of the cells that have burnt.
  std::map<Place, float> arrivals_s() const {
    std::map<Place, float> times;
    for (const Cell& cell : cells()) {
      if (cell.fire != 0) times[{cell.at.x, cell.at.y}] = cell.arrival_s;
    }
    return times;
  }
  /// How far the fire has gone in a direction, in cells.
  double extent(Vector direction) const {
    double farthest = 0;
    for (const Cell& cell : cells()) farthest = std::max(farthest, cell.fire != 0 ? dot(cell.at, direction) : 0);
    return farthest;
  }

 private:
  Scenario scenario_;
  Reference grid_;
  Tick next_ = 0;
  TickSummary tally_;
};

/// The head runs 300 cells along the ground.
void expect_ellipse(Plan plan, Tick ticks, bool wind_feed = false) {
  constexpr double kRun = 300;
  plan.tick_s = std::round(kRun / plan.head_cells_s() / double(ticks) * 1000) / 1000;
  const Spread spread = plan.spread();
  const double half_length = kRun / (1 + spread.eccentricity());
  const double foreshortening = maths::cos_degrees(plan.slope_deg);
  const double area = std::numbers::pi * half_length * half_length / spread.length_to_width * foreshortening;
  const Vector head = heading(plan.aspect_deg + 180) * (spread.direction.x * foreshortening * kRun) +
                      heading(plan.aspect_deg + 270) * (spread.direction.y * kRun);

  Fire fire(plan);
  for (Tick tick = 0; tick < ticks; ++tick) {
    if (wind_feed) fire.input(wind_input(plan.wind_m_s, plan.from_deg));
    fire.run(1);
  }
  const double area_ratio = double(fire.total("burnt_cells")) / area;
  const double head_ratio = fire.extent(head * (1 / length(head))) / length(head);
  const auto name =
      fmt::format("from {}, length to width {:.2f}, {} ticks", plan.from_deg, spread.length_to_width, ticks);
  testing::Test::RecordProperty(name, fmt::format("area {:.3f}, head {:.3f}", area_ratio, head_ratio));
  EXPECT_NEAR(area_ratio, 1, 0.03) << name;
  EXPECT_NEAR(head_ratio, 1, 0.03) << name;
}

TEST(Wildfire, APointGrowsIntoTheAnalyticEllipseInAnyWind) {
  for (const double wind_m_s : {1.0, 4.5, 7.0, 10.0}) {
    for (const double from_deg : {270, 0, 45, 97, 112, 203, 328}) expect_ellipse({wind_m_s, from_deg}, 300);
  }
}

TEST(Wildfire, TheEllipseLiesOnTheSlope) {
  for (const double from_deg : {20, 140, 250}) expect_ellipse({2, from_deg, 10, 35, 200}, 300);
}

TEST(Wildfire, TheFireMayCrossManyCellsInATick) { expect_ellipse({7, 112}, 20); }

TEST(Wildfire, ATickInWhichTheFireWouldFallBehindIsRefused) {
  Plan plan{.wind_m_s = 1, .slope_deg = 60, .aspect_deg = 270};
  const double longest_s = kLongestRun / plan.head_cells_s() / maths::cos_degrees(60);
  plan.tick_s = longest_s + 1;
  plan.ticks = 1000;
  const std::string mend = fmt::format("lower tick_s to {} or less", std::floor(longest_s));
  EXPECT_THAT([&] { plan.scenario(); }, ThrowsMessage<UserError>(HasSubstr(mend)));
  plan.weather_csv = kCsvHeadings + std::string("0,0,270,4,5,6,30,60\n9,1,270,4,5,6,30,60\n10,0,270,4,5,6,30,60\n");
  EXPECT_THAT([&] { plan.scenario(); }, ThrowsMessage<UserError>(HasSubstr(mend)));
}

TEST(Wildfire, TheTickThatARefusalNamesSuitsBothFireAndSmoke) {
  for (const double wind_m_s : {0, 7}) {
    Plan plan{.wind_m_s = wind_m_s, .tick_s = 100, .more = "smoke.diffusivity_m2_s = 9000"};
    EXPECT_THAT([&] { plan.scenario(); }, ThrowsMessage<UserError>(HasSubstr("lower tick_s to 15 or less")));
    plan.tick_s = 15;
    EXPECT_NO_THROW(plan.scenario());
  }
}

/// From above, such a fire is faster than with the same wind up the slope, or on level ground.
TEST(Wildfire, TheLongestTickAllowsForAWindAcrossTheSlope) {
  Plan plan{.wind_m_s = 6, .from_deg = 200, .slope_deg = 60, .aspect_deg = 270, .ticks = 100};
  const Vector head = plan.spread().direction * plan.head_cells_s();
  const double cells_s = length({head.x * maths::cos_degrees(60), head.y});
  plan.tick_s = 21.6 / cells_s;
  EXPECT_THAT([&] { plan.scenario(); }, ThrowsMessage<UserError>(HasSubstr("lower tick_s")));
  plan.tick_s = 20.3 / cells_s;
  EXPECT_NO_THROW(plan.scenario());
}

/// A run keeps the import that it began with.
TEST(Wildfire, AnImportThatListsNoSlopesIsLimitedByItsFuels) {
  const Document facts = Document::from_json("facts", R"({"crs": "EPSG:32611", "west_m": 0, "north_m": 0, "plot_m": 30,
      "columns": 3, "rows": 1, "true_north_deg": 0, "lon_lat": [], "plots_per_pixel": 1, "overview_width": 3,
      "overview_height": 1})");
  const Landscape landscape(Imported{facts.root(), std::string(6, '\0') + "\4\2\4"});
  EXPECT_THAT(landscape.fastest(), testing::ElementsAre(Ground{.fuel = 2}, Ground{.fuel = 4}));
}

TEST(Wildfire, ALiveWindInWhichTheFireWouldFallBehindIsRefused) {
  Fire fire({.tick_s = 21.25 / Plan{7}.head_cells_s()});
  fire.input(wind_input(7, 0));
  EXPECT_THAT([&] { fire.input(wind_input(7.1, 0)); }, ThrowsMessage<UserError>(HasSubstr("send 7 or less")));
}

/// The wind would blow on into the dry hours. No run can reach the last line, for which the tick is too long.
TEST(Wildfire, ALiveWindIsRefusedIfTheFireWouldFallBehindWithMoreTicks) {
  Plan plan{.tick_s = 21.25 / Plan{7}.head_cells_s()};
  plan.weather_csv =
      kCsvHeadings + std::string("0,1,270,12,13,14,90,150\n1,1,270,4,5,6,30,60\n99,20,270,2,3,4,30,40\n");
  for (const Tick ticks : {2, 200}) {
    plan.ticks = ticks;
    EXPECT_THAT([&] { Fire(plan).input(wind_input(7.1, 0)); }, ThrowsMessage<UserError>(HasSubstr("send 7 or less")));
  }
}

TEST(Wildfire, AtTheLongestTickTheFireIsNeverBehind) {
  constexpr Tick kTicks = 20;
  for (const double from_deg : {270, 225, 203}) {
    Plan plan{7, from_deg};
    plan.tick_s = 21.25 / plan.head_cells_s();
    Fire fire(plan);
    for (Tick tick = 5; tick <= kTicks; tick += 5) {
      EXPECT_NEAR(fire.run(5).extent(heading(from_deg + 180)), 21.25 * double(tick), 2) << from_deg;
    }
  }
}

TEST(Wildfire, ARunThatWasBegunWithALongerTickGoesOn) {
  Plan plan{.wind_m_s = 7, .acceptance = Acceptance::accepted};
  plan.tick_s = 45 / plan.head_cells_s();
  EXPECT_NO_THROW(add_input(*plan.scenario().kernel->clone(), wind_input(7, 0), 1, Acceptance::accepted));
  EXPECT_GT(Fire(plan).run(10).extent({1, 0}), 45 * 8);
}

/// Twenty minutes of a fire that is lit near the corner of four tiles. Without a forecast, the wind turns after each
/// five.
std::map<Place, float> arrivals_s(Plan plan, int tick_s) {
  plan.tick_s = tick_s;
  plan.ignition = "x = 1022, y = 1025";
  Fire fire(plan);
  for (const double from_deg : {290, 230, 270}) {
    fire.run(300 / tick_s);
    if (plan.weather_csv.empty()) fire.input(wind_input(3, from_deg));
  }
  auto times = fire.run(300 / tick_s).arrivals_s();
  EXPECT_GT(times.size(), 2000);
  return times;
}

constexpr const char* kNearEmbers = "smoke.g_per_kg = 0\nembers = { per_hectare = 5, farthest_m = 500, delay_s = 200 }";

TEST(Wildfire, ArrivalTimesDoNotDependOnTheTick) {
  for (const Plan& plan : {Plan{3, 250}, Plan{.wind_m_s = 3, .from_deg = 250, .more = kNearEmbers}})
    EXPECT_TRUE(arrivals_s(plan, 100) == arrivals_s(plan, 5)) << plan.more;
}

TEST(Wildfire, ALineOfTheForecastActsAtItsOwnTimeWithinATick) {
  Plan plan{.more = kNearEmbers, .weather_csv = kCsvHeadings};
  plan.weather_csv +=
      "0,3,250,4,5,6,30,60\n0.09,2,290,4,5,6,30,60\n0.095,4,200,4,5,6,30,60\n0.105,3,270,60,60,60,200,200\n"
      "0.12,3,270,4,5,6,30,60\n";
  EXPECT_TRUE(arrivals_s(plan, 100) == arrivals_s(plan, 2));
}

TEST(Wildfire, AnIgnitionTakesItsGroundOnlyAtItsOwnTimeWithinATick) {
  const auto cells = [](int tick_s) {
    Fire fire({.wind_m_s = 3,
               .tick_s = double(tick_s),
               .ignition = "x = 1000, y = 1000 }, { x = 1020, y = 1000, radius_m = 100, time_s = 295"});
    return fire.run(400 / tick_s).arrivals_s();
  };
  EXPECT_TRUE(cells(100) == cells(5));
}

/// Eight minutes in which all is drawn at random: the forecast, late ignitions, and live inputs on each minute. Its
/// strongest wind is the strongest that ticks of a minute allow.
std::map<Place, float> arrivals_of_eventful_fire_s(std::uint32_t seed, int tick_s) {
  Random random(seed, {}, 0);
  const auto draw = [&](double least, double most) { return least + (most - least) * random.uniform(); };
  const auto place = [&] { return Vector{draw(950, 1100), draw(950, 1100)}; };
  const auto wind = [&] { return Wind{std::min(draw(0, 14), 7.4), draw(200, 300)}; };
  Plan plan{.tick_s = double(tick_s),
            .more = "smoke.g_per_kg = 0\nembers = { per_hectare = 3, farthest_m = 2000, delay_s = 120 }",
            .weather_csv = kCsvHeadings};
  for (int at_s = 0; at_s < 480; at_s += int(draw(1, seed % 2 == 0 ? 30 : 200))) {
    const auto [speed_m_s, from_deg] = wind();
    const char* moisture = draw(0, 1) < 0.1 ? "60,60,60,200,200" : "4,5,6,30,60";
    plan.weather_csv += fmt::format("{},{},{},{}\n", at_s / 3600.0, speed_m_s, from_deg, moisture);
  }
  for (const Vector at : {place(), place()}) {
    plan.ignition += fmt::format(" }}, {{ x = {}, y = {}, radius_m = 40, time_s = {}", at.x, at.y, draw(0, 400));
  }
  Fire fire(plan);
  for (int minute = 0; minute < 8; ++minute) {
    const auto [a, b, c] = std::array{place(), place(), place()};
    const auto [speed_m_s, from_deg] = wind();
    fire.input(fmt::format(R"({{"kind":"ignite","x":{},"y":{}}})", a.x, a.y));
    if (draw(0, 1) < 0.4)
      fire.input(fmt::format(R"({{"kind":"firebreak","line":[[{},{}],[{},{}]]}})", b.x, b.y, c.x, c.y));
    if (minute > 4 && draw(0, 1) < 0.7) fire.input(wind_input(speed_m_s, from_deg));
    if (seed >= 4 && minute % 3 == 1) fire.input(R"({"kind":"lift_wind"})");
    if (seed >= 4 && minute == 3) {
      fire.input(fmt::format(R"({{"kind":"observed","perimeter":[[[{},{}],[{},{}],[{},{}]]]}})", a.x, a.y, b.x, b.y,
                             c.x, c.y));
    }
    fire.run(60 / tick_s);
  }
  return fire.arrivals_s();
}

TEST(Wildfire, NoMixtureOfWeatherEmbersAndInputsMakesArrivalsDependOnTheTick) {
  for (std::uint32_t seed = 0; seed < 6; ++seed) {
    const auto expected = arrivals_of_eventful_fire_s(seed, 4);
    EXPECT_GT(expected.size(), 100) << seed;
    EXPECT_TRUE(arrivals_of_eventful_fire_s(seed, 60) == expected) << seed;
  }
}

TEST(Wildfire, ALateFireAtTheCornerOfATileDoesNotDependOnTheTick) {
  for (const int per_hectare : {0, 100}) {
    const auto cells = [&](int tick_s) {
      Fire fire({.wind_m_s = 7,
                 .from_deg = 262,
                 .tick_s = double(tick_s),
                 .more = fmt::format("smoke.g_per_kg = 0\nembers = {{ per_hectare = {}, delay_s = 120 }}", per_hectare),
                 .ignition = "x = 1021, y = 1024, time_s = 181"});
      return fire.run(480 / tick_s).arrivals_s();
    };
    EXPECT_GT(cells(60).size(), 100);
    EXPECT_TRUE(cells(60) == cells(3)) << per_hectare;
  }
}

TEST(Wildfire, EveryArrivalLiesInTheTickThatFirstShowsIt) {
  Fire fire({.wind_m_s = 9,
             .from_deg = 247,
             .tick_s = 2,
             .more = "smoke.g_per_kg = 0\nembers.delay_s = 4",
             .ignition = "x = 1010, y = 1030"});
  std::map<Place, float> shown;
  for (int tick = 0; tick < 120; ++tick) {
    if (tick % 10 == 9) fire.input(wind_input(3 + tick % 7, 200 + tick * 37 % 100));
    for (const auto& [place, arrival_s] : fire.run(1).arrivals_s()) {
      const auto [first, is_new] = shown.emplace(place, arrival_s);
      ASSERT_NEAR(arrival_s, is_new ? 2.0 * tick + 1 : first->second, is_new ? 1 : 0);
    }
  }
  EXPECT_GT(shown.size(), 500);
}

TEST(Wildfire, AScarThatIsLitAgainThrowsNoEmbersIntoTheNextTile) {
  Fire fire({.tick_s = 100, .more = "smoke.g_per_kg = 0\nembers = { per_hectare = 100, delay_s = 200 }"});
  fire.input(R"({"kind":"firebreak","width_m":0,"line":[[970,990],[1020,990],[1020,1010],[970,1010],[970,990]]})");
  EXPECT_EQ(fire.run(200).tally().sent.count, 0);
  const u64 scar = fire.total("burnt_cells");
  fire.input(wind_input(5, 270));
  for (const int x : {1015, 990, 975}) {
    fire.input(fmt::format(R"({{"kind":"ignite","x":{},"y":1000,"radius_m":30}})", x));
    EXPECT_EQ(fire.run(8).total("burnt_cells"), scar) << x;
  }
}

TEST(Wildfire, ASleepingScarDoesNotBurnAgainInTheHaloOfTheNextTile) {
  const auto digest = [](bool lit_again) {
    Fire fire({.tick_s = 100, .more = "smoke.g_per_kg = 0\nembers = { per_hectare = 100, delay_s = 200 }"});
    fire.input(R"({"kind":"firebreak","width_m":0,"line":[[995,990],[1020,990],[1020,1010],[995,1010],[995,990]]})");
    EXPECT_EQ(fire.run(180).tally().sent.count, 0);
    fire.input(wind_input(5, 270));
    fire.input(R"({"kind":"ignite","x":1085,"y":965})");
    if (lit_again) fire.input(R"({"kind":"ignite","x":1012,"y":1000,"radius_m":50})");
    return fire.run(3).tally().digest;
  };
  EXPECT_EQ(digest(true), digest(false));
}

TEST(Wildfire, AReadingInEveryTickLeavesTheEllipseAsItIs) { expect_ellipse({7, 112}, 300, true); }

TEST(Wildfire, FlamesAtTheHeadAreByrams) {
  const Plan plan{3, 270};
  const FuelBed bed(*find_fuel_model(kChaparral), kMoisture);
  const double flame_m = flame_length_ft(bed.fireline_btu_ft_s(plan.spread().head_ft_min)) * kFoot_m;
  int checked = 0;
  for (const Cell& cell : Fire(plan).run(100).cells()) {
    EXPECT_LE(cell.flame_m, flame_m * 1.0001);
    if (cell.at.y != 0 || cell.at.x <= 0) continue;
    EXPECT_NEAR(cell.flame_m, flame_m, 1e-4);
    EXPECT_NEAR(cell.arrival_s, cell.at.x / plan.head_cells_s(), 0.1);
    ++checked;
  }
  EXPECT_GT(checked, 50);
}

/// The front's speed is measured from the arrival times around each cell.
TEST(Wildfire, IntensityFollowsTheSpeedOfTheFrontAllRoundAFire) {
  Plan turning{3, 270};
  turning.weather_csv = kCsvHeadings + std::string("0,3,270,4,5,6,30,60\n0.2,3,200,4,5,6,30,60\n");
  for (const Plan& plan : {Plan{5, 270}, Plan{5, 203}, Plan{2, 140, 10, 35, 200}, turning}) {
    const FuelBed bed(*find_fuel_model(kChaparral), kMoisture);
    const double heat_kj_m2 = bed.fireline_btu_ft_s(60 / kFoot_m) * 3.461469;
    const Vector uphill = heading(plan.aspect_deg + 180);
    Fire fire(plan);
    const auto times = fire.run(150).arrivals_s();
    int measured = 0;
    int right = 0;
    for (const Cell& cell : fire.cells()) {
      const auto time_s = [&](int dx, int dy) {
        const auto found = times.find({cell.at.x + dx, cell.at.y + dy});
        return found == times.end() ? NAN : found->second;
      };
      const Vector pace_s_m = Vector{time_s(1, 0) - time_s(-1, 0), time_s(0, 1) - time_s(0, -1)} * (1.0 / 20);
      const double speed_m_s =
          1 / length({dot(pace_s_m, uphill) * maths::cos_degrees(plan.slope_deg), cross(pace_s_m, uphill)});
      measured += std::isnan(speed_m_s) ? 0 : 1;
      right += std::abs(cell.intensity_kw_m / (heat_kj_m2 * speed_m_s) - 1) < 0.1 ? 1 : 0;
    }
    EXPECT_GT(measured, 2000);
    EXPECT_GT(right, 0.9 * measured) << plan.from_deg << ", " << plan.wind_m_s;
  }
}

/// The thickest smoke `away_m` downwind of a small patch of slash, in a wind of 5 m/s.
double peak_of_plume(double cell_m, double tick_s, double from_deg, double away_m) {
  const std::string text = fmt::format(
      "model = 'wildfire'\nseed = 1\nticks = 9999\n[wildfire]\ncell_m = {}\ntick_s = {}\nembers.per_hectare = 0\n"
      "smoke.mixing_height_m = 100\nignitions = [{{ x = 1000, y = 1000 }}]\n"
      "landscape = {{ generate = 'uniform', fuel = 13, side_m = 60000 }}\n"
      "weather = {{ wind_m_s = 5, wind_from_deg = {}, {} }}",
      cell_m, tick_s, from_deg, kMoistureKeys);
  Fire fire(read_scenario("fire.toml", text, bundled(), {}));
  fire.input(R"({"kind":"firebreak","width_m":0,"line":[[999,999],[1002,999],[1002,1002],[999,1002],[999,999]]})");
  double peak = 0;
  for (const Cell& cell : fire.run(std::lround((away_m / 5 + 360) / tick_s)).cells()) {
    if (std::abs(length(cell.at) - away_m / cell_m) < 1) peak = std::max<double>(peak, cell.pm25);
  }
  return peak;
}

TEST(Wildfire, SmokeDoesNotDependOnTheWindsAngleToTheGrid) {
  for (const auto& [cell_m, tick_s] : {std::pair{30., 2.}, {30., 10.}, {30., 60.}, {30., 120.}, {12., 3.}, {5., 10.}}) {
    for (const double away_m : {600, 3000}) {
      const double along_grid = peak_of_plume(cell_m, tick_s, 270, away_m);
      EXPECT_GT(along_grid, 10);
      for (const double from_deg : {225, 160, 11}) {
        EXPECT_NEAR(peak_of_plume(cell_m, tick_s, from_deg, away_m), along_grid, 1 + 0.05 * along_grid)
            << cell_m << " m, " << tick_s << " s, from " << from_deg << ", at " << away_m;
      }
    }
  }
}

/// Such a front lights a whole row at once, about every twenty minutes.
TEST(Wildfire, AFrontThatLiesAlongTheGridSmokesSteadily) {
  Fire fire(
      {.tick_s = 60, .more = "embers.per_hectare = 0", .ignition = "line = [[700, 1000], [1300, 1000]]", .fuel = 13});
  const auto first_ug = double(fire.run(30).total("smoke_emitted_ug"));
  for (int tick = 0; tick < 40; ++tick) ASSERT_NEAR(double(fire.run(1).total("smoke_emitted_ug")) / first_ug, 1, 0.05);
}

TEST(Wildfire, EveryMicrogramOfSmokeIsAccountedFor) {
  Fire fire({.wind_m_s = 9, .from_deg = 140, .more = "", .ignition = "x = 300, y = 300"});
  u64 airborne = 0;
  u64 dropped = 0;
  for (int tick = 0; tick < 120; ++tick) {
    fire.run(1);
    airborne += fire.total("smoke_emitted_ug") - fire.total("smoke_settled_ug") - fire.total("smoke_dropped_ug");
    dropped += fire.total("smoke_dropped_ug");
    ASSERT_EQ(fire.total("smoke_airborne_ug"), airborne) << tick;
  }
  EXPECT_GT(airborne, 0);
  EXPECT_GT(dropped, airborne / 10);
}

/// A fire in the middle of 700 cells, whose smoke soon crosses districts and leaves the landscape.
Scenario smoky_fire(double cell_m, double tick_s) {
  const std::string text = fmt::format(
      "model = 'wildfire'\nseed = 1\nticks = 999\n[wildfire]\ncell_m = {}\ntick_s = {}\nembers.per_hectare = 0\n"
      "smoke.mixing_height_m = 10\nignitions = [{{ x = 350, y = 350, radius_m = {} }}]\n"
      "landscape = {{ generate = 'uniform', fuel = 8, side_m = {} }}\n"
      "weather = {{ wind_m_s = 2, wind_from_deg = 200, {} }}",
      cell_m, tick_s, 40 * cell_m, 700 * cell_m, kMoistureKeys);
  return read_scenario("fire.toml", text, bundled(), {});
}

constexpr auto kEverySpacingOfNodes =
    std::to_array<std::pair<double, double>>({{1, 10}, {2, 10}, {4, 10}, {10, 30}, {30, 60}});

TEST(Wildfire, NoSmokeIsLostBetweenDistrictsInTheStrongestWinds) {
  for (const auto& [cell_m, tick_s] : kEverySpacingOfNodes) {
    Fire fire(smoky_fire(cell_m, tick_s));
    u64 airborne = 0;
    for (int tick = 0; tick < 120; ++tick) {
      if (tick % 5 == 0) fire.input(wind_input(tick % 15 == 10 ? 30 : tick % 4, tick * 47 % 360));
      fire.run(1);
      airborne += fire.total("smoke_emitted_ug") - fire.total("smoke_settled_ug") - fire.total("smoke_dropped_ug");
      ASSERT_EQ(fire.total("smoke_airborne_ug"), airborne) << cell_m << " m, tick " << tick;
    }
    EXPECT_GT(airborne, 0);
  }
}

TEST(Wildfire, SmokeIsPaintedAlikeHoweverItIsRead) {
  for (const auto& [cell_m, tick_s] : kEverySpacingOfNodes) {
    Fire fire(smoky_fire(cell_m, tick_s));
    std::map<Place, int> whole;
    for (const Cell& cell : fire.run(12).cells()) {
      ASSERT_TRUE(cell.pm25 > 0 || cell.fire > 0);
      if (int(cell.at.x + kMiddle) % 23 == 5 && int(cell.at.y + kMiddle) % 23 == 9)
        whole[{cell.at.x, cell.at.y}] = cell.pm25;
    }
    std::map<Place, int> sampled;
    for (const Cell& cell : fire.cells({{5, 9, 999, 999}, 23})) sampled[{cell.at.x, cell.at.y}] = cell.pm25;
    EXPECT_GT(whole.size(), 15);
    EXPECT_EQ(sampled, whole) << cell_m;
  }
}

TEST(Wildfire, AFrontExpectsToCostMoreOnlyBeforeAChangeOfWeather) {
  const Scenario scenario =
      Plan{.weather_csv = kCsvHeadings + std::string("0,3,270,4,5,6,30,60\n0.5,3,200,4,5,6,30,60\n")}.scenario();
  const auto shard = Shard::create(scenario.kernel->schema(), 1);
  const auto stepper = ShardStepper::create(shard, [now = Instant()]() mutable { return now += Duration(1000); });
  for (Tick tick = 0; tick < 200; ++tick) {
    step_and_wait(*stepper, {tick, scenario.kernel});
    u64 foreseen_ns = 0;
    shard->tiles().for_each(kAllKeys, [&](const TileRecord& tile) { foreseen_ns += tile.foreseen_ns; });
    ASSERT_EQ(foreseen_ns > 0, tick >= 80 && tick < 180) << tick;
  }
}

TEST(Wildfire, SmokeTravelsWithTheWindAndTheCellsHoldItsMass) {
  // Only one cell burns, as the fuel is soaked straight after.
  Fire fire({.more = "smoke = { threshold_ug_m3 = 1, mixing_height_m = 10, half_life_s = 1e12 }",
             .weather_csv = kCsvHeadings + std::string("0,0,0,4,5,6,30,60\n0.003,6,300,90,90,90,300,300\n")});
  const u64 airborne_ug = fire.run(99).total("smoke_airborne_ug");
  double mass_ug = 0;
  double farthest = 0;
  Vector moment;
  for (const Cell& cell : fire.run(1).cells()) {
    mass_ug += cell.pm25 * 10 * 10 * 10;
    moment = moment + cell.at * cell.pm25;
    farthest = std::max(farthest, length(cell.at));
  }
  EXPECT_EQ(fire.total("burnt_cells"), 1);
  EXPECT_NEAR(mass_ug / double(airborne_ug), 1, 0.01);
  EXPECT_GT(dot(moment, heading(120)) / length(moment), 0.999);
  EXPECT_NEAR(farthest, 600, 150);
}

TEST(Wildfire, FireAndSmokeConvergeAsTheTickShrinks) {
  struct Result {
    double burnt_cells, smoky_cells, airborne_ug, peak_ug_m3;
  };
  const auto after_two_minutes = [](double tick_s) {
    Fire fire({.wind_m_s = 3, .from_deg = 250, .tick_s = tick_s, .more = "embers.per_hectare = 0"});
    const double burnt_cells = double(fire.run(std::lround(120 / tick_s)).total("burnt_cells"));
    const auto airborne_ug = double(fire.total("smoke_airborne_ug"));
    // A tick shows the smoke of its start.
    const std::vector<Cell> cells = fire.run(1).cells();
    return Result{burnt_cells, double(std::ranges::count_if(cells, &Cell::pm25)), airborne_ug,
                  double(std::ranges::max(cells, {}, &Cell::pm25).pm25)};
  };
  const Result finest = after_two_minutes(0.025);
  EXPECT_GT(finest.smoky_cells, 1000);
  for (const auto& [tick_s, tolerance] : {std::pair{10.0, 0.07}, {1.0, 0.02}, {0.1, 0.02}}) {
    const Result result = after_two_minutes(tick_s);
    EXPECT_EQ(result.burnt_cells, finest.burnt_cells) << tick_s;
    EXPECT_NEAR(result.smoky_cells / finest.smoky_cells, 1, tolerance) << tick_s;
    EXPECT_NEAR(result.airborne_ug / finest.airborne_ug, 1, tolerance) << tick_s;
    EXPECT_NEAR(result.peak_ug_m3 / finest.peak_ug_m3, 1, tolerance) << tick_s;
  }
}

TEST(Wildfire, WithoutSmokeATickMayBeAsLongAsItLikes) {
  EXPECT_GT(Fire({.tick_s = 600, .more = "smoke = { g_per_kg = 0, diffusivity_m2_s = 9000 }"}).run(1).total("cells"),
            1);
}

TEST(Wildfire, AnEnclosedFireBurnsOutSleepsAndCannotBeLitAgain) {
  Fire fire({.wind_m_s = 4, .tick_s = 30, .more = "embers.per_hectare = 0"});
  fire.input(R"({"kind":"firebreak","width_m":0,"line":[[1000,970],[1030,1000],[1000,1030],[990,1000],[1000,970]]})");
  const TickSummary before = fire.run(900).tally();
  EXPECT_LT(fire.extent({1, 0}), 30);
  EXPECT_GT(fire.total("burnt_cells"), 1000);
  EXPECT_EQ(fire.total("cells"), fire.total("burnt_cells"));
  EXPECT_EQ(before.sent.count, 0);

  fire.input(R"({"kind":"ignite","x":1005,"y":1000,"radius_m":30})");
  EXPECT_EQ(fire.run(3).tally().digest, before.digest);
}

TEST(Wildfire, OnlyEmbersCrossAFirebreak) {
  for (const int per_hectare : {0, 1}) {
    Fire fire({.wind_m_s = 5,
               .more = fmt::format("smoke.g_per_kg = 0\nembers = {{ per_hectare = {}, delay_s = 60 }}", per_hectare)});
    fire.run(10).input(R"({"kind":"firebreak","width_m":30,"line":[[1060,0],[1060,1999]]})");
    EXPECT_EQ(fire.run(90).extent({1, 0}) > 60, per_hectare > 0);
  }
}

/// Only the first cell burns, as it is fenced in. The spot fires are seen before they have spread.
TEST(Wildfire, SpotFiresStartWhereAndWhenThePublishedModelSays) {
  const std::string embers = "per_hectare = 1000, distance_m = 5, crosswind_m = 60, decay_m = 1e12, farthest_m = 9000";
  Plan plan{.wind_m_s = 5, .tick_s = 1, .more = "smoke.g_per_kg = 0\nembers = { " + embers + " }"};
  std::vector<Cell> spots;
  double intensity_kw_m = 0;
  for (int n = 0; n < 60; ++n) {
    const int y = 500 + n;
    plan.ignition = fmt::format("x = 1000, y = {}", y);
    Fire fire(plan);
    fire.input(fmt::format(R"({{"kind":"firebreak","width_m":0,"line":[[999.5,{0}],[1001.5,{0}],[1001.5,{1}],)"
                           R"([999.5,{1}],[999.5,{0}]]}})",
                           y - 0.5, y + 1.5));
    ASSERT_EQ(fire.run(1200).total("burnt_cells"), 1);
    intensity_kw_m = fire.cells().front().intensity_kw_m;
    while (fire.run(1).total("burnt_cells") == 1) ASSERT_GT(fire.tally().cells, 0);
    for (Cell cell : fire.cells()) {
      cell.at.y -= y - kMiddle;
      if (cell.at != Vector{}) spots.push_back(cell);
    }
  }
  const auto mean = [&](auto&& of) {
    double sum = 0;
    for (const Cell& spot : spots) sum += of(spot);
    return sum / double(spots.size());
  };
  // Schroeder's table has 70 to 80% for fuel at 30 C with 4% of moisture.
  EXPECT_NEAR(double(spots.size()) / 600, 0.75, 0.07);
  const double mean_m = 5 * std::pow(intensity_kw_m, 0.3) * std::pow(5, 0.55);
  EXPECT_NEAR(mean([](const Cell& spot) { return 10 * spot.at.x; }), mean_m, 0.15 * mean_m);
  EXPECT_NEAR(mean([](const Cell& spot) { return std::pow(10 * spot.at.y, 2); }), 60 * 60, 0.2 * 60 * 60);
  // However far it flew, each starts 20 minutes and its flight later. The top speed holds none back.
  for (const Cell& spot : spots) ASSERT_EQ(spot.arrival_s, spots.front().arrival_s);
  EXPECT_NEAR(spots.front().arrival_s, 1245, 30);
}

TEST(Wildfire, ATickIsRefusedIfASpotFireCouldStartWithinTwo) {
  Plan plan{.wind_m_s = 1, .tick_s = 11, .more = "embers.delay_s = 20"};
  EXPECT_THAT([&] { plan.scenario(); }, ThrowsMessage<UserError>(HasSubstr("lower tick_s to 10 or less")));
  plan.wind_m_s = 0;
  EXPECT_THAT([&] { Fire(plan).input(wind_input(1, 0)); }, ThrowsMessage<UserError>(HasSubstr("send 0 or less")));
}

constexpr const char* kForest =
    ", canopy_cover_pct = 60, canopy_height_m = 20, canopy_base_height_m = 1, canopy_bulk_density_kg_m3 = 0.2";
constexpr std::uint8_t kTimber = 165;

/// The surface fire is fast enough to burn all of the crowns, so the head has Rothermel's (1991) speed.
TEST(Wildfire, AnActiveCrownFireIsAnEllipseAtItsOwnSpeed) {
  constexpr double kWind_m_s = 5;
  const Spread crown = FuelBed(*find_fuel_model(10), kMoisture).spread({{kWind_m_s * 60 / kFoot_m, 0}});
  const double run = 3.34 * crown.head_m_s() * 2000 / 10;
  const double half_length = run / (1 + crown.eccentricity());
  Plan plan{.wind_m_s = kWind_m_s, .from_deg = 200, .fuel = 13};
  plan.canopy = ", canopy_height_m = 20, canopy_base_height_m = 1, canopy_bulk_density_kg_m3 = 0.9";
  Fire fire(plan);
  EXPECT_NEAR(fire.run(200).extent(heading(20)) / run, 1, 0.03);
  const double area = std::numbers::pi * half_length * half_length / crown.length_to_width;
  EXPECT_NEAR(double(fire.total("burnt_cells")) / area, 1, 0.03);
  plan.tick_s = 1.1 * kLongestRun / (run / 2000);
  EXPECT_THAT([&] { plan.scenario(); }, ThrowsMessage<UserError>(HasSubstr("and the crowns above it")));
}

TEST(Wildfire, APassiveCrownFireBurnsHotterButNoFaster) {
  Plan plan{.wind_m_s = 1, .tick_s = 60, .fuel = kTimber};
  Fire surface(plan);
  plan.canopy = kForest;
  Fire torching(plan);
  EXPECT_TRUE(torching.run(200).arrivals_s() == surface.run(200).arrivals_s());
  const auto hottest = [](const Fire& fire) {
    return std::ranges::max(fire.cells(), {}, &Cell::intensity_kw_m).intensity_kw_m;
  };
  EXPECT_GT(hottest(torching), 1.5 * hottest(surface));
}

TEST(Wildfire, ACrownFireDoesNotDependOnTheTick) {
  Plan plan{.more = kNearEmbers, .weather_csv = kCsvHeadings, .fuel = kTimber, .canopy = kForest};
  plan.weather_csv += "0,6,250,4,5,6,30,60\n0.09,1,290,4,5,6,30,60\n0.11,7,200,4,5,6,30,60\n";
  EXPECT_TRUE(arrivals_s(plan, 100) == arrivals_s(plan, 2));
}

std::string forecast_input(std::string lines) {
  lines = kCsvHeadings + lines;
  for (auto at = lines.find('\n'); at != std::string::npos; at = lines.find('\n')) lines.replace(at, 1, "\\n");
  return R"({"kind":"forecast","text":")" + lines + "\"}";
}

/// The fire and the smoke after 20 minutes, of a forecast and of inputs at their ticks.
auto after_news(const std::string& lines, const std::vector<std::pair<Tick, std::string>>& inputs) {
  Fire fire({.tick_s = 18,
             .more = kNearEmbers + std::string_view(kNearEmbers).find('\n'),
             .weather_csv = kCsvHeadings + lines});
  for (const auto& [tick, input] : inputs) fire.input(input, tick);
  fire.run(67);
  return std::tuple(fire.arrivals_s(), fire.total("smoke_airborne_ug"), fire.total("cells"));
}

TEST(Wildfire, ANewForecastActsAsIfItHadBeenKnownFromTheStart) {
  const std::string first = "0,3,270,4,5,6,30,60\n";
  const std::string old = first + "0.25,1,0,9,9,9,90,90\n";
  const std::string drier = "0.1,4,200,3,4,5,30,60\n";
  const std::string later = "0.213,2,300,6,7,8,30,60\n";
  const auto expected = after_news(first + drier + later, {});
  EXPECT_FALSE(after_news(old, {}) == expected);
  EXPECT_TRUE(after_news(old, {{5, forecast_input(drier + later)}}) == expected);
  // What it says of the past is ignored.
  EXPECT_TRUE(after_news(old, {{20, forecast_input("0,4,200,3,4,5,30,60\n" + later)}}) == expected);
  // The later news wins, in whichever order the two were added.
  EXPECT_TRUE(after_news(old, {{30, forecast_input(later)}, {5, forecast_input(drier + "0.3,0,0,9,9,9,90,90\n")}}) ==
              expected);
}

TEST(Wildfire, ALiftedWindGivesWayToTheForecast) {
  const std::string first = "0,3,270,4,5,6,30,60\n";
  const auto expected =
      after_news(first + "0.1,4,180,4,5,6,30,60\n0.15,4,180,6,7,8,30,60\n0.2,2,300,6,7,8,30,60\n", {});
  EXPECT_TRUE(after_news(first + "0.15,2,300,6,7,8,30,60\n",
                         {{20, wind_input(4, 180)}, {40, R"({"kind":"lift_wind"})"}}) == expected);
}

TEST(Wildfire, AForecastThatTheRunCannotFollowIsRefused) {
  Fire fire({.tick_s = 21.25 / Plan{7}.head_cells_s()});
  const auto expect_refusal = [&](const std::string& input, const char* words) {
    EXPECT_THAT([&] { fire.input(input); }, ThrowsMessage<UserError>(HasSubstr(words)));
  };
  expect_refusal(forecast_input("0,8,0,4,5,6,30,60"), "further in a tick");
  expect_refusal(forecast_input("0,31,0,60,60,60,200,200"), "strongest_wind_m_s");
  expect_refusal(forecast_input("768,1,0,4,5,6,30,60"), "begins over 10 days from now");
  expect_refusal(forecast_input("0,west,0,4,5,6,30,60"), "line 2: wind_m_s must be");
  fire.input(wind_input(7, 0));
  expect_refusal(forecast_input("0,1,0,2,3,4,30,40"), "lift the live wind");
  fire.run(1).input(R"({"kind":"lift_wind"})");
  fire.input(forecast_input("0,1,0,2,3,4,30,40"));
  expect_refusal(wind_input(7, 0), "or less");
}

TEST(Wildfire, AForecastIsNotRefusedForLinesThatArePast) {
  Fire fire({.tick_s = 21.25 / Plan{7}.head_cells_s()});
  fire.run(2).input(forecast_input("0,8,0,2,3,4,30,40\\n0.001,1,0,4,5,6,30,60"));
  EXPECT_NO_THROW(fire.input(wind_input(7, 0)));
}

/// It lies across the scar's western end, and holds some land that has not burnt.
constexpr const char* kObserved = "[[[960, 980], [1040, 980], [1040, 1030], [960, 1030]]]";

TEST(Wildfire, AfterAnObservationTheFireIsThatOfThePerimeterAlone) {
  for (const auto& [tick_s, has_embers] : {std::pair{5, false}, {50, false}, {5, true}, {50, true}}) {
    Plan plan{.wind_m_s = 5, .tick_s = double(tick_s), .more = "embers.per_hectare = 0"};
    if (has_embers) {
      // Embers from within the perimeter would rightly fly on, so all that land must have burnt long before.
      plan.ignition = "x = 920, y = 1000, radius_m = 300";
      plan.more = "embers = { per_hectare = 3, delay_s = 100 }";
    }
    Fire fire(plan);
    EXPECT_GT(fire.run(1500 / tick_s).total("burnt_cells"), 20'000);
    const auto before = fire.arrivals_s();
    fire.input(fmt::format(R"({{"kind":"observed","perimeter":{}}})", kObserved));
    auto airborne = fire.total("smoke_airborne_ug");
    for (int tick = 0; tick < 500 / tick_s; ++tick) {
      fire.run(1);
      airborne += fire.total("smoke_emitted_ug") - fire.total("smoke_settled_ug") - fire.total("smoke_dropped_ug");
      ASSERT_EQ(fire.total("smoke_airborne_ug"), airborne);
    }
    plan.tick_s = 10;
    plan.ignition = fmt::format("time_s = 1500, perimeter = {}", kObserved);
    auto expected = Fire(plan).run(200).arrivals_s();
    for (const auto& [place, arrival_s] : before) {
      if (place.first > -40 && place.first < 39 && place.second > -20 && place.second < 29)
        expected.at(place) = arrival_s;
    }
    // The scar of the point crosses the rim, where one cell agrees with the observation and keeps its lead.
    const float lead_s = has_embers ? 0 : 1500 - before.at({24, 29});
    for (const auto& [place, arrival_s] : fire.arrivals_s()) {
      ASSERT_LE(arrival_s, expected.at(place)) << tick_s;
      ASSERT_GE(arrival_s, expected.at(place) - (expected.at(place) < 1500 ? 0 : lead_s)) << tick_s;
    }
    EXPECT_EQ(fire.total("burnt_cells"), expected.size());
  }
}

std::string box(double west, double north, double east, double south) {
  return fmt::format("[[{0},{1}],[{2},{1}],[{2},{3}],[{0},{3}]]", kMiddle + west, kMiddle + north, kMiddle + east,
                     kMiddle + south);
}

std::string observed(const std::string& rings) { return R"({"kind":"observed","perimeter":[)" + rings + "]}"; }

TEST(Wildfire, AnObservationThatAgreesLeavesTheFireAsItIs) {
  for (const Plan& plan : {Plan{.wind_m_s = 1, .tick_s = 60, .fuel = 183}, Plan{.wind_m_s = 5, .from_deg = 112},
                           Plan{.wind_m_s = 2,
                           .from_deg = 200,
                           .more = "embers.per_hectare = 5\nembers.delay_s = 100\nsmoke.g_per_kg = 0"}}) {
    Fire told(plan);
    for (int times = 0; times < 12; ++times) {
      std::string rings;
      for (const auto& [at, arrival_s] : told.run(5).arrivals_s())
        rings += (rings.empty() ? "" : ",") + box(at.first, at.second, at.first + 1, at.second + 1);
      told.input(observed(rings));
    }
    EXPECT_TRUE(told.run(20).arrivals_s() == Fire(plan).run(80).arrivals_s()) << plan.wind_m_s;
  }
}

TEST(Wildfire, AnObservationOverrulesEarlierInputsOfItsTick) {
  Fire corrected(Plan{});
  Fire right(Plan{});
  corrected.input(observed(box(50, 50, 90, 90)), 5);
  corrected.input(R"({"kind":"ignite","x":900,"y":900})", 5);
  for (Fire* fire : {&corrected, &right}) fire->input(observed(box(-5, -5, 5, 5)), 5);
  EXPECT_EQ(corrected.run(20).arrivals_s(), right.run(20).arrivals_s());
}

TEST(Wildfire, AnObservationPutsOutTheEmbersOfTheFireThatItErases) {
  Plan plan{.wind_m_s = 5, .more = "embers = { per_hectare = 3, delay_s = 100 }"};
  Fire erased(plan);
  plan.ignition += ", time_s = 9000";
  Fire unlit(plan);
  for (Fire* fire : {&erased, &unlit}) fire->input(observed(box(-300, -300, -290, -290)), 60);
  EXPECT_EQ(erased.run(110).arrivals_s(), unlit.run(110).arrivals_s());
}

TEST(Wildfire, ASliverWidensNoOtherRing) {
  Fire fire(Plan{});
  fire.input(observed(box(-5, -5, 5, 5) + "," + box(30, 30, 30.6, 30.6)));
  EXPECT_EQ(fire.run(1).total("burnt_cells"), 101U);
}

TEST(Wildfire, AnIgnitionBesideAFirebreakBurnsOnItsOwnSide) {
  for (const double side : {-1, 1}) {
    Fire fire(Plan{.ignition = fmt::format("x = {}, y = 1000", 1000.5 + 0.3 * side)});
    fire.input(R"({"kind":"firebreak","line":[[1000.5,900],[1000.5,1100]],"width_m":3})");
    EXPECT_GT(fire.run(200).total("burnt_cells"), 20U);
    EXPECT_EQ(fire.extent({-side, 0}), 0);
  }
}

TEST(Wildfire, AnInputBeyondTheLongestRunIsRefused) {
  EXPECT_THAT([] { Fire(Plan{}).input(wind_input(0, 0), 429'500); }, ThrowsMessage<UserError>(HasSubstr("49 days")));
}

TEST(Wildfire, AnObservationPutsOutAScarThatSleeps) {
  Fire fire({.tick_s = 100, .ignition = "x = 300, y = 300"});
  fire.input(R"({"kind":"firebreak","width_m":0,"line":[[290,290],[330,290],[330,310],[290,310],[290,290]]})");
  EXPECT_EQ(fire.run(300).tally().sent.count, 0);
  // A hundredth of a degree is 111.3 cells there.
  fire.input(R"({"kind":"observed","perimeter":{"type":"Feature","properties":{"name":"x"},"geometry":{)"
             R"("type":"Polygon","coordinates":[[[0.1,-0.1],[0.11,-0.1],[0.11,-0.11],[0.1,-0.11],[0.1,-0.1]]]}}})");
  std::vector<Place> places;
  for (const auto& [place, arrival_s] : fire.run(1).arrivals_s()) places.push_back(place);
  EXPECT_EQ(places.front(), Place(113, 113));
  EXPECT_EQ(places.back(), Place(224, 224));
  const auto expect_refusal = [&](const char* perimeter, const char* words) {
    EXPECT_THAT([&] { fire.input(fmt::format(R"({{"kind":"observed","perimeter":{}}})", perimeter)); },
                ThrowsMessage<UserError>(HasSubstr(words)));
  };
  expect_refusal(R"({"type":"FeatureCollection","features":[]})", "would put out the whole fire");
  expect_refusal(R"({"type":"Point","coordinates":[0.1,-0.1]})", "must be a Polygon");
  expect_refusal(R"({"type":"Polygon","coordinates":[[[9,9],[9,8],[8,9]]]})", "far from the landscape");
}

TEST(Wildfire, FirebreaksThatOverlapLeaveNoGap) {
  for (const double from_deg : {250, 270, 290}) {
    for (const int joint : {993, 997, 1000, 1004, 1009}) {
      Fire fire({5, from_deg});
      fire.input(fmt::format(R"({{"kind":"firebreak","width_m":60,"line":[[1030,0],[1030,{}]]}})", joint));
      fire.input(fmt::format(R"({{"kind":"firebreak","width_m":60,"line":[[1030,{}],[1030,1999]]}})", joint + 1));
      EXPECT_NEAR(fire.run(50).extent({1, 0}), 27, 1) << from_deg << ", " << joint;
    }
  }
}

TEST(Wildfire, AnIgnitionBurnsNothingWithinAFirebreak) {
  Fire fire({.ignition = "x = 1000, y = 1000, radius_m = 200"});
  fire.input(R"({"kind":"firebreak","width_m":50,"line":[[1000.5,0],[1000.5,1999]]})");
  const std::vector<Cell> cells = fire.run(1).cells();
  EXPECT_GT(cells.size(), 1000);
  EXPECT_EQ(std::ranges::count_if(cells, [](const Cell& cell) { return std::abs(cell.at.x) <= 2; }), 0);
}

TEST(Wildfire, ATurnOfTheWindActsFromItsTickAndNoSooner) {
  const Plan plan{4, 270};
  Fire steady(plan);
  Fire turned(plan);
  turned.input(R"({"kind":"wind","speed_m_s":4,"from_deg":0})", 50);
  EXPECT_EQ(turned.run(50).tally(), steady.run(50).tally());
  const double expected = turned.extent({0, 1}) + plan.head_cells_s() * 50 * plan.tick_s;
  EXPECT_NEAR(turned.run(50).extent({0, 1}), expected, 0.05 * expected);
}

TEST(Wildfire, AFireWaitsOutWetFuel) {
  Plan plan{3, 270};
  plan.weather_csv =
      kCsvHeadings + std::string("0,3,270,4,5,6,30,60\n0.1,3,270,60,60,60,200,200\n0.2,3,270,4,5,6,30,60\n");
  EXPECT_NEAR(Fire(plan).run(108).extent({1, 0}), plan.head_cells_s() * 720, 1);
}

TEST(Wildfire, AFireThatIsLitInWetFuelWaitsUntilItDries) {
  for (const char* ignition : {"x = 1000, y = 1000", "x = 995, y = 1000, radius_m = 50"}) {
    Plan plan{.wind_m_s = 3, .ignition = ignition};
    plan.weather_csv = kCsvHeadings + std::string("0,3,270,60,60,60,200,200\n0.1,3,270,4,5,6,30,60\n");
    EXPECT_NEAR(Fire(plan).run(108).extent({1, 0}), plan.head_cells_s() * 720, 1) << ignition;
  }
}

TEST(Wildfire, ACellThatIsReachedJustAsTheFuelGetsWetCatches) {
  Plan plan{3, 270};
  const std::vector<Cell> steady = Fire(plan).run(10).cells();
  plan.tick_s = std::round(std::ranges::find(steady, Vector{1, 0}, &Cell::at)->arrival_s * 1000.0) / 1000;
  plan.weather_csv = kCsvHeadings + fmt::format("0,3,270,4,5,6,30,60\n{},3,270,60,60,60,200,200\n", plan.tick_s / 3600);
  const std::vector<Cell> cells = Fire(plan).run(3).cells();
  ASSERT_EQ(cells.size(), 2);
  EXPECT_GT(cells[1].flame_m, 1);
}

/// The longest ellipse, between two of the grid's directions, after its head has run 30 cells in `ticks` ticks of dry
/// weather. line(tick) is the forecast for each tick, after its time.
double cells_of_long_fire(Tick ticks, Tick all_ticks, const std::function<std::string(Tick)>& line) {
  Plan plan{10, 247};
  plan.tick_s = std::round(30 / plan.head_cells_s() / double(ticks) * 1000) / 1000;
  plan.weather_csv = kCsvHeadings;
  for (Tick tick = 0; tick < all_ticks; ++tick) {
    if (tick > 0 && line(tick) == line(tick - 1)) continue;
    plan.weather_csv += fmt::format("{},{}\n", double(tick) * plan.tick_s / 3600, line(tick));
  }
  return double(Fire(plan).run(all_ticks).total("burnt_cells"));
}

TEST(Wildfire, SpellsOfWetFuelOnlyDelayAFire) {
  const auto dry = [](Tick) { return "10,247,4,5,6,30,60"; };
  const auto showers = [&](Tick tick) { return tick % 2 == 0 ? dry(tick) : "10,247,60,60,60,200,200"; };
  EXPECT_NEAR(cells_of_long_fire(30, 60, showers) / cells_of_long_fire(30, 30, dry), 1, 0.03);
}

TEST(Wildfire, LullsDoNotShrinkAFire) {
  const auto windy = [](Tick) { return "10,247,4,5,6,30,60"; };
  const auto lulls = [&](Tick tick) { return tick % 2 == 0 ? windy(tick) : "0,247,4,5,6,30,60"; };
  EXPECT_GE(cells_of_long_fire(30, 60, lulls), cells_of_long_fire(30, 30, windy));
}

/// Winds from `plan.from_deg`, `swing_deg` to either side in turn, each for `spell` ticks.
Plan swinging(Plan plan, double swing_deg, Tick spell, Tick ticks) {
  plan.weather_csv = kCsvHeadings;
  for (Tick tick = 0; tick < ticks; tick += spell) {
    const double from_deg = plan.from_deg + (tick / spell % 2 == 0 ? swing_deg : -swing_deg);
    plan.weather_csv +=
        fmt::format("{},{},{},4,5,6,30,60\n", double(tick) * plan.tick_s / 3600, plan.wind_m_s, from_deg);
  }
  return plan;
}

/// The area of the sum of two such ellipses, turned to either side, in each of which the head runs `run` cells.
double area_of_sum(const Spread& spread, double swing_deg, double run) {
  const double half_length = run / (1 + spread.eccentricity());
  const double half_width = half_length / spread.length_to_width;
  const auto outline = [&](double normal_deg) {
    Vector sum;
    for (const double turn_deg : {swing_deg, -swing_deg}) {
      const Vector along = heading(turn_deg) * half_length;
      const Vector across = heading(turn_deg + 90) * half_width;
      const Vector parts{dot(along, heading(normal_deg)), dot(across, heading(normal_deg))};
      sum = sum + (along * parts.x + across * parts.y) * (1 / length(parts));
    }
    return sum;
  };
  double area = 0;
  for (int step = 0; step < 3600; ++step) area += cross(outline(step / 10.0), outline((step + 1) / 10.0)) / 2;
  return area;
}

/// By Huygens's principle a fire on uniform ground is the sum of the ellipses of all its winds.
TEST(Wildfire, AWindThatSwingsBurnsTheSumOfItsEllipses) {
  constexpr double kRun = 80;
  constexpr Tick kTicks = 160;
  for (const auto& [wind_m_s, from_deg, swing_deg] : {std::tuple{3., 270., 15.}, {10., 270., 15.}, {7., 203., 45.}}) {
    for (const Tick spell : {1, 4, 20, 80}) {
      Plan plan{wind_m_s, from_deg};
      plan.tick_s = std::round(kRun / plan.head_cells_s() / kTicks * 1000) / 1000;
      const u64 cells = Fire(swinging(plan, swing_deg, spell, kTicks)).run(kTicks).total("burnt_cells");
      EXPECT_NEAR(double(cells) / area_of_sum(plan.spread(), swing_deg, kRun / 2), 1, 0.03)
          << wind_m_s << " m/s, in spells of " << spell;
    }
  }
}

TEST(Wildfire, AWindThatTurnsFarBurnsTheSumOfItsEllipsesAtAnyAngleToTheGrid) {
  constexpr double kRun = 200;
  constexpr Tick kTicks = 40;
  for (const double turn_deg : {90, 120, 150, 180, 190}) {
    for (int from_deg = 180; from_deg < 270; from_deg += 7) {
      Plan plan{9, double(from_deg)};
      plan.tick_s = std::round(kRun / plan.head_cells_s() / kTicks * 1000) / 1000;
      const u64 cells = Fire(swinging(plan, turn_deg / 2, kTicks / 2, kTicks)).run(kTicks).total("burnt_cells");
      EXPECT_NEAR(double(cells) / area_of_sum(plan.spread(), turn_deg / 2, kRun / 2), 1, 0.03)
          << "by " << turn_deg << " about " << from_deg;
    }
  }
}

TEST(Wildfire, AYoungNarrowFireKeepsUpAtAnyAngleToTheGrid) {
  for (int from_deg = 180; from_deg <= 225; from_deg += 3) {
    Plan plan{12, double(from_deg)};
    plan.tick_s = 1 / plan.head_cells_s();
    EXPECT_NEAR(Fire(plan).run(14).extent(heading(from_deg + 180)), 13, 1.5) << from_deg;
  }
}

TEST(Wildfire, AFireDoesNotTackOverAFirebreak) {
  // In spells this long a tack would stray by some three cells.
  constexpr Tick kSpell = 8;
  constexpr Tick kTicks = 320;
  Plan plan{7, 270};
  plan.tick_s = 0.5 / plan.head_cells_s();
  const auto run_between_breaks = [&](double half_gap) {
    Fire fire(swinging(plan, 45, kSpell, kTicks));
    for (const double y : {1000.5 - half_gap - 0.75, 1000.5 + half_gap + 0.75}) {
      fire.input(fmt::format(R"({{"kind":"firebreak","width_m":0,"line":[[0,{0}],[1999,{0}]]}})", y));
    }
    return fire.run(kTicks).extent({1, 0});
  };
  const double in_the_open = run_between_breaks(100);
  EXPECT_NEAR(in_the_open, 0.5 * kTicks * maths::cos_degrees(45), 3);
  EXPECT_LT(run_between_breaks(0.1), in_the_open / 4);
}

TEST(Wildfire, ThousandsOfReadingsForEachCellDoNotShrinkAFire) {
  // In fuel this slow the head needs some 700 readings for a cell.
  Plan plan{.tick_s = 0.25, .ticks = 20'000, .fuel = 181};
  const auto cells = [&](Tick every) {
    plan.weather_csv = kCsvHeadings;
    for (Tick tick = 0; tick < plan.ticks; tick += every) {
      plan.weather_csv +=
          fmt::format("{},{},247,6,7,8,60,90\n", double(tick) * plan.tick_s / 3600, 12 + tick % 2 * 0.001);
    }
    return double(Fire(plan).run(plan.ticks).total("burnt_cells"));
  };
  const double steady = cells(plan.ticks);
  EXPECT_GT(steady, 20);
  EXPECT_NEAR(cells(1) / steady, 1, 0.03);
}

TEST(Wildfire, TheHeadRunsAsFarAsEachReadingOfAFeedAllows) {
  const Plan calm{1, 270, 0.5};
  const Plan gusty{3, 270, 0.5};
  Fire fire(calm);
  for (int pair = 0; pair < 1500; ++pair) {
    for (const Plan& plan : {calm, gusty}) {
      fire.input(wind_input(plan.wind_m_s, plan.from_deg));
      fire.run(1);
    }
  }
  EXPECT_NEAR(fire.extent({1, 0}), 1500 * calm.tick_s * (calm.head_cells_s() + gusty.head_cells_s()), 1);
}

/// If a step read all the readings since a path set out, each tick would be slower than the last. To show that it does
/// not, we go on in the night with a model whose winds of the day are false.
TEST(Wildfire, AFireThatStandsStillNeverReadsTheOldWindsAgain) {
  constexpr Tick kDusk = 36;
  constexpr Tick kDawn = 4320;
  Plan plan{3, 270};
  plan.weather_csv =
      kCsvHeadings + std::string("0,3,270,4,5,6,30,60\n0.1,3,270,60,60,60,200,200\n12,3,270,4,5,6,30,60\n");
  const auto model_with_day_wind = [&](double speed_m_s) {
    std::shared_ptr<Kernel> model = plan.scenario().kernel->clone();
    for (Tick tick = 0; tick < kDawn + 10; ++tick)
      add_input(*model, wind_input(tick < kDusk ? speed_m_s : 3, double(260 + tick % 20)), tick);
    return model;
  };
  const std::shared_ptr<Kernel> truth = model_with_day_wind(3);
  const auto morning = [&](const std::shared_ptr<Kernel>& at_night, Tick after_dusk) {
    const auto shard = Shard::create(truth->schema(), 1);
    const auto stepper = ShardStepper::create(shard);
    u64 cells_at_dawn = 0;
    for (Tick tick = 0; tick < kDawn + 10; ++tick) {
      if (tick == kDawn) cells_at_dawn = shard->tiles().sum().cells;
      step_and_wait(*stepper, {tick, tick <= kDusk + after_dusk || tick >= kDawn ? truth : at_night});
    }
    EXPECT_GT(shard->tiles().sum().cells, cells_at_dawn);
    return std::pair(std::string(capture(shard->tiles(), truth->schema(), {{0, 0, kMapSide, kMapSide}}).text()),
                     shard->tiles().sum());
  };
  const auto [cells, summary] = morning(truth, 0);
  EXPECT_TRUE(morning(model_with_day_wind(0), 100).first == cells);
  // The digest also covers the waiting paths. One that was held at dusk is first timed when its hold ends.
  constexpr Tick kLongestHold = 135;  // a leap of 12 cells, at 112.5 s for each
  EXPECT_EQ(morning(model_with_day_wind(0), kLongestHold).second, summary);
  EXPECT_EQ(morning(model_with_day_wind(3), 0).second, summary);
}

/// In the morning, trails reach back to the day before. They must not read each wind of the night.
TEST(Wildfire, TheWindsOfAWetNightCostNothingInTheMorning) {
  constexpr Tick kDawn = 4320;
  const Document scenario = Document::from_toml(
      "fire.toml", "tick_s = 10\nweather = 'weather.csv'\nlandscape = { generate = 'uniform', fuel = 4 }");
  const auto forecast = [](const Settings&) {
    return kCsvHeadings + std::string("0,3,270,4,5,6,30,60\n0.1,3,270,60,60,60,200,200\n12,3,270,4,5,6,30,60\n");
  };
  const tickgrid::Setup setup{.ticks = 5000, .settings = scenario.root(), .read_file = forecast, .import = {}};
  const Landscape landscape = read_site(setup).landscape;
  const Options options(setup, landscape.place().cell_m);
  const auto timing_and_cost = [&](Tick readings) {
    Weather weather(setup, 0);
    for (Tick n = readings; n > 0; --n) {
      const Document wind = Document::from_json("input", wind_input(3, double(260 + n % 20)));
      weather.turn_wind(wind.root(), options.start_of(kDawn - n));
    }
    const PageReader no_pages;
    Behaviour behaviour(landscape, options);
    behaviour.begin_step(no_pages, weather, weather.at(options.start_of(kDawn)));
    const double due_ms = behaviour.time_along({{10.5, 10.5}, {42.5, 10.5}}, 0).value().due_ms;
    EXPECT_GT(due_ms, options.start_of(kDawn));
    return std::pair(due_ms, behaviour.periods_read());
  };
  EXPECT_EQ(timing_and_cost(4000), timing_and_cost(1));
}

TEST(Wildfire, AnIgnitionThatCanStartNoFireIsPointedOut) {
  const auto warnings = [](const char* ignition) {
    std::string all;
    Plan{.ignition = ignition}.scenario([&](const std::string& text) { all += text; });
    return all;
  };
  EXPECT_EQ(warnings("x = 5, y = 5, time_s = 49999"), "");
  EXPECT_EQ(warnings("x = 5, y = 5, radius_m = 9000"), "");
  EXPECT_THAT(warnings("x = 5, y = 5, time_s = 50000"), HasSubstr("is due in tick 5000, but the run ends"));
  EXPECT_THAT([&] { warnings("line = [[-90, 5], [-10, 5]]"); }, ThrowsMessage<UserError>(HasSubstr("lies outside")));
  EXPECT_THAT(warnings("line = [[-110, 30], [10, -20]]"),
              HasSubstr("ignition 1, around cell (-50, 4), starts no fire"));
  EXPECT_THAT(warnings("x = 1000, y = 1000, radius_m = 20000"), HasSubstr("starts no fire"));
}

TEST(Wildfire, APerimeterBurnsAtItsRimAtItsTime) {
  Fire fire(
      {.tick_s = 1,
       .ignition = "time_s = 5, perimeter = [[[900.5, 900.5], [1099.5, 900.5], [1099.5, 1099.5], [900.5, 1099.5]]]"});
  EXPECT_EQ(fire.run(5).total("cells"), 0);
  EXPECT_EQ(fire.run(1).total("burnt_cells"), 200 * 200);
  EXPECT_EQ(fire.total("burning_cells"), 4 * 199);
}

TEST(Wildfire, APerimeterAlongTheBordersOfCellsTakesNoneBeyondThem) {
  Fire fire({.tick_s = 1, .ignition = "perimeter = [[[900, 900], [910, 900], [910, 910], [900, 910]]]"});
  EXPECT_EQ(fire.run(1).total("burnt_cells"), 10 * 10);
}

TEST(Wildfire, ASmallHoleDoesNotWidenAPerimeter) {
  Fire fire({.tick_s = 1,
             .ignition = "perimeter = [[[900, 900], [910, 900], [910, 910], [900, 910]], "
                         "[[905, 905], [905.2, 905], [905, 905.2]]]"});
  EXPECT_EQ(fire.run(1).total("burnt_cells"), 10 * 10);
}

TEST(Wildfire, ASmallRingBesideAPerimeterIsLit) {
  Fire fire({.tick_s = 1,
             .ignition = "perimeter = [[[900, 900], [910, 900], [910, 910], [900, 910]], "
                         "[[919.9, 905], [920.1, 904.9], [920, 905.1]]]"});
  EXPECT_EQ(fire.run(1).total("burnt_cells"), 10 * 10 + 1);
  EXPECT_EQ(fire.cells({{919, 904, 2, 2}}).size(), 1);
}

TEST(Wildfire, APerimeterThatHoldsNoCellLightsOneThatItTouches) {
  Fire fire({.tick_s = 1, .ignition = "perimeter = [[[899.9, 900], [900.1, 899.9], [900, 900.1]]]"});
  EXPECT_EQ(fire.run(1).total("burnt_cells"), 1);
  EXPECT_EQ(fire.cells({{899, 899, 2, 2}}).size(), 1);
}

TEST(Wildfire, AWholeNumberOfDegreesMayHaveADecimalPoint) {
  const auto digest = [](const char* slope_deg) {
    const std::string text = fmt::format(
        "model = 'wildfire'\nseed = 1\nticks = 1\n[wildfire]\ntick_s = 60\nignitions = [{{ x = 9, y = 9 }}]\n"
        "landscape = {{ generate = 'uniform', fuel = 4, slope_deg = {} }}\n"
        "weather = {{ wind_m_s = 0, wind_from_deg = 0, {} }}",
        slope_deg, kMoistureKeys);
    return Reference(*read_scenario("fire.toml", text, bundled(), {}).kernel).step().digest;
  };
  EXPECT_EQ(digest("45.0"), digest("45"));
  EXPECT_THAT([&] { digest("45.5"); }, ThrowsMessage<UserError>(HasSubstr("slope_deg: must be a whole number")));
}

TEST(Wildfire, ALineOfWeatherThatDoesNotFitItsHeadingsIsRefused) {
  const auto expect_refusal = [](const std::string& csv, const char* words) {
    EXPECT_THAT([&] { Plan{.weather_csv = csv}.scenario(); }, ThrowsMessage<UserError>(HasSubstr(words)));
  };
  const std::string headings = kCsvHeadings;
  expect_refusal(headings + "0,4,5,270,4,5,6,30,60", "line 2: has 9 values, but there are 8 headings");
  expect_refusal(headings.substr(0, headings.size() - 1) + ",note\n0,4,5,270,4,5,6,30,60\n1,4,270,4,5,6,30,60",
                 "line 3: has 8 values, but there are 9 headings");
  expect_refusal("wind_m_s," + headings + "9,0,4,270,4,5,6,30,60", "there are two columns wind_m_s");
}

TEST(Wildfire, MistakesAreNamed) {
  const auto expect_refusal = [](const Plan& plan, const char* words) {
    EXPECT_THAT([&] { plan.scenario(); }, ThrowsMessage<UserError>(HasSubstr(words)));
  };
  const std::string headings = kCsvHeadings;
  expect_refusal({.weather_csv = headings + "0,3,270,4,5,6,30,60\n1,3,west,4,5,6,30,60"},
                 "line 3: wind_from_deg must be");
  expect_refusal({.weather_csv = headings + "1,3,270,4,5,6,30,60"}, "line 2: hours_since_start is after the start");
  expect_refusal({.weather_csv = "hour,wind_mph\n0,3"}, "no column wind_from_deg");
  expect_refusal({.ignition = "x = 3000, y = 5"}, "wildfire.ignitions[0].x: must be a number from 0 to 2001");
  expect_refusal({.ignition = "x = 3, y = 5, time = 2024-08-01T14:00:00"}, "the run has no date");
  expect_refusal({.tick_s = 100, .more = "smoke.diffusivity_m2_s = 9000"}, "wildfire.tick_s: smoke would spread");
  EXPECT_THAT([] { Fire(Plan{}).input(R"({"kind":"wind","speed_m_s":40,"from_deg":0})"); },
              ThrowsMessage<UserError>(HasSubstr("speed_m_s: must be a number from 0 to 30")));
}

}  // namespace
}  // namespace tickgrid::models::fire
