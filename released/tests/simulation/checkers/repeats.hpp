#pragma once

#include "world/network.hpp"

namespace tickgrid::sim {

/// Copies of something large do not pile up on a link, where they would come faster than a slow one carries them.
/// Two may meet, since a worker that asks for an entry of the log may be answered while the broadcast is on its way.
class RepeatsChecker {
 public:
  void see_queued(const Endpoint& from, const Send& send, Network::Place place);
  /// A gateway owes each new leader its commands, even if that has the address of the one before.
  void see_fed(const Address& gateway, Term term) { terms_[gateway] = std::max(terms_[gateway], term); }

 private:
  /// What was sent to an earlier process at its address is not on its way to this one.
  void see_worker(const Member& worker);
  /// The size of each part of a message that may be large, by a name that its copies share.
  std::map<std::string, u64> pieces_of(const Address& from, const Message& message);

  /// For each link, the numbers of the packets that hold each piece.
  std::map<std::tuple<Address, Address, Lane>, std::multimap<std::string, u64>> links_;
  std::map<Address, Term> terms_;
  std::map<Address, Incarnation> incarnations_;
};

}  // namespace tickgrid::sim
