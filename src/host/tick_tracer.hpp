// The times from which bench/series.py finds the critical path of each late tick. Its critical_path.py names the
// columns.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>

#include "protocol/state_machine.hpp"

namespace tickgrid::host {

/// Watches a worker's steps and markers from outside its state machine, and logs a row for each tick.
class TickTracer {
 public:
  /// TICKGRID_TRACE_TICKS=1 gains the cause of each late tick. It is off because it logs about 100 bytes a tick. Turn
  /// it on when a cluster misses its pace. See journal/router.md.
  static bool is_wanted();

  TickTracer();

  void note_arrival(Instant now, const protocol::Event& event);
  /// Call before the effects are carried out. It makes a step's job time itself.
  void note_effects(Instant now, protocol::Effects& effects);
  /// Call after the sends. If they had markers, each thread that writes them should call the result once it has.
  std::function<void()> note_sent();

 private:
  struct Marker {
    protocol::WorkerId sender{};
    /// By the sender's clock.
    Instant sent_at;
    Instant arrived_at;
    /// By how much it took longer than the quickest from that sender.
    Duration delay{};
  };
  /// Sums over the threads that step.
  struct Clocks {
    Instant read_from;
    Instant read_until;
    Duration running{};
    /// The time for which other threads had their cores.
    Duration preempted{};
    i64 threads = 1;
  };
  class SteppingThreads;
  struct Step {
    std::mutex mutex;
    Clocks began;
    Clocks ended;
    Instant written_at;
  };
  struct Row {
    Tick tick = kNoTick;
    Instant submitted_at;
    Duration loop_time_before{};
    std::shared_ptr<Step> step;
    Instant first_sent_at;
    Instant last_sent_at;
    /// The last to arrive before its own last markers were sent.
    Marker before_last_sent;
    u64 frames = 0;
    u64 bytes = 0;
    u64 tile_bytes = 0;
  };

  void begin_row(Instant now, Job& job);
  void log_row(Duration loop_time);

  std::shared_ptr<SteppingThreads> stepping_threads_;
  Row row_;
  bool is_writing_markers_ = false;
  std::map<Tick, Marker> last_markers_;
  std::map<protocol::WorkerId, Duration> quickest_;
  std::string rows_;
};

}  // namespace tickgrid::host
