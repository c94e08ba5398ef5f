#include "protocol/coordinator/recovery/crew_windows.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace tickgrid::protocol {
namespace {

using grid::Range;
using grid::TileKey;
using partition::RangeLoad;

/// Ranges come and go during the replay. With several windows each, whatever is there in a tick is shared by many.
constexpr std::size_t kMostWindowsEach = 6;
/// Windows are cut mainly by cost, but tiles that cost nothing must be loaded and handed over too.
constexpr double kWeightOfBytes = 0.15;

/// The weight of the keys below each key. A piece is taken to be uniform.
class Scale {
 public:
  explicit Scale(std::span<const RangeLoad> pieces) : pieces_(pieces) {
    const RangeLoad total = partition::total_of(pieces);
    for (const RangeLoad& piece : pieces) {
      below_.push_back(below_.back() + double(piece.cost_ns) / double(total.cost_ns + 1) +
                       kWeightOfBytes * double(piece.bytes) / double(total.bytes + 1));
    }
  }

  double total() const { return below_.back(); }

  double below(TileKey key) const {
    const std::size_t at =
        std::ranges::partition_point(pieces_, [&](const RangeLoad& one) { return one.range.end <= key; }) -
        pieces_.begin();
    if (at == pieces_.size() || key <= pieces_[at].range.from) return below_[at];
    const Range range = pieces_[at].range;
    return std::lerp(below_[at], below_[at + 1], double(key - range.from) / double(range.width()));
  }

  /// The inverse of below(), for a weight that is not negative.
  TileKey key_at(double weight) const {
    const std::size_t at = std::ranges::upper_bound(below_, weight) - below_.begin() - 1;
    if (at == pieces_.size()) return grid::kEndKey;
    const Range range = pieces_[at].range;
    return range.from + TileKey((weight - below_[at]) / (below_[at + 1] - below_[at]) * double(range.width()));
  }

 private:
  std::span<const RangeLoad> pieces_;
  /// Of each piece's first key, and then of all.
  std::vector<double> below_{0};
};

/// The nearer end of the chunk that holds the key, if no more than `leeway` of weight lies between. Otherwise the key.
TileKey snap(TileKey key, std::span<const Range> chunks, const Scale& scale, double leeway) {
  const auto chunk = std::ranges::upper_bound(chunks, key, {}, &Range::end);
  if (chunk == chunks.end() || key < chunk->from) return key;
  const auto distance_to = [&](TileKey end) { return std::abs(scale.below(end) - scale.below(key)); };
  const TileKey nearer = std::ranges::min(chunk->from, chunk->end, {}, distance_to);
  return distance_to(nearer) <= leeway ? nearer : key;
}

/// Each window that is far smaller than a chunk would cost the fetching of a whole one.
std::size_t windows_each(std::size_t members, std::size_t chunks) {
  return chunks <= 1 ? kMostWindowsEach : std::clamp<std::size_t>(2 * chunks / members, 1, kMostWindowsEach);
}

}  // namespace

std::vector<TileKey> cut_windows(std::span<const double> strengths, std::span<const RangeLoad> pieces,
                                 std::span<const Range> chunks) {
  const Scale scale(pieces);
  const std::size_t each = windows_each(strengths.size(), chunks.size());
  const double weight_per_strength = scale.total() / std::reduce(strengths.begin(), strengths.end()) / each;
  // What a member is given too much or too little is made up in its next window, and its last is cut exactly.
  std::vector<double> owed(strengths.size());
  std::vector<TileKey> windows{0};
  for (std::size_t window = 0; window + 1 < each * strengths.size(); ++window) {
    const std::size_t member = window % strengths.size();
    const double share = weight_per_strength * strengths[member];
    const double begins_at = scale.below(windows.back());
    owed[member] += share;
    TileKey end = scale.key_at(begins_at + std::max(owed[member], 0.0));
    if (window / strengths.size() + 1 < each) end = snap(end, chunks, scale, share);
    if (end >= grid::kEndKey) break;
    windows.push_back(std::max(end, windows.back()));
    owed[member] -= scale.below(windows.back()) - begins_at;
  }
  return windows;
}

std::vector<TileKey> cut_windows_to_fit(std::span<const double> strengths, std::span<const double> most_shares,
                                        std::span<const RangeLoad> pieces, std::span<const Range> chunks) {
  std::vector<RangeLoad> only_bytes(pieces.begin(), pieces.end());
  for (RangeLoad& piece : only_bytes) piece.cost_ns = 0;
  const Scale bytes(only_bytes);
  std::vector<TileKey> windows = cut_windows(strengths, pieces, chunks);
  std::vector<double> given(strengths.size());
  for (std::size_t window = 0; window < windows.size(); ++window) {
    const double end = window + 1 < windows.size() ? bytes.below(windows[window + 1]) : bytes.total();
    given[window % given.size()] += end - bytes.below(windows[window]);
  }
  const auto fits = [&](double weight, double most_share) { return weight <= most_share * bytes.total(); };
  return std::ranges::equal(given, most_shares, fits) ? windows : cut_windows(most_shares, only_bytes, chunks);
}

}  // namespace tickgrid::protocol
