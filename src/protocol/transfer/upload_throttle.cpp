#include "protocol/transfer/upload_throttle.hpp"

#include "protocol/transfer/bulk_window.hpp"

namespace tickgrid::protocol {
namespace {

/// An upload that is smaller than this disturbs no tick, and is spread over less time in proportion.
constexpr u64 kLeastSpreadBytes = 32 * MiB;
/// The bytes that the deadline requires wait for the exchange of frames to end, but for no longer than this.
constexpr Duration kLongestExchange = 1s;

Duration share_of(Duration time, u64 part, u64 whole) {
  return Duration(i64(double(time.count()) * double(part) / double(whole)));
}

}  // namespace

Instant UploadThrottle::release_time(Turn turn) const {
  const u64 bytes_before = turn.offset + (turn.is_last_copy ? total_bytes_ : 0);
  return began_ + share_of(spread_, bytes_before, 2 * std::max(total_bytes_, kLeastSpreadBytes));
}

bool UploadThrottle::may_fill_window(Instant now, TickPhase phase, bool has_quorum) const {
  return phase == TickPhase::idle || (phase == TickPhase::stepping && !has_quorum && now >= began_ + spread_);
}

u64 UploadThrottle::overdue_bytes(Instant now, Progress store, TickPhase phase) const {
  if (now < next_due(store, phase)) return 0;
  u64 bytes = BulkWindow::kLeastBytes;
  while (bytes < BulkWindow::kLargestPartBytes && now >= due_time(store, 2 * bytes)) bytes *= 2;
  return bytes;
}

Instant UploadThrottle::next_due(Progress store, TickPhase phase) const {
  if (!deadline_) return kNever;
  // The bytes are always gathered for a moment, so that a high rate does not mean many small parts.
  const Duration wait = phase == TickPhase::exchanging ? kLongestExchange : kPollLinksEvery;
  return due_time(store, BulkWindow::kLeastBytes) + wait;
}

Instant UploadThrottle::due_time(Progress store, u64 more_bytes) const {
  // A store may have nothing but last copies, and those make the quorum if another store fails.
  const u64 by_deadline = std::max({store.for_quorum, total_bytes_ / 2, BulkWindow::kLeastBytes});
  return began_ + share_of(*deadline_, store.sent + more_bytes, by_deadline);
}

}  // namespace tickgrid::protocol
