#pragma once

#include <map>

#include "protocol/messages.hpp"

namespace tickgrid::protocol {

/// Two accounts of a tick contradict each other.
struct Dispute : Violation {
  explicit Dispute(const Alarm& alarm) : Violation(alarm.reason), first_in_doubt(alarm.first_in_doubt) {}

  Tick first_in_doubt;
};

Alarm alarm_for(const Violation& violation);

/// Puts ticks together from the workers' reports, and checks them. The leader and every gateway run one, and since a
/// sealed tick is a pure function of the log, they all get the same records without any agreement among them.
///
/// A tick is whole with the first report of each shard. It is agreed once every replica that is still in the roster has
/// reported it too, with the same result. A whole tick is published, and an agreed one is then recorded in the log.
class TickAssembler {
 public:
  explicit TickAssembler(const RunState& state) : state_(state) {}

  /// Skips to the tick after this one, in the log's current generation. It has no effect if that tick has been passed
  /// already.
  void skip_through(Tick tick, const grid::TickSummary& summary);
  /// Keeps a report even if the log here has not sealed its tick yet.
  void add(Report report);
  /// The next tick, if it is whole and nothing is wrong. Its term and lateness are not set.
  ///
  /// If replicas differ, or a tick does not add up, nothing more is returned. A wrong result spreads to the neighbours
  /// with every tick, so the Dispute is thrown only once the reports that show where it began are all in, or a record
  /// or a rollback has ended the wait for them.
  std::optional<Published> take_next();

  /// The last whole tick, or the one that the generation started from.
  Tick tick() const { return tick_; }
  const grid::TickSummary& summary() const { return summary_; }
  /// The last of the whole ticks that is agreed.
  Tick agreed() const;
  /// The replicas that have not reported this tick, in the order of the tree. It must be beyond the recorded tick.
  std::vector<const Member*> missing_replicas(Tick tick) const;
  /// Whether the replica has reported one of the last two whole ticks, or has only just joined.
  bool is_current(const Member& replica) const;

 private:
  using Place = std::pair<Generation, Tick>;
  struct Reports {
    /// In the order of their arrival.
    std::vector<ReplicaReport> all;
    /// For each shard, the places in `all` of its reports.
    std::map<ShardId, boost::container::static_vector<std::size_t, kMostReplicas>> by_shard;
    /// Says which replicas differ, if any do.
    std::optional<Alarm> difference;
  };

  void forget_recorded();
  /// An error that is older than the tick may be in any record of the generation, since a dropped replica is not
  /// compared.
  Tick first_in_doubt(Tick tick, bool began_alike) const;
  Alarm describe_difference(Tick tick, const ReplicaReport& first, const ReplicaReport& second) const;
  const Reports* reports_of(Tick tick) const;
  bool is_fully_reported(Tick tick) const;
  /// Says what is wrong with the sum of the next tick's results. It is empty if nothing is.
  std::string check(const ShardResult& sum) const;
  /// Throws if all the reports through `tick` are in.
  void refuse(Tick tick, const Alarm& alarm) const;

  const RunState& state_;
  Generation generation_{};
  Tick tick_ = kNoTick;
  grid::TickSummary summary_;
  std::map<Place, Reports> reports_;
  /// The first difference among the reports that were forgotten.
  std::optional<Alarm> overtaken_;
  std::vector<WorkerTick> second_reports_;
  std::map<WorkerId, Place> last_reported_;
};

}  // namespace tickgrid::protocol
