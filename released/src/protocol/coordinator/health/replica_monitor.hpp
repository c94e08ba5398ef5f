#pragma once

#include "protocol/coordinator/ticks/publisher.hpp"

namespace tickgrid::protocol {

/// Drops the replicas that have failed or fallen behind. Ticks go on without them meanwhile, so nothing here is urgent,
/// but until they are dropped no tick is logged or saved, and their neighbours keep every frame for them.
class ReplicaMonitor {
 public:
  ReplicaMonitor(const LeaderContext& context, Quarantine& quarantine, const Publisher& publisher, Instant now)
      : context_(context), quarantine_(quarantine), publisher_(publisher), looked_at_(now) {}

  /// Adds drops to an entry that has its records already. Returns whether it has added any.
  bool propose(Instant now, Entry& entry);

 private:
  struct Progress {
    Duration at{};  ///< in running time
    Tick published = kNoTick;
    Tick recorded = kNoTick;
  };

  /// For how long the oldest tick that is not agreed has been published, but at most since the last drop.
  Duration measure_lag(Instant now);
  /// Whether the slowest replicas are gaining on the schedule, or doing about as well as the rest in a run that is
  /// late.
  bool are_catching_up(Instant now) const;
  Duration longest_lag(Instant now) const;
  /// Of the replicas for which that tick is waiting, the one that has stepped least. It may be null.
  const Member* furthest_behind() const;

  const LeaderContext& context_;
  Quarantine& quarantine_;
  const Publisher& publisher_;
  Instant looked_at_;
  /// The time for which this process has been running. It leaves out the times when it was frozen itself.
  Duration running_time_{};
  /// The running time at which the published tick was first seen to have reached each of these.
  std::map<std::pair<Generation, Tick>, Duration> published_at_;
  /// The looks of the last few seconds.
  std::deque<Progress> progress_;
};

/// Adds the drop to the entry, and logs why.
void drop_replica(const Member& replica, std::string_view why, Entry& entry, Effects& effects);

}  // namespace tickgrid::protocol
