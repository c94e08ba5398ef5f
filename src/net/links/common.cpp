#include "net/links/common.hpp"

#include <fmt/format.h>
#include <netinet/ip.h>
#include <netinet/tcp.h>

#include "net/links/same_machine.hpp"
#include "os/log.hpp"
#include "protocol/timing/links.hpp"

namespace tickgrid::net {
namespace {

/// TCP_RTO_MIN_US, of Linux 6.15, which Debian 12's headers lack.
constexpr int kTcpRtoMinUs = 45;
/// For each thread, so that a machine queues as much whether its cores are one worker or many.
constexpr int kBulkSendBufferBytes = 64 * KiB;

/// The receiving end needs the short timeout too, because it caps how long an acknowledgement is delayed.
void tune_either_end(Tcp::socket& socket, std::chrono::seconds probe_every) {
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(socket, IPPROTO_TCP, kTcpRtoMinUs, 20ms / 1us);
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, static_cast<int>(probe_every.count()));
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, static_cast<int>(probe_every.count()));
}

/// Every Linux has it, and lets any user choose it.
void use_reno(Tcp::socket& socket) {
  constexpr std::string_view kName = "reno";
  ::setsockopt(socket.native_handle(), IPPROTO_TCP, TCP_CONGESTION, kName.data(), kName.size());
}

}  // namespace

std::unique_ptr<Channel> LinkCommon::make_channel(Tcp::socket& socket, Channel::End end) const {
  if (!shared.tls) return make_plain_channel(socket.native_handle());
  return make_tls_channel(socket.native_handle(), shared.tls, end);
}

void LinkCommon::note_refusal(std::string_view direction, std::string_view peer, const Refusal& refusal) {
  ++shared.refusals;
  os::write_log_rate_limited(protocol::LogEvent::Level::warning, "link_refused",
                             fmt::format("the link {} {}: {}", direction, peer, refusal.what()));
}

void tune_dialled(Tcp::socket& socket, protocol::Lane lane) {
  tune_either_end(socket, 1s);
  set_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, protocol::kLinkSilenceTimeout / 1ms);
  // Its port may be one on which a process that is starting again wants to listen.
  set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  if (lane != protocol::Lane::bulk) return;
  constexpr int kBackground = IPTOS_CLASS_CS1 | IPTOS_THROUGHPUT;
  set_option(socket, IPPROTO_IP, IP_TOS, kBackground);
  set_option(socket, IPPROTO_IPV6, IPV6_TCLASS, kBackground);
}

/// BBR sizes its window by the shortest round trip that it has seen. While either host stalls they are many times as
/// long, and a burst then needs several of them.
void tune_for_bursts(Tcp::socket& socket) {
  if (congestion_control_of(socket.native_handle()).starts_with("bbr")) use_reno(socket);
}

/// Within a machine there is no queue to keep short, so pacing and a small buffer would only cost processor time.
void tune_connected(Tcp::socket& socket, protocol::Lane lane, u32 threads) {
  if (lane != protocol::Lane::bulk) return;
  if (!stays_on_machine(socket)) return set_option(socket, SOL_SOCKET, SO_SNDBUF, kBulkSendBufferBytes * int(threads));
  use_reno(socket);
}

void tune_accepted(Tcp::socket& socket) {
  tune_either_end(socket, 20s);
  set_option(socket, IPPROTO_TCP, TCP_KEEPCNT, 3);
}

}  // namespace tickgrid::net
