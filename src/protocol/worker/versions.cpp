#include "protocol/worker/versions.hpp"

namespace tickgrid::protocol {
namespace {

/// Fresh pages or a change of the load can make copies seem costly. Unless that is forgotten, the worker never tries
/// again.
constexpr double kForgottenInEachStep = 1.0 / 64;
/// One quick step leaves time to spare, but does not make the next one's copies any cheaper.
constexpr int kStepsInMean = 8;

}  // namespace

void Versions::keep(grid::Shard& shard, Tick tick) {
  if (kept_.empty() || kept_.back().tick < tick) kept_.push_back({tick, shard.pin()});
}

void Versions::release_before(Tick tick) {
  while (!kept_.empty() && kept_.front().tick < tick) kept_.pop_front();
}

u64 Versions::bytes(Tick first) const {
  u64 sum = 0;
  for (const Kept& kept : kept_) sum += kept.tick >= first ? kept.tiles->bytes() : 0;
  return sum;
}

Tick Versions::first_that_fits(u64 room_bytes, Tick live) const {
  const auto fits = [&](const Kept& kept) { return bytes(kept.tick) <= room_bytes; };
  const auto first = std::ranges::find_if(kept_, fits);
  return first != kept_.end() ? first->tick : live;
}

/// The cost is measured whenever a step with copies follows one without, which is often where it matters.
void Versions::observe(const grid::TickOutcome& outcome, bool was_early) {
  const Duration work = outcome.stepping - outcome.preempted;
  if (was_early && plain_work_ > Duration{}) {
    extra_share_ = std::max(in_ms(work) / in_ms(plain_work_) - 1, kLeastExtraShare);
  } else {
    extra_share_ += kForgottenInEachStep * (kUsualExtraShare - extra_share_);
  }
  plain_work_ = was_early ? Duration{} : work;
  const double running = work > Duration{} ? std::min(in_ms(work) / in_ms(outcome.stepping), 1.0) : 1;
  const auto step = std::chrono::round<Duration>(running * outcome.elapsed / (was_early ? 1 + extra_share_ : 1));
  plain_step_ += (step - plain_step_) / (plain_step_ > Duration{} ? kStepsInMean : 1);
}

}  // namespace tickgrid::protocol
