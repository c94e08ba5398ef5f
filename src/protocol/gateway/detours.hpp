#pragma once

#include <map>

#include "protocol/state_machine.hpp"

namespace tickgrid::protocol::gateway {

/// The ways to the owners. One from which nothing arrives is asked through a store as well, until it is heard directly.
/// A link that is merely full keeps bringing something, and so gets no second copy of its answers.
class Detours {
 public:
  /// Of the gateway.
  explicit Detours(std::string machine) : machine_(std::move(machine)) {}

  void send(const Address& owner, const Query& query, Effects& effects) const;
  /// An answer has come from this worker or store, or some of one.
  void hear(Instant now, const Address& peer);
  /// The owner has owed an answer for kDetourAfter.
  void note_overdue(Instant now, const Address& owner, const RunState& log);
  /// Forgets the workers that have left the schedule, and what was heard long ago.
  void tidy(Instant now, const Schedule& schedule);

 private:
  struct Detour {
    Address store;
    Instant since;
    std::size_t tried = 0;
  };

  bool was_heard_lately(Instant now, const Address& peer) const;

  std::string machine_;
  std::map<Address, Detour> detours_;
  std::map<Address, Instant> heard_at_;
};

}  // namespace tickgrid::protocol::gateway
