// Turns the chunks of a checkpoint into rasters, on every core.
#pragma once

#include "base/job.hpp"
#include "data/raster_writer.hpp"
#include "grid/window.hpp"

namespace tickgrid::data {

/// A large export says on stderr how far it has got.
class ChunkPainter {
 public:
  /// `whole` samples the grid, and `edge` is for RasterWriter::add_edge().
  ChunkPainter(RasterWriter& writer, Schema schema, const grid::Window& whole, std::vector<grid::Window> edge);

  /// It may keep the chunk until it has one for each core.
  void add(Bytes chunk, grid::Range range);
  /// Paints those that it still has.
  void flush();

 private:
  void paint(const grid::Tiles& tiles);
  void sample(const grid::Tiles& tiles);
  void paint_square(std::span<const grid::TileRecord* const> tiles) const;
  void count_painted(u64 cells);

  RasterWriter& writer_;
  Schema schema_;
  grid::Window whole_;
  std::vector<grid::Window> edge_;
  JobRunner pool_;
  std::vector<std::pair<Bytes, grid::Range>> waiting_;
  std::mutex progress_;  ///< guards what follows
  u64 cells_ = 0;
  Instant shown_at_ = std::chrono::steady_clock::now();
};

}  // namespace tickgrid::data
