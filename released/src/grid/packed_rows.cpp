#include "grid/packed_rows.hpp"

#include <numeric>

#include "grid/maxima.hpp"

namespace tickgrid::grid {
namespace {

/// Rows that follow each other in a part, and will in the answer.
struct Run {
  u64 patch = 0;  ///< of its first row. They are numbered densely, so that sorting needs few passes
  const std::byte* first = nullptr;
  std::size_t rows = 0;
};

bool is_packed(const std::byte* row) { return (read_value<Point>(row).x & kPackedBit) != 0; }
Point position_of(const std::byte* row) { return {read_value<Point>(row).x & ~kPackedBit, read_value<Point>(row).y}; }
std::size_t rows_packed_at(const std::byte* head) { return read_value<RunLength>(head + sizeof(Point)); }

/// How many plain rows at the start are consecutive samples. Several parts may have the maxima of one patch, so each of
/// those stands by itself.
std::size_t run_length(std::span<const std::byte> rows, std::size_t size, const Window& window) {
  if (window.reduce == Reduce::max && window.step > 1) return 1;
  const auto first = read_value<Point>(rows.data());
  std::size_t count = 1;
  for (i64 x = first.x + window.step; x < kMapSide && count * size < rows.size() && count < UINT16_MAX; ++count) {
    if (read_value<Point>(&rows[count * size]) != Point{u32(std::exchange(x, x + window.step)), first.y}) break;
  }
  return count;
}

/// Calls use(bytes), with a constant if it is one of the usual sizes, so that copying needs no call.
void with_size(std::size_t bytes, auto&& use) {
  if (bytes == 1) return use(std::integral_constant<std::size_t, 1>{});
  if (bytes == 4) return use(std::integral_constant<std::size_t, 4>{});
  if (bytes == 8) return use(std::integral_constant<std::size_t, 8>{});
  use(bytes);
}

std::vector<Run> runs_in(std::span<const Bytes> parts, std::size_t size, const Window& window) {
  const auto step = u32(window.step);
  const u64 columns = window.columns();
  std::vector<Run> runs;
  for (const Bytes& part : parts) {
    for (std::span rest = part.span(); !rest.empty();) {
      const std::byte* const first = rest.data();
      const Point point = position_of(first);
      const std::size_t rows = is_packed(first) ? rows_packed_at(first) : run_length(rest, size, window);
      runs.push_back({u32(point.y - window.box.y) / step * columns + u32(point.x - window.box.x) / step, first, rows});
      rest = rest.subspan(is_packed(first) ? run_bytes(rows, size) : rows * size);
    }
  }
  return runs;
}

void unpack(const Run& run, std::size_t size, u32 step, std::byte* to) {
  with_size(size - sizeof(Point), [=](auto field_bytes) {
    // These are all copies, since the compiler must assume that writing bytes changes whatever is in memory.
    const std::byte* fields = run.first + kRunHeadBytes;
    std::byte* row = to;
    auto position = std::bit_cast<u64>(position_of(run.first));
    const auto eastwards = std::bit_cast<u64>(Point{step, 0});
#pragma GCC unroll 4
    for (std::size_t left = run.rows; left > 0; --left, position += eastwards) {
      std::memcpy(row, &position, sizeof position);
      std::memcpy(row + sizeof position, std::exchange(fields, fields + field_bytes), field_bytes);
      row += sizeof position + field_bytes;
    }
  });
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

std::optional<u64> count_rows(std::span<const std::byte> packed, std::size_t row_bytes) {
  u64 rows = 0;
  while (!packed.empty()) {
    if (packed.size() < sizeof(Point)) return std::nullopt;
    const bool is_run = is_packed(packed.data());
    if (is_run && packed.size() < kRunHeadBytes) return std::nullopt;
    const std::size_t count = is_run ? rows_packed_at(packed.data()) : 1;
    const std::size_t bytes = is_run ? run_bytes(count, row_bytes) : row_bytes;
    if (count == 0 || bytes > packed.size()) return std::nullopt;
    rows += count;
    packed = packed.subspan(bytes);
  }
  return rows;
}

void append_joined_rows(std::span<const Bytes> parts, const Schema& schema, const Window& window, Buffer& joined) {
  const std::size_t size = row_bytes(schema);
  std::vector<Run> runs = runs_in(parts, size, window);
  sort_by_patch(runs, window.patches());
  std::size_t rows = 0;
  for (const Run& run : runs) rows += run.rows;
  joined.reserve(joined.size() + rows * size);
  for (std::size_t i = 0; i < runs.size(); ++i) {
    const Run& run = runs[i];
    if (is_packed(run.first)) {
      unpack(run, size, u32(window.step), joined.extend(run.rows * size));
    } else if (i > 0 && run.patch == runs[i - 1].patch) {
      raise_row(joined.data() + joined.size() - size, run.first, schema);
    } else {
      joined.append({run.first, run.rows * size});
    }
  }
}

Bytes join_rows(std::span<const Bytes> parts, const Schema& schema, const Window& window) {
  Buffer joined;
  append_joined_rows(parts, schema, window, joined);
  return joined.share();
}

}  // namespace tickgrid::grid
