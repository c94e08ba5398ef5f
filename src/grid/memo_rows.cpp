#include "grid/memo_rows.hpp"

namespace tickgrid::grid {
namespace {

using Size = u64;

std::span<const std::byte> memo_in(const Tiles::Block& block, const Schema& schema, const Window& window) {
  const TileKey key = key_of({u32(window.box.x), u32(window.box.y)});
  if ((block.present & bit_of(key)) == 0) return {};
  return memo_of(*block.tiles[key % kBlockTiles], schema);
}

std::size_t field_bytes(const Schema& schema) { return row_bytes(schema) - sizeof(Point); }

}  // namespace

u64 count_memo_rows(const Tiles::Block& block, const Schema& schema, const Window& window) {
  const std::size_t size = memo_in(block, schema, window).size();
  return size == 0 ? 0 : (sizeof(Size) + size - 1) / field_bytes(schema) + 1;
}

void copy_memo_rows(const Tiles::Block& block, const Schema& schema, const Window& window, std::byte* rows) {
  const std::span memo = memo_in(block, schema, window);
  const Size size = memo.size();
  const std::size_t each = field_bytes(schema);
  std::vector<std::byte> fields(sizeof size + size + each);
  std::memcpy(fields.data(), &size, sizeof size);
  std::ranges::copy(memo, fields.data() + sizeof size);
  for (u32 n = 0; n * each < sizeof size + size; ++n) {
    const Point cell{u32(window.box.x) + n, u32(window.box.y)};
    std::memcpy(rows, &cell, sizeof cell);
    rows = std::copy_n(&fields[n * each], each, rows + sizeof cell);
  }
}

std::vector<std::byte> join_memo(std::span<const Bytes> parts, const Schema& schema, const Window& window) {
  const Bytes rows = join_rows(parts, schema, {{window.box.x, window.box.y, kMaxWindowCells, 1}});
  const std::size_t stride = row_bytes(schema);
  std::vector<std::byte> fields;
  for (std::size_t at = 0; at < rows.size(); at += stride)
    fields.insert(fields.end(), rows.data() + at + sizeof(Point), rows.data() + at + stride);
  if (fields.empty()) return {};
  ensure(fields.size() >= sizeof(Size) && read_value<Size>(fields.data()) <= fields.size() - sizeof(Size),
         "a memo's rows are cut short");
  const std::byte* const memo = fields.data() + sizeof(Size);
  return {memo, memo + read_value<Size>(fields.data())};
}

}  // namespace tickgrid::grid
