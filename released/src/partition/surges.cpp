#include "partition/surges.hpp"

#include "partition/speed_estimator.hpp"

namespace tickgrid::partition {
namespace {

/// A piece that has grown by more is at a front, where the first steps of new tiles are costly.
constexpr double kMostGrowth = 1.1;
/// A preemption hits one piece. So a surge takes this many pieces in one square of so many tiles, and none of them
/// counts for more than so many times their median.
constexpr std::size_t kLeastPieces = 3;
constexpr u64 kSquareTiles = 256;
constexpr double kMostOverMedian = 2;
/// Their rise in one tick must come to this share of a worker's load, and to this time. Less would delay no tick.
constexpr double kLeastShareOfWorker = 0.04;
constexpr double kLeastTrendNs = 500'000;

/// The pieces of one square, if they bear each other out.
std::vector<GrowingPatch> borne_out(std::vector<GrowingPatch> pieces, double least_trend_ns) {
  if (pieces.size() < kLeastPieces) return {};
  std::vector<double> tiles_ns;
  for (const GrowingPatch& piece : pieces) tiles_ns.push_back(piece.full_tile);
  const double most_ns = kMostOverMedian * median_of(tiles_ns);
  double trend_ns = 0;
  for (GrowingPatch& piece : pieces) {
    const double share = std::min(most_ns / piece.full_tile, 1.0);
    piece = {piece.range, piece.trend * share, piece.full_tile * share};
    trend_ns += piece.trend.work_ns;
  }
  if (trend_ns < least_trend_ns) return {};
  return pieces;
}

}  // namespace

SurgeFinder::SurgeFinder(Load total, std::size_t workers, double contrast)
    : least_ns_per_byte_(contrast * ns_per_byte(total)),
      least_trend_ns_(
          std::max(kLeastShareOfWorker * total.work_ns / double(std::max<std::size_t>(workers, 1)), kLeastTrendNs)) {}

void SurgeFinder::compare(Range range, Load before, Load now, double ticks) {
  if (before.bytes < 1 || now.bytes > kMostGrowth * before.bytes) return;
  if (ns_per_byte(now) <= std::max({2 * ns_per_byte(before), least_ns_per_byte_, 0.0})) return;
  const double rise_ns = now.work_ns - now.bytes * ns_per_byte(before);
  risen_.push_back({range, {rise_ns / ticks, 0}, now.work_ns / static_cast<double>(range.width())});
}

std::vector<GrowingPatch> SurgeFinder::confirmed() const {
  const auto square_of = [](const GrowingPatch& piece) { return piece.range.from / kSquareTiles; };
  std::vector<GrowingPatch> surges;
  for (auto first = risen_.begin(); first != risen_.end();) {
    const auto end = std::ranges::upper_bound(first, risen_.end(), square_of(*first), {}, square_of);
    std::ranges::copy(borne_out({first, end}, least_trend_ns_), std::back_inserter(surges));
    first = end;
  }
  return surges;
}

}  // namespace tickgrid::partition
