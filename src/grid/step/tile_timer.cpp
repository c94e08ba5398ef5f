#include "grid/step/tile_timer.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

#include "base/hash.hpp"

namespace tickgrid::grid {
namespace {

/// The usual time for a digest is the one that this share of the recent ticks stayed under.
constexpr std::size_t kRecentTicks = 160;
constexpr double kUsualShare = 0.87;
/// The estimate of the current digest time tracks the median, by moving this much towards each tile's measurement.
constexpr double kDigestStep = 1.03;
/// Measured: contention that makes digests 10% slower makes steps 8% slower.
constexpr double kStepsFollowDigests = 0.8;
/// Contention does not make a whole tick's digests this many times slower.
constexpr double kBeyondContention = 2;
/// A change by this factor is taken as a real change in the tile's cost, and not as noise.
constexpr double kJump = 2;
/// A rise beyond this factor is left out of the tile's cost until it is seen twice, since it is usually a preemption.
constexpr double kSpike = 1.5;
constexpr double kLeastSpikeNs = 250'000;
/// A thread can also be preempted at the same point of several ticks. So a tile that rises alone gains no more in one
/// tick than these allow, and a new one no more over the previous tile. A rise that the previous tile shares is
/// believed at once.
constexpr double kLoneRiseFactor = 3;
constexpr double kLoneRiseNs = 100'000;

u32 whole_ns(double ns) { return static_cast<u32>(std::clamp<double>(ns + 0.5, 1, UINT32_MAX)); }

}  // namespace

double TileTimer::slowdown_at(double digest_ns) const {
  return usual_digest_ns_ > 0 ? std::lerp(1.0, std::clamp(digest_ns / usual_digest_ns_, 0.4, 2.5), kStepsFollowDigests)
                              : 1;
}

TileTimer::Sums& TileTimer::Sums::operator+=(const Sums& other) {
  step_ns += other.step_ns;
  spike_ns += other.spike_ns;
  cost_ns += other.cost_ns;
  tiles += other.tiles;
  digest_ns += other.digest_ns;
  return *this;
}

TileTimer::Sums TileTimer::PerThread::charge(const TileTimer& timer, u32& cost_ns, u32& last_step_ns, double step_ns,
                                             double digest_ns) {
  if (digest_now_ns_ == 0) digest_now_ns_ = digest_ns;
  digest_now_ns_ = std::max(std::clamp(digest_ns, digest_now_ns_ / kDigestStep, digest_now_ns_ * kDigestStep), 1.0);

  const double sample_ns = step_ns / timer.slowdown_at(digest_now_ns_);
  const double before_ns = cost_ns;
  const double like_ns = cost_ns > 0 ? cost_ns : last_cost_ns_ > 0 ? last_cost_ns_ : sample_ns;
  const double seen_twice_ns = cost_ns == 0 ? sample_ns : kSpike * std::max<double>(before_ns, last_step_ns);
  const double alone_ns = std::min(seen_twice_ns, kLoneRiseFactor * like_ns + kLoneRiseNs);
  const double with_previous_ns = before_ns + kSpike * std::exchange(last_rise_ns_, sample_ns - before_ns);
  const double steady_ns = std::min(sample_ns, std::max(alone_ns, with_previous_ns));
  const bool jumps = steady_ns > before_ns * kJump || steady_ns < before_ns / kJump;
  cost_ns = whole_ns(jumps ? steady_ns : (before_ns + steady_ns) / 2);
  last_cost_ns_ = cost_ns;
  last_step_ns = whole_ns(sample_ns);

  const double spike_ns = sample_ns - steady_ns > kLeastSpikeNs ? sample_ns - steady_ns : 0;
  return {step_ns, spike_ns, double(cost_ns), 1, digest_now_ns_};
}

Duration TileTimer::time_yardstick(const std::function<Instant()>& stopwatch) {
  alignas(64) static constexpr std::array<std::byte, 16 * KiB> kBytes{};
  hash_bytes(kBytes);  // This brings them into the cache.
  const Instant began = stopwatch();
  hash_bytes(kBytes);
  return stopwatch() - began;
}

double TileTimer::overhead_ns() const {
  std::array ranked = latest_overheads_ns_;
  std::ranges::sort(ranked);
  return std::max(outside_ns_ + spikes_ns_, ranked[1]) + slowed_ns_;
}

void TileTimer::end_tick(const Sums& tick, double busy_ns) {
  const double digest_ns = tick.tiles > 0 ? tick.digest_ns / tick.tiles : usual_digest_ns_;
  const double outside_ns = std::max(busy_ns - tick.step_ns, 0.0) / slowdown_at(digest_ns);
  latest_overheads_ns_ = {outside_ns + tick.spike_ns, latest_overheads_ns_[0], latest_overheads_ns_[1]};
  outside_ns_ += std::min(outside_ns - outside_ns_, tick.cost_ns / 8 + 1e6) / 4;
  spikes_ns_ += (std::min(tick.spike_ns, 2 * tick.cost_ns) - spikes_ns_) / 48;
  const bool is_slowed = usual_digest_ns_ > 0 && digest_ns > kBeyondContention * usual_digest_ns_;
  const bool was_slowed = std::exchange(is_slowed_, is_slowed);
  slowed_ns_ = is_slowed && was_slowed ? std::max(tick.step_ns - tick.spike_ns - tick.cost_ns, 0.0) : 0;
  if (tick.tiles == 0) return;

  if (recent_digests_ns_.size() == kRecentTicks) recent_digests_ns_.erase(recent_digests_ns_.begin());
  recent_digests_ns_.push_back(digest_ns);
  std::vector<double> ranked = recent_digests_ns_;
  const auto usual = ranked.begin() + std::lround(kUsualShare * double(ranked.size() - 1));
  std::ranges::nth_element(ranked, usual);
  usual_digest_ns_ = *usual;
}

}  // namespace tickgrid::grid
