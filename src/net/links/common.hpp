// What all the links of a process share.
#pragma once

#include <array>
#include <unordered_map>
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

/// A connection between two routers on the tick lane, which Inbound reads and to which an Outbound may write. The
/// frames in one direction then carry TCP's acknowledgements of those in the other.
struct TwoWay {
  int socket = -1;
  std::shared_ptr<Channel> channel;
  u64 process = 0;
  bool was_dialled = false;
  Instant written_at = Instant::min();
  std::function<void()> close;
  /// Set by the writer.
  std::function<void()> on_end;
};

struct LinkCommon {
  asio::io_context& context;
  /// Links only append to these events, and never call the state machine.
  std::vector<protocol::Event>& events;
  Hello self;
  TlsContext tls;  ///< none: plain TCP
  u32 threads = 1;
  std::vector<Address> aliases;

  /// Has Inbound read a connection that was dialled. `rest` came after the hello.
  std::function<TwoWay*(Tcp::socket, std::shared_ptr<Channel>, const Hello&, std::span<const std::byte> rest)> adopt;
  /// Those that the peers' routers have dialled.
  std::unordered_map<Address, TwoWay*> accepted;

  std::array<LaneCounts, kLanes> lanes{};
  u64 refusals = 0;

  std::unique_ptr<Channel> make_channel(Tcp::socket& socket, Channel::End end) const;
  void note_refusal(std::string_view direction, std::string_view peer, const Refusal& refusal);
};

bool is_of_routers(const protocol::Message& message);

/// Sets the options that journal/transport.md explains.
void tune_dialled(Tcp::socket& socket, protocol::Lane lane);
void tune_connected(Tcp::socket& socket, protocol::Lane lane, u32 threads);
void tune_accepted(Tcp::socket& socket);

}  // namespace tickgrid::net
