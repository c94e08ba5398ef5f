#pragma once

#include <map>

#include "partition/forecast/speed_estimator.hpp"
#include "protocol/state_machine.hpp"

namespace tickgrid::protocol {

/// Learns the speed of each worker's link, and from that how many bytes of tiles the worker may ship in a tick.
///
/// A shipment also waits for the workers at its two ends and behind their messages, so the time that it took gives only
/// a lower bound on the link's speed, and the estimate rises to that bound. The estimate falls only if a shipment
/// outlasted both the slowest step and the usual round trip. So overload alone never reduces a budget.
class LinkBudgets {
 public:
  /// Takes the reports of one tick. `period` is 0 in an unpaced run.
  void observe(std::span<const WorkerTick> workers, Duration period);

  /// The most that the worker should send, and the most that it should receive, in one tick. Beyond what its
  /// headroom holds, that takes a little of the room which it has left for tiles.
  u64 of(const Member& worker, u64 free_bytes = 0) const;
  /// By how much a long period multiplies the bounds that are meant for the usual one.
  u64 stretch() const { return stretch_; }
  /// The part of a tick that is set aside for shipping.
  Duration shipping_time() const { return shipping_time_; }
  /// Where ticks wait longer for the links than for the steps, a cheap tile costs time too, since it sends and receives
  /// as many messages as a costly one. This adds that time to the costs, in proportion to their bytes.
  void add_link_time(partition::LoadSample& sample, std::span<const partition::WorkerCapacity> workers) const;

 private:
  static constexpr double kFirstBytesPerMs = 10 * KiB;

  double bytes_per_ms(WorkerId worker) const;

  std::map<WorkerId, double> bytes_per_ms_;
  /// The lower quartile. It stands in for workers that have shipped little so far, and no budget is below it: one stall
  /// can halve an estimate, and small slices are slow to raise it again. Quarantine deals with links that really are
  /// slow.
  double typical_bytes_per_ms_ = kFirstBytesPerMs;
  u32 quiet_ticks_ = 0;
  u64 stretch_ = 1;
  /// A checkpoint has been overdue long after the last shipment, so slices are small until the next has been timed.
  bool may_have_slowed_ = false;
  Duration shipping_time_ = 25ms;
  /// The part of the usual one-way transit of a marker that neither a step nor a shipment explains. It starts
  /// at 0, and not at the first measurement, since a generation's first markers wait for their links to be dialled.
  double link_time_ns_ = 0;
  Duration last_longest_step_{};  ///< of any worker, in the tick before
};

}  // namespace tickgrid::protocol
