#include "net/links/links.hpp"

#include <algorithm>

#include "base/hash.hpp"
#include "os/build.hpp"
#include "os/resources.hpp"

namespace tickgrid::net {
namespace {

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
      shared_{hello_of(options, listener_.bound()),
              options.credentials ? load_credentials(*options.credentials) : nullptr, std::max(options.threads, 1U),
              options.aliases, options.link_threads > 0},
      threads_(context, events, shared_, options.link_threads),
      inbound_(threads_, listener_, options.most_handshakes, options.remembers_owners,
               [this](const Address& peer) { find_owner(peer); }) {}

void Links::send(std::vector<protocol::Send> sends) {
  std::vector<std::vector<protocol::Send>> batches(threads_.all().size());
  for (protocol::Send& send : sends) {
    if (send.to == address()) {
      threads_.loop().common().events.emplace_back(protocol::Received{send.to, std::move(send.message)});
    } else {
      batches[threads_.place_of(send.to, send.lane)].push_back(std::move(send));
    }
  }
  for (std::size_t place = 0; place < batches.size(); ++place) {
    if (batches[place].empty()) continue;
    LinkThread& thread = *threads_.all()[place];
    thread.run([&thread, batch = std::move(batches[place])]() mutable { thread.dialled().send(std::move(batch)); });
  }
}

void Links::after_sends(const std::function<void()>& task) {
  threads_.run_on_each([task](LinkThread&) { task(); });
}

void Links::find_owner(const Address& peer) {
  std::shared_ptr<Outbound>& call = calls_[peer];
  if (call) return;
  call = std::make_shared<Outbound>(threads_.loop().common(), peer, protocol::Lane::control);
  call->ask_who_answers([this, peer](std::optional<u64> owner) {
    calls_.erase(peer);
    if (owner) threads_.run_on_each([peer, owner](LinkThread& each) { each.dialled().break_unless_to(peer, *owner); });
    inbound_.give_address(peer, owner);
  });
}

bool Links::sending() const {
  bool is_sending = false;
  for (const auto& thread : threads_.all()) thread->run_and_wait([&] { is_sending |= thread->dialled().sending(); });
  return is_sending;
}

void Links::close(const Address& peer) {
  threads_.run_on_each([peer](LinkThread& each) { each.dialled().close(peer); });
}

void Links::add_metrics(os::MetricsPage& page) const {
  const auto count = [&](std::string_view name, std::string_view help, std::atomic<u64> LaneCounts::*field) {
    for (std::size_t lane = 0; lane < kLanes; ++lane) {
      page.counter(name, help, static_cast<double>(shared_.lanes[lane].*field), os::label("lane", kLaneNames[lane]));
    }
  };
  count("tickgrid_link_sent_messages_total", "Messages given to links.", &LaneCounts::sent_messages);
  count("tickgrid_link_sent_bytes_total", "Bytes written to links, before TLS.", &LaneCounts::sent_bytes);
  count("tickgrid_link_received_messages_total", "Messages read from links.", &LaneCounts::received_messages);
  count("tickgrid_link_received_bytes_total", "Bytes read from links, after TLS.", &LaneCounts::received_bytes);
  count("tickgrid_link_breaks_total", "Links that broke or could not be made.", &LaneCounts::breaks);
  page.counter("tickgrid_link_refusals_total", "Connections with a stranger, or with another build or scenario.",
               static_cast<double>(shared_.refusals));
  for (std::size_t lane = 0; lane < kLanes; ++lane) {
    page.gauge("tickgrid_link_waiting_bytes", "Bytes waiting to be written.",
               static_cast<double>(shared_.lanes[lane].held_bytes), os::label("lane", kLaneNames[lane]));
  }
  page.gauge("tickgrid_links", "Open links.", static_cast<double>(shared_.dialled_links),
             os::label("direction", "out"));
  page.gauge("tickgrid_links", "Open links.", static_cast<double>(inbound_.members()), os::label("direction", "in"));
}

}  // namespace tickgrid::net
