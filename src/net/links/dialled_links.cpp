#include "net/links/dialled_links.hpp"

#include <algorithm>
#include <ranges>

#include "protocol/timing/links.hpp"

namespace tickgrid::net {
namespace {

/// Long enough for the probes to have found a peer that fell silent just after the last message.
constexpr Duration kStopProbingAfter = 6s;

}  // namespace

DialledLinks::DialledLinks(LinkCommon& common)
    : common_(common), poll_timer_(common.context), sweep_timer_(common.context) {
  sweep();
}

void DialledLinks::send(std::vector<protocol::Send> sends) {
  const Instant now = clock_now();
  std::array<std::vector<Outbound*>, kLanes> touched;
  for (auto& [to, lane, message, best_effort] : sends) {
    std::shared_ptr<Outbound>& link = links_.at(raw(lane))[to];
    if (!link) link = std::make_shared<Outbound>(common_, to, lane);
    if (best_effort && !link->is_clear(now)) continue;
    link->push(std::move(message), now);
    poll_by(link->poll_at(now));
    polled_.insert(link);
    touched.at(raw(lane)).push_back(link.get());
  }
  for (Outbound* link : touched | std::views::join) link->flush();
}

void DialledLinks::poll_by(Instant time) {
  if (time >= poll_at_) return;
  poll_timer_.expires_at(poll_at_ = time);
  poll_timer_.async_wait([this](ErrorCode cancelled) {
    if (!cancelled) poll();
  });
}

void DialledLinks::poll() {
  const Instant now = clock_now();
  u32 queueing = 0;
  std::vector<protocol::LinkStalled> stalled;
  for (const auto& link : polled_) {
    const Outbound::Condition condition = link->poll(now);
    if (condition.queueing && link->lane() == protocol::Lane::tick) ++queueing;
    if (condition.stalled && link->lane() != protocol::Lane::bulk)
      stalled.push_back({link->peer(), link->lane(), link->undelivered_bytes(), condition.queueing});
  }
  queueing_.set(queueing);
  // One slow path is no sign of congestion.
  if (common_.shared.queueing_links <= 1) common_.events.insert(common_.events.end(), stalled.begin(), stalled.end());
  const auto is_done = [](const auto& link) { return !link->awaits_acknowledgement(); };
  polled_.erase(std::remove_if(polled_.begin(), polled_.end(), is_done), polled_.end());
  Instant next = poll_at_ = kNever;
  for (const auto& link : polled_) next = std::min(next, link->poll_at(now));
  poll_by(next);
}

bool DialledLinks::sending() const {
  return std::ranges::any_of(links_ | std::views::join, [](const auto& entry) { return entry.second->sending(); });
}

void DialledLinks::close(const Address& peer) {
  for (auto& links : links_) {
    if (const auto link = links.find(peer); link != links.end() && !link->second->sending()) links.erase(link);
  }
}

void DialledLinks::break_unless_to(const Address& peer, u64 process) {
  for (auto& links : links_) {
    if (const auto link = links.find(peer); link != links.end()) link->second->break_unless_to(process);
  }
}

void DialledLinks::sweep() {
  const Instant now = clock_now();
  for (auto& links : links_) {
    std::erase_if(links, [now](const auto& entry) {
      return !entry.second->sending() && now - entry.second->last_used() > protocol::kLinkIdleTimeout;
    });
    for (const auto& [peer, link] : links) {
      if (!link->sending() && now - link->last_used() > kStopProbingAfter) link->stop_probing();
    }
  }
  sweep_timer_.expires_after(1s);
  sweep_timer_.async_wait([this](ErrorCode cancelled) {
    if (!cancelled) sweep();
  });
}

}  // namespace tickgrid::net
