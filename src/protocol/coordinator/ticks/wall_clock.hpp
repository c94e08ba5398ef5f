#pragma once

#include "protocol/coordinator/failure_detector.hpp"
#include "protocol/roles.hpp"

namespace tickgrid::protocol {

/// The date and time that a run follows. A tick that has come early cannot be taken back, so it is not this machine's
/// word, but the latest time that most machines have reached. A machine whose workers and store fall silent is taken
/// to keep its time. If it is not in the cluster file, it counts only until another is heard.
class WallClock {
 public:
  void read(Instant now, const CoordinatorOptions& options, const FailureDetector& detector);

  /// When tick 0 is due. Nothing unless the run follows the clock.
  std::optional<Instant> first_due() const { return first_due_; }
  /// The last tick that was due at the last reading, or kNoTick.
  Tick tick() const { return tick_; }

 private:
  /// For each machine, the instant at which its clock would have shown 0.
  std::map<std::string, Instant> epochs_;
  std::optional<Instant> first_due_;
  Tick tick_ = kNoTick;
};

}  // namespace tickgrid::protocol
