#pragma once

#include <utility>

#include "protocol/state_machine.hpp"

namespace tickgrid::protocol {

/// What the ticks are doing with a worker's link.
enum class TickPhase : u8 {
  idle,        ///< the ticks use neither the link nor the processor
  stepping,    ///< the ticks use little of the link, since most frames leave late in a step
  exchanging,  ///< frames are on their way, and the next tick waits for them
};

/// Decides when the bytes of one upload may leave. The copies that make a quorum are spread over the first half of the
/// upload's time, and the last copies over the second half. They take only what the ticks leave unused. Ticks that fill
/// a link leave nothing, so the quorum also has a deadline, and the steady rate that meets it is guaranteed. That rate
/// is the most that an upload takes from the ticks. See journal/bulk-bytes.md.
class UploadThrottle {
 public:
  /// The place of one copy of a chunk in the order of sending.
  struct Turn {
    bool is_last_copy = false;
    u64 offset = 0;  ///< in the whole upload

    friend auto operator<=>(const Turn&, const Turn&) = default;
  };
  /// The bytes for one store.
  struct Progress {
    u64 for_quorum = 0;
    u64 sent = 0;
  };

  /// A throttle that releases everything at once, and has no deadline.
  UploadThrottle() = default;
  /// The deadline is `grace` after the last turn of the quorum.
  UploadThrottle(Instant now, Duration spread, Duration grace)
      : began_(now), spread_(spread), deadline_(spread / 2 + grace) {}

  /// Makes the upload this much larger, and returns the offset of the new bytes.
  u64 add_chunk(u64 bytes) { return std::exchange(total_bytes_, total_bytes_ + bytes); }
  /// Releases the rest at once, because the run is waiting for it.
  void stop_spreading() { spread_ = {}; }
  /// From now on, nothing is guaranteed.
  void drop_deadline() { deadline_.reset(); }

  Instant release_time(Turn turn) const;
  Instant last_release_time() const { return release_time({true, total_bytes_}); }
  /// Whether a store's window may be filled now. A chunk that has no quorum when the upload's time is up may use the
  /// steps too, since the busiest worker has little time between them.
  bool may_fill_window(Instant now, TickPhase phase, bool has_quorum) const;
  /// The size of the part that a store must be sent now even though its window is full, or 0.
  u64 overdue_bytes(Instant now, Progress store, TickPhase phase) const;
  /// When overdue_bytes() will next be more than 0.
  Instant next_due(Progress store, TickPhase phase) const;

 private:
  /// When the store should have been sent `more_bytes` than it has.
  Instant due_time(Progress store, u64 more_bytes) const;

  Instant began_ = Instant::min();
  Duration spread_{};
  std::optional<Duration> deadline_;
  u64 total_bytes_ = 0;
};

}  // namespace tickgrid::protocol
