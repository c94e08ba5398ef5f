#include "partition/load_map.hpp"

#include <utility>

namespace tickgrid::partition {

LoadMap::LoadMap(std::span<const RangeLoad> loads) {
  for (const auto& [range, cost_ns, bytes] : loads) {
    if (range.empty() || range.end > grid::kEndKey || (!patches_.empty() && range.from < patches_.back().range.end))
      continue;
    append(range, {{static_cast<double>(cost_ns), static_cast<double>(bytes)}, {}});
  }
}

void LoadMap::clear() {
  patches_.clear();
  total_ = {};
}

Estimate LoadMap::below(TileKey key, std::size_t patch) const {
  if (patch >= patches_.size()) return total_;
  const auto& [range, before] = patches_[patch];
  if (key <= range.from) return before;
  return before +
         (after(patch) - before) * (static_cast<double>(key - range.from) / static_cast<double>(range.width()));
}

Range LoadMap::hull(Range range) const {
  const std::size_t first = patch_at(range.from);
  if (first == patches_.size() || patches_[first].range.from >= range.end) return {range.from, range.from};
  std::size_t last = patch_at(range.end);
  if (last == patches_.size() || patches_[last].range.from >= range.end) --last;
  return {std::max(range.from, patches_[first].range.from), std::min(range.end, patches_[last].range.end)};
}

Ranges LoadMap::runs_apart_from(const LoadMap& other) const {
  Ranges runs;
  for (const Patch& patch : patches_) {
    if (!runs.empty() && other.hull({runs.back().end, patch.range.from}).empty()) {
      runs.back().end = patch.range.end;
    } else {
      runs.push_back(patch.range);
    }
  }
  return runs;
}

Estimate LoadMap::Reader::up_to(TileKey key) {
  while (patch_ < map_.patches_.size() && map_.patches_[patch_].range.end <= key) ++patch_;
  const Estimate before = std::exchange(read_, map_.below(key, patch_));
  return read_ - before;
}

LoadMap operator+(const LoadMap& a, const LoadMap& b) {
  LoadMap sum;
  sum.patches_.reserve(a.patches_.size() + 2 * b.patches_.size());
  sum.total_ = a.total_ + b.total_;
  const auto range_of = [](const LoadMap& map, std::size_t patch) {
    return patch < map.patches_.size() ? map.patches_[patch].range : Range{grid::kEndKey, grid::kEndKey};
  };
  std::size_t in_a = 0;
  std::size_t in_b = 0;
  for (TileKey done = 0;;) {
    const Range of_a = range_of(a, in_a);
    const Range of_b = range_of(b, in_b);
    const TileKey from = std::max(done, std::min(of_a.from, of_b.from));
    if (from == grid::kEndKey) return sum;
    done = std::min(of_a.from > from ? of_a.from : of_a.end, of_b.from > from ? of_b.from : of_b.end);
    sum.patches_.push_back({{from, done}, a.below(from, in_a) + b.below(from, in_b)});
    in_a += done == of_a.end;
    in_b += done == of_b.end;
  }
}

std::vector<RangeLoad> not_yet_in(const LoadMap& existing, std::span<const RangeLoad> activations) {
  constexpr double kRoundingError = 0.01;
  std::vector<RangeLoad> added;
  for (const auto& [range, cost_ns, bytes] : activations) {
    const double share = 1 - std::max(existing.in(range).level.bytes, 0.0) / std::max<double>(double(bytes), 1);
    if (share > kRoundingError) added.push_back({range, u64(double(cost_ns) * share), u64(double(bytes) * share)});
  }
  return added;
}

double surely_new_bytes(const LoadMap& existing, const LoadMap& activations) {
  double bytes = activations.total().level.bytes;
  LoadMap::Reader activated(activations);
  existing.for_each([&](Range range, const Estimate& patch) {
    activated.up_to(range.from);
    bytes -= std::min(patch.level.bytes, activated.up_to(range.end).level.bytes);
  });
  return std::max(bytes, 0.0);
}

}  // namespace tickgrid::partition
