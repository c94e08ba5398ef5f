// What all the links of a process share.
#pragma once

#include <array>
#include <vector>

#include "net/links/channel.hpp"
#include "net/links/wire.hpp"
#include "net/sockets.hpp"

namespace tickgrid::net {

/// The most that one link reads or writes before the other links and the state machine get a turn.
inline constexpr std::size_t kTurnBytes = 512 * KiB;
/// For TLS's handshake and the hello. It is long because a peer that is paused or very busy is still a peer.
inline constexpr Duration kGreetingTimeout = 10s;

struct LaneCounts {
  u64 sent_messages = 0;
  u64 sent_bytes = 0;
  u64 received_messages = 0;
  u64 received_bytes = 0;
  u64 breaks = 0;
};

struct LinkCommon {
  asio::io_context& context;
  /// Links only append to these events, and never call the state machine.
  std::vector<protocol::Event>& events;
  Hello self;
  TlsContext tls;  ///< none: plain TCP
  u32 threads = 1;
  std::vector<Address> aliases;

  std::array<LaneCounts, kLanes> lanes{};
  u64 refusals = 0;

  std::unique_ptr<Channel> make_channel(Tcp::socket& socket, Channel::End end) const;
  void note_refusal(std::string_view direction, std::string_view peer, const Refusal& refusal);
};

/// Sets the options that journal/transport.md explains.
void tune_dialled(Tcp::socket& socket, protocol::Lane lane);
void tune_connected(Tcp::socket& socket, protocol::Lane lane, u32 threads);
void tune_accepted(Tcp::socket& socket);

}  // namespace tickgrid::net
