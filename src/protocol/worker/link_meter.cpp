#include "protocol/worker/link_meter.hpp"

namespace tickgrid::protocol {

MarkerStamp LinkMeter::stamp(Instant now, WorkerId to) {
  const auto echo = echoes_.extract(to);
  return {now.time_since_epoch(), echo ? std::optional(echo.mapped()) : std::nullopt};
}

void LinkMeter::count_sent(const grid::SendBuffer& buffer, const Layout& next) {
  const ReplicaSet& receivers = next.replicas_of(ShardId{buffer.destination});
  if (remote(receivers.on_side(context_.replica.side).id) != nullptr) sent_bytes_ += buffer.batches.size();
}

void LinkMeter::count_received(Instant now, const Address& from, const Frame& frame) {
  const Member* sender = remote(frame.sender);
  if (sender == nullptr || sender->address != from) return;
  received_bytes_ += frame.payload_bytes();
  if (!frame.stamp) return;
  const Duration apparent = echoes_[frame.sender] = now.time_since_epoch() - frame.stamp->sent_at;
  if (!frame.stamp->echo) return;
  const Duration took = apparent + *frame.stamp->echo;
  RoundTrip& longest = round_trips_[sender->machine];
  if (took > longest.took) longest = {frame.sender, took};
}

LinkUse LinkMeter::take() {
  LinkUse use{.bytes = std::max(std::exchange(sent_bytes_, 0), std::exchange(received_bytes_, 0))};
  for (const auto& [machine, round_trip] : std::exchange(round_trips_, {})) {
    const RoundTrip shorter = round_trip.took > use.slowest.took ? std::exchange(use.slowest, round_trip) : round_trip;
    use.second_slowest = std::max(use.second_slowest, shorter.took);
  }
  return use;
}

const Member* LinkMeter::remote(WorkerId worker) const {
  for (const Layout& layout : context_.schedule.layouts()) {
    const Member* member = find_member(*layout.roster, worker);
    if (member != nullptr) return member->machine != context_.options.self.machine ? member : nullptr;
  }
  return nullptr;
}

}  // namespace tickgrid::protocol
