// What a run has accepted still opens, though it would be refused if it were new.
#include <gmock/gmock.h>

#include "bundled.hpp"
#include "grid/scenario.hpp"

namespace tickgrid::models {
namespace {

using namespace grid;

using testing::HasSubstr;
using testing::ThrowsMessage;

ImportFiles pack_facts(std::string_view facts) {
  Buffer records;
  for (const std::string_view record : {facts, {}}) {
    records.append_value(u32(record.size()));
    records.append(std::as_bytes(std::span(record)));
  }
  return pack_import("test", records.span());
}

ImportFiles import_ignition(const Import& /*import*/, const std::string& /*table*/) {
  return pack_facts(R"({"ignitions": [{"x": 1, "y": 1, "time": "2024-08-01T14:00"}]})");
}

Scenario read(const std::string& more, const std::string& clock, const std::string& line, Acceptance acceptance,
              std::optional<Tick> ticks = {}) {
  const std::string text =
      "model = 'wildfire'\nseed = 1\nticks = 9\n[wildfire]\ntick_s = 1\nstart = 2024-08-01T14:00:00Z\n"
      "landscape = { generate = 'uniform', fuel = 1 }\nweather = 'weather.csv'\n";
  const std::string csv = clock + ",wind_m_s,wind_from_deg,m1_pct,m10_pct,m100_pct,mherb_pct,mwoody_pct\n" + line;
  return read_scenario(
      "fire.toml", text + more, bundled(), [&](const std::string&) { return csv; }, import_ignition, {}, acceptance,
      ticks);
}

TEST(Accepted, AScenarioStillOpens) {
  const auto expect_only_if_accepted = [](const char* more, const char* clock, const char* line, const char* cause) {
    EXPECT_THAT([&] { read(more, clock, line, Acceptance::offered); }, ThrowsMessage<UserError>(HasSubstr(cause)));
    EXPECT_EQ(read(more, clock, line, Acceptance::accepted).kernel->describe().start, "2024-08-01T14:00:00Z");
  };
  const char* const sound = "0,3,270,4,5,6,30,60";
  expect_only_if_accepted("", "day,hour", "1,0,3,270,4,5,6,30,60", "the clock's");
  expect_only_if_accepted("", "time", "2024-08-01 14:00,3,270,4,5,6,30,60", "no time zone");
  expect_only_if_accepted("", "hour", "0,3,4.71,4,5,300,1,1.2", "wetter");
  expect_only_if_accepted("ignitions = 'lit.geojson'", "hour", sound, "no time zone");
  expect_only_if_accepted("ignitions = [{ line = [[-9, 5], [-9, 7]] }]", "hour", sound, "outside");
  expect_only_if_accepted("ignitions = [{ x = 1, y = 1, time = 2024-08-01T14:00:00 }]", "hour", sound, "no time zone");
}

TEST(Accepted, MoreTicksRaiseNoDoubtAboutWhatTheRunBeganWith) {
  const char* const lines = "0,3,270,4,5,6,30,60\n0.5,3,270,4,5,6,30,60\n2,3,270,4,5,6,30,60";
  const Scenario longer = read("", "hour", lines, Acceptance::accepted, 20);
  EXPECT_THAT(longer.waived, testing::ElementsAre(HasSubstr("wildfire.weather: weather.csv, the column hour")));
  EXPECT_EQ(longer.waived, read("", "hour", lines, Acceptance::accepted).waived);
}

std::unique_ptr<Kernel> import_twice(const Setup& setup) {
  EXPECT_THROW(setup.import({}), UserError);
  setup.import({});
  throw std::logic_error("the second import was taken");
}

TEST(Imports, WhoseFactsCannotBeReadAreRefusedAtEachTry) {
  std::array models{bundled().front()};
  models[0].name = "stubborn";
  models[0].create = import_twice;
  const auto import_garbage = [](const Import& /*import*/, const std::string& /*table*/) { return pack_facts("{"); };
  const std::string text = "model = 'stubborn'\nseed = 1\nticks = 9\nstubborn = {}";
  EXPECT_THROW(read_scenario("test", text, models, {}, import_garbage), UserError);
}

TEST(Accepted, AnInputStillReplays) {
  const auto model = read("", "hour", "0,3,270,4,5,6,30,60", Acceptance::offered).kernel->clone();
  const char* const input = R"({"kind":"ignite","x":0.1,"y":0.1})";
  EXPECT_THROW(add_input(*model->clone(), input, 1, Acceptance::offered), UserError);
  add_input(*model, input, 1, Acceptance::accepted);
  EXPECT_TRUE(model->ignites({0, 0, kTileSide}, 1));
}

}  // namespace
}  // namespace tickgrid::models
