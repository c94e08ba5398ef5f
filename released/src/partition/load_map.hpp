// Load as a function of the key alone, so that it can be read against any table, however much has moved since.
#pragma once

#include <algorithm>
#include <cmath>
#include <vector>

#include "partition/load.hpp"

namespace tickgrid::partition {

struct Load {
  double work_ns = 0;  ///< for one tick, on a worker of slowness 1
  double bytes = 0;

  friend Load operator+(Load a, Load b) { return {a.work_ns + b.work_ns, a.bytes + b.bytes}; }
  friend Load operator-(Load a, Load b) { return {a.work_ns - b.work_ns, a.bytes - b.bytes}; }
  friend Load operator*(Load a, double factor) { return {a.work_ns * factor, a.bytes * factor}; }
  bool within(Load most) const { return work_ns <= most.work_ns && bytes <= most.bytes; }
};

inline double ns_per_byte(Load load) { return load.bytes >= 1 ? load.work_ns / load.bytes : 0; }

struct Estimate {
  Load level;
  Load trend;  ///< for each tick

  friend Estimate operator+(Estimate a, Estimate b) { return {a.level + b.level, a.trend + b.trend}; }
  friend Estimate operator-(Estimate a, Estimate b) { return {a.level - b.level, a.trend - b.trend}; }
  friend Estimate operator*(Estimate a, double factor) { return {a.level * factor, a.trend * factor}; }
};

struct GrowingPatch {
  Range range;
  Load trend;
  /// The growth goes on elsewhere once a tile has this much: bytes at a front, or work in a surge.
  double full_tile = 0;
};

/// An end of a range. It has nothing to do with the side of a replica.
enum class Side : u8 { front, back };

constexpr Side opposite(Side side) { return side == Side::front ? Side::back : Side::front; }

/// The part of `range` from one of its ends to `key`.
constexpr Range part_of(Range range, Side side, TileKey key) {
  return side == Side::front ? Range{range.from, key} : Range{key, range.end};
}

/// A piecewise-constant load along the curve. It consists of patches: ranges whose load is taken to be spread evenly
/// over their keys.
class LoadMap {
 public:
  LoadMap() = default;
  /// Leaves out any load that is empty or does not come after the one before.
  explicit LoadMap(std::span<const RangeLoad> loads);

  /// `range` is not empty, and comes after all that are there.
  void append(Range range, const Estimate& estimate) {
    patches_.push_back({range, total_});
    total_ = total_ + estimate;
  }
  void clear();

  const Estimate& total() const { return total_; }
  Estimate in(Range range) const { return below(range.end) - below(range.from); }
  /// From the first key with load in `range` to just after the last. Empty if there is none.
  Range hull(Range range) const;
  /// The runs of this map's patches with nothing of `other` in the gaps between them.
  Ranges runs_apart_from(const LoadMap& other) const;

  void for_each(auto&& visit) const {
    for (std::size_t i = 0; i < patches_.size(); ++i) visit(patches_[i].range, after(i) - patches_[i].before);
  }

  /// Visits the parts of the patches that lie within `range`.
  void for_each(Range range, auto&& visit) const {
    for (std::size_t i = patch_at(range.from); i < patches_.size() && patches_[i].range.from < range.end; ++i) {
      const Range part{std::max(range.from, patches_[i].range.from), std::min(range.end, patches_[i].range.end)};
      visit(part, (after(i) - patches_[i].before) * (double(part.width()) / double(patches_[i].range.width())));
    }
  }

  friend LoadMap operator+(const LoadMap& a, const LoadMap& b);

  /// Reads the load between ascending keys without searching.
  class Reader {
   public:
    explicit Reader(const LoadMap& map) : map_(map) {}
    /// The load from the key of the previous call up to this one.
    Estimate up_to(TileKey key);

   private:
    const LoadMap& map_;
    std::size_t patch_ = 0;
    Estimate read_;
  };

  struct Bracket {
    TileKey under = 0;  ///< the farthest key at which the part still fits
    TileKey over = 0;   ///< about a tile farther; or the same, if the whole range fits
  };

  /// How far a part can grow from one side of `range` while fits(its estimate) holds.
  Bracket bracket(Range range, Side side, auto&& fits) const;

 private:
  struct Patch {
    Range range;
    Estimate before;
  };

  /// The first patch that ends after `key`.
  std::size_t patch_at(TileKey key) const {
    return std::ranges::partition_point(patches_, [&](const Patch& patch) { return patch.range.end <= key; }) -
           patches_.begin();
  }
  const Estimate& after(std::size_t patch) const {
    return patch + 1 < patches_.size() ? patches_[patch + 1].before : total_;
  }
  Estimate below(TileKey key) const { return below(key, patch_at(key)); }
  Estimate below(TileKey key, std::size_t patch) const;

  std::vector<Patch> patches_;
  Estimate total_;
};

/// A model may say that a tile activates although the tile exists already. Returns the activations without the bytes
/// that `existing` has on their keys, and with their costs reduced in proportion.
std::vector<RangeLoad> not_yet_in(const LoadMap& existing, std::span<const RangeLoad> activations);
/// That rests on the patches being even. This many of the ignitions' bytes are new however the existing tiles lie.
double surely_new_bytes(const LoadMap& existing, const LoadMap& activations);

LoadMap::Bracket LoadMap::bracket(Range range, Side side, auto&& fits) const {
  const std::size_t first = patch_at(range.from);
  const std::size_t last = patch_at(range.end);
  const Estimate at_from = below(range.from, first);
  const Estimate at_end = below(range.end, last);
  const bool front = side == Side::front;
  if (fits(at_end - at_from)) return front ? Bracket{range.end, range.end} : Bracket{range.from, range.from};

  const auto short_of_cut = [&](const Estimate& at) { return front ? fits(at - at_from) : !fits(at_end - at); };
  const auto beyond = std::partition_point(patches_.begin() + std::min(first + 1, patches_.size()),
                                           patches_.begin() + std::min(last + 1, patches_.size()),
                                           [&](const Patch& patch) { return short_of_cut(patch.before); });
  const std::size_t index = beyond - patches_.begin() - 1;
  const Range patch = first < patches_.size() ? patches_[index].range : range;
  TileKey high = std::clamp(patch.end, range.from + 1, range.end);
  TileKey low = std::clamp(patch.from, range.from, high - 1);
  const u64 resolution = std::max<u64>(1, patch.width() / 4096);
  while (high - low > resolution) {
    const TileKey middle = low + (high - low) / 2;
    (short_of_cut(below(middle, index)) ? low : high) = middle;
  }
  return front ? Bracket{low, high} : Bracket{high, low};
}

}  // namespace tickgrid::partition
