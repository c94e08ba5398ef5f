#include "protocol/publication_times.hpp"

namespace tickgrid::protocol {
namespace {

/// Ticks that come closer together share a time.
constexpr Duration kResolution = 50ms;
constexpr std::size_t kMostTimes = 4096;

}  // namespace

void PublicationTimes::note(Tick tick, Instant by) {
  if (const auto known = times_.lower_bound(tick); known != times_.end() && known->second <= by) return;
  auto noted = times_.insert_or_assign(tick, by).first;
  while (noted != times_.begin() && std::prev(noted)->second + kResolution > noted->second) {
    noted->second = std::min(noted->second, std::prev(noted)->second);
    times_.erase(std::prev(noted));
  }
  // The first is needed until the next save, and that will be of one of the last.
  if (times_.size() > kMostTimes) times_.erase(std::next(times_.begin()));
}

Duration PublicationTimes::age_after(Instant now, Tick saved) const {
  const auto next = times_.upper_bound(saved);
  return next == times_.end() ? Duration{} : std::max(now - next->second, Duration{});
}

}  // namespace tickgrid::protocol
