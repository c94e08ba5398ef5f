#include "partition/load.hpp"

#include <algorithm>
#include <array>
#include <queue>
#include <utility>

namespace tickgrid::partition {
namespace {

/// pieces[first .. end), and their share of the cost or of the bytes, whichever is greater.
struct Group {
  double share = 0;
  std::size_t first = 0;
  std::size_t end = 0;

  friend auto operator<=>(const Group&, const Group&) = default;
};

class RunningTotals {
 public:
  explicit RunningTotals(std::span<const RangeLoad> pieces) : pieces_(pieces), before_(pieces.size() + 1) {
    for (std::size_t i = 0; i < pieces.size(); ++i) {
      before_[i + 1] = {before_[i].cost_ns + pieces[i].cost_ns, before_[i].bytes + pieces[i].bytes};
    }
  }

  RangeLoad merged(std::size_t first, std::size_t end) const {
    return {{pieces_[first].range.from, pieces_[end - 1].range.end},
            before_[end].cost_ns - before_[first].cost_ns,
            before_[end].bytes - before_[first].bytes};
  }

  Group group(std::size_t first, std::size_t end) const {
    const RangeLoad piece = merged(first, end);
    const Totals all = before_.back();
    return {std::max(piece.cost_ns / (all.cost_ns + 1.0), piece.bytes / (all.bytes + 1.0)), first, end};
  }

 private:
  struct Totals {
    u64 cost_ns = 0;
    u64 bytes = 0;
  };

