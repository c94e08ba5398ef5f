#include "protocol/transfer/upload_throttle.hpp"

#include "protocol/transfer/timeouts.hpp"

namespace tickgrid {
namespace {

/// A checkpoint that is smaller than this crowds nobody, and leaves sooner in proportion.
constexpr u64 kLeastSpreadBytes = 32 * MiB;
/// Shorter ticks count as this long. A share of a tick of a few milliseconds would not cover one round trip.
constexpr Duration kShortestTick = 100ms;
/// Overdue bytes get their share of the time once in each cycle of the clock.
constexpr Duration kCycle = 100ms;

Duration scaled(Duration duration, double factor) { return Duration(i64(double(duration.count()) * factor)); }

}  // namespace

UploadSchedule::UploadSchedule(Instant start, u64 total_bytes, Duration spread, Duration grace)
    : start_(start), total_bytes_(std::max(total_bytes, kLeastSpreadBytes)), spread_(spread), grace_(grace) {}

UploadDeadline UploadSchedule::next_chunk(u64 bytes) {
  const double before = double(scheduled_bytes_) / double(total_bytes_);
  scheduled_bytes_ += bytes;
  const double after = double(scheduled_bytes_) / double(total_bytes_);
  const Instant not_before = start_ + scaled(spread_, before);
  return {not_before, not_before + scaled(grace_, before), not_before + scaled(grace_, after)};
}

void UploadThrottle::observe(Instant now, const TickDemand& demand) {
  const bool tick_began = std::exchange(demand_, demand).tick != demand.tick;
  if (!sample_) sample_ = Sample{now, demand};
  if (tick_began && now >= sample_->began + kShortestTick) measure(now);
  if (now >= next_cycle_) begin_cycle(now);
}

/// Cycles follow the clock, so that all the uploads from one machine use the same time. The share counts from now, so
/// that a process which is woken late does not lose it.
void UploadThrottle::begin_cycle(Instant now) {
  guaranteed_until_ = now + kCycle / i64(kGuaranteedShare);
  next_cycle_ = now - now.time_since_epoch() % kCycle + kCycle;
}

void UploadThrottle::measure(Instant now) {
  const Duration elapsed = now - sample_->began;
  // The stores of a copyset divide the frames' bytes between them, so that all their guarantees add up to one share.
  const u64 carried_bytes = sample_->uploaded_bytes + (demand_.frame_bytes - sample_->demand.frame_bytes) / kCopies;
  const double ticks = std::min(double(demand_.tick - sample_->demand.tick), in_ms(elapsed) / in_ms(kShortestTick));
  guaranteed_bytes_ = u64(double(carried_bytes) / ticks) / kGuaranteedShare;
  sample_ = Sample{now, demand_};
}

UploadThrottle::Permit UploadThrottle::permit(Instant now, const UploadDeadline& deadline, double sent_fraction,
                                              u64 cap_bytes) const {
  const Permit guaranteed{window_.next_part_bytes(cap_bytes, collapsed_ ? 0 : guaranteed_bytes_)};
  if (demand_.idle_until == kNever) return guaranteed;
  if (now < deadline.not_before) return {.retry_at = deadline.not_before};
  if (!demand_.paced) return guaranteed;

  Instant due = deadline.first_byte + scaled(deadline.last_byte - deadline.first_byte, sent_fraction);
  // A store drops the beginning of a chunk if it hears nothing more of it, so a chunk that is begun is kept alive.
  if (sent_fraction > 0) due = std::min(due, last_sent_ + kStoreTimeout);
  // Ticks that have never sent a frame over the link need none of its time.
  const bool link_is_shared = demand_.frame_bytes > 0;
  if (now >= due && (now < guaranteed_until_ || !link_is_shared)) return guaranteed;
  return {now < demand_.idle_until ? window_.next_part_bytes(cap_bytes) : 0, now < due ? due : next_cycle_};
}

void UploadThrottle::sent(Instant now, const ChunkName& chunk, u64 end, u64 bytes) {
  last_sent_ = now;
  window_.sent(now, chunk, end, bytes);
}

void UploadThrottle::arrived(Instant now, const ChunkName& chunk, u64 end) {
  const u64 bytes = window_.arrived(now, chunk, end);
  if (sample_) sample_->uploaded_bytes += bytes;
  collapsed_ = false;
}

void UploadThrottle::collapse() {
  window_.collapse();
  collapsed_ = true;
}

}  // namespace tickgrid
