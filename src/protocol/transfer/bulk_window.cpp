#include "protocol/transfer/bulk_window.hpp"

#include <algorithm>
#include <cmath>

namespace tickgrid::protocol {
namespace {

constexpr u64 kLargestPartBytes = 256 * KiB;
constexpr Duration kBasePeriod = 30s;
constexpr std::size_t kRecentTrips = 8;
constexpr Duration kTargetDoublesEvery = 1s;
/// Well below the silence after which a part is sent again.
constexpr Duration kMostQueueing = 500ms;
/// A link that is free between ticks shows its rate within this time.
constexpr Duration kRateLasts = 500ms;

}  // namespace

u64 BulkWindow::next_part_bytes(u64 cap_bytes, u64 floor_bytes) const {
  const u64 window = std::max(kLeastBytes, std::min(std::max(window_bytes_, floor_bytes), cap_bytes));
  const u64 part = std::clamp(window / 3, kLeastBytes, kLargestPartBytes);
  return flying_bytes_ + part <= window ? part : 0;
}

u64 BulkWindow::window_for_rate(double bytes_per_s, Duration most_queueing) const {
  if (recent_bytes_per_ms_.empty()) return 0;
  std::vector<double> rates(recent_bytes_per_ms_.begin(), recent_bytes_per_ms_.end());
  const auto median = rates.begin() + (std::ssize(rates) - 1) / 2;
  std::ranges::nth_element(rates, median);
  return u64(std::min(bytes_per_s / 1000 * in_ms(std::ranges::min(recent_trips_)), *median * in_ms(most_queueing)));
}

u64 BulkWindow::proven_bytes(Instant now) const {
  const auto best = std::ranges::lower_bound(best_rates_, now - kRateLasts, {}, &Rate::at);
  if (best == best_rates_.end()) return 0;
  // While the window is kept full, a train takes two round trips, and so shows half of the rate.
  return u64(best->bytes_per_ms * in_ms(std::min(shortest_, shortest_before_) + 2 * kTargetQueueing));
}

void BulkWindow::set_patience(Duration overdue, Duration afford) {
  const double growth = std::exp2(in_ms(overdue) / in_ms(kTargetDoublesEvery));
  target_queueing_ = Duration(i64(std::min(growth * double(kTargetQueueing.count()), double(kMostQueueing.count()))));
  target_queueing_ = std::max(target_queueing_, afford);
}

void BulkWindow::sent(Instant now, const ChunkName& chunk, u64 end, u64 bytes) {
  flying_bytes_ += bytes;
  flights_.push_back({chunk, end, bytes, now, idle() ? now : flights_.front().sent, flying_bytes_});
  round_peak_bytes_ = std::max(round_peak_bytes_, flying_bytes_);
}

void BulkWindow::arrived(Instant now, const ChunkName& chunk, u64 end) {
  std::optional<Instant> last_sent;
  const u64 flying_before = flying_bytes_;
  std::erase_if(flights_, [&](const Flight& flight) {
    if (flight.chunk != chunk || flight.end > end) return false;
    flying_bytes_ -= flight.bytes;
    last_sent = flight.sent;
    note_rate(now, flight);
    return true;
  });
  if (!last_sent) return;
  note_round_trip(now, now - *last_sent);
  if (const std::optional<Instant> before = std::exchange(arrived_at_, now))
    recent_bytes_per_ms_.push_back(double(flying_before - flying_bytes_) / in_ms(now - *before + 1us));
  if (recent_bytes_per_ms_.size() > kRecentTrips) recent_bytes_per_ms_.pop_front();
  if (*last_sent >= round_began_) end_round(now);
}

void BulkWindow::forget(const ChunkName& chunk) {
  std::erase_if(flights_, [&](const Flight& flight) {
    if (flight.chunk == chunk) flying_bytes_ -= flight.bytes;
    return flight.chunk == chunk;
  });
}

void BulkWindow::collapse() {
  flights_.clear();
  flying_bytes_ = 0;
  window_bytes_ = kLeastBytes;
  best_rates_.clear();
}

void BulkWindow::note_round_trip(Instant now, Duration round_trip) {
  if (now >= period_began_ + kBasePeriod) {
    period_began_ = now;
    shortest_before_ = std::exchange(shortest_, Duration::max());
  }
  shortest_ = std::min(shortest_, round_trip);
  round_best_ = std::min(round_best_, round_trip);
  recent_trips_.push_back(round_trip);
  if (recent_trips_.size() > kRecentTrips) recent_trips_.pop_front();
}

/// The whole train was both sent and acknowledged in that time, so late answers cannot make a link seem faster.
void BulkWindow::note_rate(Instant now, const Flight& flight) {
  const Rate rate{now, double(flight.train_bytes) / in_ms(now - flight.train_sent + 1us)};
  while (!best_rates_.empty() && best_rates_.back().bytes_per_ms <= rate.bytes_per_ms) best_rates_.pop_back();
  best_rates_.push_back(rate);
  while (best_rates_.front().at < now - kRateLasts) best_rates_.pop_front();
}

void BulkWindow::end_round(Instant now) {
  const Duration base = std::min(shortest_, shortest_before_);
  const Duration queueing = round_best_ - base;
  if (std::min(round_best_, std::ranges::min(recent_trips_)) - base > target_queueing_) {
    // Shrinking in proportion and growing by a constant is what makes the shares converge.
    const double fit = in_ms(base + target_queueing_) / in_ms(round_best_);
    window_bytes_ = static_cast<u64>(static_cast<double>(window_bytes_) * std::clamp(fit, 0.5, 0.85));
  } else if (queueing <= target_queueing_ && round_peak_bytes_ >= window_bytes_ / 2) {
    window_bytes_ += queueing < target_queueing_ / 2 ? window_bytes_ / 4 : kLeastBytes / 4;
  }
  window_bytes_ = std::max(window_bytes_, kLeastBytes);
  round_began_ = now;
  round_best_ = Duration::max();
  round_peak_bytes_ = flying_bytes_;
}

}  // namespace tickgrid::protocol
