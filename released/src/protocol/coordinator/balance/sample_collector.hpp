#pragma once

#include <set>

#include "protocol/state_machine.hpp"

namespace tickgrid::protocol {

/// Collects the workers' profiles of one tick into a LoadSample for the balancer, within one generation.
class SampleCollector {
 public:
  /// A sample from before a generation's first tick is not used: the next would take that tick's activations for
  /// growth. `load` is what the grid is thought to hold until then.
  SampleCollector(Tick first_tick, std::shared_ptr<const std::vector<RangeLoad>> load)
      : taken_tick_(first_tick), known_load_(std::move(load)) {}

  void add(Instant now, const Schedule& schedule, ProfileReport report);
  /// The newest sample that is ready, if any is. Older ones are then given up.
  std::optional<partition::LoadSample> take(Instant now, Tick published);
  u64 taken() const { return taken_; }
  /// The pieces of the last sample, in no order.
  std::span<const RangeLoad> known_load() const { return known_load_ ? *known_load_ : std::span<const RangeLoad>(); }

 private:
  struct PartialSample {
    Layout layout;
    Instant begun_at;
    /// The profile of each shard's slower replica, since both should keep the pace.
    std::map<ShardId, partition::Profile> profiles;
    std::set<WorkerId> senders;
  };

  /// A profile without its pieces, or the ratios between two such.
  struct Times {
    double speed = 0;
    double cost_ns = 0;
    double busy_ns = 0;
  };
  /// How a replica compared with its partner, in the last tick for which its profile came too late.
  struct Handicap {
    ShardId shard{};
    Times ratios;
  };

  static Times times_of(const partition::Profile& profile);
  void note_late_profile(const ProfileReport& report);
  void allow_for_slower_replicas(Tick tick, PartialSample& partial);
  static bool is_ready(Instant now, const PartialSample& partial, bool is_published);
  void stand_in_for_laggards(PartialSample& partial) const;

  std::map<Tick, PartialSample> samples_;
  Tick taken_tick_;
  u64 taken_ = 0;
  /// The last sample's load, and its profiles without their pieces. They stand in for workers whose profiles are late.
  std::shared_ptr<const std::vector<RangeLoad>> known_load_;
  std::map<ShardId, partition::Profile> known_speeds_;
  /// For the replicas that recent samples have lacked, what their partners sent.
  std::map<std::pair<Tick, WorkerId>, Times> partners_times_;
  std::map<WorkerId, Handicap> handicaps_;
};

}  // namespace tickgrid::protocol
