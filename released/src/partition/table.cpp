#include "partition/table.hpp"

#include <algorithm>

namespace tickgrid::partition {

std::string_view name_of(MoveReason reason) {
  switch (reason) {
    case MoveReason::time:
      return "time";
    case MoveReason::memory:
      return "memory";
    case MoveReason::activation:
      return "ignition";
    case MoveReason::join:
      return "join";
    case MoveReason::drain:
      return "drain";
    case MoveReason::merge:
      return "merge";
    case MoveReason::requested:
      return "requested";
  }
  return "unknown";
}

bool Table::valid() const {
  const auto out_of_order = [](Row a, Row b) { return a.from >= b.from || a.worker == b.worker; };
  return !rows.empty() && rows.front().from == 0 && rows.back().from < grid::kEndKey &&
         std::ranges::adjacent_find(rows, out_of_order) == rows.end();
}

std::size_t Table::row_at(TileKey key) const {
  return std::ranges::upper_bound(rows, key, {}, &Row::from) - rows.begin() - 1;
}

Ranges Table::ranges_of(ShardId worker) const {
  Ranges ranges;
  for (std::size_t row = 0; row < rows.size(); ++row) {
    if (rows[row].worker == worker) ranges.push_back(range_of(row));
  }
  return ranges;
}

Table Table::after(std::span<const Move> moves) const {
  std::vector<Move> sorted(moves.begin(), moves.end());
  std::ranges::sort(sorted, {}, &Move::range);
  Table next;
  TileKey done = 0;
  const auto extend = [&](TileKey end, ShardId worker) {
    if (end > done && (next.rows.empty() || next.rows.back().worker != worker)) next.rows.push_back({done, worker});
    done = end;
  };
  auto move = sorted.begin();
  for (std::size_t row = 0; row < rows.size(); ++row) {
    const Range range = range_of(row);
    for (; move != sorted.end() && move->range.from < range.end; ++move) {
      ensure(!move->range.empty() && move->range.from >= done, "two moves overlap");
      ensure(move->range.end <= range.end && move->source == rows[row].worker, "a move's source does not own it");
      extend(move->range.from, rows[row].worker);
      extend(move->range.end, move->target);
    }
    extend(range.end, rows[row].worker);
  }
  ensure(move == sorted.end(), "a move lies beyond the map");
  return next;
}

}  // namespace tickgrid::partition
