#pragma once

#include <map>

#include "protocol/tree.hpp"
#include "protocol/worker/neighbours.hpp"

namespace tickgrid {

/// A worker's node of the tree. It adds its children's reports to its own, passes the sum up, and keeps it until the
/// tick is in the log, in case the link breaks or the leader changes.
class Reporter {
 public:
  Reporter(const WorkerContext& context, const Neighbours& neighbours, Effects& effects)
      : context_(context), neighbours_(neighbours), effects_(effects) {}

  /// Its own, or a child's.
  void add(Report report);
  void resend_to(const Address& peer);
  void forget_recorded();
  /// In a paced run, sends by other ways the sums whose ticks should be in the log by now. Returns when to be called
  /// next.
  Instant advance(Instant now);

 private:
  struct Node {
    ReportSum reports;
    bool sent = false;
    Instant overdue_at = kNever;
    u32 relays = 0;
  };

  void send_by_a_neighbour(Tick tick, const Node& node);
  TreePlace place_at(Tick tick) const;
  const Address& address_of(const Member* parent) const {
    return parent != nullptr ? parent->address : context_.leader;
  }
  Report sum_of(const Node& node) const;

  const WorkerContext& context_;
  const Neighbours& neighbours_;
  Effects& effects_;
  std::map<Tick, Node> ticks_;
};

}  // namespace tickgrid
