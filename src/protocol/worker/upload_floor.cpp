#include "protocol/worker/upload_floor.hpp"

#include "protocol/timing/storage.hpp"

namespace tickgrid::protocol {
namespace {

/// A window holds as much as the floor sends in this time. On a link that is fast enough for the floor, it so delays a
/// frame by less than this.
constexpr Duration kWindowLasts = 25ms;
constexpr Duration kLongestPause = kLeaveCopyToRepairAfter / 4;

Duration share_of(Duration time, double share) { return Duration(i64(share * double(time.count()))); }

}  // namespace

UploadFloor::UploadFloor(Instant from, double share_of_time)
    : whole_(share_of(kLongestYield, share_of_time)), below_at_(from), resumes_at_(from), sent_at_(from) {}

void UploadFloor::count(Instant now, u64 bytes, u64 all_bytes) {
  if (all_bytes == 0) return;
  window_bytes_ = u64(double(all_bytes) * in_ms(kWindowLasts) / in_ms(kLongestYield));
  if (bytes == 0) return;
  const Duration earned = share_of(whole_, double(bytes) / double(all_bytes));
  sent_at_ = std::max(sent_at_, now);
  below_at_ += earned;
  resumes_at_ = std::min(resumes_at_ + earned, sent_at_ + kLongestPause);
}

Instant UploadFloor::lags_at() const { return std::min(below_at_ + whole_ / 10, sent_at_ + kLeaveCopyToRepairAfter); }

}  // namespace tickgrid::protocol
