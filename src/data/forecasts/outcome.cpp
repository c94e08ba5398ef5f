#include "data/forecasts/outcome.hpp"

#include <fmt/format.h>

#include "base/hash.hpp"
#include "grid/model/description.hpp"
#include "grid/tiles/field_type.hpp"
#include "grid/tiles/planes.hpp"
#include "grid/windows/place_rows.hpp"

namespace tickgrid::data {
namespace {

constexpr float kNever = HUGE_VALF;

bool has_kind(std::span<const Measure> measures, Measure::Kind kind) {
  return std::ranges::count(measures, kind, &Measure::kind) > 0;
}

/// The cells of a tile that lie on the landscape.
Mask within(Mask cells, Point origin, const Georeference& place) {
  const i64 columns = std::clamp<i64>(place.width - origin.x, 0, kTileSide);
  const u64 row = columns == kTileSide ? ~u64{0} : (u64{1} << columns) - 1;
  for (int r = 0; r < kTileSide; ++r) cells[r] &= origin.y + r < place.height ? row : 0;
  return cells;
}

/// Returns how many cells the first measure has.
u64 append_tiles(const grid::Tiles& tiles, const Schema& schema, const Georeference& place,
                 std::span<const Measure> measures, Buffer& out) {
  u64 reached = 0;
  Plane<float> values;
  tiles.for_each(grid::kAllKeys, [&](const grid::TileRecord& tile) {
    const std::size_t start = out.size();
    int kept = 0;
    out.append_value(tile.key);
    for (const Measure& measure : measures) {
      const Mask cells = within(measure.read(tile, schema, values), grid::origin_of(tile.key), place);
      out.append_value(cells);
      for (int r = 0; r < kTileSide; ++r) for_each_column(cells[r], [&](int c) { out.append_value(values[r][c]); });
      if (&measure == measures.data()) reached += count(cells);
      kept += count(cells);
    }
    if (kept == 0) out.truncate(start);
  });
  return reached;
}

std::string totals_of(const Schema& schema, const grid::TickSummary& summary) {
  std::string cells;
  for (std::size_t n = 0; n < schema.totals.size(); ++n) {
    const u64 total = summary.totals.at(n);
    cells += schema.totals[n].format == Total::Format::hex ? fmt::format(",{:016x}", total) : fmt::format(",{}", total);
  }
  return fmt::format("{},{:016x}", cells, summary.digest);
}

}  // namespace

Mask Measure::read(const grid::TileRecord& tile, const Schema& schema, Plane<float>& values) const {
  Mask kept{};
  if (tile.active_cells == 0) return kept;
  grid::PlaneRoom room;
  const std::byte* plane = grid::plane_of(tile, schema, field, {}, room);
  grid::visit_type(field, [&]<class T>(T) {
    for (int r = 0; r < kTileSide; ++r) {
      for_each_column(tile.active[r], [&](int c) {
        const auto value = double(read_value<T>(plane + (r * kTileSide + c) * sizeof(T)));
        values[r][c] = float(value);
        kept[r] |= u64{value >= least && values[r][c] != 0} << c;
      });
    }
  });
  return kept;
}

std::vector<Measure> measures_of(const Scenario& scenario, std::vector<std::string> fields) {
  using enum Measure::Kind;
  const Description description = grid::checked_description(*scenario.kernel);
  const std::vector<FieldLayout>& all = scenario.kernel->schema().fields;
  const auto field_named = [&](const std::string& name) {
    const auto found = std::ranges::find(all, name, &FieldLayout::name);
    if (found == all.end() || !description.place)
      throw UserError(
          fmt::format("the model \"{}\" has no field \"{}\" with a place on the Earth", scenario.model, name));
    return *found;
  };
  std::vector<Measure> measures;
  const auto layer = std::ranges::find_if(description.layers, &Layer::outlined);
  if (description.place && layer != description.layers.end()) {
    const FieldLayout field = field_named(layer->field);
    measures.push_back({field.unit == "s" && description.tick_s ? arrival : reach, field, layer->stops.front().value,
                        layer->at_tick_start});
  }
  if (description.place && fields.empty() && !has_kind(measures, arrival))
    std::ranges::transform(all, std::back_inserter(fields), &FieldLayout::name);
  for (const std::string& name : std::set(fields.begin(), fields.end())) {
    if (has_kind(measures, arrival) && name == measures.front().field.name) {
      throw UserError(fmt::format(
          "--fields: leave out {}, whose percentiles are written anyway, as arrival_p50_s.tif and others", name));
    }
    const auto own = std::ranges::find(description.layers, name, &Layer::field);
    measures.push_back(
        {.field = field_named(name), .at_tick_start = own != description.layers.end() && own->at_tick_start});
  }
  return measures;
}

std::vector<float> firsts_in(const Places& places, const Measure& outlined, const Kernel& model, Replay& replay) {
  std::vector<float> firsts(places.names.size(), kNever);
  const grid::Tiles& tiles = replay.shard().tiles();
  if (places.are_the_models) {
    const grid::Historian historian{extras_of(model).watching, replay.tick()};
    for (std::size_t place = 0; place < firsts.size(); ++place) {
      const grid::Window window = grid::window_of_place(*historian.model, place);
      const Bytes rows = grid::capture(tiles, model.schema(), window, historian);
      firsts[place] = grid::join_history({&rows, 1}, model.schema(), window, historian).arrival_s.value_or(kNever);
    }
  }
  Plane<float> values;
  for (const auto& [key, areas] : places.areas) {
    tiles.for_each({key, key + 1}, [&, &areas = areas](const grid::TileRecord& tile) {
      const Mask reached = outlined.read(tile, model.schema(), values);
      for (const Places::Area& area : areas) {
        float& first = firsts[area.place];
        for (int r = 0; r < kTileSide; ++r)
          for_each_column(area.cells[r] & reached[r], [&](int c) { first = std::min(first, values[r][c]); });
      }
    });
  }
  return firsts;
}

std::string Outcome::headings(const Schema& schema, std::span<const Measure> measures) {
  if (has_kind(measures, Measure::Kind::arrival)) return ",area_ha";
  std::string line = has_kind(measures, Measure::Kind::reach) ? ",area_ha" : "";
  for (const Total& total : schema.totals) line += fmt::format(",{}", total.name);
  return line + ",digest";
}

Outcome Outcome::of(Label label, std::string cells, const Survey& survey, const Kernel& model, Replay& member) {
  const std::vector<Measure>& measures = survey.measures;
  const Schema& schema = model.schema();
  Buffer tiles;
  if (!measures.empty()) {
    const Georeference& place = survey.place.value();
    const u64 reached = append_tiles(member.shard().tiles(), schema, place, measures, tiles);
    if (measures.front().kind != Measure::Kind::value)
      cells += fmt::format(",{:.2f}", double(reached) * place.cell_m * place.cell_m / 1e4);
  }
  if (!has_kind(measures, Measure::Kind::arrival)) cells += totals_of(schema, member.summary());
  const std::vector<float> firsts =
      survey.places.names.empty() ? std::vector<float>() : firsts_in(survey.places, measures.front(), model, member);

  Buffer all(sizeof(Head) + cells.size() + firsts.size() * sizeof(float) + tiles.size());
  all.append_value(Head{.label = label, .row_bytes = u32(cells.size()), .places = u32(firsts.size())});
  all.append(std::as_bytes(std::span(cells)));
  all.append(std::as_bytes(std::span(firsts)));
  all.append(tiles.span());
  const u64 checksum = hash_bytes(all.span().subspan(sizeof checksum));
  std::memcpy(all.data(), &checksum, sizeof checksum);
  return Outcome(all.share());
}

std::optional<Outcome> Outcome::read(Label label, Bytes bytes) {
  if (bytes.size() < sizeof(Head)) return std::nullopt;
  const auto head = read_value<Head>(bytes.data());
  if (head.label != label || head.checksum != hash_bytes(bytes.span().subspan(sizeof head.checksum)))
    return std::nullopt;
  return Outcome(std::move(bytes));
}

Outcome::Outcome(Bytes bytes) : bytes_(std::move(bytes)), head_(read_value<Head>(bytes_.data())) {
  std::size_t at = sizeof(Head) + head_.row_bytes + head_.places * sizeof(float);
  const auto take = [&](std::size_t size) { return bytes_.slice(std::exchange(at, at + size), size).data(); };
  while (at < bytes_.size()) {
    tiles_.push_back(read_value<TileKey>(take(sizeof(TileKey))));
    for (u32 measure = 0; measure < head_.label.measures; ++measure) {
      cells_.push_back(take(sizeof(Mask)));
      take(count(read_value<Mask>(cells_.back())) * sizeof(float));
    }
  }
}

std::string_view Outcome::row() const { return bytes_.text().substr(sizeof(Head), head_.row_bytes); }

float Outcome::first_in(std::size_t place) const {
  ensure(place < head_.places, "a member lacks a place");
  return read_value<float>(bytes_.data() + sizeof(Head) + head_.row_bytes + place * sizeof(float));
}

std::optional<Outcome::Cells> Outcome::cells_in(TileKey tile, u32 measure) const {
  const auto found = std::ranges::lower_bound(tiles_, tile);
  if (found == tiles_.end() || *found != tile) return std::nullopt;
  const std::byte* mask = cells_[(found - tiles_.begin()) * head_.label.measures + measure];
  return Cells{mask, mask + sizeof(Mask)};
}

}  // namespace tickgrid::data
