#pragma once

#include "protocol/coordinator/ticks/publisher.hpp"

namespace tickgrid::protocol {

/// Finds a frozen or cut-off worker long before it could be declared dead. While a tick is overdue, it asks the top of
/// the tree for heartbeats, and then whomever those say that they are waiting for. A suspect is one that does not
/// answer.
class Suspicion {
 public:
  Suspicion(const LeaderContext& context, const Publisher& publisher) : context_(context), publisher_(publisher) {}

  /// The tick also waits for `helpers`. Returns when to be called next.
  Instant review(Instant now, const Roster& helpers);
  /// Whether the worker had been asked and had not answered, at the last review, or has often been so slow during this
  /// tick.
  bool suspects(const Member& worker) const { return suspects_.contains(worker.incarnation); }

 private:
  /// With all others on their machines, since a machine usually fails whole.
  std::vector<const Member*> awaited_workers(const Roster& helpers) const;
  bool has_answered(const Member& worker) const;
  void keep_repeated_suspects();

  const LeaderContext& context_;
  const Publisher& publisher_;
  /// The publication since which it has been asking.
  Instant since_;
  std::map<Incarnation, Instant> asked_at_;
  std::set<Incarnation> suspects_;
  /// A worker is in here once for each time that it has become a suspect since then.
  Roster suspicions_;
};

}  // namespace tickgrid::protocol
