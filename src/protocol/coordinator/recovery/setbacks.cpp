#include "protocol/coordinator/recovery/setbacks.hpp"

#include "base/backoff.hpp"

namespace tickgrid::protocol {
namespace {

constexpr Backoff kQuietSpells{.first = 30ms, .most_doublings = 4};
/// A cluster that keeps stalling may never be quiet.
constexpr Duration kLongestWave = 1s;

}  // namespace

void Setbacks::note_losses(Instant now, const Roster& workers) {
  for (const Member& worker : workers) {
    if (losses_.insert(worker.incarnation).second) last_loss_at_ = now;
  }
}

void Setbacks::note_overtaken(Instant now) {
  ++overtaken_;
  overtaken_at_ = now;
}

Instant Setbacks::wave_ends_at() const {
  if (overtaken_ == 0) return Instant::min();
  return std::min(last_loss_at_ + kQuietSpells.after(overtaken_ - 1), overtaken_at_ + kLongestWave);
}

}  // namespace tickgrid::protocol
