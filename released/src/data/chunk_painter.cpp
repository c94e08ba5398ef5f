#include "data/chunk_painter.hpp"

#include <fmt/format.h>

#include "grid/planes.hpp"
#include "grid/snapshot.hpp"
#include "os/resources.hpp"
#include "runtime/thread_pool.hpp"

namespace tickgrid::data {
namespace {

constexpr u32 kSide = RasterWriter::kSquareSide;
/// The tiles of a square have consecutive keys.
constexpr u32 kTilesInSquare = (kSide / kTileSide) * (kSide / kTileSide);
constexpr Duration kProgressEvery = std::chrono::seconds(2);
constexpr u64 kLeastCellsForProgress = 20'000'000;

/// The samples in a square, of a window that starts at cell (0, 0).
grid::Window part_in(const grid::Window& whole, Square square) {
  const auto first_from = [&](i64 at) { return (at + whole.step - 1) / whole.step * whole.step; };
  const i64 x = first_from(square.x);
  const i64 y = first_from(square.y);
  return {{x, y, square.x + square.side - x, square.y + square.side - y}, whole.step};
}

}  // namespace

ChunkPainter::ChunkPainter(RasterWriter& writer, Schema schema, const grid::Window& whole,
                           std::vector<grid::Window> edge)
    : writer_(writer),
      schema_(std::move(schema)),
      whole_(whole),
      edge_(std::move(edge)),
      pool_(runtime::blocking_pool(os::usable_cores())) {}

void ChunkPainter::add(Bytes chunk, grid::Range range) {
  waiting_.emplace_back(std::move(chunk), range);
  if (waiting_.size() >= pool_.threads) flush();
}

void ChunkPainter::flush() {
  const auto paint_one = [this](const JobThread&, std::size_t n) {
    const auto shard = grid::load_range(schema_, waiting_[n].first, waiting_[n].second);
    whole_.step == 1 ? paint(shard->tiles()) : sample(shard->tiles());
  };
  pool_.run({"paint", {parallel_stage(waiting_.size(), paint_one)}});
  waiting_.clear();
}

/// A few bytes of memos may stand for very many cells, so rows are made for one block at a time.
void ChunkPainter::sample(const grid::Tiles& tiles) {
  for (const grid::Window& piece : edge_) writer_.add_edge(grid::capture(tiles, schema_, piece).text());
  for (const auto& [key, block] : tiles.blocks()) {
    const grid::Window part = part_in(whole_, grid::square_of(grid::whole_block(key)));
    if (part.box.width > 0 && part.box.height > 0) writer_.add(grid::capture(tiles, schema_, part).text());
    tiles.for_each(grid::whole_block(key), [&](const grid::TileRecord& tile) { count_painted(tile.active_cells); });
  }
}

void ChunkPainter::paint(const grid::Tiles& tiles) {
  std::vector<const grid::TileRecord*> square;
  tiles.for_each(grid::kAllKeys, [&](const grid::TileRecord& tile) {
    if (!square.empty() && square.front()->key / kTilesInSquare != tile.key / kTilesInSquare)
      paint_square(std::exchange(square, {}));
    if (tile.active_cells > 0) square.push_back(&tile);
    count_painted(tile.active_cells);
  });
  if (!square.empty()) paint_square(square);
}

void ChunkPainter::paint_square(std::span<const grid::TileRecord* const> tiles) const {
  const Point corner = grid::origin_of(tiles.front()->key / kTilesInSquare * kTilesInSquare);
  grid::PlaneRoom room;
  std::string values;
  for (u32 n = 0; n < schema_.fields.size(); ++n) {
    const FieldLayout& field = schema_.fields[n];
    const std::size_t size = field.value_bytes;
    values.clear();
    for (const grid::TileRecord* tile : tiles) {
      const std::byte* plane = grid::plane_of(*tile, schema_, field, {}, room);
      if (plane == grid::kBlankPlane.bytes.data()) continue;
      values.resize(size * kSide * kSide);
      const Point origin = grid::origin_of(tile->key);
      for (std::size_t r = 0; r < kTileSide; ++r) {
        char* row = &values[((origin.y - corner.y + r) * kSide + origin.x - corner.x) * size];
        std::memcpy(row, plane + r * kTileSide * size, kTileSide * size);
        for_each_column(~tile->active[r], [&](int c) { std::memset(row + c * size, 0, size); });
      }
    }
    if (!values.empty()) writer_.add_square(n, corner, values);
  }
}

void ChunkPainter::count_painted(u64 cells) {
  const std::lock_guard lock(progress_);
  cells_ += cells;
  const Instant now = std::chrono::steady_clock::now();
  if (cells_ < kLeastCellsForProgress || now < shown_at_ + kProgressEvery) return;
  shown_at_ = now;
  fmt::print(stderr, "{} million cells are painted\n", cells_ / 1'000'000);
}

}  // namespace tickgrid::data
