#include <gmock/gmock.h>

#include <cmath>
#include <list>
#include <numbers>

#include "http/formats/input_log_text.hpp"
#include "http/formats/json.hpp"
#include "http/formats/map_tile.hpp"
#include "http/transport/access.hpp"
#include "http/transport/response_budget.hpp"

namespace tickgrid::http {
namespace {

TEST(Minify, KeepsStringsAndNumbersAsTheyWereSpelt) {
  EXPECT_EQ(minify("{ \"a \\\" b\\\\\" :\n[0.10, 1e2 ] }"), R"({"a \" b\\":[0.10,1e2]})");
  EXPECT_THROW(minify("{} {}"), Problem);
}

TEST(Access, AGatewayBeyondLoopbackMustBeGuardedOrDeclaredInsecure) {
  EXPECT_THROW(Access({}, false), UserError);
  EXPECT_THROW(Access({.operator_token = "secret"}, false), UserError);
  EXPECT_NO_THROW(Access({.insecure = true}, false));
}

TEST(Access, AnAbsentTokenIsNotMatchedByAnEmptyOne) {
  const Access access({.operator_token = "secret"}, true);
  EXPECT_THROW(access.check({.headers = {{"authorization", "Bearer "}}}, Right::read), Problem);
  EXPECT_NO_THROW(access.check({.headers = {{"authorization", "bearer secret"}}}, Right::operate));
}

using Reservations = std::list<ResponseBudget::Reservation>;

void reserve_until_refused(ResponseBudget& budget, const net::Source& source, u64 bytes, Reservations& held) {
  EXPECT_THROW(while (budget.reserved_bytes() <= ResponseBudget::kBytes) held.emplace_back(budget, source, bytes),
               Problem);
}

TEST(ResponseBudget, AClientThatReadsNothingLeavesRoomForSmallerResponsesAndForOthers) {
  for (const u64 bytes : {MiB, 7 * MiB, 60 * MiB}) {
    ResponseBudget budget;
    Reservations held;
    reserve_until_refused(budget, "careless", bytes, held);
    EXPECT_NO_THROW(ResponseBudget::Reservation(budget, "careless", bytes / 4));
    EXPECT_NO_THROW(ResponseBudget::Reservation(budget, "other", 2 * bytes));
    held.clear();
    EXPECT_EQ(budget.reserved_bytes(), 0);
    EXPECT_NO_THROW(ResponseBudget::Reservation(budget, "careless", 700 * MiB));
  }
}

TEST(ResponseBudget, ManySourcesTogetherStayWithinItAndSmallResponsesAreNeverRefused) {
  ResponseBudget budget;
  Reservations held;
  for (int source = 0; source < 99; ++source) reserve_until_refused(budget, std::to_string(source), 65 * KiB, held);
  EXPECT_LE(budget.reserved_bytes(), ResponseBudget::kBytes);
  EXPECT_NO_THROW(ResponseBudget::Reservation(budget, "0", 64 * KiB));
}

TEST(InputLogText, ReadersShareOneTextWhichLaterInputsDoNotDisturb) {
  InputLogText text;
  EXPECT_EQ(text.of({}).text(), "");
  std::vector<protocol::Input> log{{3, "a", "[1]"}};
  const Bytes first = text.of(log);
  EXPECT_EQ(text.of(log).data(), first.data());
  for (Tick tick = 4; tick < 999; ++tick) log.push_back({tick, std::to_string(tick), "{}"});
  EXPECT_EQ(std::ranges::count(text.of(log).text(), '\n'), 996);
  EXPECT_TRUE(text.of(log).text().starts_with(first.text()));
  EXPECT_EQ(first.text(), "{\"tick\":3,\"input\":[1]}\n");

  log.resize(1);
  EXPECT_EQ(text.of(log).text(), first.text());
  log = {{3, "b", "[2]"}};
  EXPECT_EQ(text.of(log).text(), "{\"tick\":3,\"input\":[2]}\n");
}

/// A grid of 4000 x 3000 cells that is turned and bent against the meridians, as a conic projection's is.
std::array<double, 2> lon_lat_of(double x, double y) {
  return {-117.5 + 1e-4 * x + 2e-5 * y + 1e-10 * x * y, 34 + 2e-5 * x - 1e-4 * y};
}

Georeference turned_grid() {
  Georeference place{.width = 4000, .height = 3000};
  for (int row = 0; row <= 8; ++row) {
    for (int column = 0; column <= 8; ++column) place.lon_lat.push_back(lon_lat_of(column * 500, row * 375));
  }
  return place;
}

TEST(MapTile, ShowsACellWhereItIsOnTheEarthAtEveryZoom) {
  using std::numbers::pi;
  const auto [lon, lat] = lon_lat_of(2345.5, 678.5);
  for (int zoom = 5; zoom <= 20; ++zoom) {
    const double side = std::ldexp(kMapTilePixels, zoom);
    const auto east = i64((lon + 180) / 360 * side);
    const auto south = i64((1 - std::log(std::tan(pi / 4 + lat * pi / 360)) / pi) / 2 * side);
    const MapTile tile(turned_grid(), zoom, east / kMapTilePixels, south / kMapTilePixels);
    const grid::Window window = tile.window().value();
    const u64 patch = tile.patch_at(int(east % kMapTilePixels), int(south % kMapTilePixels)).value();
    EXPECT_NEAR(window.box.x + (patch % window.columns() + 0.5) * window.step, 2345.5, window.step) << zoom;
    EXPECT_NEAR(window.box.y + (patch / window.columns() + 0.5) * window.step, 678.5, window.step) << zoom;
    EXPECT_LE(window.columns() * window.rows(), grid::kMaxReducedPatches);
  }
}

TEST(MapTile, ShowsBothSidesOfLongitude180) {
  const Georeference place{
      .width = 2000, .height = 1000, .lon_lat = {{179.9, 0.1}, {-179.9, 0.1}, {179.9, 0}, {-179.9, 0}}};
  const grid::Box west = MapTile(place, 8, 255, 127).window().value().box;
  const grid::Box east = MapTile(place, 8, 0, 127).window().value().box;
  EXPECT_EQ(west.x, 0);
  EXPECT_NEAR(west.width, 1000, 60);
  EXPECT_NEAR(east.x, 1000, 60);
  EXPECT_EQ(east.x + east.width, 2000);
  EXPECT_FALSE(MapTile(place, 8, 128, 127).window());
}

TEST(MapTile, ElsewhereAsksForNothing) { EXPECT_FALSE(MapTile(turned_grid(), 8, 200, 100).window()); }

}  // namespace
}  // namespace tickgrid::http
