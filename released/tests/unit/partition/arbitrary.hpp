// Random inputs for the property tests.
#pragma once

#include <rapidcheck.h>

#include <set>

#include "partition/load.hpp"

namespace tickgrid::partition {

/// From 0 to `most`, whatever RapidCheck's current size.
inline u64 any_up_to(u64 most) { return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange<u64>(0, most + 1)); }

/// Small numbers as often as large ones.
inline u64 any_magnitude(int most_bits) { return any_up_to((u64{1} << any_up_to(most_bits)) - 1); }

/// Ascending keys, in clumps of every size.
inline std::vector<TileKey> any_keys(std::size_t most, Range within = grid::kAllKeys) {
  std::set<TileKey> keys;
  TileKey key = any_up_to(within.width() - 1);
  for (u64 left = any_up_to(most); left > 0; --left) {
    key = (key + 1 + any_magnitude(any_up_to(3) == 0 ? 50 : 4)) % within.width();
    keys.insert(within.from + key);
  }
  return {keys.begin(), keys.end()};
}

inline Table any_table(u32 workers, std::size_t most_rows, Range boundaries_within = grid::kAllKeys) {
  Table table{{{0, ShardId{0}}}};
  for (const TileKey key : any_keys(most_rows, boundaries_within)) {
    const ShardId worker{static_cast<u32>(any_up_to(workers - 1))};
    if (key > 0 && worker != table.rows.back().worker) table.rows.push_back({key, worker});
  }
  return table;
}

/// Ascending and disjoint, with costs and sizes of any magnitude.
inline std::vector<RangeLoad> any_pieces(std::size_t most) {
  std::vector<RangeLoad> pieces;
  const std::vector<TileKey> keys = any_keys(most);
  for (std::size_t i = 0; i < keys.size(); ++i) {
    const TileKey next = i + 1 < keys.size() ? keys[i + 1] : grid::kEndKey;
    pieces.push_back({{keys[i], any_up_to(2) == 0 ? next : keys[i] + 1}, any_magnitude(40), any_magnitude(30)});
  }
  return pieces;
}

}  // namespace tickgrid::partition
