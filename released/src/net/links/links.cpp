#include "net/links/links.hpp"

#include <algorithm>
#include <ranges>

#include "base/hash.hpp"
#include "os/build.hpp"
#include "os/resources.hpp"

namespace tickgrid::net {
namespace {

/// Long enough for the probes to have found a peer that fell silent just after the last message.
constexpr Duration kStopProbingAfter = 6s;

Hello hello_of(const LinkOptions& options, HostAndPort bound) {
  if (!options.advertised_host.empty()) bound.host = options.advertised_host;
  return {.build = os::build_id(),
          .cluster = hash_text(options.cluster),
          .scenario = options.scenario_fingerprint,
          .address = join_address(bound),
          .process = os::random_word()};
}

}  // namespace

Links::Links(asio::io_context& context, std::vector<protocol::Event>& events, const LinkOptions& options)
    : listener_(context, options.listen, options.ports_are_kept),
      common_{context,
              events,
              hello_of(options, listener_.bound()),
              options.credentials ? load_credentials(*options.credentials) : nullptr,
              std::max(options.threads, 1U),
              options.aliases},
      inbound_(common_, listener_, options.most_handshakes, options.remembers_owners,
               [this](const Address& peer) { find_owner(peer); }),
      poll_timer_(context),
      sweep_timer_(context) {
  sweep();
}

void Links::send(std::vector<protocol::Send> sends) {
  const Instant now = clock_now();
  std::array<std::vector<Outbound*>, kLanes> touched;
  for (auto& [to, lane, message, best_effort] : sends) {
    if (to == address()) {
      common_.events.emplace_back(protocol::Received{to, std::move(message)});
      continue;
    }
    std::shared_ptr<Outbound>& link = outbound_.at(raw(lane))[to];
    if (!link) link = std::make_shared<Outbound>(common_, to, lane);
    if (best_effort && !link->is_clear(now)) continue;
    link->push(std::move(message), now);
    if (polled_.empty()) poll_soon();
    polled_.insert(link);
    touched.at(raw(lane)).push_back(link.get());
  }
  for (Outbound* link : touched | std::views::join) link->flush();
}

void Links::find_owner(const Address& peer) {
  std::shared_ptr<Outbound>& call = calls_[peer];
  if (call) return;
  call = std::make_shared<Outbound>(common_, peer, protocol::Lane::control);
  call->ask_who_answers([this, peer](std::optional<u64> owner) {
    calls_.erase(peer);
    for (auto& links : outbound_) {
      if (const auto link = links.find(peer); owner && link != links.end()) link->second->break_unless_to(*owner);
    }
    inbound_.give_address(peer, owner);
  });
}

void Links::poll_soon() {
  poll_timer_.expires_after(protocol::kPollLinksEvery);
  poll_timer_.async_wait([this](ErrorCode cancelled) {
    if (!cancelled) poll();
  });
}

void Links::poll() {
  const Instant now = clock_now();
  u32 queueing = 0;
  std::vector<protocol::LinkStalled> stalled;
  for (const auto& link : polled_) {
    const Outbound::Condition condition = link->poll(now);
    if (condition.queueing && link->lane() == protocol::Lane::tick) ++queueing;
    if (condition.stalled && link->lane() != protocol::Lane::bulk)
      stalled.push_back({link->peer(), link->lane(), link->undelivered_bytes(), condition.queueing});
  }
  // One slow path is no sign of congestion.
  if (queueing <= 1) common_.events.insert(common_.events.end(), stalled.begin(), stalled.end());
  std::erase_if(polled_, [](const auto& link) { return !link->awaits_acknowledgement(); });
  if (!polled_.empty()) poll_soon();
}

bool Links::sending() const {
  return std::ranges::any_of(outbound_ | std::views::join, [](const auto& entry) { return entry.second->sending(); });
}

void Links::close(const Address& peer) {
  for (auto& links : outbound_) {
    if (const auto link = links.find(peer); link != links.end() && !link->second->sending()) links.erase(link);
  }
}

void Links::sweep() {
  const Instant now = clock_now();
  inbound_.close_late_strangers(now);
  for (auto& links : outbound_) {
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

void Links::add_metrics(os::MetricsPage& page) const {
  const auto count = [&](std::string_view name, std::string_view help, u64 LaneCounts::*field) {
    for (std::size_t lane = 0; lane < kLanes; ++lane) {
      page.counter(name, help, static_cast<double>(common_.lanes[lane].*field), os::label("lane", kLaneNames[lane]));
    }
  };
  count("tickgrid_link_sent_messages_total", "Messages given to links.", &LaneCounts::sent_messages);
  count("tickgrid_link_sent_bytes_total", "Bytes written to links, before TLS.", &LaneCounts::sent_bytes);
  count("tickgrid_link_received_messages_total", "Messages read from links.", &LaneCounts::received_messages);
  count("tickgrid_link_received_bytes_total", "Bytes read from links, after TLS.", &LaneCounts::received_bytes);
  count("tickgrid_link_breaks_total", "Links that broke or could not be made.", &LaneCounts::breaks);
  page.counter("tickgrid_link_refusals_total", "Connections with a stranger, or with another build or scenario.",
               static_cast<double>(common_.refusals));

  double dialled = 0;
  for (std::size_t lane = 0; lane < kLanes; ++lane) {
    u64 held_bytes = 0;
    for (const auto& [peer, link] : outbound_[lane]) {
      held_bytes += link->held_bytes();
      dialled += link->connected() ? 1 : 0;
    }
    page.gauge("tickgrid_link_waiting_bytes", "Bytes waiting to be written.", static_cast<double>(held_bytes),
               os::label("lane", kLaneNames[lane]));
  }
  page.gauge("tickgrid_links", "Open links.", dialled, os::label("direction", "out"));
  page.gauge("tickgrid_links", "Open links.", static_cast<double>(inbound_.members()), os::label("direction", "in"));
}

}  // namespace tickgrid::net
