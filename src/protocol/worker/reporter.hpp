#pragma once

#include <map>

#include "protocol/tree.hpp"
#include "protocol/worker/context.hpp"

namespace tickgrid {

/// A worker's node of the tree. It adds its children's reports to its own, passes the sum up, and keeps it until the
/// tick is in the log, in case the link breaks or the leader changes.
class Reporter {
 public:
  Reporter(const WorkerContext& context, Effects& effects) : context_(context), effects_(effects) {}

  /// Its own, or a child's.
  void add(Report report);
  /// The sums that it has sent to the peer, and that may still be needed.
  std::vector<Report> sent_to(const Address& peer) const;
  /// A profile goes straight to the leader, which can balance nothing until it has every worker's.
  void send(ProfileReport profile);
  /// The latest, if it went to the peer and may still be needed.
  const ProfileReport* profile_sent_to(const Address& peer) const;
  void resend_to(const Address& peer);
  void forget_recorded();
  /// The children whose reports keep it from passing on the oldest tick that it has stepped and still holds.
  std::vector<WorkerId> awaited() const;

 private:
  struct Node {
    ReportSum reports;
    bool sent = false;
  };

  TreePlace place_at(Tick tick) const;
  const Address& address_of(const Member* parent) const {
    return parent != nullptr ? parent->address : context_.leader;
  }
  Report sum_of(const Node& node) const;

  const WorkerContext& context_;
  Effects& effects_;
  std::map<Tick, Node> ticks_;
  std::optional<ProfileReport> profile_;
};

}  // namespace tickgrid
