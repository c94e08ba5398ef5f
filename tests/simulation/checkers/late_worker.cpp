#include "checkers/late_worker.hpp"

#include "checkers/promise.hpp"
#include "protocol/timing/heartbeats.hpp"
#include "protocol/timing/storage.hpp"
#include "world/describe.hpp"

namespace tickgrid::sim {

bool LateWorkerChecker::SentFrames::add(const Frame& frame) {
  std::vector<u32>& by_tick = next_sequences[frame.generation];
  const auto tick = static_cast<std::size_t>(frame.tick);
  if (tick >= by_tick.size()) by_tick.resize(tick + 1);
  if (frame.sequence < by_tick[tick]) return false;
  by_tick[tick] = frame.sequence + 1;
  return true;
}

void LateWorkerChecker::see_send(Duration now, const Address& from, const Send& send) {
  if (const auto* heartbeat = std::get_if<WorkerHeartbeat>(&send.message)) {
    Worker& worker = workers_[from];
    if (worker.incarnation != heartbeat->member.incarnation)
      worker = {.id = heartbeat->member.id, .incarnation = heartbeat->member.incarnation};
  }
  if (const auto* report = std::get_if<Report>(&send.message); report && report->sender == workers_[from].id)
    workers_[from].reported = std::max(workers_[from].reported, {report->generation, report->tick});
  if (const auto* order = std::get_if<RebuildOrder>(&send.message); order && order->rest_tick) {
    for (Tick tick = order->last_tick + 1; tick <= *order->rest_tick; ++tick)
      ticks_of_crews_.emplace(order->generation, tick);
  }
  if (send.lane != Lane::tick) return;
  std::visit(Overloaded{[&](const Frame& frame) { see_frame(from, send.to, frame, false); },
                        [&](const Relay& relay) {
                          if (const auto* frame = std::get_if<Frame>(&relay.message))
                            return see_frame(from, relay.to, *frame, true);
                          if (const auto* report = std::get_if<Report>(&relay.message))
                            return see_relayed(from, relay.to, *report);
                          forbid_if_late(from, relay.to, describe(send.message));
                        },
                        [&](const Report& report) {
                          // What a relay passes on was judged when it was sent to the relay.
                          if (report.sender == workers_[from].id) forbid_if_late(from, send.to, describe(send.message));
                        },
                        [&](const TickFinished& finished) { see_finished(from, send.to, finished); },
                        [&](const FrameRequest&) { see_request(now, from, send.to); },
                        [&](const Ping&) { see_ping(now, from, send.to); }, [](const Receipt&) {},
                        [&](const PathProbe& probe) { see_probe(now, from, send.to, probe); },
                        [&](const ReplayPart& part) { see_replayed(from, send.to, part); },
                        [&](const PageRequest& request) { see_page_request(now, from, send.to, request); },
                        [&](const PageReply& reply) { see_page(from, send.to, reply.number); },
                        [&](const auto&) { forbid_if_late(from, send.to, describe(send.message)); }},
             send.message);
}

void LateWorkerChecker::see_link_problem(const Address& from, const Address& to) {
  Worker& sender = workers_[from];
  Link& link = sender.links[to];
  link.failed_after = std::max({sender.finished.value_or(sender.reported), sender.reported, link.furthest});
}

void LateWorkerChecker::see_frame(const Address& from, const Address& to, const Frame& frame, bool relayed) {
  Worker& sender = workers_[from];
  // What a relay passes on was judged when it was sent to the relay.
  if (sender.id != frame.sender) return;
  const Moment moment{frame.generation, frame.tick};
  if (frame.last) sender.finished = std::max(sender.finished.value_or(moment), moment);

  Link& link = sender.links[to];
  const bool may_go_back = has_replicas_ || ticks_of_crews_.contains(moment);
  const bool is_new = !relayed && (may_go_back || moment >= link.furthest) && link.sent.add(frame);
  if (is_new) link.furthest = std::max(link.furthest, moment);
  // The link's failure may concern frames of the tick that the sender is stepping, which it has not sent yet.
  if (const std::optional<Moment> finished = std::exchange(link.failed_after, std::nullopt)) {
    Moment latest = std::max({moment, link.furthest, *finished});
    if (finished->first == latest.first) latest.second = std::min(latest.second, finished->second + 1);
    link.repeats_excused_through = {latest.first, latest.second + 1};
  }
  if (!is_new && moment > link.repeats_excused_through)
    forbid_if_late(from, to, fmt::format("a frame of tick {} again, though their link has not failed", frame.tick));
}

void LateWorkerChecker::see_replayed(const Address& from, const Address& to, const ReplayPart& part) {
  std::optional<Replay>& sent = workers_[from].links[to].replay;
  if (!sent || sent->id != part.id) {
    sent = {part.id, part.sequence, part.through};
    return;
  }
  const auto is_new = [&](const ReplayPart::Piece& piece) { return piece.tick > sent->through; };
  const bool has_news = part.pieces.empty() ? part.through > sent->through : std::ranges::all_of(part.pieces, is_new);
  if (part.sequence <= sent->sequence || !has_news) forbid_if_late(from, to, "a needless part of a replay");
  sent = {part.id, std::max(sent->sequence, part.sequence), std::max(sent->through, part.through)};
}

void LateWorkerChecker::see_control_stall(const Address& from, const Address& to) {
  Worker& sender = workers_[from];
  // A worker without ranges reports its ticks, but sends no markers.
  const Moment reached = std::max(sender.finished.value_or(sender.reported), sender.reported);
  sender.links[to].reports_excused_through = {reached.first, reached.second + 1};
}

void LateWorkerChecker::see_relayed(const Address& from, const Address& to, const Report& report) {
  const Moment moment{report.generation, report.tick};
  if (moment > workers_[from].links[to].reports_excused_through)
    forbid_if_late(from, to, fmt::format("its report of tick {} again, though their link has not failed", report.tick));
}

void LateWorkerChecker::see_finished(const Address& from, const Address& to, const TickFinished& finished) {
  const std::pair hop{Moment{finished.generation, finished.tick}, finished.hop};
  const bool hop_can_exist = finished.hop == Hop::first || workers_.size() > most_direct_neighbours_ + 1;
  if (!has_replicas_ || !hop_can_exist || std::exchange(workers_[from].links[to].told_finished, hop) >= hop)
    forbid_if_late(from, to, fmt::format("a needless notice that it has finished tick {}", finished.tick));
}

void LateWorkerChecker::see_request(Duration now, const Address& from, const Address& to) {
  const std::optional<Duration> before = std::exchange(workers_[from].links[to].requested_at, now);
  // A simulated clock may run fast by a few parts in ten thousand.
  if (!has_replicas_ || (before && now - *before < kHeartbeatInterval - 1ms))
    forbid_if_late(from, to, "a needless request for frames");
}

void LateWorkerChecker::see_page_request(Duration now, const Address& from, const Address& to,
                                         const PageRequest& request) {
  for (const PageNumber number : request.numbers) {
    AskedPage& page = asked_pages_[{from, to, number}];
    ++page.unanswered;
    std::erase_if(page.times, [&](Duration at) { return now - at >= kFirstPageTimeout - 1ms; });
    page.times.push_back(now);
    if (page.times.size() > 2) forbid_if_late(from, to, fmt::format("a needless request for page {}", number));
  }
}

void LateWorkerChecker::see_page(const Address& from, const Address& to, PageNumber number) {
  AskedPage& page = asked_pages_[{to, from, number}];
  if (page.unanswered == 0) return forbid_if_late(from, to, fmt::format("page {}, unasked", number));
  --page.unanswered;
  page.times.clear();
}

void LateWorkerChecker::see_ping(Duration now, const Address& from, const Address& to) {
  const std::optional<Duration> before = std::exchange(workers_[from].links[to].pinged_at, now);
  if (before && now - *before < 10s) forbid_if_late(from, to, "a second ping within ten seconds");
}

void LateWorkerChecker::see_probe(Duration now, const Address& from, const Address& to, const PathProbe& probe) {
  if (probe.is_echo) {
    if (--unanswered_probes_[{to, from}] < 0) forbid_if_late(from, to, "an echo, unasked");
    return;
  }
  auto& link = workers_[from].links[to];
  ++unanswered_probes_[{from, to}];
  std::erase_if(link.probed_at, [&](Duration at) { return now - at >= kHeartbeatInterval; });
  link.probed_at.push_back(now);
  if (link.probed_at.size() > 2) forbid_if_late(from, to, "a needless probe");
}

void LateWorkerChecker::forbid_if_late(const Address& from, const Address& to, std::string_view what) {
  const std::optional<Moment> ahead = workers_[from].finished;
  const std::optional<Moment> behind = workers_[to].finished;
  if (!ahead || !behind) return;
  demand(*behind >= *ahead, "late-worker", "{} is late with tick {}, and {} sends it {}", to, behind->second + 1, from,
         what);
}

}  // namespace tickgrid::sim
