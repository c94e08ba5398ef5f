#include "protocol/coordinator/recovery/impasse.hpp"

#include <ranges>

namespace tickgrid::protocol {

void Impasse::restart() {
  tick_ = {};
  stops_.clear();
  horizon_at_drop_ = kNoTick;
}

void Impasse::hear(const WorkerHeartbeat& heartbeat) {
  const WorkerId id = heartbeat.member.id;
  const Member& replica = **std::ranges::find(context_.schedule().replicas_with(id)->members, id, &Member::id);
  stops_[id] = {replica, heartbeat.overflowed_tick.tick};
  tick_.tick = std::min(tick_.tick, std::max(heartbeat.overflowed_tick.tick, stop_of_other(replica)));
}

Tick Impasse::stop_of_other(const Member& replica) const {
  for (const auto& [other, stop] : stops_ | std::views::values) {
    if (other.id != replica.id && other.shard == replica.shard && other.joined == replica.joined) return stop;
  }
  return context_.schedule().replicas_with(replica.id)->is_pair() ? OverflowedTick{}.tick : horizon_at_drop_;
}

}  // namespace tickgrid::protocol
