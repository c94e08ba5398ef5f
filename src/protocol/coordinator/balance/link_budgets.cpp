#include "protocol/coordinator/balance/link_budgets.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tickgrid::protocol {
namespace {

constexpr u64 kLeastBytes = 64 * KiB;
/// However fast the link, packing and unpacking this much takes a thread a few milliseconds of the tick.
constexpr u64 kMostBytesPerThread = 4 * MiB;
/// From this period on, a drain at that rate would outlast a machine's grace, so slices grow with the period.
constexpr Duration kLongPeriod = 1s;
constexpr Duration kUsualPeriod = 100ms;
constexpr u64 kMostStretchedBytes = 64 * MiB;
constexpr u64 kFreeBytesDivisor = 16;
/// Moves get a quarter of a tick. Messages need the link too, and a slice at a fast front can hold several times the
/// tiles that were forecast.
constexpr int kShippingTimesPerTick = 4;
constexpr Duration kLeastShippingTime = 10ms;
constexpr double kMostGainBySparseForm = 2;
constexpr u32 kTicksUntilStale = 30;
/// Messages that fill a link delay every tick, and stalls only some. So a short delay counts for more than a long one.
constexpr double kLinkTimeRise = 1.0 / 16;
constexpr double kLinkTimeFall = 1.0 / 2;
/// A worker's part of its machine's link is taken to be at least 16 Mbit/s.
constexpr Duration kLongestPerByte = 500ns;

/// What one worker sent, or what it received, in one tick.
struct Traffic {
  u64 bytes = 0;
  u64 blank_bytes = 0;
  Duration took{};
};

/// Busy workers and queues of messages can account for a delay of up to `explained`.
double revised(double bytes_per_ms, Traffic traffic, Duration shipping_time, int most_gain, Duration explained) {
  // A short burst can pass faster than the link sustains, and one stall says little, so both steps are bounded.
  // Tiles at a front are mostly blank, and so pass far faster than the next ones will.
  const double carried = double(traffic.bytes - traffic.blank_bytes) / in_ms(traffic.took + 1us);
  const double proven = std::min(double(traffic.bytes) / in_ms(std::max(traffic.took, shipping_time / most_gain)),
                                 kMostGainBySparseForm * carried);
  const bool large = double(traffic.bytes) >= bytes_per_ms * in_ms(shipping_time) / 4;
  const bool link_is_slow = large && traffic.took > std::max(shipping_time, explained);
  return std::max(proven, link_is_slow ? bytes_per_ms / 2 : bytes_per_ms);
}

/// Any longer delay is a stall or sheer distance. It is not the tiles' doing, and more workers would not shorten it.
Duration longest_transit(const WorkerTick& worker) {
  return kLongestPerByte * i64(std::min<u64>(worker.link.bytes, UINT32_MAX));
}

Duration median_over(std::span<const WorkerTick> workers, auto&& measure) {
  std::vector<double> times_ns;
  for (const WorkerTick& worker : workers) times_ns.push_back(double(std::invoke(measure, worker).count()));
  return Duration(i64(partition::median_of(times_ns)));
}

}  // namespace

void LinkBudgets::observe(std::span<const WorkerTick> workers, Duration period) {
  stretch_ = period >= kLongPeriod ? period / kUsualPeriod : 1;
  Duration longest_step{};
  std::map<std::tuple<WorkerId, Tick, bool>, Traffic> links;
  for (const WorkerTick& source : workers) {
    longest_step = std::max(longest_step, source.finished - source.began);
    for (const Delivery& delivery : source.deliveries) {
      for (Traffic* link :
           {&links[{source.worker, delivery.tick, false}], &links[{delivery.target, delivery.tick, true}]}) {
        *link = {link->bytes + delivery.bytes, link->blank_bytes + delivery.blank_bytes,
                 std::max(link->took, delivery.took)};
      }
    }
  }
  // A shipment is often reported one tick late, and one slow step says little about the ticks to come.
  const auto [sustained, longest] = std::minmax({longest_step, std::exchange(last_longest_step_, longest_step)});
  shipping_time_ = std::max(std::max(period, sustained) / kShippingTimesPerTick, kLeastShippingTime);
  const Duration round_trip = median_over(workers, [](const WorkerTick& worker) { return worker.link.second_slowest; });
  const Duration unexplained = round_trip - std::max(median_over(workers, &WorkerTick::busy), shipping_time_);
  const auto delay_ns = double(std::clamp(unexplained / 2, 0ns, median_over(workers, longest_transit)).count());
  link_time_ns_ = std::lerp(link_time_ns_, delay_ns, delay_ns > link_time_ns_ ? kLinkTimeRise : kLinkTimeFall);
  // With a long period even the first slice is no short burst, and each tick of learning is dear.
  const int most_gain = stretch_ > 1 ? kShippingTimesPerTick : 2;
  for (const auto& [link, traffic] : links) {
    const WorkerId worker = std::get<WorkerId>(link);
    const double speed = revised(bytes_per_ms(worker), traffic, shipping_time_, most_gain, longest + round_trip);
    if (speed != bytes_per_ms(worker)) bytes_per_ms_[worker] = speed;
  }
  quiet_ticks_ = links.empty() ? std::min(quiet_ticks_ + 1, kTicksUntilStale) : 0;
  const auto is_overdue = [](const WorkerTick& worker) { return worker.link.overdue_bytes > 0; };
  const bool saving_is_late = period > Duration{} && std::ranges::any_of(workers, is_overdue);
  may_have_slowed_ = quiet_ticks_ == kTicksUntilStale && (may_have_slowed_ || saving_is_late);
  if (links.empty() || bytes_per_ms_.empty()) return;
  std::vector<double> speeds;
  for (const auto& [worker, speed] : bytes_per_ms_) speeds.push_back(speed);
  const auto quartile = speeds.begin() + std::ssize(speeds) / 4;
  std::ranges::nth_element(speeds, quartile);
  typical_bytes_per_ms_ = *quartile;
}

u64 LinkBudgets::of(const Member& worker, u64 free_bytes) const {
  const double speed = std::max(bytes_per_ms(worker.id), typical_bytes_per_ms_);
  const auto bytes = u64((may_have_slowed_ ? std::min(speed, kFirstBytesPerMs) : speed) * in_ms(shipping_time_));
  const u64 usual = kMostBytesPerThread * worker.threads;
  const u64 stretched = std::min({usual * stretch_, free_bytes / kFreeBytesDivisor, kMostStretchedBytes});
  return std::clamp(bytes, kLeastBytes, std::max(usual, stretched));
}

void LinkBudgets::add_link_time(partition::LoadSample& sample,
                                std::span<const partition::WorkerCapacity> workers) const {
  u64 bytes = 1;
  for (const partition::Profile& profile : sample.profiles) bytes += partition::total_of(profile.pieces).bytes;
  // Costs are added up over threads, and all the threads wait for the link.
  double threads = 0;
  for (const partition::WorkerCapacity& worker : workers) threads += worker.threads;
  const double ns_per_byte = link_time_ns_ * threads / double(bytes);
  for (partition::Profile& profile : sample.profiles) {
    for (RangeLoad& piece : profile.pieces) {
      const auto ns = u64(ns_per_byte * double(piece.bytes));
      piece.cost_ns += ns;
      profile.busy_ns += ns;
    }
  }
}

double LinkBudgets::bytes_per_ms(WorkerId worker) const {
  const auto found = bytes_per_ms_.find(worker);
  return found != bytes_per_ms_.end() ? found->second : typical_bytes_per_ms_;
}

}  // namespace tickgrid::protocol
