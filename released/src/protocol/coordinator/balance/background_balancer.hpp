#pragma once

#include "partition/balancer.hpp"
#include "protocol/coordinator/ticks/activation_lookahead.hpp"

namespace tickgrid::protocol {

/// Runs the balancer in jobs, one at a time, and holds the plan that the last of them made. Moves are taken from that
/// plan while the next is being made. See journal/planning.md.
class BackgroundBalancer {
 public:
  /// `load` is what the balancer assumes until the first sample comes.
  BackgroundBalancer(Effects& effects, u32 reach, std::shared_ptr<const std::vector<RangeLoad>> load);

  /// These are kept for the next job. A sample replaces an earlier one that no job has taken yet.
  void observe(partition::LoadSample sample) { sample_ = std::move(sample); }
  void request_repartition() { requested_ = true; }
  void expect(Tick tick, std::shared_ptr<const ActivatedTiles> tiles);

  /// Starts a job if none is running and the plan lacks something that is known.
  void plan_if_due(const partition::Situation& situation);
  void handle(JobOutput& output);
  /// Adopts the job's plan. `tick` is the next to be sealed, and `table` is that of the tick before.
  void handle(const JobDone& done, Tick tick, const partition::Table& table);

  const partition::MovePlan& plan() const { return plan_; }
  /// Whether a sample has come that the plan does not reflect yet.
  bool lacks_sample() const { return sample_ || job_has_sample_; }
  std::vector<partition::Move> take_moves(const partition::Situation& situation);

  /// The size of the activations through `tick` that the plan's forecast lacks.
  u64 uncounted_bytes(Tick tick) const;
  /// 0 if nothing activates in `tick`, or the plan spreads it over these workers. Otherwise its size, and that of the
  /// earlier activations which the forecast lacks.
  u64 unplanned_bytes(Tick tick, std::span<const partition::WorkerCapacity> workers) const;

 private:
  struct Activation {
    enum class Progress : u8 { waiting, in_job, counted };

    std::shared_ptr<const ActivatedTiles> tiles;
    Progress progress = Progress::waiting;
  };

  /// Only the running job may use it.
  std::shared_ptr<partition::Balancer> balancer_;
  std::shared_ptr<const std::vector<RangeLoad>> assumed_load_;
  std::optional<partition::LoadSample> sample_;
  bool requested_ = false;
  /// The activations that are not sealed yet, or not in the forecast yet.
  std::map<Tick, Activation> activations_;

  JobHandle job_;
  Tick job_tick_ = 0;
  bool job_has_sample_ = false;
  std::vector<partition::Move> moves_during_job_;
  std::optional<partition::MovePlan> job_plan_;

  partition::MovePlan plan_;
  /// Whether a tick was sealed while the plan was being made. It may then have missed its chance to move empty keys.
  bool plan_came_late_ = false;
};

}  // namespace tickgrid::protocol
