#include "protocol/coordinator/ticks/log_broadcaster.hpp"

#include "protocol/codec.hpp"
#include "protocol/timing/heartbeats.hpp"
#include "protocol/tree.hpp"

namespace tickgrid::protocol {
namespace {

/// A worker that lacks more entries than this is sent an image instead.
constexpr u64 kMostUpdates = 128;
/// More than this may still be on its way at the next heartbeat, and a repeat would only hold it up.
constexpr u64 kMostRepeatedBytes = 32 * KiB;
/// A larger image is not broadcast, since most workers have nearly all of it, and the rest would be sent it twice.
constexpr u64 kMostBroadcastBytes = 512 * KiB;
/// A worker's heartbeats show by then that a large entry is arriving.
constexpr Duration kTimeToShowArrival = 3 * kHeartbeatInterval;
constexpr Duration kQuickerThanARestart = 5ms;

/// A recent entry is probably on its way, and so is any while a message is slow to arrive. A large one may be on its
/// way even to a worker that says it has missed it.
bool has_missed(Instant sent_at, const WorkerHeartbeat& heartbeat, const StoredLog::Link& lacking) {
  if (heartbeat.is_receiving(Lane::control)) return false;
  if (lacking.bytes > kMostRepeatedBytes) return lacking.committed_at < sent_at - kTimeToShowArrival;
  return heartbeat.missed_update || lacking.committed_at < sent_at - kHeartbeatInterval;
}

}  // namespace

ScheduleUpdate LogBroadcaster::update_after(Instant now, LogIndex known) {
  ScheduleUpdate update{.term = context_.log.term(),
                        .leader = context_.options.address,
                        .paced = context_.options.period > Duration{},
                        .pace = publisher_.clock().pace(now),
                        .lead = context_.options.lead,
                        .sample_every = sealer_.sample_every(),
                        .message_share = context_.detector.message_share(),
                        .input_memory_bytes = context_.weight_of_inputs().memory_bytes,
                        .pass_down = true,
                        .slow_links = context_.quarantine.slow_links()};
  if (context_.options.rebuilds()) update.saved_tick = context_.state().saved_tick();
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

LogBroadcaster::UnderWay* LogBroadcaster::under_way_to(const Member& worker, LogIndex known) {
  const auto found = under_way_.find(worker.address);
  if (found == under_way_.end()) return nullptr;
  return found->second.incarnation == worker.incarnation && found->second.through > known ? &found->second : nullptr;
}

void LogBroadcaster::tell(Instant now, const Member& worker, LogIndex known, bool pass_down, Route route) {
  const LogIndex end = context_.state().position().index;
  // The log may still name a process whose successor now gets whatever is sent to that address.
  const auto heard = context_.detector.workers().find(worker.id);
  if (heard != context_.detector.workers().end() && heard->second.heartbeat.member.incarnation != worker.incarnation)
    return;
  // Held-up heartbeats of several processes at one address arrive together, and all the answers reach the last.
  const auto latest = under_way_.find(worker.address);
  if (latest != under_way_.end() && latest->second.incarnation != worker.incarnation &&
      now - latest->second.sent_at < kQuickerThanARestart)
    return;
  const UnderWay* earlier = under_way_to(worker, known);
  // An image would repeat what is on its way, so it waits until that has arrived.
  if (earlier != nullptr && needs_image(earlier->through)) return;
  ScheduleUpdate update = update_after(now, earlier != nullptr ? earlier->through : known);
  update.pass_down = pass_down;
  // Spares are not in the tree, and there may be hundreds.
  const bool may_share = route == Route::any && earlier == nullptr && !context_.is_needed(worker);
  if (may_share && context_.downlink.share(worker.address, update)) return;
  if (earlier != nullptr || update.delta.size() > kMostRepeatedBytes) {
    under_way_[worker.address] = {worker.incarnation, end, now};
  } else {
    under_way_.erase(worker.address);
    if (route == Route::any) return context_.downlink.send(worker.address, std::move(update));
  }
  context_.effects.send(worker.address, Lane::control, std::move(update));
}

LogIndex LogBroadcaster::position_of(const Member& worker) const {
  const WorkerHeartbeat* heartbeat = context_.detector.heartbeat_of(worker);
  return heartbeat != nullptr ? heartbeat->position.index : LogIndex{};
}

void LogBroadcaster::handle(const LinkBroken& broken) {
  if (broken.lane != Lane::control) return;
  under_way_.erase(broken.peer);
  if (const auto reader = readers_.find(broken.peer); reader != readers_.end()) reader->second.unbroken = false;
}

void LogBroadcaster::introduce(Instant now) {
  // The ticks that are not recorded yet may have several trees.
  std::set<WorkerId> heads;
  for (const Layout& layout : context_.schedule().layouts()) {
    for (const ReplicaSet* head : top_of_tree(*layout.shards, context_.options.ids_per_machine)) {
      for (const Member* replica : head->members) {
        const WorkerHeartbeat* heartbeat = context_.detector.heartbeat_of(*replica);
        if (heartbeat == nullptr || !heads.insert(replica->id).second) continue;
        tell(now, *replica, heartbeat->position.index, !needs_image(heartbeat->position.index));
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
  // An image would repeat the large entries that are still on their way.
  const auto awaits_news = [&](const Member& member) {
    const auto news = under_way_.find(member.address);
    return news != under_way_.end() && news->second.through > position_of(member);
  };
  if (restart && (update.delta.size() > kMostBroadcastBytes || std::ranges::any_of(roster, awaits_news))) {
    for (const Member& member : roster) tell(now, member, position_of(member), false);
    return;
  }

  // It may be there to hear this.
  const auto tell_dropped = [&](WorkerId worker) {
    if (const auto heard = context_.detector.workers().find(worker); heard != context_.detector.workers().end())
      context_.effects.send(heard->second.heartbeat.member.address, Lane::control, update);
  };
  for (const ScheduleChange& change : entry.schedule) {
    if (const auto* drop = std::get_if<Drop>(&change)) tell_dropped(drop->worker);
    const auto* cutover = std::get_if<Cutover>(&change);
    if (cutover == nullptr) continue;
    std::ranges::for_each(cutover->lost, tell_dropped);
    for (const Member& joiner : cutover->joining) tell(now, joiner, position_of(joiner), true);
  }
  for (const ReplicaSet* head : top_of_tree(*schedule.newest().shards, context_.options.ids_per_machine)) {
    for (const Member* member : head->members) {
      context_.effects.send(member->address, Lane::control, update);
      // An image needs nothing before it. The note of a process that has since taken the address must stay.
      if (restart && update.delta.size() > kMostRepeatedBytes && context_.detector.heartbeat_of(*member) != nullptr)
        under_way_[member->address] = {member->incarnation, entry.index, now};
      // It arrives just behind what is on its way, so it need not be repeated either.
      UnderWay* earlier = under_way_to(*member, position_of(*member));
      if (earlier != nullptr && successor(earlier->through) == entry.index) earlier->through = entry.index;
    }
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

/// Beats that were held up arrive together, and the first may be from before the base, though the worker lacks nothing.
/// So a large image waits for a later beat.
bool LogBroadcaster::may_be_outdated(Instant now, const WorkerHeartbeat& heartbeat) {
  const StoredLog& log = context_.log;
  const LogIndex known = heartbeat.position.index;
  if (known == LogIndex{} || known >= log.base().position.index || log.base_bytes() <= kMostBroadcastBytes) {
    behind_base_since_.erase(heartbeat.member.id);
    return false;
  }
  return now - behind_base_since_.try_emplace(heartbeat.member.id, now).first->second < kHeartbeatInterval / 2;
}

void LogBroadcaster::answer(Instant now, const WorkerHeartbeat& heartbeat, Instant sent_at) {
  if (may_be_outdated(now, heartbeat)) return;
  const StoredLog& log = context_.log;
  const auto lacking = log.links_after(heartbeat.position.index);
  const bool behind = !lacking.empty() && has_missed(sent_at, heartbeat, lacking.front());
  // What a new worker lacks is of no use to it before the next restart.
  const bool useful = context_.begun() && context_.can_hold_inputs(heartbeat) &&
                      !context_.detector.is_dead(context_.schedule().newest().roster->front());
  const std::optional<Pace> pace = publisher_.clock().pace(now);
  const bool off_pace = pace && (!heartbeat.pace || rank_of(*heartbeat.pace) < rank_of(*pace));
  if (behind && (useful || context_.is_needed(heartbeat.member))) {
    tell(now, heartbeat.member, heartbeat.position.index, !needs_image(heartbeat.position.index), Route::any);
  } else if (heartbeat.term != log.term() || off_pace) {
    context_.downlink.send(heartbeat.member.address, update_after(now, context_.state().position().index));
  }
}

bool LogBroadcaster::is_new(const Address& gateway, const GatewayHeartbeat& heartbeat) const {
  const auto reader = readers_.find(gateway);
  return reader == readers_.end() || reader->second.incarnation != heartbeat.incarnation;
}

void LogBroadcaster::hear(const Address& gateway, const GatewayHeartbeat& heartbeat) {
  if (is_new(gateway, heartbeat)) readers_[gateway] = {heartbeat.incarnation, context_.log.writes_begun() + 1};
  Reader& reader = readers_.at(gateway);
  if (!std::exchange(reader.unbroken, true) ||
      update_bytes(heartbeat.position.index, reader.sent) <= kMostRepeatedBytes)
    reader.sent = heartbeat.position.index;
  reader.status.reset();
  if (reader.answered == reader.question && heartbeat.question > reader.question) {
    reader.question = heartbeat.question;
    reader.answering_write = context_.log.writes_begun() + 1;
  }
}

u64 LogBroadcaster::update_bytes(LogIndex from, LogIndex through) const {
  const StoredLog& log = context_.log;
  u64 bytes = from < std::min(through, log.base().position.index) ? log.base_bytes() : 0;
  for (const StoredLog::Link& link : log.links_after(from)) bytes += link.position.index <= through ? link.bytes : 0;
  return bytes;
}

bool LogBroadcaster::needs_write() const {
  return std::ranges::any_of(readers_, [&](const auto& reader) {
    return std::max(reader.second.after_write, reader.second.answering_write) > context_.log.writes_begun();
  });
}

void LogBroadcaster::publish(const Published& published) {
  for (const auto& [gateway, reader] : readers_) context_.effects.send(gateway, Lane::control, published);
}

void LogBroadcaster::update_gateways(Instant now, const Status& status) {
  const StoredLog& log = context_.log;
  const LogPosition end = context_.state().position();
  const bool is_confirmed = status.credit == LogCredit::confirmed;
  std::erase_if(readers_, [&](const auto& reader) { return !context_.detector.gateways().contains(reader.first); });
  for (auto& [gateway, reader] : readers_) {
    if (reader.answered != reader.question && reader.answering_write <= log.writes_confirmed()) {
      reader.answered = reader.question;
      reader.status.reset();
    }
    const bool has_news = reader.status != status || (is_confirmed && reader.sent != end.index);
    if (reader.after_write > log.writes_confirmed() || !has_news) continue;
    LogUpdate update{.gateway = reader.incarnation,
                     .term = log.term(),
                     .leader = context_.options.id,
                     .position = end,
                     .status = status,
                     .run = log.run(),
                     .answered = reader.answered,
                     .pace = publisher_.clock().pace(now)};
    if (is_confirmed) {
      if (reader.sent < log.base().position.index) update.image = log.base();
      for (const StoredLog::Link& link : log.links_after(reader.sent)) update.entries.push_back(link.entry);
      reader.sent = end.index;
    }
    if (!reader.status && context_.detector.gateways().at(gateway).heartbeat.lacks_figures) {
      for (const auto& [id, heard] : context_.detector.workers()) {
        const bool is_published = heard.heartbeat.whole_tick && heard.heartbeat.activity.stepped <= status.tick;
        if (is_published && context_.current_heartbeat(heard.heartbeat.member) != nullptr)
          update.figures.push_back(heard.heartbeat.figures);
      }
    }
    context_.effects.send(gateway, Lane::control, std::move(update));
    reader.status = status;
  }
}

}  // namespace tickgrid::protocol
