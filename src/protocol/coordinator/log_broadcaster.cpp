#include "protocol/coordinator/log_broadcaster.hpp"

#include "protocol/codec.hpp"
#include "protocol/tree.hpp"

namespace tickgrid::protocol {
namespace {

/// A worker that lacks more entries than this is sent an image instead.
constexpr u64 kMostUpdates = 128;

}  // namespace

ScheduleUpdate LogBroadcaster::update_after(Instant now, LogIndex known) {
  ScheduleUpdate update{.term = context_.log.term(),
                        .leader = context_.options.address,
                        .paced = context_.options.period > Duration{},
                        .pace = publisher_.clock().pace(now),
                        .sample_every = sealer_.sample_every(),
                        .message_share = context_.detector.message_share(),
                        .pass_down = true};
  // An unpaced run has no tick to miss while a standby takes over.
  for (const auto& [gateway, heard] : context_.detector.gateways()) {
    if (update.paced) update.gateways.push_back(gateway);
  }
  if (known < context_.state().position().index) update.delta = delta_after(known);
  return update;
}

const Bytes& LogBroadcaster::delta_after(LogIndex known) {
  const LogPosition end = context_.state().position();
  if (std::exchange(deltas_end_, end) != end) deltas_.clear();
  Bytes& encoded = deltas_[needs_image(known) ? LogIndex{} : known];
  if (!encoded.empty()) return encoded;
  if (needs_image(known)) return encoded = encode_delta({.image = context_.schedule().image(), .image_position = end});
  ScheduleDelta delta;
  for (const StoredLog::Link& link : context_.log.links_after(known))
    delta.entries.push_back({link.position, link.entry.schedule, link.entry.previous_hash});
  return encoded = encode_delta(delta);
}

bool LogBroadcaster::needs_image(LogIndex known) const {
  const LogIndex end = context_.state().position().index;
  return known < end &&
         (known == LogIndex{} || known < context_.log.base().position.index || raw(end) - raw(known) > kMostUpdates);
}

void LogBroadcaster::introduce(Instant now) {
  // The ticks that are not recorded yet may have several trees.
  std::set<WorkerId> heads;
  for (const Layout& layout : context_.schedule().layouts()) {
    for (const ReplicaSet* head : top_of_tree(*layout.shards)) {
      for (const Member* replica : head->members) {
        const WorkerHeartbeat* heartbeat = context_.detector.heartbeat_of(*replica);
        if (heartbeat == nullptr || !heads.insert(replica->id).second) continue;
        ScheduleUpdate update = update_after(now, heartbeat->position.index);
        update.pass_down = !needs_image(heartbeat->position.index);
        context_.effects.send(replica->address, Lane::control, std::move(update));
      }
    }
  }
  const ScheduleUpdate greeting = update_after(now, context_.state().position().index);
  for (const auto& [id, heard] : context_.detector.workers()) {
    if (!heads.contains(id)) context_.downlink.send(heard.heartbeat.member.address, greeting);
  }
}

void LogBroadcaster::announce(Instant now) {
  if (!context_.begun()) return;
  const Entry& entry = context_.log.links().back().entry;
  const Schedule& schedule = context_.schedule();
  const Roster& roster = *schedule.newest().roster;
  // A restart may use workers that have heard nothing yet.
  const bool restart = find_change<Restart>(entry.schedule) != nullptr;
  const ScheduleUpdate update = update_after(now, restart ? LogIndex{} : LogIndex{raw(entry.index) - 1});

  for (const ScheduleChange& change : entry.schedule) {
    if (const auto* drop = std::get_if<Drop>(&change); drop && context_.detector.workers().contains(drop->worker))
      context_.effects.send(context_.detector.workers().at(drop->worker).heartbeat.member.address, Lane::control,
                            update);
    const auto* cutover = std::get_if<Cutover>(&change);
    if (cutover == nullptr) continue;
    for (const Member& joiner : cutover->joining) {
      const WorkerHeartbeat* heartbeat = context_.detector.heartbeat_of(joiner);
      context_.effects.send(joiner.address, Lane::control,
                            update_after(now, heartbeat != nullptr ? heartbeat->position.index : LogIndex{}));
    }
  }
  for (const ReplicaSet* head : top_of_tree(*schedule.newest().shards)) {
    for (const Member* replica : head->members) context_.effects.send(replica->address, Lane::control, update);
  }
  // Workers that are about to leave have ticks to step, but no place in the newest tree.
  std::set<Address> leavers;
  for (const Roster* earlier : schedule.rosters()) {
    if (earlier == &roster) break;
    for (const Member& member : *earlier) {
      if (find_member(roster, member.id) == nullptr) leavers.insert(member.address);
    }
  }
  for (const Address& leaver : leavers) context_.effects.send(leaver, Lane::control, update);
}

void LogBroadcaster::answer(Instant now, const WorkerHeartbeat& heartbeat, Instant sent_at) {
  const StoredLog& log = context_.log;
  const auto lacking = log.links_after(heartbeat.position.index);
  // A recent entry is probably on its way, and one that a new worker lacks is of no use to it before the next restart.
  const bool behind =
      !lacking.empty() && (heartbeat.missed_update || lacking.front().committed_at < sent_at - kHeartbeatInterval);
  const bool useful = context_.begun() && context_.can_hold_inputs(heartbeat) &&
                      !context_.detector.is_dead(context_.schedule().newest().roster->front());
  const TickClock& clock = publisher_.clock();
  const bool off_pace = clock.running() && (!heartbeat.pace || heartbeat.pace->id < clock.id());
  if (behind && (useful || context_.is_needed(heartbeat.member))) {
    ScheduleUpdate update = update_after(now, heartbeat.position.index);
    update.pass_down = !needs_image(heartbeat.position.index);
    context_.downlink.send(heartbeat.member.address, std::move(update));
  } else if (heartbeat.term != log.term() || off_pace) {
    context_.downlink.send(heartbeat.member.address, update_after(now, context_.state().position().index));
  }
}

void LogBroadcaster::hear(const Address& gateway, const GatewayHeartbeat& heartbeat) {
  Reader& reader = readers_[gateway];
  if (reader.after_write == 0 || reader.incarnation != heartbeat.incarnation)
    reader = {heartbeat.incarnation, context_.log.writes_begun() + 1};
  reader.sent = heartbeat.position.index;
  reader.status.reset();
}

bool LogBroadcaster::needs_write() const {
  return std::ranges::any_of(
      readers_, [&](const auto& reader) { return reader.second.after_write > context_.log.writes_begun(); });
}

void LogBroadcaster::publish(const Published& published) {
  for (const auto& [gateway, reader] : readers_) context_.effects.send(gateway, Lane::control, published);
}

void LogBroadcaster::update_gateways(Instant now, const Status& status) {
  const StoredLog& log = context_.log;
  const LogPosition end = context_.state().position();
  std::erase_if(readers_, [&](const auto& reader) { return !context_.detector.gateways().contains(reader.first); });
  for (auto& [gateway, reader] : readers_) {
    if (reader.after_write > log.writes_confirmed() || (reader.status == status && reader.sent == end.index)) continue;
    LogUpdate update{.gateway = reader.incarnation,
                     .term = log.term(),
                     .leader = context_.options.id,
                     .position = end,
                     .status = status,
                     .pace = publisher_.clock().pace(now)};
    if (reader.sent < log.base().position.index) update.image = log.base();
    for (const StoredLog::Link& link : log.links_after(reader.sent)) update.entries.push_back(link.entry);
    context_.effects.send(gateway, Lane::control, std::move(update));
    reader.sent = end.index;
    reader.status = status;
  }
}

}  // namespace tickgrid::protocol
