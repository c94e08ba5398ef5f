#include "protocol/worker/upload_pace.hpp"

#include "protocol/timing/storage.hpp"

namespace tickgrid::protocol {
namespace {

/// A part that has been held up goes this much faster than its pace, after a burst of at most so many bytes.
constexpr double kCatchingUp = 1.5;
constexpr u64 kBurstBytes = 512 * KiB;
/// However much it has sent in a hurry, and however long its spread. Stores give up on an upload that pauses for long.
constexpr Duration kLongestRest = kLeaveCopyToRepairAfter / 4;

Duration share_of(Duration time, double share) { return std::chrono::duration_cast<Duration>(share * time); }

}  // namespace

UploadPace::UploadPace(Instant began, Duration spread, double share_of_time, bool run_is_paced)
    : whole_(share_of(std::max(spread, kSaveWithin), share_of_time)),
      whole_if_spread_(share_of(spread, share_of_time * (run_is_paced ? 1 : kCatchingUp))),
      due_at_(began + std::max(spread, kSaveWithin) - whole_) {}

void UploadPace::count(Instant now, u64 bytes, u64 all_bytes, bool have_time) {
  if (bytes == 0 || all_bytes == 0) return;
  const auto time_for = [&](u64 some, Duration whole) { return share_of(whole, double(some) / double(all_bytes)); };
  due_at_ += time_for(bytes, whole_);
  const Duration fastest = share_of(have_time ? whole_if_spread_ : whole_, 1 / kCatchingUp);
  rests_until_ = std::max(rests_until_, now - time_for(kBurstBytes, fastest)) + time_for(bytes, fastest);
  rests_until_ = std::min(rests_until_, now + kLongestRest);
}

}  // namespace tickgrid::protocol
