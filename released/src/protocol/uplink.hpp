// How a worker or a store sends to the coordinators. In a large cluster its small messages go through an aggregator,
// which batches them with those of other processes. See journal/control-plane.md.
#pragma once

#include "protocol/state_machine.hpp"

namespace tickgrid::protocol {

/// It relies on an aggregator only for the coordinators that have lately answered that aggregator, and only while the
/// aggregator keeps saying so. Otherwise it sends directly, so an aggregator's failure makes nobody else look dead.
class Uplink {
 public:
  enum class Urgency : u8 { with_heartbeats, at_once };

  explicit Uplink(std::vector<Address> coordinators) : coordinators_(std::move(coordinators)) {}

  /// To every coordinator. Call it once in each heartbeat interval.
  void send_heartbeat(Instant now, const Message& heartbeat, Effects& effects);
  /// Asks every coordinator whether the run is over, about once a second, if `question` is set and gives one. Call it
  /// once in each heartbeat interval.
  void ask_for_ending(const std::function<std::optional<AskEnding>()>& question, Effects& effects);
  /// Like any message it may be lost, but through an aggregator no LinkBroken tells of that.
  void send(const Address& coordinator, Message message, Urgency urgency, Effects& effects) const;

  /// Returns what a coordinator has sent through the aggregator.
  std::vector<Received> handle(Instant now, const Address& aggregator, const FromAggregator& news);
  void handle(const LinkBroken& broken);

  /// Whether the cluster is so large that this process has been given an aggregator.
  bool has_aggregator() const { return !aggregator_.empty(); }

 private:
  bool reaches(const Address& coordinator) const { return std::ranges::count(reached_, coordinator) > 0; }

  std::vector<Address> coordinators_;
  Address aggregator_;
  /// The coordinators that the aggregator reaches, and when it last said so.
  std::vector<Address> reached_;
  Instant confirmed_at_;
  i64 intervals_ = 0;
  std::map<Address, Instant> sent_directly_at_;
};

}  // namespace tickgrid::protocol
