#include "protocol/coordinator/herald.hpp"

#include "protocol/codec.hpp"

namespace tickgrid {
namespace {

/// A worker that lacks more entries than this is sent an image instead.
constexpr u64 kMostUpdates = 128;
/// More than this may still be on its way at the next beat, and a repeat would only hold it up.
constexpr u64 kMostRepeatedBytes = 32 * KiB;
/// A larger image is not broadcast, since most workers have nearly all of it, and the rest would be sent it twice.
constexpr u64 kMostBroadcastBytes = 512 * KiB;
/// A worker's beats show by then that a large entry is arriving.
constexpr Duration kTimeToShowArrival = 3 * kBeatEvery;

/// A recent entry is probably on its way, and so is any while a message is slow to arrive. A large one may be on its
/// way even to a worker that says it has missed it.
bool has_missed(Instant now, const WorkerBeat& beat, const StoredLog::Link& lacking) {
  if (beat.is_receiving(Lane::control)) return false;
  if (lacking.bytes > kMostRepeatedBytes) return lacking.committed_at < now - kTimeToShowArrival;
  return beat.missed_bulletin || lacking.committed_at < now - kBeatEvery;
}

}  // namespace

Bulletin Herald::bulletin_after(Instant now, LogIndex known) {
  const LogPosition end = context_.state().position();
  Bulletin bulletin{.term = context_.log.term(),
                    .leader = context_.options.address,
                    .paced = context_.options.period > Duration{},
                    .pace = publisher_.metronome().pace(now),
                    .survey_every = sealer_.survey_every(),
                    .message_share = context_.roll.message_share(),
                    .pass_down = true,
                    .slow_links = context_.quarantine.slow_links()};
  if (known >= end.index) return bulletin;
  if (needs_image(known)) {
    if (image_position_ != end) image_ = encode_news({.image = context_.schedule().image(), .image_position = end});
    image_position_ = end;
    bulletin.news = image_;
    return bulletin;
  }
  ScheduleNews news;
  for (const StoredLog::Link& link : context_.log.links_after(known))
    news.updates.push_back({link.position, link.entry.schedule, link.entry.previous_hash});
  bulletin.news = encode_news(news);
  return bulletin;
}

bool Herald::needs_image(LogIndex known) const {
  const LogIndex end = context_.state().position().index;
  return known < end &&
         (known == LogIndex{} || known < context_.log.base().position.index || raw(end) - raw(known) > kMostUpdates);
}

Herald::UnderWay* Herald::under_way_to(const Member& worker, LogIndex known) {
  const auto found = under_way_.find(worker.address);
  if (found == under_way_.end()) return nullptr;
  return found->second.incarnation == worker.incarnation && found->second.through > known ? &found->second : nullptr;
}

void Herald::tell(Instant now, const Member& worker, LogIndex known, bool pass_down) {
  const LogIndex end = context_.state().position().index;
  const UnderWay* earlier = under_way_to(worker, known);
  // An image would repeat what is on its way, so it waits until that has arrived.
  if (earlier != nullptr && needs_image(earlier->through)) return;
  Bulletin bulletin = bulletin_after(now, earlier != nullptr ? earlier->through : known);
  bulletin.pass_down = pass_down;
  if (earlier != nullptr || bulletin.news.size() > kMostRepeatedBytes) {
    under_way_[worker.address] = {worker.incarnation, end};
  } else {
    under_way_.erase(worker.address);
  }
  context_.effects.send(worker.address, Lane::control, std::move(bulletin));
}

LogIndex Herald::position_of(const Member& worker) const {
  const WorkerBeat* beat = context_.roll.beat_of(worker);
  return beat != nullptr ? beat->position.index : LogIndex{};
}

void Herald::handle(const LinkBroken& broken) {
  if (broken.lane != Lane::control) return;
  under_way_.erase(broken.peer);
  if (const auto reader = readers_.find(broken.peer); reader != readers_.end()) reader->second.unbroken = false;
}

void Herald::introduce(Instant now) {
  for (const auto& [id, heard] : context_.roll.workers()) {
    const Member& member = heard.beat.member;
    const LogIndex known = context_.is_needed(member) ? heard.beat.position.index : context_.state().position().index;
    tell(now, member, known, false);
  }
}

void Herald::announce(Instant now) {
  if (!context_.begun()) return;
  const Entry& entry = context_.log.links().back().entry;
  const Schedule& schedule = context_.schedule();
  const Roster& roster = *schedule.newest().roster;
  // A restart may call on workers that have heard nothing yet.
  const bool restart = find_change<Restart>(entry.schedule) != nullptr;
  const Bulletin bulletin = bulletin_after(now, restart ? LogIndex{} : LogIndex{raw(entry.index) - 1});
  // An image would repeat the large entries that are still on their way.
  const auto awaits_news = [&](const Member& member) {
    const auto news = under_way_.find(member.address);
    return news != under_way_.end() && news->second.through > position_of(member);
  };
  if (restart && (bulletin.news.size() > kMostBroadcastBytes || std::ranges::any_of(roster, awaits_news))) {
    for (const Member& member : roster) tell(now, member, position_of(member), false);
    return;
  }

  for (const ScheduleChange& change : entry.schedule) {
    const auto* cutover = std::get_if<Cutover>(&change);
    if (cutover == nullptr) continue;
    for (const Member& joiner : cutover->joining) tell(now, joiner, position_of(joiner), true);
  }
  for (const Member* member : top_of_tree(roster)) {
    context_.effects.send(member->address, Lane::control, bulletin);
    // It arrives just behind what is on its way, so it need not be repeated either.
    UnderWay* earlier = under_way_to(*member, position_of(*member));
    if (earlier != nullptr && successor(earlier->through) == entry.index) earlier->through = entry.index;
  }
  // Those that are about to leave have ticks to step, but no place in the newest tree.
  std::set<Address> leavers;
  for (const Roster* earlier : schedule.rosters()) {
    if (earlier == &roster) break;
    for (const Member& member : *earlier) {
      if (find_member(roster, member.id) == nullptr) leavers.insert(member.address);
    }
  }
  for (const Address& leaver : leavers) context_.effects.send(leaver, Lane::control, bulletin);
}

/// Beats that were held up arrive together, and the first may be from before the base, though the worker lacks nothing.
/// So a large image waits for a later beat.
bool Herald::may_be_outdated(Instant now, const WorkerBeat& beat) {
  const StoredLog& log = context_.log;
  const LogIndex known = beat.position.index;
  if (known == LogIndex{} || known >= log.base().position.index || log.base_bytes() <= kMostBroadcastBytes) {
    behind_base_since_.erase(beat.member.id);
    return false;
  }
  return now - behind_base_since_.try_emplace(beat.member.id, now).first->second < kBeatEvery / 2;
}

void Herald::answer(Instant now, const WorkerBeat& beat) {
  if (may_be_outdated(now, beat)) return;
  const StoredLog& log = context_.log;
  const auto lacking = log.links_after(beat.position.index);
  const bool behind = !lacking.empty() && has_missed(now, beat, lacking.front());
  // What a new worker lacks is of no use to it before the next restart.
  const bool useful = context_.begun() && context_.can_hold_inputs(beat) &&
                      !context_.roll.is_dead(context_.schedule().newest().roster->front());
  const Metronome& metronome = publisher_.metronome();
  const bool off_pace = metronome.running() && (!beat.pace || beat.pace->id < metronome.id());
  if (behind && (useful || context_.is_needed(beat.member))) {
    tell(now, beat.member, beat.position.index, !needs_image(beat.position.index));
  } else if (beat.term != log.term() || off_pace) {
    context_.effects.send(beat.member.address, Lane::control, bulletin_after(now, context_.state().position().index));
  }
}

void Herald::hear(const Address& gateway, const GatewayBeat& beat) {
  Reader& reader = readers_[gateway];
  if (reader.after_write == 0 || reader.incarnation != beat.incarnation)
    reader = {beat.incarnation, context_.log.writes_begun() + 1};
  if (!std::exchange(reader.unbroken, true) || feed_bytes(beat.position.index, reader.sent) <= kMostRepeatedBytes)
    reader.sent = beat.position.index;
  reader.status.reset();
  if (reader.answered == reader.question && beat.question > reader.question) {
    reader.question = beat.question;
    reader.answering_write = context_.log.writes_begun() + 1;
  }
}

u64 Herald::feed_bytes(LogIndex from, LogIndex through) const {
  const StoredLog& log = context_.log;
  u64 bytes = from < std::min(through, log.base().position.index) ? log.base_bytes() : 0;
  for (const StoredLog::Link& link : log.links_after(from)) bytes += link.position.index <= through ? link.bytes : 0;
  return bytes;
}

bool Herald::needs_write() const {
  return std::ranges::any_of(readers_, [&](const auto& reader) {
    return std::max(reader.second.after_write, reader.second.answering_write) > context_.log.writes_begun();
  });
}

void Herald::publish(const Published& published) {
  for (const auto& [gateway, reader] : readers_) context_.effects.send(gateway, Lane::control, published);
}

void Herald::feed(const Status& status) {
  const StoredLog& log = context_.log;
  const LogPosition end = context_.state().position();
  const bool is_confirmed = status.credit == LogCredit::confirmed;
  std::erase_if(readers_, [&](const auto& reader) { return !context_.roll.gateways().contains(reader.first); });
  for (auto& [gateway, reader] : readers_) {
    if (reader.answered != reader.question && reader.answering_write <= log.writes_confirmed()) {
      reader.answered = reader.question;
      reader.status.reset();
    }
    const bool has_news = reader.status != status || (is_confirmed && reader.sent != end.index);
    if (reader.after_write > log.writes_confirmed() || !has_news) continue;
    Feed feed{.gateway = reader.incarnation,
              .term = log.term(),
              .leader = context_.options.id,
              .position = end,
              .status = status,
              .run = log.run(),
              .answered = reader.answered};
    if (is_confirmed) {
      if (reader.sent < log.base().position.index) feed.image = log.base();
      for (const StoredLog::Link& link : log.links_after(reader.sent)) feed.entries.push_back(link.entry);
      reader.sent = end.index;
    }
    if (!reader.status && context_.roll.gateways().at(gateway).beat.lacks_figures) {
      for (const auto& [id, heard] : context_.roll.workers()) {
        if (heard.beat.whole_tick && context_.current_beat(heard.beat.member) != nullptr)
          feed.figures.push_back(heard.beat.figures);
      }
    }
    context_.effects.send(gateway, Lane::control, std::move(feed));
    reader.status = status;
  }
}

}  // namespace tickgrid
