#include "protocol/worker/link_meter.hpp"

namespace tickgrid::protocol {

MarkerStamp LinkMeter::stamp(Instant now, WorkerId to) {
  const auto echo = echoes_.extract(to);
  return {now.time_since_epoch(), echo ? std::optional(echo.mapped()) : std::nullopt};
}

void LinkMeter::count_sent(const grid::SendBuffer& buffer, const Layout& next) {
  const Member* receiver = remote(next.replicas_of(ShardId{buffer.destination}).on_side(context_.replica.side).id);
  if (receiver == nullptr) return;
  total_.sent_bytes += buffer.batches.size();
  by_machine_[receiver->machine].sent_bytes += buffer.batches.size();
}

void LinkMeter::count_received(Instant now, const Address& from, const Frame& frame) {
  const Member* sender = remote(frame.sender);
  if (sender == nullptr || sender->address != from) return;
  total_.received_bytes += frame.payload_bytes();
  by_machine_[sender->machine].received_bytes += frame.payload_bytes();
  if (!frame.stamp) return;
  const Duration apparent = echoes_[frame.sender] = now.time_since_epoch() - frame.stamp->sent_at;
  if (!frame.stamp->echo) return;
  const Duration took = apparent + *frame.stamp->echo;
  RoundTrip& longest = round_trips_[sender->machine];
  if (took > longest.took) longest = {frame.sender, took};
}

LinkUse LinkMeter::take() {
  const auto busier = total_.sent_bytes > total_.received_bytes ? &Traffic::sent_bytes : &Traffic::received_bytes;
  LinkUse use{.bytes = std::exchange(total_, {}).*busier};
  std::map<std::string, Traffic> by_machine = std::exchange(by_machine_, {});
  for (const auto& [machine, round_trip] : std::exchange(round_trips_, {})) {
    if (round_trip.took > use.slowest.took) use.bytes_with_slowest = by_machine[machine].*busier;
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
