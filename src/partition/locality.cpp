#include "partition/locality.hpp"

#include <numeric>

#include "partition/neighbours.hpp"

namespace tickgrid {
namespace {

constexpr std::size_t kManyNeighbours = 32;
constexpr std::size_t kSampledRows = 16;
/// A worker that is going home keeps this much of an even share.
constexpr double kKeptShare = 0.8;
/// Less than this much of a mean share is not worth a move, unless it is all of a lot.
constexpr double kLeastShare = 0.03;

Point middle_of(const Segment& lot) {
  return {std::midpoint(lot.ends[0].x, lot.ends[1].x), std::midpoint(lot.ends[0].y, lot.ends[1].y)};
}

/// Each seat's home is where its costliest lot lies.
class Homes {
 public:
  Homes(const Plan& draft, u32 reach) : radius_cells_(i64{reach} + 2 * kBlockSide) {
    const auto work_ns = [&](SegmentIndex lot) { return draft.lots()[lot].load.work_ns; };
    for (const WorkerLoad& seat : draft.accounts())
      points_.push_back(seat.lots.empty() ? Point{}
                                          : middle_of(draft.lots()[std::ranges::max(seat.lots, {}, work_ns)]));
  }

  bool near(WorkerIndex seat, Point point) const { return cells_between(points_[seat], point) <= radius_cells_; }
  bool is_outpost(const Segment& lot) const { return !lot.vacant() && !near(lot.holder, middle_of(lot)); }

 private:
  i64 radius_cells_;
  std::vector<Point> points_;
};

}  // namespace

bool has_many_neighbours(const Table& table, u32 reach) {
  std::size_t neighbours = 0;
  for (std::size_t sample = 0; sample < kSampledRows; ++sample) {
    const WorkerId worker = table.rows[sample * table.rows.size() / kSampledRows].worker;
    neighbours += owners_within_reach(table, table.ranges_of(worker), reach).size();
  }
  return neighbours > kManyNeighbours * kSampledRows;
}

void go_home(Plan& draft, const Pricing& pricing, Constraints terms, double even_ns) {
  const Homes homes(draft, pricing.reach);
  const auto is_outpost = [&](SegmentIndex lot) { return homes.is_outpost(draft.lots()[lot]); };
  for (const bool outposts : {true, false}) {
    terms.allows = [&](const Segment& lot, Side side, WorkerIndex target) {
      return homes.is_outpost(lot) == outposts && homes.near(target, lot.ends[raw(side)]);
    };
    MoveSearch market(draft, pricing, terms);
    for (WorkerIndex seat = 0; seat < draft.accounts().size(); ++seat) {
      const WorkerLoad& source = draft.accounts()[seat];
      const auto spare_ns = [&] { return source.load.work_ns - source.speed.work_ns(even_ns * kKeptShare); };
      while (spare_ns() > 0 && std::ranges::any_of(source.lots, is_outpost)) {
        const std::optional<Candidate> offer = market.best_offer(seat, {spare_ns(), kUnlimited});
        if (!offer) break;
        if (offer->load.work_ns < kLeastShare * pricing.mean.work_ns && offer->part != draft.lots()[offer->lot].range)
          break;
        market.accept(*offer);
      }
    }
  }
}

}  // namespace tickgrid
