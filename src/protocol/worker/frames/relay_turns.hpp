#pragma once

#include <map>

#include "protocol/state_machine.hpp"

namespace tickgrid::protocol {

/// The target of some copies may have stopped, but an idle link takes a moment to show that. So a relay passes on the
/// first copy, and holds the others until the link would drop them.
class RelayTurns {
 public:
  explicit RelayTurns(Effects& effects) : effects_(effects) {}

  void pass_on(Instant now, Send copy);
  Instant advance(Instant now);

 private:
  struct Turn {
    Instant until;
    std::vector<Send> held;
  };

  Effects& effects_;
  std::map<Address, Turn> by_target_;
};

}  // namespace tickgrid::protocol
