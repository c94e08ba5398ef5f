#pragma once

#include "protocol/coordinator/sealer.hpp"

namespace tickgrid::protocol {

/// Tells workers and gateways what is in the log. Broadcasts are sent once; whoever misses one shows it in its next
/// heartbeat, and is sent what it lacks.
class LogBroadcaster {
 public:
  LogBroadcaster(const LeaderContext& context, const Publisher& publisher, const Sealer& sealer)
      : context_(context), publisher_(publisher), sealer_(sealer) {}

  /// Tells every worker who leads, and brings the top of the tree up to date.
  void introduce(Instant now);
  /// Sends the log's last entry to the workers.
  void announce(Instant now);
  void answer(Instant now, const WorkerHeartbeat& heartbeat, Instant sent_at);

  void hear(const Address& gateway, const GatewayHeartbeat& heartbeat);
  void publish(const Published& published);
  /// Sends each gateway whatever it has not been sent yet.
  void update_gateways(Instant now, const Status& status);
  /// Whether a new gateway waits for proof that this process still leads.
  bool needs_write() const;

 private:
  struct Reader {
    Incarnation incarnation{};
    /// The gateway gets its first update once this write has been confirmed.
    u64 after_write = 0;
    LogIndex sent{};
    std::optional<Status> status;
  };

  /// An update with everything that a worker lacks whose log ends at `known`.
  ScheduleUpdate update_after(Instant now, LogIndex known);
  const Bytes& delta_after(LogIndex known);
  bool needs_image(LogIndex known) const;

  const LeaderContext& context_;
  const Publisher& publisher_;
  const Sealer& sealer_;
  std::map<Address, Reader> readers_;
  /// Encoded deltas up to `deltas_end_`, by the entry that they follow, with the image at 0. One that has a
  /// checkpoint's order grows with the cluster, and every spare is sent it separately.
  std::map<LogIndex, Bytes> deltas_;
  LogPosition deltas_end_;
};

}  // namespace tickgrid::protocol
