#include "data/forecasts/ensemble.hpp"

#include <fmt/format.h>

#include <boost/json.hpp>

#include "data/progress.hpp"
#include "data/rasters/model_text.hpp"
#include "data/rasters/raster_writer.hpp"
#include "runtime/thread_pool.hpp"

namespace tickgrid::data {
namespace {

namespace json = boost::json;
using enum Measure::Kind;

constexpr u32 kSide = RasterWriter::kSquareSide;
/// The tiles of a square have consecutive keys.
constexpr u32 kTilesInSquare = (kSide / kTileSide) * (kSide / kTileSide);
/// The 0th is the earliest member's, which only an arrival has.
constexpr std::array<u32, 4> kPercentiles{0, 10, 50, 90};

std::span<const u32> percentiles_of(Measure::Kind kind) {
  return std::span(kPercentiles).subspan(kind == arrival ? 0 : kind == value ? 1 : kPercentiles.size());
}

/// The share of the members, if it has that, and then the percentiles.
std::size_t planes_of(Measure::Kind kind) { return std::size_t{kind != value} + percentiles_of(kind).size(); }

/// Calls take(value) for each percentile that one of the values is at. They may be fewer than the members, as those
/// that are missing count as higher than any.
void select(std::span<float> values, std::size_t members, std::span<const u32> percentiles, auto&& take) {
  auto from = values.begin();
  for (const u32 percentile : percentiles) {
    const std::size_t rank = std::max<std::size_t>(1, (percentile * members + 99) / 100);
    if (rank > values.size()) return;
    const auto at = values.begin() + std::ptrdiff_t(rank - 1);
    std::ranges::nth_element(from, at, values.end());
    take(*at);
    from = at;
  }
}

/// The planes of one of RasterWriter's squares.
using Planes = std::span<std::vector<float>>;

/// One row of cells at a time is gathered from all members, so that it stays in the cache.
void sum_up_tile(std::span<const Outcome> outcomes, TileKey tile, u32 measure, Measure::Kind kind, Planes planes) {
  std::vector<Outcome::Cells> members;
  for (const Outcome& outcome : outcomes) {
    if (const auto cells = outcome.cells_in(tile, measure)) members.push_back(*cells);
  }
  const Point origin = grid::origin_of(tile);
  std::array<std::vector<float>, kTileSide> row;
  for (u32 r = 0; r < kTileSide && !members.empty(); ++r) {
    for (Outcome::Cells& cells : members) {
      for_each_column(read_value<u64>(cells.mask + r * sizeof(u64)), [&](int c) {
        row[c].push_back(read_value<float>(std::exchange(cells.values, cells.values + sizeof(float))));
      });
    }
    for (u32 c = 0; c < kTileSide; row[c++].clear()) {
      if (row[c].empty()) continue;
      auto plane = planes.begin();
      const auto put = [&](float one) { (*plane++)[(origin.y % kSide + r) * kSide + origin.x % kSide + c] = one; };
      if (kind == value) {
        row[c].resize(outcomes.size());
      } else {
        put(float(row[c].size()) / float(outcomes.size()));
      }
      select(row[c], outcomes.size(), percentiles_of(kind), put);
    }
  }
}

/// Squares are summed up by several threads, but written in the order of their keys.
void write_squares(std::span<const Outcome> outcomes, std::span<const Measure::Kind> measures, u32 threads,
                   RasterWriter& writer) {
  std::set<TileKey> all;
  for (const Outcome& outcome : outcomes) {
    for (const TileKey tile : outcome.tiles()) all.insert(tile / kTilesInSquare * kTilesInSquare);
  }
  const std::vector<TileKey> squares(all.begin(), all.end());
  std::size_t count = 0;
  for (const Measure::Kind kind : measures) count += planes_of(kind);
  const JobRunner pool = runtime::blocking_pool(threads);
  Progress progress("summing up the members", squares.size());
  for (std::size_t first = 0; first < squares.size(); first += threads) {
    const std::span batch = std::span(squares).subspan(first, std::min<std::size_t>(threads, squares.size() - first));
    std::vector planes(batch.size() * count, std::vector<float>(std::size_t{kSide} * kSide));
    const auto sum_up = [&](const JobThread&, std::size_t task) {
      const std::size_t square = task / kTilesInSquare;
      Planes rest = std::span(planes).subspan(square * count);
      for (u32 measure = 0; measure < measures.size(); ++measure) {
        sum_up_tile(outcomes, batch[square] + task % kTilesInSquare, measure, measures[measure], rest);
        rest = rest.subspan(planes_of(measures[measure]));
      }
    };
    pool.run({"sum_up", {parallel_stage(batch.size() * kTilesInSquare, sum_up)}});
    for (std::size_t n = 0; n < planes.size(); ++n) {
      writer.add_square(u32(n % count), grid::origin_of(batch[n / count]),
                        {reinterpret_cast<const char*>(planes[n].data()), planes[n].size() * sizeof(float)});
    }
    progress.add(batch.size());
  }
}

std::string percentile_field(const FieldLayout& field, u32 percentile) {
  return fmt::format("{}_p{}", field.name, percentile);
}

void describe_measure(const Measure& measure, json::array& fields, json::array& layers) {
  const auto add = [&](const std::string& name, std::string_view unit, const std::string& title, bool is_outlined) {
    const json::value stop = json::object{{"value", is_outlined ? measure.least : 0}};
    fields.push_back({{"name", name}, {"type", "float32"}, {"unit", unit}});
    layers.push_back({{"field", name},
                      {"title", title},
                      {"outlined", is_outlined},
                      {"at_tick_start", measure.at_tick_start},
                      {"stops", json::array(1, stop)}});
  };
  if (measure.kind == arrival) add("burn_probability", "", "Share of the members that burn the cell", false);
  if (measure.kind == reach) add("probability", "", "Share of the members that reach the cell", false);
  for (const u32 percentile : percentiles_of(measure.kind)) {
    if (measure.kind == value) {
      add(percentile_field(measure.field, percentile), measure.field.unit,
          fmt::format("Value that {}% of the members do not exceed", percentile), false);
    } else if (percentile == 0) {
      add("arrival_earliest_s", "s", "Earliest arrival", true);
    } else {
      add(fmt::format("arrival_p{}_s", percentile), "s",
          fmt::format("Time by which {}% of the members arrive", percentile), false);
    }
  }
}

}  // namespace

json::array odds_of(std::vector<float> firsts, Measure::Kind kind) {
  const std::size_t members = firsts.size();
  std::erase(firsts, HUGE_VALF);
  json::array odds(1, double(firsts.size()) / double(members));
  select(firsts, members, percentiles_of(kind), [&](float first) { odds.emplace_back(first); });
  return odds;
}

void Ensemble::describe(std::string_view of_run, const Schema& schema, std::span<const Measure> all,
                        const Places& named) {
  if (all.empty()) return;
  json::array fields;
  json::array layers;
  for (const Measure& measure : all) {
    measures.push_back(measure.kind);
    describe_measure(measure, fields, layers);
  }
  json::array rivals;
  json::array outdated;
  for (const FieldLayout& field : schema.fields) {
    rivals.emplace_back(field.name);
    for (const u32 percentile : percentiles_of(value))
      outdated.emplace_back(percentile_field(field, percentile) + ".tif");
  }
  places = u32(named.names.size());
  model = with_members(of_run, json::serialize(json::object{{"fields", std::move(fields)},
                                                            {"layers", std::move(layers)},
                                                            {"rivals", std::move(rivals)},
                                                            {"outdated", std::move(outdated)},
                                                            {"places", named.names}}));
}

std::string Ensemble::to_json() const {
  json::array kinds;
  for (const Measure::Kind kind : measures) kinds.emplace_back(int(kind));
  return json::serialize(json::object{{"settings", settings},
                                      {"members", members},
                                      {"tick", tick},
                                      {"model", model},
                                      {"measures", std::move(kinds)},
                                      {"places", places},
                                      {"headings", headings},
                                      {"tables", tables}});
}

Ensemble Ensemble::from_json(std::string_view text) {
  const json::value all = json::parse(text);
  Ensemble ensemble{.settings = all.at("settings").as_object(),
                    .members = all.at("members").to_number<u32>(),
                    .tick = all.at("tick").to_number<Tick>(),
                    .model = std::string(all.at("model").as_string()),
                    .places = all.at("places").to_number<u32>(),
                    .headings = std::string(all.at("headings").as_string()),
                    .tables = all.at("tables").as_object()};
  for (const json::value& kind : all.at("measures").as_array())
    ensemble.measures.push_back(Measure::Kind(kind.to_number<u8>()));
  return ensemble;
}

void Ensemble::require_room(const Path& folder) const {
  os::create_output_folder(folder);
  if (places > 0) require_room_for_places(folder);
  if (model.empty()) return;
  const json::value described = json::parse(model);
  for (const json::value& name : described.at("rivals").as_array()) {
    if (const Path file = folder / (std::string(name.as_string()) + ".tif"); std::filesystem::exists(file))
      throw UserError(
          fmt::format("{} is of an export, whose perimeters would be lost; give another --out", file.string()));
  }
}

void Ensemble::write(std::span<const Outcome> outcomes, const Path& folder, u32 threads) const {
  std::string table = headings + '\n';
  for (const Outcome& outcome : outcomes) table += fmt::format("{}\n", outcome.row());
  json::object texts = tables;
  texts["members.csv"] = table;
  if (model.empty()) {
    for (const auto& [name, text] : texts)
      os::replace_file(folder / Path(std::string_view(name)).filename(), text.as_string(), os::Durability::durable);
    return;
  }
  RasterWriter writer(model, tick, 1, folder);
  write_squares(outcomes, measures, threads, writer);
  json::array odds;
  for (u32 place = 0; place < places; ++place) {
    std::vector<float> firsts;
    for (const Outcome& outcome : outcomes) firsts.push_back(outcome.first_in(place));
    odds.push_back(odds_of(std::move(firsts), measures.front()));
  }
  writer.finish(json::serialize(json::object{{"tables", std::move(texts)}, {"place_odds", std::move(odds)}}));
}

}  // namespace tickgrid::data
