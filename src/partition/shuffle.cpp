#include "partition/shuffle.hpp"

namespace tickgrid {
namespace {

constexpr double kShuffledShare = 0.1;

/// The seats that stay, in the order of their largest lots along the curve.
std::vector<WorkerIndex> ring_of(const Plan& draft) {
  return draft.ranked([&](const WorkerLoad& account) {
    if (account.seat.leaving) return 0.0;
    const auto bytes = [&](SegmentIndex lot) { return draft.lots()[lot].load.bytes; };
    const TileKey home = account.lots.empty() ? 0 : draft.lots()[std::ranges::max(account.lots, {}, bytes)].range.from;
    return static_cast<double>(kEndKey - home);
  });
}

/// Returns the bytes passed. Tiles that are more than a worker's quota go only while `wanted_bytes` is not reached.
double pass_round(Plan& draft, const Pricing& pricing, std::span<const WorkerIndex> ring, double share,
                  double wanted_bytes) {
  std::vector<Load> shares;
  for (const WorkerIndex seat : ring) shares.push_back(draft.accounts()[seat].load * share);
  MoveSearch market(
      draft, pricing,
      {.reason = MoveReason::requested, .worth = pricing.by_work() + pricing.by_bytes() * 0.1, .most_fill = kMostFill});
  double passed_bytes = 0;
  for (std::size_t place = 0; place < ring.size(); ++place) {
    const Load quota{shares[place].work_ns + 1, std::min(3 * shares[place].bytes, 1.2 * wanted_bytes - passed_bytes)};
    // The last fifth is not worth another range.
    for (Load owed = quota; quota.bytes > 0 && (quota * 0.2).within(owed);) {
      const auto offer = market.best_offer(ring[place], owed, ring[(place + 1) % ring.size()]);
      if (!offer || (!offer->load.within(owed * 2) && passed_bytes >= wanted_bytes)) break;
      market.accept(*offer);
      owed = owed - offer->load;
      passed_bytes += offer->load.bytes;
    }
  }
  return passed_bytes;
}

}  // namespace

void shuffle(Plan& draft, const Pricing& pricing, bool backwards) {
  std::vector<WorkerIndex> ring = ring_of(draft);
  if (ring.size() < 2) return;
  if (backwards) std::ranges::reverse(ring);
  const double wanted_bytes = kShuffledShare * pricing.mean.bytes * static_cast<double>(ring.size());
  // Costly tiles are passed first, so a tenth of the work is less than a tenth of the bytes.
  Plan rehearsal = draft;
  const double passed_bytes = pass_round(rehearsal, pricing, ring, kShuffledShare, wanted_bytes);
  const double share = kShuffledShare * std::clamp(wanted_bytes / (passed_bytes + 1), 0.5, 3.0);
  pass_round(draft, pricing, ring, share, wanted_bytes);
}

}  // namespace tickgrid
