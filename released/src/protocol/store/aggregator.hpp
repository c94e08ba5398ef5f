#pragma once

#include "protocol/state_machine.hpp"

namespace tickgrid::protocol::store {

/// Batches the small messages of some workers and stores for the coordinators, and passes the replies back. Any store
/// does this for whoever asks. It never decodes a message, and keeps nothing that matters if it dies.
class Aggregator {
 public:
  Aggregator(const std::vector<Address>& coordinators, Effects& effects);

  void handle(Instant now, const Address& sender, const ToAggregator& message);
  void handle(Instant now, const Address& coordinator, BatchReply reply);
  /// Must be called at least once in each interval between heartbeats.
  Instant advance(Instant now);

 private:
  struct Destination {
    HeartbeatBatch batch;
    std::vector<Instant> arrivals;
    Instant send_at = kNever;
    std::optional<Instant> answered_at;
  };

  /// What a sender was last told.
  struct Confirmation {
    Instant at;
    std::vector<Address> reached;
  };

  void pass_time(Instant now);
  std::vector<Address> reached(Instant now) const;
  void tell(Instant now, const Address& sender, FromAggregator news);

  Effects& effects_;
  std::map<Address, Destination> coordinators_;
  std::map<Address, Confirmation> confirmations_;
  std::optional<Instant> ran_at_;
  /// Until then it is reading what has lain in its sockets while it was frozen.
  Instant stale_until_ = Instant::min();
};

}  // namespace tickgrid::protocol::store
