#include "wildfire/places.hpp"

#include <bit>
#include <set>
#include <utility>

#include "wildfire/positions.hpp"

namespace tickgrid::models::fire {
namespace {

constexpr std::size_t kMostPlaces = 10'000;
constexpr std::size_t kMostChangesInTile = 4'000'000;
static_assert(kMostChangesInTile * sizeof(DiaryEntry) <= kMaxMemoBytes / 2);

std::uint64_t tile_of(Point cell) { return morton({cell.x / kTileSide, cell.y / kTileSide}); }

NamedPlace read_place(const Settings& table, double cells_per_unit, const Georeference& grid) {
  const auto cell = [&](std::string_view key, std::int64_t cells) {
    const double at = table[key].number(0, double(cells) / cells_per_unit) * cells_per_unit;
    return std::uint32_t(std::min(at, double(cells - 1)));
  };
  return {table["name"].text(), {cell("x", grid.width), cell("y", grid.height)}};
}

void require_cells(const Settings& table, const Georeference& grid) {
  const Vector at{table["x"].number(-HUGE_VAL, HUGE_VAL), table["y"].number(-HUGE_VAL, HUGE_VAL)};
  if (const auto doubt = doubt_about_positions({&at, 1}, 0, grid)) table.refuse(*doubt);
}

std::uint16_t pm25_at(int row, int column, const Haze& haze) {
  if (haze.ug_m3.empty()) return 0;
  const Selection cell{std::uint64_t{1} << row, std::uint64_t{1} << column};
  Haze::Brush brush;
  brush.fit(haze, cell);
  float value = 0;
  haze.paint(brush, cell, [&](int /*row*/, int west, const Haze::Run& run) { value = run[column - west]; });
  return std::uint16_t(std::int32_t(value));
}

}  // namespace

Places::Places(const Setup& setup, const std::optional<Settings>& imported, double cells_per_plot,
               const Georeference& grid) {
  const auto lists = std::make_shared<Lists>();
  lists_ = lists;
  const std::optional<Settings> given = setup.settings.find("places");
  if (!given) return;
  std::set<std::string> names;
  for (const Settings& table : imported.value_or(*given).list()) {
    if (names.size() == kMostPlaces) given->refuse("may have " + std::to_string(kMostPlaces) + " places; keep fewer");
    if (!imported) require_cells(table, grid);
    const NamedPlace place = read_place(table, imported ? cells_per_plot : 1, grid);
    const std::string quoted = '"' + place.name + '"';
    if (!names.insert(place.name).second) given->refuse("has two places named " + quoted + "; give each its own name");
    std::vector<std::uint16_t>& in_tile = lists->by_tile[tile_of(place.cell)];
    in_tile.push_back(std::uint16_t(lists->all.size()));
    lists->all.push_back(place);
    if (in_tile.size() * setup.ticks > kMostChangesInTile) {
      given->refuse("those in the tile of " + quoted + " may have " + std::to_string(kMostChangesInTile) +
                    " ticks of history in all; keep fewer there, or lower ticks");
    }
  }
}

DiaryPieces Places::note(std::span<const DiaryEntry> diary, Point origin, Tick tick, const Plane<float>& arrival_s,
                         const Haze& haze) {
  const auto here = lists_->by_tile.find(tile_of(origin));
  if (here == lists_->by_tile.end()) return {diary};
  const std::vector<std::uint16_t>& places = here->second;
  const std::span before = diary.first(std::min(diary.size(), places.size()));
  latest_.assign(before.begin(), before.end());
  for (std::size_t n = before.size(); n < places.size(); ++n) latest_.push_back({.place = places[n]});
  changes_.clear();
  bool has_changed = false;
  for (std::size_t n = 0; n < places.size(); ++n) {
    const Point cell = lists_->all[places[n]].cell;
    const int r = int(cell.y - origin.y);
    const int c = int(cell.x - origin.x);
    const DiaryEntry now{std::bit_cast<std::uint32_t>(arrival_s[r][c]), places[n], pm25_at(r, c, haze)};
    if (now.pm25 != latest_[n].pm25) changes_.push_back({std::uint32_t(tick), now.place, now.pm25});
    has_changed |= now != latest_[n];
    latest_[n] = now;
  }
  if (!has_changed) return {diary};
  return {latest_, diary.subspan(before.size()), changes_};
}

PlaceHistory Places::history(std::size_t place, std::span<const DiaryEntry> diary, Tick tick) {
  PlaceHistory history{.field = "pm25"};
  bool is_first = true;
  float pm25 = 0;
  for (const DiaryEntry& entry : diary) {
    if (entry.place != place) continue;
    if (!std::exchange(is_first, false)) {
      history.values.resize(entry.when, std::exchange(pm25, entry.pm25));
    } else if (entry.when != 0) {
      history.arrival_s = std::bit_cast<float>(entry.when);
    }
  }
  history.values.resize(tick + 1, pm25);
  return history;
}

}  // namespace tickgrid::models::fire
