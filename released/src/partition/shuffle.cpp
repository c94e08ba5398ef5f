#include "partition/shuffle.hpp"

#include "partition/memory_fit.hpp"

namespace tickgrid::partition {
namespace {

constexpr double kShuffledShare = 0.1;

/// The workers that stay, in the order of their largest segments along the curve.
std::vector<WorkerIndex> ring_of(const Plan& plan) {
  return plan.ranked([&](const WorkerLoad& worker) {
    if (worker.capacity.leaving) return 0.0;
    const auto bytes = [&](SegmentIndex segment) { return plan.segments()[segment].load.bytes; };
    const TileKey place =
        worker.segments.empty() ? 0 : plan.segments()[std::ranges::max(worker.segments, {}, bytes)].range.from;
    return static_cast<double>(grid::kEndKey - place);
  });
}

/// Returns the bytes passed. A tile that exceeds a worker's quota goes only until `wanted_bytes` have been passed.
double pass_round(const SearchContext& context, std::span<const WorkerIndex> ring, double share, double wanted_bytes) {
  const Plan& plan = context.plan;
  std::vector<Load> shares;
  for (const WorkerIndex worker : ring) shares.push_back(plan.workers()[worker].load * share);
  MoveSearch search(context, {.reason = MoveReason::requested,
                              .benefit = context.by_work() + context.by_bytes() * 0.1,
                              .most_fill = kMostFill});
  double passed_bytes = 0;
  for (std::size_t place = 0; place < ring.size(); ++place) {
    const Load quota{shares[place].work_ns + 1, std::min(3 * shares[place].bytes, 1.2 * wanted_bytes - passed_bytes)};
    // The last fifth is not worth another range.
    for (Load owed = quota; quota.bytes > 0 && (quota * 0.2).within(owed);) {
      const auto candidate = search.best_candidate(ring[place], owed, ring[(place + 1) % ring.size()]);
      if (!candidate || (!candidate->load.within(owed * 2) && passed_bytes >= wanted_bytes)) break;
      search.accept(*candidate);
      owed = owed - candidate->load;
      passed_bytes += candidate->load.bytes;
    }
  }
  return passed_bytes;
}

}  // namespace

void shuffle(const SearchContext& context, bool backwards) {
  std::vector<WorkerIndex> ring = ring_of(context.plan);
  if (ring.size() < 2) return;
  if (backwards) std::ranges::reverse(ring);
  const double wanted_bytes = kShuffledShare * context.thresholds.mean.bytes * static_cast<double>(ring.size());
  // Costly tiles are passed first, so a tenth of the work is less than a tenth of the bytes.
  Plan rehearsal = context.plan;
  Locality locality(rehearsal, context.locality.reach(), context.tuning);
  const double passed_bytes =
      pass_round({rehearsal, locality, context.thresholds, context.tuning}, ring, kShuffledShare, wanted_bytes);
  const double share = kShuffledShare * std::clamp(wanted_bytes / (passed_bytes + 1), 0.5, 3.0);
  pass_round(context, ring, share, wanted_bytes);
}

}  // namespace tickgrid::partition
