#include "grid/tile_timer.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tickgrid {
namespace {

/// The usual slowdown is the one that this share of the recent ticks stayed under.
constexpr std::size_t kRecentTicks = 160;
constexpr double kUsualShare = 0.87;
/// The slowdown of the moment follows the median of the tiles', by one such step for each.
constexpr double kSlowdownStep = 1.015;
/// A whole region that grows costlier looks like a slow spell. This share of a spell is put down to the tiles.
constexpr double kLeak = 0.06;
/// A change by this factor is the tile's own.
constexpr double kJump = 2;
/// A rise beyond this factor is taken for a preemption, until it is seen twice.
constexpr double kSpike = 1.25;

u32 whole_ns(double ns) { return static_cast<u32>(std::clamp<double>(ns + 0.5, 1, UINT32_MAX)); }

}  // namespace

void TileTimer::charge(u32& cost_ns, u32& last_step_ns, double step_ns, double digest_ns) {
  step_ns = std::max(step_ns, 1.0);
  const double slowdown = slowdown_now_ + kLeak * (slowdown_last_tick_ - slowdown_now_);
  const double sample_ns = step_ns / slowdown;
  const double before_ns = cost_ns == 0 ? sample_ns : cost_ns * revision_;
  const double steady_ns = std::min(sample_ns, kSpike * std::max<double>(before_ns, last_step_ns));
  const auto jumps = [&](double ns) { return ns > before_ns * kJump || ns < before_ns / kJump; };
  if (cost_ns != 0 && !jumps(sample_ns)) {
    slowdown_now_ *= step_ns > before_ns * slowdown_now_ ? kSlowdownStep : 1 / kSlowdownStep;
    slowdown_now_ = std::clamp(slowdown_now_, 0.25, 4.0);
  }
  cost_ns = whole_ns(jumps(steady_ns) ? steady_ns : (before_ns + steady_ns) / 2);
  last_step_ns = whole_ns(sample_ns);

  tick_.step_ns += step_ns;
  tick_.spike_ns += sample_ns - steady_ns;
  tick_.cost_ns += cost_ns;
  tick_.slowed_cost_ns += cost_ns * slowdown_now_;
  const double usual_digest_ns = digest_ns / slowdown;
  digest_ns_ += digest_ns_ > 0 ? (std::min(usual_digest_ns, 4 * digest_ns_) - digest_ns_) / 1024 : usual_digest_ns;
}

void TileTimer::end_tick(double busy_ns) {
  const Sums tick = std::exchange(tick_, {});
  const double slowdown = tick.cost_ns > 0 ? tick.slowed_cost_ns / tick.cost_ns : 1;
  const double outside_ns = std::max(busy_ns - tick.step_ns, 0.0) / slowdown;
  outside_ns_ += std::min(outside_ns - outside_ns_, tick.cost_ns / 8 + 1e6) / 4;
  stolen_ns_ += (std::min(tick.spike_ns, 2 * tick.cost_ns) - stolen_ns_) / 48;

  if (tick.cost_ns == 0) return;
  if (recent_slowdowns_.size() == kRecentTicks) recent_slowdowns_.erase(recent_slowdowns_.begin());
  recent_slowdowns_.push_back(slowdown);
  std::vector<double> sorted = recent_slowdowns_;
  std::ranges::sort(sorted);
  revision_ = sorted[static_cast<std::size_t>(kUsualShare * static_cast<double>(sorted.size() - 1))];
  for (double& recent : recent_slowdowns_) recent /= revision_;
  slowdown_now_ /= revision_;
  slowdown_last_tick_ = slowdown / revision_;
}

}  // namespace tickgrid
