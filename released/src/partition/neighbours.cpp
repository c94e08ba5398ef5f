#include "partition/neighbours.hpp"

#include <algorithm>

namespace tickgrid::partition {
namespace {

bool covers(const grid::Box& box, Square square) {
  return box.x <= square.x && square.x + square.side <= box.x + box.width && box.y <= square.y &&
         square.y + square.side <= box.y + box.height;
}

/// Finds the owners under some boxes in one walk down the quadtree, which goes only where a box meets a boundary.
class OwnerSearch {
 public:
  OwnerSearch(const Table& table, std::vector<grid::Box> boxes) : rows_(table.rows), boxes_(std::move(boxes)) {}

  std::vector<ShardId> owners() && {
    visit(grid::kAllKeys, rows_, 0);
    std::ranges::sort(owners_);
    owners_.erase(std::ranges::unique(owners_).begin(), owners_.end());
    return std::move(owners_);
  }

 private:
  using Rows = std::span<const Table::Row>;

  static Rows rows_in(Rows rows, Range node) {
    return {std::ranges::upper_bound(rows, node.from, {}, &Table::Row::from) - 1,
            std::ranges::lower_bound(rows, node.end, {}, &Table::Row::from)};
  }

  /// `rows` own the node. The boxes that overlap its parent are boxes_[first_box ..].
  void visit(Range node, Rows rows, std::size_t first_box) {
    const Square square = grid::square_of(node);
    const std::size_t end_box = boxes_.size();
    bool all_found = false;
    for (std::size_t i = first_box; i < end_box && !all_found; ++i) {
      const grid::Box box = boxes_[i];
      if (!box.overlaps(square)) continue;
      all_found = rows.size() == 1 || covers(box, square);
      boxes_.push_back(box);
    }
    if (all_found) {
      for (const Table::Row& row : rows) owners_.push_back(row.worker);
    } else if (boxes_.size() > end_box) {
      const u64 quarter = node.width() / 4;
      for (TileKey from = node.from; from < node.end; from += quarter) {
        const Range child{from, from + quarter};
        visit(child, rows_in(rows, child), end_box);
      }
    }
    boxes_.resize(end_box);
  }

  Rows rows_;
  std::vector<grid::Box> boxes_;  ///< a stack, with one list for each level of the walk
  std::vector<ShardId> owners_;
};

/// The largest node of the quadtree that starts where `range` does and lies inside it.
Range first_node(Range range) {
  const int bits = std::min<int>(std::countr_zero(range.from), std::bit_width(range.width()) - 1);
  return {range.from, range.from + (u64{1} << (bits - bits % 2))};
}

}  // namespace

std::vector<ShardId> owners_within_reach(const Table& table, std::span<const Range> ranges, u32 reach) {
  const i64 margin = std::max<i64>(1, (i64{reach} + kTileSide - 1) / kTileSide) * kTileSide;
  std::vector<grid::Box> boxes;
  for (Range rest : ranges) {
    while (!rest.empty()) {
      const Range node = first_node(rest);
      const Square square = grid::square_of(node);
      boxes.push_back({square.x - margin, square.y - margin, square.side + 2 * margin, square.side + 2 * margin});
      rest.from = node.end;
    }
  }
  return OwnerSearch(table, std::move(boxes)).owners();
}

std::vector<ShardId> owners_in(const Table& table, const grid::Box& box) {
  if (box.width <= 0 || box.height <= 0) return {};
  return OwnerSearch(table, {box}).owners();
}

}  // namespace tickgrid::partition
