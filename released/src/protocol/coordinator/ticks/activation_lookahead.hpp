#pragma once

#include <map>

#include "partition/load.hpp"
#include "protocol/job_handle.hpp"
#include "tickgrid/kernel.hpp"

namespace tickgrid::protocol {

/// The tiles that activate in one tick.
struct ActivatedTiles {
  Ranges ranges;
  u64 count = 0;
  /// The search gives up when it has found far more than the workers can hold.
  bool complete = true;
  u64 bytes_each = 0;
  u64 hash = 0;  ///< of `ranges`

  u64 bytes() const { return count * bytes_each; }
  /// A range of unknown cost for each tile. There may be millions, so only jobs call this.
  std::vector<RangeLoad> load() const;
};
using ActivationsByTick = std::map<Tick, ActivatedTiles>;

/// Asks the model about `ticks` ticks, or fewer if they have many activations. This is model code, so only jobs call
/// it.
ActivationsByTick find_activations(Kernel& model, Tick first, Tick ticks, u64 capacity_bytes);

/// Tells the leader which tiles activate in a tick, from what jobs have found out ahead of time.
class ActivationLookahead {
 public:
  /// It tries to know this many ticks, beginning with the one that was last asked for.
  ActivationLookahead(Effects& effects, Tick depth, Tick last_tick)
      : depth_(depth), last_tick_(last_tick), job_(effects) {}

  /// Null if a job has yet to find the tiles: then ask again when it has ended. Earlier ticks are forgotten.
  std::shared_ptr<const ActivatedTiles> at(Tick tick, const std::shared_ptr<const Kernel>& model, u64 capacity_bytes);
  /// Null unless the tiles have been found already.
  std::shared_ptr<const ActivatedTiles> known(Tick tick) const;
  /// The tick that was last asked for, if it is not known yet.
  std::optional<Tick> awaited() const { return asked_ && !known_.contains(*asked_) ? asked_ : std::nullopt; }

  /// The model has a new input in the first of these ticks, so what was known of that tick and later ones is void.
  void revise(ActivationsByTick activations);

  void handle(JobOutput& output);
  void handle(const JobDone& done) { job_.ends(done); }

 private:
  void look_ahead(Tick from, const std::shared_ptr<const Kernel>& model, u64 capacity_bytes);
  void learn(ActivationsByTick activations);

  Tick depth_;
  Tick last_tick_;
  std::map<Tick, std::shared_ptr<const ActivatedTiles>> known_;
  std::optional<Tick> asked_;
  JobHandle job_;
  /// The job's model lacks inputs from this tick on.
  Tick job_void_from_ = 0;
};

}  // namespace tickgrid::protocol
