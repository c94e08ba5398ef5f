// How a coordinator sends to the workers and the stores, and its side of aggregation. See journal/control-plane.md.
#pragma once

#include <unordered_map>

#include "protocol/coordinator/failure_detector.hpp"
#include "protocol/roles.hpp"

namespace tickgrid::protocol {

/// Whether so many processes are alive that they send their heartbeats through aggregators.
bool is_large_cluster(const FailureDetector& detector, const CoordinatorOptions& options);

/// Sends to each process by the route that its last heartbeat took, with one message for each aggregator.
class Downlink {
 public:
  Downlink(const CoordinatorOptions& options, const FailureDetector& detector, Effects& effects)
      : options_(options), detector_(detector), effects_(effects) {}

  void note_batch(Instant now, const Address& aggregator);
  /// `aggregator` is empty if it came directly.
  void note_heartbeat(Instant now, const Address& sender, const Address& aggregator);
  /// Gives an aggregator to a process that keeps sending its heartbeats directly. Only the leader does this.
  void offer_aggregator(Instant now, const Address& sender);

  /// Only for messages that are resent when heartbeats show that they were lost. No tick may depend on one, since a
  /// failed aggregator loses up to a second of messages.
  void send(const Address& to, Message message);
  /// Likewise, but all the processes of one aggregator that get the same update in this turn share one copy. That is
  /// done only under a router, and only for an update of moderate size. Returns whether it has been sent.
  bool share(const Address& to, const ScheduleUpdate& update);
  /// Sends what has been collected. Call it last in each turn.
  void flush(Instant now);

 private:
  struct Route {
    Address aggregator;
    Instant heard_at;
    Instant offer_at;
    /// The aggregator in whose group it is counted. It may not have accepted that aggregator yet.
    Address group;
  };

  struct Group {
    u32 size = 0;
    Instant answered_at;
  };

  void join(Route& route, const Address& aggregator);
  Address choose_aggregator(Instant now, const Address& sender);
  void forget_silent(Instant now);

  const CoordinatorOptions& options_;
  const FailureDetector& detector_;
  Effects& effects_;
  std::unordered_map<Address, Route> routes_;
  /// These two are by aggregator.
  std::map<Address, Group> groups_;
  std::map<Address, BatchReply> replies_;
  u64 offers_ = 0;
  Instant forget_at_ = Instant::min();
};

}  // namespace tickgrid::protocol
