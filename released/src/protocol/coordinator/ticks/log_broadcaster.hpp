#pragma once

#include "protocol/coordinator/ticks/sealer.hpp"

namespace tickgrid::protocol {

/// Tells workers and gateways what is in the log. Broadcasts are sent once; whoever misses one shows it in its next
/// beat, and is sent what it lacks. But a link loses nothing unless it breaks, so much is sent again only after a
/// break.
class LogBroadcaster {
 public:
  LogBroadcaster(const LeaderContext& context, const Publisher& publisher, const Sealer& sealer)
      : context_(context), publisher_(publisher), sealer_(sealer) {}

  /// Tells every worker who leads, and brings the top of the tree up to date.
  void introduce(Instant now);
  /// Sends the log's last entry to the workers.
  void announce(Instant now);
  void answer(Instant now, const WorkerHeartbeat& heartbeat, Instant sent_at);
  /// Sends a worker that has no place in the tree all that it lacks.
  void bring_up_to_date(Instant now, const Member& worker) { tell(now, worker, position_of(worker), false); }
  void handle(const LinkBroken& broken);

  /// Whether this process of a gateway has yet to be heard.
  bool is_new(const Address& gateway, const GatewayHeartbeat& heartbeat) const;
  void hear(const Address& gateway, const GatewayHeartbeat& heartbeat);
  void publish(const Published& published);
  /// Sends each gateway whatever it has not been sent yet.
  void update_gateways(Instant now, const Status& status);
  /// Whether a gateway waits for proof that this process still leads.
  bool needs_write() const;

 private:
  struct Reader {
    Incarnation incarnation{};
    /// The gateway gets its first update once this write has been confirmed.
    u64 after_write = 0;
    LogIndex sent{};
    std::optional<Status> status;
    /// Its link has not broken since `sent` was last taken from a beat.
    bool unbroken = false;
    /// Its last question to be taken up, the write whose confirmation answers that, and the last that it was answered.
    u64 question = 0;
    u64 answering_write = 0;
    u64 answered = 0;
  };

  /// A worker has been sent much, and has yet to show that it has all of it.
  struct UnderWay {
    Incarnation incarnation{};
    LogIndex through{};
    Instant sent_at;
  };

  /// An aggregator may lose an update unnoticed, or let it overtake another. So one that is large, or follows a large
  /// one, always goes directly.
  enum class Route : u8 { direct, any };

  /// Null unless more than the worker has at `known` is on its way to it.
  UnderWay* under_way_to(const Member& worker, LogIndex known);
  /// Sends a worker at `known` all that it lacks and that is not on its way.
  void tell(Instant now, const Member& worker, LogIndex known, bool pass_down, Route route = Route::direct);
  void announce(Instant now, const Rebuild& rebuild, const ScheduleUpdate& update);
  /// Where the worker is, by its last beat.
  LogIndex position_of(const Member& worker) const;
  /// The size of the log updates that take a gateway from one position to another.
  u64 update_bytes(LogIndex from, LogIndex through) const;

  /// An update with everything that a worker lacks whose log ends at `known`.
  ScheduleUpdate update_after(Instant now, LogIndex known);
  const Bytes& delta_after(LogIndex known);
  bool needs_image(LogIndex known) const;
  bool may_be_outdated(Instant now, const WorkerHeartbeat& heartbeat);

  const LeaderContext& context_;
  const Publisher& publisher_;
  const Sealer& sealer_;
  std::map<Address, Reader> readers_;
  std::map<Address, UnderWay> under_way_;
  std::map<WorkerId, Instant> behind_base_since_;
  /// Encoded deltas up to `deltas_end_`, by the entry that they follow, with the image at 0. One that has a
  /// checkpoint's order grows with the cluster, and every spare is sent it separately.
  std::map<LogIndex, Bytes> deltas_;
  LogPosition deltas_end_;
};

}  // namespace tickgrid::protocol
