#include "protocol/worker/frames/link_meter.hpp"

#include "protocol/timing/links.hpp"

namespace tickgrid::protocol {
namespace {

constexpr std::size_t kRecentTicks = 15;
/// Behind a queue, the slowest frames take many times as long as the usual one.
constexpr int kAllowancePerQueueing = 16;

Duration lower_median(std::vector<Duration> trips) {
  if (trips.empty()) return {};
  const auto median = trips.begin() + (std::ssize(trips) - 1) / 2;
  std::ranges::nth_element(trips, median);
  return *median;
}

}  // namespace

MarkerStamp LinkMeter::stamp(Instant now, WorkerId to) {
  MarkerStamp stamp{now.time_since_epoch()};
  if (const auto echo = echoes_.find(to); echo != echoes_.end()) {
    stamp.echo = echo->second;
    echoes_.erase(echo);
  }
  return stamp;
}

void LinkMeter::count_sent(const grid::SendBuffer& buffer, const Layout& next) {
  const Member* receiver = remote(next.replicas_of(ShardId{buffer.destination}).on_side(context_.replica.side).id);
  if (receiver == nullptr) return;
  const u64 bytes = buffer.batches.size();
  total_.sent_bytes += bytes;
  machines_[hash_text(receiver->machine)].traffic.sent_bytes += bytes;
}

void LinkMeter::count_received(Instant now, const Address& from, const Frame& frame) {
  const Member* sender = remote(frame.sender);
  if (sender == nullptr || sender->address != from) return;
  Machine& machine = machines_[hash_text(sender->machine)];
  const u64 bytes = frame.batches.size();
  total_.received_bytes += bytes;
  machine.traffic.received_bytes += bytes;
  if (!frame.stamp) return;
  const Duration apparent = echoes_[frame.sender] = now.time_since_epoch() - frame.stamp->sent_at;
  if (!frame.stamp->echo) return;
  const Duration took = apparent + *frame.stamp->echo;
  RoundTrip& longest = machine.longest ? *machine.longest : machine.longest.emplace();
  if (took > longest.took) longest = {frame.sender, took};
}

LinkUse LinkMeter::take() {
  const auto busier = total_.sent_bytes > total_.received_bytes ? &Traffic::sent_bytes : &Traffic::received_bytes;
  LinkUse use{.bytes = std::exchange(total_, {}).*busier};
  std::vector<Duration> trips;
  for (const auto& [hash, machine] : machines_) {
    if (!machine.longest) continue;
    const RoundTrip& round_trip = *machine.longest;
    trips.push_back(round_trip.took);
    if (round_trip.took > use.slowest.took) use.bytes_with_slowest = machine.traffic.*busier;
    const RoundTrip shorter = round_trip.took > use.slowest.took ? std::exchange(use.slowest, round_trip) : round_trip;
    use.second_slowest = std::max(use.second_slowest, shorter.took);
  }
  machines_.clear();
  usual_trips_.push_back(lower_median(std::move(trips)));
  if (usual_trips_.size() > kRecentTicks) usual_trips_.pop_front();
  return use;
}

Duration LinkMeter::allowance_for_queues() const {
  const Duration usual = lower_median({usual_trips_.begin(), usual_trips_.end()});
  return std::clamp(kAllowancePerQueueing * (usual - kBackloggedAfter), 0ns, kMostAllowanceForQueues);
}

const Member* LinkMeter::remote(WorkerId worker) const {
  for (const Layout& layout : context_.schedule.layouts()) {
    const Member* member = find_member(*layout.roster, worker);
    if (member != nullptr) return member->machine != context_.options.self.machine ? member : nullptr;
  }
  return nullptr;
}

}  // namespace tickgrid::protocol
