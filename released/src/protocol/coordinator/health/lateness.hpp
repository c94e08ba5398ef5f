// Whether the run would be better off without the machines that have symptoms. See journal/who-holds-the-run-up.md.
#pragma once

#include <map>
#include <string>

#include "protocol/timing.hpp"

namespace tickgrid::protocol {

/// By how much some ticks were late, in all.
struct Lateness {
  /// How long they could have taken, and been on time.
  Duration allowed{};
  Duration total{};
  /// What would have been left of that without the suspects, had the other machines shared their work.
  Duration without_suspects{};
  /// What each suspect would have caused by itself.
  std::map<std::string, Duration> by_suspect;

  /// Adds a later stretch of ticks, of which this keeps about so many in mind.
  void append(const Lateness& later, u32 memory);
  /// One has left, and what it caused is no evidence against the rest.
  void forget_suspects() { *this = {allowed, without_suspects, without_suspects}; }
  bool is_due_to_suspects(double part) const { return total - without_suspects > part * total; }
  bool suspects_double_the_ticks() const { return allowed + total >= 2 * (allowed + without_suspects); }
  bool is_among_worst(const std::string& machine) const;
};

}  // namespace tickgrid::protocol
