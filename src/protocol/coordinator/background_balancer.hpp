#pragma once

#include "partition/balancer.hpp"
#include "protocol/coordinator/ignition_lookahead.hpp"

namespace tickgrid {

/// Runs the balancer in jobs, one at a time, and holds the plan that the last of them made. Moves are taken from that
/// plan while the next is being made. See journal/planning.md.
class BackgroundBalancer {
 public:
  /// `load` is what the balancer assumes until the first sample comes.
  BackgroundBalancer(Effects& effects, u32 reach, std::shared_ptr<const std::vector<RangeLoad>> load);

  /// These are kept for the next job. A sample replaces an earlier one that no job has taken yet.
  void observe(LoadSample sample) { sample_ = std::move(sample); }
  void request_repartition() { requested_ = true; }
  void expect(Tick tick, std::shared_ptr<const IgnitedTiles> tiles);

  /// Starts a job if none is running and the plan lacks something that is known.
  void plan_if_due(const Situation& situation);
  void handle(JobOutput& output);
  /// Adopts the job's plan. `tick` is the next to be sealed, and `table` is that of the tick before.
  void handle(const JobDone& done, Tick tick, const Table& table);

  const MovePlan& plan() const { return plan_; }
  /// Whether a sample has come that the plan knows nothing of.
  bool lacks_sample() const { return sample_ || job_has_sample_; }
  std::vector<Move> take_moves(const Situation& situation);

  /// The size of the ignitions through `tick` that the plan's forecast lacks.
  u64 uncounted_bytes(Tick tick) const;
  /// 0 if nothing ignites in `tick`, or the plan spreads it over these workers. Otherwise its size, and that of the
  /// earlier ignitions which the forecast lacks.
  u64 unplanned_bytes(Tick tick, std::span<const WorkerCapacity> workers) const;

 private:
  struct Ignition {
    enum class Progress : u8 { waiting, in_job, counted };

    std::shared_ptr<const IgnitedTiles> tiles;
    Progress progress = Progress::waiting;
  };

  /// Only the running job may use it.
  std::shared_ptr<Balancer> balancer_;
  std::shared_ptr<const std::vector<RangeLoad>> assumed_load_;
  std::optional<LoadSample> sample_;
  bool requested_ = false;
  /// Those that are not sealed yet, or not counted yet.
  std::map<Tick, Ignition> ignitions_;

  JobHandle job_;
  Tick job_tick_ = 0;
  bool job_has_sample_ = false;
  std::vector<Move> moves_during_job_;
  std::optional<MovePlan> job_plan_;

  MovePlan plan_;
  /// Whether a tick was sealed while the plan was being made. It may then have missed its chance to move empty keys.
  bool plan_came_late_ = false;
};

}  // namespace tickgrid
