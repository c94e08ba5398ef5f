// Reading cells out of the grid, for queries.
#pragma once

#include "base/bytes.hpp"
#include "grid/tiles.hpp"
#include "tickgrid/extras.hpp"
#include "tickgrid/kernel.hpp"

namespace tickgrid::grid {

/// What stands for each patch of `step` x `step` cells.
enum class Reduce : u8 {
  sample,  ///< its north-west cell, if that is active
  max,     ///< a row at its north-west cell with each field's greatest value, if any of its cells is active
  place,   ///< the history of the named place whose number is `step` - 1. See place_rows.hpp
};

inline constexpr u64 kSmallWindowCells = u64{512} * 512;
/// Visiting a block takes about as long as reading this many cells, even if it holds no sample.
inline constexpr u64 kCellsPerBlockVisit = 256;

/// A box, divided from its corner into patches of `step` x `step` cells.
struct Window {
  Box box;
  i64 step = 1;
  Reduce reduce = Reduce::sample;

  constexpr u64 columns() const { return (box.width - 1) / step + 1; }
  constexpr u64 rows() const { return (box.height - 1) / step + 1; }
  constexpr u64 patches() const { return columns() * rows(); }
  constexpr u64 most_cells_read() const { return reduce == Reduce::max ? u64(box.width) * u64(box.height) : patches(); }
  constexpr u64 most_blocks_visited() const {
    return u64(box.width / kBlockSide + 2) * u64(box.height / kBlockSide + 2);
  }
  /// The most work that capturing it can be, counted in cells. A history is cut out of a memo of any size.
  constexpr u64 cost() const {
    if (reduce == Reduce::place) return kSmallWindowCells;
    return std::max(most_cells_read(), most_blocks_visited() * kCellsPerBlockVisit);
  }
  /// Whether capturing it may take more than a millisecond or two.
  constexpr bool is_large() const { return cost() > kSmallWindowCells; }

  friend constexpr auto operator<=>(const Window&, const Window&) = default;
};

/// No answer holds more cells than this, however large or small its window.
inline constexpr u64 kMaxWindowCells = u64{1} << 22;
/// Nor more bytes of rows than this, which is what one message on a link can carry.
inline constexpr u64 kMaxWindowBytes = 256 * MiB;
constexpr u64 most_cells_in_answer(std::size_t row_bytes) {
  return std::min(kMaxWindowCells, kMaxWindowBytes / row_bytes);
}
/// A window that is reduced to maxima has no more patches than this.
inline constexpr u64 kMaxReducedPatches = u64{1} << 21;

/// A row is one active cell: x and y as 32-bit integers, then each field in the order declared, with no padding.
inline std::size_t row_bytes(const Schema& schema) {
  std::size_t bytes = 2 * sizeof(u32);
  for (const FieldLayout& field : schema.fields) bytes += field.value_bytes;
  return bytes;
}

/// packed_rows.hpp describes the second.
enum class RowForm : u8 { plain, packed };

struct RowCount {
  u64 rows = 0;
  u64 packed_bytes = 0;
};

/// What a window with Reduce::place needs: the model, and the tick that the tiles are of.
struct Historian {
  const Watching* model = nullptr;
  Tick tick = 0;
};

/// Copies a window's rows out of some tiles, one block at a time, so that several threads can share the work.
///
/// First count() every block, then allocate(), and then copy() every block. Calls for different blocks may overlap.
/// The tiles are only read, and must not change meanwhile. Besides the answer, which is allocated once, it takes 32
/// bytes for each block, and at most 300 KiB for each call that is running.
class WindowCapture {
 public:
  WindowCapture(const Tiles& tiles, const Schema& schema, const Window& window, Historian historian = {});

  /// How many blocks overlap the window.
  std::size_t blocks() const { return parts_.size(); }
  /// Reads only activity masks, unless it has to make a history.
  void count(std::size_t block);
  /// The rows that have been counted.
  u64 rows() const;
  /// Returns the memory that copy() then fills with rows, in no promised order. A patch of maxima has a row for each
  /// block in which it has an active cell.
  Bytes allocate(RowForm form);
  void copy(std::size_t block) const;

 private:
  struct Part {
    const Tiles::Index::value_type* block = nullptr;
    RowCount count;
    std::byte* destination = nullptr;
  };

  const Schema& schema_;
  Window window_;
  Historian historian_;
  std::vector<std::byte> history_rows_;
  RowForm form_ = RowForm::plain;
  std::vector<Part> parts_;
};

/// All the steps of a WindowCapture, on the calling thread. The rows are plain.
Bytes capture(const Tiles& tiles, const Schema& schema, const Window& window, Historian historian = {});

/// Joins what several owners have captured into rows that are sorted by y, then x, with one for each patch.
Bytes join_rows(std::span<const Bytes> parts, const Schema& schema, const Window& window);

}  // namespace tickgrid::grid
