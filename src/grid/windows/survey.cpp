#include "grid/windows/survey.hpp"

#include <cmath>

#include "base/hash.hpp"

namespace tickgrid::grid {
namespace {

/// Many more than are kept, as most active cells may be of no interest: a young fire has far more smoke than ash.
constexpr u64 kRows = u64{1} << 18;
/// A share that is counted among so many is right to about a hundredth.
constexpr u64 kCellsKept = 4096;

}  // namespace

Window window_of_survey(u64 cells) {
  return {{0, 0, kMapSide, kMapSide}, 1 + i64(std::sqrt(double(cells) / double(kRows)))};
}

Survey survey_from(std::span<const Bytes> parts, const Window& window, const Kernel& model, Tick tick) {
  const Schema& schema = model.schema();
  auto field = schema.fields.begin();
  std::size_t offset = sizeof(Point);
  for (; field->name != extras_of(model).weighing->surveyed_field(); ++field) offset += field->value_bytes;

  Survey survey{tick, {}};
  const Bytes rows = join_rows(parts, schema, window);
  for (std::size_t at = 0, bytes = row_bytes(schema); at < rows.size(); at += bytes) {
    const std::span value(rows.data() + at + offset, field->value_bytes);
    if (std::ranges::count(value, std::byte{}) < std::ssize(value))
      std::memcpy(&survey.cells.emplace_back(), rows.data() + at, sizeof(Point));
  }
  // Every nth might all lie in one column.
  const u64 one_in = 1 + survey.cells.size() / kCellsKept;
  std::erase_if(survey.cells, [&](Point cell) { return hash_pair(cell.x, cell.y) % one_in != 0; });
  return survey;
}

Survey survey_of(const Tiles& tiles, u64 cells, const Kernel& model, Tick tick) {
  const Window window = window_of_survey(cells);
  return survey_from(std::array{capture(tiles, model.schema(), window)}, window, model, tick);
}

}  // namespace tickgrid::grid
