#include "wildfire/places.hpp"

#include <utility>

namespace tickgrid::models::fire {
namespace {

constexpr std::size_t kMostChangesInTile = 4'000'000;
static_assert(kMostChangesInTile * sizeof(DiaryEntry) <= kMaxMemoBytes / 2);

std::uint64_t tile_of(Point cell) { return morton({cell.x / kTileSide, cell.y / kTileSide}); }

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
  for (auto& [place, area] :
       read_place_areas(imported.value_or(*given), *given, {cells_per_plot, imported.has_value()}, grid, setup.warn)) {
    std::vector<std::uint16_t>& in_tile = lists->by_tile[tile_of(place.cell)];
    in_tile.push_back(std::uint16_t(lists->all.size()));
    lists->all.push_back(place);
    lists->areas.push_back(std::move(area));
    if (in_tile.size() * setup.ticks > kMostChangesInTile) {
      given->refuse("those in the tile of \"" + place.name + "\" may have " + std::to_string(kMostChangesInTile) +
                    " ticks of history in all; keep fewer there, or lower ticks");
    }
  }
}

DiaryPieces Places::note(std::span<const DiaryEntry> diary, Point origin, Tick tick, const Haze& haze) {
  const auto here = lists_->by_tile.find(tile_of(origin));
  if (here == lists_->by_tile.end()) return {diary};
  const std::vector<std::uint16_t>& places = here->second;
  const std::span before = diary.first(std::min(diary.size(), places.size()));
  latest_.assign(before.begin(), before.end());
  for (std::size_t n = before.size(); n < places.size(); ++n) latest_.push_back({.place = places[n]});
  changes_.clear();
  for (std::size_t n = 0; n < places.size(); ++n) {
    const Point cell = lists_->all[places[n]].cell;
    const int r = int(cell.y - origin.y);
    const int c = int(cell.x - origin.x);
    const DiaryEntry now{.place = places[n], .pm25 = pm25_at(r, c, haze)};
    if (now.pm25 != latest_[n].pm25) changes_.push_back({std::uint32_t(tick), now.place, now.pm25});
    latest_[n] = now;
  }
  if (changes_.empty()) return {diary};
  return {latest_, diary.subspan(before.size()), changes_};
}

PlaceHistory Places::history(std::size_t place, std::span<const DiaryEntry> diary, Tick tick) {
  PlaceHistory history{.field = "pm25"};
  bool is_first = true;
  float pm25 = 0;
  for (const DiaryEntry& entry : diary) {
    if (entry.place == place && !std::exchange(is_first, false))
      history.values.resize(entry.when, std::exchange(pm25, entry.pm25));
  }
  history.values.resize(tick + 1, pm25);
  return history;
}

std::optional<float> Places::arrival_in(std::size_t place, Point origin, const Plane<float>& arrival_s) const {
  const Mask cells = lists_->areas[place].cover(origin);
  std::optional<float> first_s;
  for (int r = 0; r < kTileSide; ++r) {
    for_each_column(cells[r], [&](int c) {
      if (const float at_s = arrival_s[r][c]; at_s > 0) first_s = std::min(at_s, first_s.value_or(at_s));
    });
  }
  return first_s;
}

}  // namespace tickgrid::models::fire
