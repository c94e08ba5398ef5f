#include "grid/join.hpp"

#include <numeric>

#include "grid/maxima.hpp"

namespace tickgrid::grid {
namespace {

/// Rows that follow each other in a part, and will in the answer. A tile gives up to 64 at a time.
struct Run {
  u64 patch = 0;  ///< of its first row. They are numbered densely, so that sorting needs few passes
  std::span<const std::byte> rows;
};

/// Several parts may have the maxima of one patch, so each row of maxima is a run by itself.
std::vector<Run> runs_in(std::span<const Bytes> parts, std::size_t size, const Window& window) {
  const auto step = u32(window.step);
  const u64 columns = window.columns();
  const bool may_repeat = window.reduce == Reduce::max && step > 1;
  std::vector<Run> runs;
  for (const Bytes& part : parts) {
    for (const std::byte *row = part.data(), *end = row + part.size(); row != end;) {
      const std::byte* const first = std::exchange(row, row + size);
      const auto point = read_value<Point>(first);
      for (Point next{point.x + step, point.y}; !may_repeat && row != end && read_value<Point>(row) == next;
           next.x += step)
        row += size;
      runs.push_back({u32(point.y - window.box.y) / step * columns + u32(point.x - window.box.x) / step, {first, row}});
    }
  }
  return runs;
}

/// A radix sort, from the lowest digit up.
void sort_by_patch(std::vector<Run>& runs, u64 patches) {
  constexpr int kDigitBits = 9;
  constexpr u64 kDigits = u64{1} << kDigitBits;
  std::vector<Run> sorted(runs.size());
  for (int shift = 0; (patches - 1) >> shift != 0; shift += kDigitBits) {
    std::array<u32, kDigits> next{};
    for (const Run& run : runs) ++next[(run.patch >> shift) % kDigits];
    std::exclusive_scan(next.begin(), next.end(), next.begin(), u32{0});
    for (const Run& run : runs) sorted[next[(run.patch >> shift) % kDigits]++] = run;
    runs.swap(sorted);
  }
}

}  // namespace

void append_joined_rows(std::span<const Bytes> parts, const Schema& schema, const Window& window, Buffer& joined) {
  const std::size_t size = row_bytes(schema);
  std::vector<Run> runs = runs_in(parts, size, window);
  sort_by_patch(runs, window.patches());
  for (std::size_t i = 0; i < runs.size(); ++i) {
    if (i > 0 && runs[i].patch == runs[i - 1].patch) {
      raise_row(joined.data() + joined.size() - size, runs[i].rows.data(), schema);
    } else {
      joined.append(runs[i].rows);
    }
  }
}

Bytes join_rows(std::span<const Bytes> parts, const Schema& schema, const Window& window) {
  std::size_t bytes = 0;
  for (const Bytes& part : parts) bytes += part.size();
  Buffer joined(bytes);
  append_joined_rows(parts, schema, window, joined);
  return joined.share();
}

}  // namespace tickgrid::grid
