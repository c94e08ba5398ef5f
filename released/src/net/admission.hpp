#pragma once

#include <optional>
#include <unordered_map>

#include "net/connection_table.hpp"
#include "net/token_bucket.hpp"

namespace tickgrid::net {

/// What to charge in advance for a short connection whose work is spread over many callbacks. A later charge would let
/// many idle connections run up a long debt all at once.
inline constexpr Duration kPlainConnectionCost = 250us;
inline constexpr Duration kTlsConnectionCost = 1ms;
/// What it takes to wake for a connection and read from it, before any work that can be timed.
inline constexpr Duration kWakingCost = 20us;

/// The processor time that the calling thread has had.
Duration thread_time();

/// Bounds what a listener's unauthenticated connections cost, in number and in processor time, so that a flood of them
/// takes neither the process nor the place of a real client. Every port that we listen on has one. For one thread at a
/// time.
///
/// Their work is charged to their source, which gets a twentieth of a core, and to all sources together, which get a
/// tenth. It is refunded if they authenticate. A source is refused while it is over its own share. While all together
/// are over theirs, it is refused unless it has authenticated before, or has lately cost next to nothing.
class Admission {
 public:
  /// Held by a connection until it authenticates or ends.
  struct Ticket {
    Source source;
    ConnectionTable::Slot slot;
    Duration charged{};
  };

  explicit Admission(std::size_t most_connections) : connections_(most_connections) {}

  /// Nothing if the connection should be closed at once. `evict` is as for ConnectionTable::add().
  std::optional<Ticket> admit(Instant now, const Source& source, std::function<void()> evict);
  void charge(Ticket& ticket, Instant now, Duration spent);
  void authenticate(Ticket ticket);

  /// The time before which no more work should be done for this connection.
  Instant serve_at(const Ticket& ticket) const;
  /// For a connection that cannot be made to wait until then. A light user's is the last to go.
  bool must_drop(const Ticket& ticket, Instant now) const;
  /// Whether a connection from there has authenticated.
  bool trusts(const Source& source) const { return known_history(source).trusted; }
  /// Refusing takes time too. A listener that shares its thread with a role should not accept again until then.
  Instant accept_at() const { return refusals_.ready_at(); }

 private:
  struct History {
    TokenBucket<20, 1000> share;
    /// A source that stays within this is a light user, such as a new client or Prometheus.
    TokenBucket<10'000, 10> light_use;
    bool trusted = false;  ///< it has authenticated a connection
  };

  History& history_of(const Source& source);
  History known_history(const Source& source) const;

  ConnectionTable connections_;
  std::unordered_map<Source, History> histories_;
  TokenBucket<10, 2000> all_sources_;
  TokenBucket<5, 20> refusals_;
};

}  // namespace tickgrid::net
