#include "partition/neighbours.hpp"

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>
#include <ranges>

namespace tickgrid::partition {
namespace {

bool covers(const grid::Box& box, Square square) {
  return box.x <= square.x && square.x + square.side <= box.x + box.width && box.y <= square.y &&
         square.y + square.side <= box.y + box.height;
}

/// No box within the bounds can then cover the square, and sorting them out would drop few.
bool is_far_larger(Square square, const grid::Box& bounds) {
  return square.side > std::max(bounds.width, bounds.height);
}

/// Finds the owners under some boxes in one walk down the quadtree, which goes only where a box meets a boundary of an
/// owner that is still sought.
class OwnerSearch {
 public:
  OwnerSearch(const Table& table, std::vector<grid::Box> boxes, const Sought& sought)
      : rows_(table.rows), boxes_(std::move(boxes)), sought_(sought) {}

  std::vector<ShardId> owners() && {
    if (!boxes_.empty()) visit(grid::kAllKeys, rows_, list_from(0));
    std::vector<ShardId> owners(found_.begin(), found_.end());
    std::ranges::sort(owners);
    return owners;
  }

 private:
  using Rows = std::span<const Table::Row>;
  /// Some of `boxes_`, and the smallest box around them.
  struct List {
    std::size_t first = 0;
    std::size_t end = 0;
    grid::Box bounds;
  };

  /// Asking about more rows than this would rarely spare a node.
  static constexpr std::size_t kFewRows = 32;

  static Rows rows_in(Rows rows, Range node) {
    return {std::ranges::upper_bound(rows, node.from, {}, &Table::Row::from) - 1,
            std::ranges::lower_bound(rows, node.end, {}, &Table::Row::from)};
  }

  List list_from(std::size_t first) const {
    i64 west = INT64_MAX, north = INT64_MAX, east = INT64_MIN, south = INT64_MIN;
    for (const grid::Box& box : std::span(boxes_).subspan(first)) {
      west = std::min(west, box.x);
      north = std::min(north, box.y);
      east = std::max(east, box.x + box.width);
      south = std::max(south, box.y + box.height);
    }
    return {first, boxes_.size(), {west, north, east - west, south - north}};
  }

  bool is_sought(ShardId owner) const { return !found_.contains(owner) && (!sought_.among || sought_.among(owner)); }

  /// `parents_rows` own the node's parent, which the boxes of `list` overlap.
  void visit(Range node, Rows parents_rows, List list) {
    const Square square = grid::square_of(node);
    if (found_.size() >= sought_.enough || !list.bounds.overlaps(square)) return;
    const Rows rows = rows_in(parents_rows, node);
    const auto owner_is_sought = [&](const Table::Row& row) { return is_sought(row.worker); };
    if (rows.size() <= kFewRows && std::ranges::none_of(rows, owner_is_sought)) return;
    if (rows.size() > 1 && is_far_larger(square, list.bounds)) return visit_children(node, rows, list);

    const std::size_t first = boxes_.size();
    bool all_found = false;
    for (std::size_t i = list.first; i < list.end && !all_found; ++i) {
      const grid::Box box = boxes_[i];
      if (!box.overlaps(square)) continue;
      all_found = rows.size() == 1 || covers(box, square);
      boxes_.push_back(box);
    }
    if (all_found) {
      for (const Table::Row& row : rows | std::views::filter(owner_is_sought)) found_.insert(row.worker);
    } else if (boxes_.size() > first) {
      visit_children(node, rows, list_from(first));
    }
    boxes_.resize(first);
  }

  void visit_children(Range node, Rows rows, List list) {
    const u64 quarter = node.width() / 4;
    for (TileKey from = node.from; from < node.end; from += quarter) visit({from, from + quarter}, rows, list);
  }

  Rows rows_;
  std::vector<grid::Box> boxes_;  ///< a stack of lists
  const Sought& sought_;
  boost::unordered_flat_set<ShardId> found_;
};

/// The largest node of the quadtree that starts where `range` does and lies inside it.
Range first_node(Range range) {
  const int bits = std::min<int>(std::countr_zero(range.from), std::bit_width(range.width()) - 1);
  return {range.from, range.from + (u64{1} << (bits - bits % 2))};
}

}  // namespace

std::vector<ShardId> owners_within_reach(const Table& table, std::span<const Range> ranges, u32 reach,
                                         const Sought& sought) {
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
  return OwnerSearch(table, std::move(boxes), sought).owners();
}

std::vector<ShardId> owners_in(const Table& table, const grid::Box& box) {
  if (box.width <= 0 || box.height <= 0) return {};
  return OwnerSearch(table, {box}, {}).owners();
}

}  // namespace tickgrid::partition
