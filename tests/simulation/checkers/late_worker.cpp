#include "checkers/late_worker.hpp"

#include "checkers/promise.hpp"
#include "world/describe.hpp"

namespace tickgrid::sim {

void LateWorkerChecker::see_send(Duration now, const Address& from, const Send& send) {
  if (const auto* beat = std::get_if<WorkerBeat>(&send.message)) {
    Worker& worker = workers_[from];
    if (worker.incarnation != beat->member.incarnation)
      worker = {.id = beat->member.id, .incarnation = beat->member.incarnation};
  }
  if (const auto* report = std::get_if<Report>(&send.message); report && report->sender == workers_[from].id)
    workers_[from].reported = std::max(workers_[from].reported, {report->generation, report->tick});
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
                        [&](const Ping&) { see_ping(now, from, send.to); }, [](const Receipt&) {},
                        [&](const auto&) { forbid_if_late(from, send.to, describe(send.message)); }},
             send.message);
}

void LateWorkerChecker::see_link_trouble(const Address& from, const Address& to) {
  Worker& sender = workers_[from];
  Link& link = sender.links[to];
  link.troubled_after = std::max({sender.finished.value_or(sender.reported), sender.reported, link.furthest.first});
}

void LateWorkerChecker::see_frame(const Address& from, const Address& to, const Frame& frame, bool relayed) {
  Worker& sender = workers_[from];
  // What a relay passes on was judged when it was sent to the relay.
  if (sender.id != frame.sender) return;
  const Moment moment{frame.generation, frame.tick};
  if (frame.last) sender.finished = std::max(sender.finished.value_or(moment), moment);

  Link& link = sender.links[to];
  const bool is_new = !relayed && std::pair(moment, frame.sequence) > link.furthest;
  if (is_new) link.furthest = {moment, frame.sequence};
  // The trouble may concern frames of the tick that the sender is stepping, which it has not sent yet.
  if (const std::optional<Moment> finished = std::exchange(link.troubled_after, std::nullopt)) {
    Moment latest = std::max(moment, link.furthest.first);
    if (finished->first == latest.first) latest.second = std::min(latest.second, finished->second + 1);
    link.repeats_excused_through = {latest.first, latest.second + 1};
  }
  if (!is_new && moment > link.repeats_excused_through)
    forbid_if_late(from, to, fmt::format("a frame of tick {} again, though their link is well", frame.tick));
}

void LateWorkerChecker::see_relayed(const Address& from, const Address& to, const Report& report) {
  const Moment moment{report.generation, report.tick};
  Link& link = workers_[from].links[to];
  if (std::exchange(link.control_stalled, false)) link.reports_excused_through = workers_[from].finished;
  if (moment > link.reports_excused_through)
    forbid_if_late(from, to, fmt::format("its report of tick {} again, though their link is well", report.tick));
}

void LateWorkerChecker::see_ping(Duration now, const Address& from, const Address& to) {
  const std::optional<Duration> before = std::exchange(workers_[from].links[to].pinged_at, now);
  if (before && now - *before < 10s) forbid_if_late(from, to, "a second ping within ten seconds");
}

void LateWorkerChecker::forbid_if_late(const Address& from, const Address& to, std::string_view what) {
  const std::optional<Moment> ahead = workers_[from].finished;
  const std::optional<Moment> behind = workers_[to].finished;
  if (!ahead || !behind) return;
  demand(*behind >= *ahead, "late-worker", "{} is late with tick {}, and {} sends it {}", to, behind->second + 1, from,
         what);
}

}  // namespace tickgrid::sim
