#include "protocol/routing/copy_credit.hpp"

#include <cmath>
#include <utility>

namespace tickgrid::protocol {
namespace {

/// Copies may add this share to the frames. The small rate on top keeps the ticks going while a path stays cut.
constexpr double kRelayedShare = 1.0 / 8;
constexpr double kFreeBytesPerMs = 256;
/// No credit is earned while a tick is stalled, so a worker may save up the credit of about this long.
constexpr Duration kSavingTime = 5s;
constexpr double kShareKeptForSilentPaths = 7.0 / 8;

}  // namespace

void CopyCredit::earn(Instant now, u64 sent_bytes) {
  const u64 new_bytes = sent_bytes - std::exchange(sent_bytes_, sent_bytes);
  const Duration elapsed = std::clamp(now - std::exchange(earned_at_, now), 0ns, kSavingTime);
  const double earned_bytes = kRelayedShare * double(new_bytes) + kFreeBytesPerMs * in_ms(elapsed);
  most_bytes_ = most_bytes_ * std::exp(-in_ms(elapsed) / in_ms(kSavingTime)) + earned_bytes;
  bytes_ = std::min(bytes_ + earned_bytes, most_bytes_);
}

bool CopyCredit::allows_copy(bool path_is_moving) const {
  return bytes_ > (path_is_moving ? kShareKeptForSilentPaths * most_bytes_ : 0);
}

}  // namespace tickgrid::protocol
