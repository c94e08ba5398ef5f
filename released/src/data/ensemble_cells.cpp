#include "data/ensemble_cells.hpp"

#include <fmt/format.h>

#include <boost/json.hpp>

#include "grid/description.hpp"
#include "grid/shard.hpp"
#include "grid/window.hpp"

namespace tickgrid::data {
namespace {

namespace json = boost::json;

constexpr u32 kSide = RasterWriter::kSquareSide;
/// No window of this side is too large to capture.
constexpr i64 kPieceSide = 2048;
/// The 0th is the earliest member's.
constexpr std::array<u32, 4> kPercentiles{0, 10, 50, 90};

std::string field_of(u32 percentile) {
  return percentile == 0 ? "arrival_earliest_s" : fmt::format("arrival_p{}_s", percentile);
}

/// The same place and times, with the ensemble's fields in place of the model's.
json::object with_own_fields(std::string_view model, double earliest_s) {
  json::array fields;
  json::array layers;
  const auto add = [&](const std::string& name, std::string_view unit, const std::string& title) {
    fields.push_back({{"name", name}, {"type", "float32"}, {"unit", unit}});
    layers.push_back({{"field", name},
                      {"title", title},
                      {"outlined", name == field_of(0)},
                      {"stops", json::array{json::value(json::object{{"value", earliest_s}})}}});
  };
  add("burn_probability", "", "Share of the members that burn the cell");
  for (const u32 percentile : kPercentiles) {
    add(field_of(percentile), "s",
        percentile == 0 ? "Earliest arrival" : fmt::format("Time by which {}% of the members arrive", percentile));
  }
  json::object described = json::parse(model).as_object();
  described.at("fields") = std::move(fields);
  described.at("layers") = std::move(layers);
  return described;
}

}  // namespace

EnsembleCells::EnsembleCells(const Scenario& scenario) : schema_(scenario.kernel->schema()) {
  const Description description = grid::checked_description(*scenario.kernel);
  const auto layer = std::ranges::find_if(description.layers, &Layer::outlined);
  if (description.place && description.tick_s && layer != description.layers.end() && !layer->stops.empty()) {
    place_ = *description.place;
    earliest_s_ = layer->stops.front().value;
    for (const FieldLayout& field : schema_.fields) {
      if (field.name == layer->field && field.number == Number::floating && field.value_bytes == sizeof(float)) return;
      offset_in_row_ += field.value_bytes;
    }
  }
  throw UserError(
      fmt::format("the model \"{}\" has no place and times of arrival, so it can have no ensemble", scenario.model));
}

double EnsembleCells::add(Replay& member) {
  Squares own;
  u64 reached = 0;
  const std::size_t row_bytes = grid::row_bytes(schema_);
  for (i64 y = 0; y < place_.height; y += kPieceSide) {
    for (i64 x = 0; x < place_.width; x += kPieceSide) {
      const Bytes rows = grid::capture(member.shard().tiles(), schema_, {{x, y, kPieceSide, kPieceSide}});
      for (std::size_t at = 0; at < rows.size(); at += row_bytes) {
        const auto cell = read_value<Point>(rows.data() + at);
        const auto time_s = read_value<float>(rows.data() + at + offset_in_row_);
        if (!(time_s >= earliest_s_) || cell.x >= place_.width || cell.y >= place_.height) continue;
        own[{cell.y / kSide * kSide, cell.x / kSide * kSide}].push_back(
            {cell.y % kSide * kSide + cell.x % kSide, time_s});
        ++reached;
      }
    }
  }
  const std::lock_guard lock(mutex_);
  ++members_;
  for (const auto& [corner, arrivals] : own)
    squares_[corner].insert(squares_[corner].end(), arrivals.begin(), arrivals.end());
  return double(reached) * place_.cell_m * place_.cell_m / 1e4;
}

void EnsembleCells::require_no_export_in(const Path& folder) const {
  for (const FieldLayout& field : schema_.fields) {
    if (const Path file = folder / (field.name + ".tif"); std::filesystem::exists(file))
      throw UserError(
          fmt::format("{} is of an export, whose perimeters would be lost; give another --out", file.string()));
  }
}

void EnsembleCells::write(std::string_view model, Tick tick, std::string_view members, const Path& folder) {
  json::object described = with_own_fields(model, earliest_s_);
  described["tables"] = json::object{{"members.csv", members}};
  json::array& rivals = described["rivals"].emplace_array();
  for (const FieldLayout& field : schema_.fields) rivals.emplace_back(field.name);
  RasterWriter writer(json::serialize(described), tick, 1, folder);
  for (auto& [corner, arrivals] : squares_) write_square(writer, {corner.second, corner.first}, arrivals);
  writer.finish();
}

/// A member that never reaches a cell counts as later than any other.
void EnsembleCells::write_square(RasterWriter& writer, Point corner, std::vector<Arrival>& arrivals) const {
  std::ranges::sort(arrivals);
  std::vector<std::vector<float>> planes(1 + kPercentiles.size(), std::vector<float>(std::size_t{kSide} * kSide));
  for (auto first = arrivals.begin(); first != arrivals.end();) {
    const u32 cell = first->cell;
    const auto end = std::find_if(first, arrivals.end(), [&](Arrival other) { return other.cell != cell; });
    planes[0][cell] = float(end - first) / float(members_);
    for (std::size_t n = 0; n < kPercentiles.size(); ++n) {
      const u32 rank = std::max<u32>(1, (kPercentiles.at(n) * members_ + 99) / 100);
      if (rank <= end - first) planes[n + 1][cell] = first[rank - 1].time_s;
    }
    first = end;
  }
  for (u32 field = 0; field < planes.size(); ++field) {
    const std::span<const std::byte> bytes = std::as_bytes(std::span(planes[field]));
    writer.add_square(field, corner, {reinterpret_cast<const char*>(bytes.data()), bytes.size()});
  }
}

}  // namespace tickgrid::data
