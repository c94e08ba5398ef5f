#include "protocol/worker/rebuilding/stand_ins.hpp"

#include "partition/neighbours.hpp"

namespace tickgrid::protocol {

std::vector<ShardId> StandIns::members_near(ShardId lost, Tick tick, const Ranges& ranges) {
  const ShardId nobody{u32(order_.crew.size())};
  partition::Table by_member;
  order_.cut(*tables_.at(tick), grid::kAllKeys, [&](Range keys, ShardId owner, u32 member) {
    const ShardId stepper = owner == lost ? ShardId{member} : nobody;
    if (by_member.rows.empty() || by_member.rows.back().worker != stepper)
      by_member.rows.push_back({keys.from, stepper});
  });
  std::vector<ShardId> members = partition::owners_within_reach(by_member, ranges, reach_);
  std::erase(members, nobody);
  return members;
}

bool StandIns::serve(TickLoop& loop) {
  const std::optional<Tick> tick = loop.awaited_tick();
  if (!tick || *tick <= order_.last_tick || *tick > order_.rest_tick) return false;
  if (std::exchange(tick_, *tick) != *tick) {
    awaited_members_.clear();
    for (const Member& lost : order_.lost)
      awaited_members_.push_back(members_near(lost.shard, tick_, loop.neighbours().owned_next));
  }
  const auto has_sent_all = [&](ShardId member) {
    return streams_.has(ReplayPart::Stream::output, raw(member), tick_);
  };
  bool has_served = false;
  for (u32 group = 0; group < order_.lost.size(); ++group) {
    const Member& lost = order_.lost[group];
    if (!loop.lacks_frames_of(lost.shard) || !std::ranges::all_of(awaited_members_[group], has_sent_all)) continue;
    loop.take_in_place_of(lost, streams_.take_output(tick_, group));
    has_served = true;
  }
  return has_served;
}

}  // namespace tickgrid::protocol
