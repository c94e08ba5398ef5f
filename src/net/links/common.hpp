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
  std::atomic<u64> sent_messages = 0;
  std::atomic<u64> sent_bytes = 0;
  std::atomic<u64> received_messages = 0;
  std::atomic<u64> received_bytes = 0;
  std::atomic<u64> breaks = 0;
  std::atomic<u64> held_bytes = 0;
};

/// A part of a sum to which all the threads add.
class PartOfSum {
 public:
  explicit PartOfSum(std::atomic<u64>& sum) : sum_(sum) {}
  PartOfSum(const PartOfSum&) = delete;
  ~PartOfSum() { set(0); }

  void set(u64 part) { sum_ += part - std::exchange(part_, part); }

 private:
  std::atomic<u64>& sum_;
  u64 part_ = 0;
};

/// For all the threads.
struct LinkShared {
  const Hello self;
  const TlsContext tls;  ///< none: plain TCP
  const u32 threads = 1;
  const std::vector<Address> aliases;
  /// Whether a tick's frames to one peer may be more than BBR lets out in a round trip.
  const bool sends_large_bursts = false;
  /// How many links of the tick lane had a queue when they were last polled.
  std::atomic<u64> queueing_links = 0;

  std::array<LaneCounts, kLanes> lanes{};
  std::atomic<u64> refusals = 0;
  std::atomic<u64> dialled_links = 0;
};

/// For one thread.
struct LinkCommon {
  asio::io_context& context;
  /// Links only append to these events, and never call the state machine.
  std::vector<protocol::Event>& events;
  LinkShared& shared;

  /// What has been read since the events were last handed to the loop, if this is another thread.
  u64 fresh_bytes = 0;
  /// For what follows the message being read. Short, because the start of the next body is copied out of it.
  std::array<std::byte, 16 * KiB> overflow{};

  std::unique_ptr<Channel> make_channel(Tcp::socket& socket, Channel::End end) const;
  LaneCounts& counts_of(protocol::Lane lane) { return shared.lanes.at(raw(lane)); }
  void note_refusal(std::string_view direction, std::string_view peer, const Refusal& refusal);
};

/// Sets the options that journal/transport.md explains.
void tune_dialled(Tcp::socket& socket, protocol::Lane lane);
/// Before it connects, for a link that carries a large worker's frames. See journal/link-threads.md.
void tune_for_bursts(Tcp::socket& socket);
void tune_connected(Tcp::socket& socket, protocol::Lane lane, u32 threads);
void tune_accepted(Tcp::socket& socket);

}  // namespace tickgrid::net