  std::span<const RangeLoad> pieces_;
  std::vector<Totals> before_;
};

/// Takes the part of the piece below `end` off it.
RangeLoad split_off(RangeLoad& piece, TileKey end) {
  const double share = double(end - piece.range.from) / double(piece.range.width());
  const RangeLoad part{{piece.range.from, end}, u64(double(piece.cost_ns) * share), u64(double(piece.bytes) * share)};
  piece = {{end, piece.range.end}, piece.cost_ns - part.cost_ns, piece.bytes - part.bytes};
  return part;
}

/// The most by which the bytes in any run of the pieces exceed that run's share of the keys of them all.
double hidden_bytes(std::span<const RangeLoad> pieces, const RangeLoad& whole) {
  const double bytes_per_key = double(whole.bytes) / double(whole.range.width());
  double most = 0;
  double in_run = 0;
  TileKey done = whole.range.from;
  for (const RangeLoad& piece : pieces) {
    in_run = std::max(in_run - bytes_per_key * double(piece.range.from - done), 0.0);
    in_run += double(piece.bytes) - bytes_per_key * double(piece.range.width());
    most = std::max(most, in_run);
    done = piece.range.end;
  }
  return most;
}

/// Appends the pieces as one, or as several if one would hide a lump.
void append_even(std::span<const RangeLoad> pieces, std::vector<RangeLoad>& profile) {
  RangeLoad whole = total_of(pieces);
  whole.range = {pieces.front().range.from, pieces.back().range.end};
  if (pieces.size() == 1 || hidden_bytes(pieces, whole) <= double(kMostHiddenBytes)) return profile.push_back(whole);
  const TileKey seam = coarsest_seam(whole.range.from + 1, pieces.back().range.from);
  const auto middle = std::ranges::partition_point(pieces, [&](const RangeLoad& one) { return one.range.from < seam; });
  append_even({pieces.begin(), middle}, profile);
  append_even({middle, pieces.end()}, profile);
}

}  // namespace

// The heaviest group is split at its coarsest seam until there are enough. This makes the pieces compact on the map,
// leaves few empty keys inside them, and ends them at the same keys from one sample to the next.
std::vector<RangeLoad> summarise(std::span<const RangeLoad> pieces, std::span<const Range> ranges, std::size_t limit) {
  const RunningTotals totals(pieces);
  const auto first_from = [&](TileKey key) -> std::size_t {
    return std::ranges::partition_point(pieces, [&](const RangeLoad& piece) { return piece.range.from < key; }) -
           pieces.begin();
  };
  std::vector<RangeLoad> summary;
  std::priority_queue<Group> divisible;
  const auto add = [&](std::size_t first, std::size_t end) {
    if (end == first + 1) summary.push_back(pieces[first]);
    if (end > first + 1) divisible.push(totals.group(first, end));
  };

  std::size_t done = 0;
  for (const Range range : ranges) add(std::exchange(done, first_from(range.end)), first_from(range.end));
  add(done, pieces.size());

  while (!divisible.empty()) {
    const Group heaviest = divisible.top();
    const RangeLoad whole = totals.merged(heaviest.first, heaviest.end);
    const bool enough = summary.size() + divisible.size() >= limit + ranges.size();
    divisible.pop();
    if (enough) {
      summary.push_back(whole);
      continue;
    }
    const std::size_t middle = first_from(coarsest_seam(whole.range.from + 1, pieces[heaviest.end - 1].range.from));
    add(heaviest.first, middle);
    add(middle, heaviest.end);
  }
  std::ranges::sort(summary, {}, &RangeLoad::range);
  return summary;
}

std::vector<RangeLoad> profile_of(std::span<const RangeLoad> pieces, std::span<const Range> ranges) {
  std::vector<RangeLoad> profile;
  auto next = pieces.begin();
  for (const RangeLoad& merged : summarise(pieces, ranges, kProfilePieces)) {
    const auto first = next;
    while (next != pieces.end() && next->range.from < merged.range.end) ++next;
    append_even({first, next}, profile);
  }
  return profile;
}

void extend(Ranges& ranges, Range range) {
  if (!ranges.empty() && range.from <= ranges.back().end) {
    ranges.back().end = std::max(ranges.back().end, range.end);
  } else {
    ranges.push_back(range);
  }
}

RangeLoad total_of(std::span<const RangeLoad> pieces) {
  RangeLoad total;
  for (const RangeLoad& piece : pieces) {
    total.cost_ns += piece.cost_ns;
    total.bytes += piece.bytes;
  }
  return total;
}

std::vector<RangeLoad> overlay(std::span<const RangeLoad> a, std::span<const RangeLoad> b) {
  std::array<std::vector<RangeLoad>, 2> left{{{a.rbegin(), a.rend()}, {b.rbegin(), b.rend()}}};
  std::vector<RangeLoad> sum;
  while (!left[0].empty() && !left[1].empty()) {
    if (left[1].back().range.from < left[0].back().range.from) std::swap(left[0], left[1]);
    RangeLoad& first = left[0].back();
    RangeLoad& second = left[1].back();
    if (first.range.from < second.range.from) {
      sum.push_back(split_off(first, std::min(first.range.end, second.range.from)));
    } else {
      const TileKey end = std::min(first.range.end, second.range.end);
      const RangeLoad one = split_off(first, end);
      const RangeLoad other = split_off(second, end);
      sum.push_back({one.range, one.cost_ns + other.cost_ns, one.bytes + other.bytes});
    }
    for (auto& pieces : left) {
      if (pieces.back().range.empty()) pieces.pop_back();
    }
  }
  for (const auto& pieces : left) sum.insert(sum.end(), pieces.rbegin(), pieces.rend());
  return sum;
}

std::vector<RangeLoad> confine(std::span<const RangeLoad> pieces, std::span<const Range> ranges) {
  std::vector<RangeLoad> parts;
  for (const RangeLoad& piece : pieces) {
    const std::size_t first = parts.size();
    u64 width = 0;
    for (auto at = std::ranges::upper_bound(ranges, piece.range.from, {}, &Range::end);
         at != ranges.end() && at->overlaps(piece.range); ++at) {
      parts.push_back({{std::max(at->from, piece.range.from), std::min(at->end, piece.range.end)}});
      width += parts.back().range.width();
    }
    RangeLoad whole{{0, width}, piece.cost_ns, piece.bytes};
    for (RangeLoad& part : std::span(parts).subspan(first)) {
      const RangeLoad share = split_off(whole, whole.range.from + part.range.width());
      part = {part.range, share.cost_ns, share.bytes};
    }
  }
  return parts;
}

}  // namespace tickgrid::partition
