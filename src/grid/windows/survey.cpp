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

std::optional<Window> closer_window(const Survey& survey, const Window& window, u64 cells) {
  if (survey.cells.empty() || survey.cells.size() >= kCellsKept / 4) return std::nullopt;
  const auto [west, east] = std::ranges::minmax(survey.cells, {}, &Point::x);
  const auto [north, south] = std::ranges::minmax(survey.cells, {}, &Point::y);
  const i64 margin = 4 * window.step;
  const i64 x = std::max<i64>(west.x - margin, 0);
  const i64 y = std::max<i64>(north.y - margin, 0);
  const Box box{x, y, std::min<i64>(east.x + margin, kMapSide) - x, std::min<i64>(south.y + margin, kMapSide) - y};
  const i64 step = window_of_survey(std::min(cells, u64(box.width) * u64(box.height))).step;
  return step < window.step ? std::optional(Window{box, step}) : std::nullopt;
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
  const auto through = [&](const Window& window) {
    return survey_from(std::array{capture(tiles, model.schema(), window)}, window, model, tick);
  };
  const Window whole = window_of_survey(cells);
  Survey survey = through(whole);
  if (const auto closer = closer_window(survey, whole, cells)) return through(*closer);
  return survey;
}

}  // namespace tickgrid::grid
