// What the links of a process, and of one of its threads, share.
#pragma once

#include <array>
#include <atomic>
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

/// For all the threads.
struct LinkShared {
  const Hello self;
  const TlsContext tls;  ///< none: plain TCP
  const u32 threads = 1;
  const std::vector<Address> aliases;
  /// How many links of the tick lane had a queue when they were last polled.
  std::atomic<u32> queueing_links = 0;
};

/// For one thread.
struct LinkCommon {
  asio::io_context& context;
  /// Links only append to these events, and never call the state machine.
  std::vector<protocol::Event>& events;
  LinkShared& shared;

  std::array<LaneCounts, kLanes> lanes{};
  u64 refusals = 0;
  /// For what follows the message being read. Short, because the start of the next body is copied out of it.
  std::array<std::byte, 16 * KiB> overflow{};

  std::unique_ptr<Channel> make_channel(Tcp::socket& socket, Channel::End end) const;
  void note_refusal(std::string_view direction, std::string_view peer, const Refusal& refusal);
};

/// Sets the options that journal/transport.md explains.
void tune_dialled(Tcp::socket& socket, protocol::Lane lane);
void tune_connected(Tcp::socket& socket, protocol::Lane lane, u32 threads);
void tune_accepted(Tcp::socket& socket);

}  // namespace tickgrid::net
