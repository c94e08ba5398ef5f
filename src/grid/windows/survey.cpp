#include "grid/windows/survey.hpp"

#include <cmath>
#include <ranges>

#include "base/hash.hpp"

namespace tickgrid::grid {
namespace {

/// Many more than are kept, as most active cells may be of no interest: a young fire has far more smoke than ash.
constexpr u64 kRows = u64{1} << 18;
/// A share that is counted among so many is right to about a hundredth.
constexpr u64 kCellsKept = 4096;
/// Each is a query of its own.
constexpr std::size_t kMostWindows = 16;

/// Any two that are less than `gap` apart become the box around both.
std::vector<Box> merged(std::span<const Box> boxes, i64 gap) {
  std::vector<Box> apart;
  for (Box box : boxes) {
    const auto is_near = [&](const Box& other) {
      return other.x < box.x + box.width + gap && box.x < other.x + other.width + gap &&
             other.y < box.y + box.height + gap && box.y < other.y + other.height + gap;
    };
    for (auto other = std::ranges::find_if(apart, is_near); other != apart.end();
         other = std::ranges::find_if(apart, is_near)) {
      const i64 x = std::min(box.x, other->x);
      const i64 y = std::min(box.y, other->y);
      box = {x, y, std::max(box.x + box.width, other->x + other->width) - x,
             std::max(box.y + box.height, other->y + other->height) - y};
      apart.erase(other);
    }
    apart.push_back(box);
  }
  return apart;
}

}  // namespace

Window window_of_survey(u64 cells) {
  return {{0, 0, kMapSide, kMapSide}, 1 + i64(std::sqrt(double(cells) / double(kRows)))};
}

std::vector<Window> closer_windows(const Survey& survey, const Window& window, u64 cells) {
  if (survey.cells.empty() || survey.cells.size() >= kCellsKept / 4) return {};
  std::vector<Box> boxes;
  for (const i64 margin = 4 * window.step; const Point cell : survey.cells) {
    const i64 x = std::max<i64>(cell.x - margin, 0);
    const i64 y = std::max<i64>(cell.y - margin, 0);
    boxes.push_back({x, y, std::min<i64>(cell.x + margin, kMapSide) - x, std::min<i64>(cell.y + margin, kMapSide) - y});
  }
  boxes = merged(boxes, 0);
  for (i64 gap = window.step; boxes.size() > kMostWindows; gap *= 2) boxes = merged(boxes, gap);

  double area = 0;
  for (const Box& box : boxes) area += double(box.width) * double(box.height);
  const i64 step = window_of_survey(u64(std::min(double(cells), area))).step;
  std::vector<Window> windows;
  for (const Box& box : boxes) {
    if (step < window.step) windows.push_back({box, step});
  }
  return windows;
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
  return survey;
}

Survey sample_of(std::span<const Survey> surveys) {
  Survey sample{std::ranges::min(surveys | std::views::transform(&Survey::tick)), {}};
  for (const Survey& one : surveys) sample.cells.insert(sample.cells.end(), one.cells.begin(), one.cells.end());
  // Every nth might all lie in one column.
  const u64 one_in = 1 + sample.cells.size() / kCellsKept;
  std::erase_if(sample.cells, [&](Point cell) { return hash_pair(cell.x, cell.y) % one_in != 0; });
  return sample;
}

Survey survey_of(const Tiles& tiles, u64 cells, const Kernel& model, Tick tick) {
  const auto through = [&](const Window& window) {
    return survey_from(std::array{capture(tiles, model.schema(), window)}, window, model, tick);
  };
  const Window whole = window_of_survey(cells);
  const Survey first = through(whole);
  std::vector<Survey> closer;
  for (const Window& window : closer_windows(first, whole, cells)) closer.push_back(through(window));
  return sample_of(closer.empty() ? std::span(&first, 1) : closer);
}

}  // namespace tickgrid::grid
