// The one controller of uploads: it decides when a store is sent its next part, and how large that is.
// docs/architecture.md explains why it is stable, and journal/overload.md has the measurements.
#pragma once

#include "protocol/transfer/bulk_window.hpp"

namespace tickgrid {

/// When a chunk may leave, and when it should have left. By default it is overdue from the start.
struct UploadDeadline {
  Instant not_before = Instant::min();
  Instant first_byte = Instant::min();
  Instant last_byte = Instant::min();
};

/// Gives the chunks of one checkpoint their deadlines. They may leave evenly over `spread`, and the ticks may hold
/// them up by a time that grows evenly to `grace`.
class UploadSchedule {
 public:
  UploadSchedule(Instant start, u64 total_bytes, Duration spread, Duration grace);

  UploadDeadline next_chunk(u64 bytes);

 private:
  Instant start_;
  u64 total_bytes_;
  Duration spread_;
  Duration grace_;
  u64 scheduled_bytes_ = 0;
};

/// What the ticks are asking of the uploader's link. By default there are no ticks.
struct TickDemand {
  /// The ticks need neither the link nor the processors before this. It is kNever while no tick is to be run.
  Instant idle_until = kNever;
  /// An unpaced run has neither idle time nor a schedule to keep, so its chunks leave as soon as they may.
  bool paced = false;
  Tick tick = 0;
  /// All the bytes of frames that have been sent to other machines so far.
  u64 frame_bytes = 0;
};

/// Throttles the upload to one store. In a paced run, bytes that are not yet due use only the time that the ticks leave
/// idle, within a window that shuts when a queue builds up. Overdue bytes are also guaranteed a fixed share of the
/// link. How far the run is behind its schedule is not an input, so falling behind never makes uploads take more.
class UploadThrottle {
 public:
  /// The guarantee is one part in this many. It has two limits, because frames share a link in one of two ways. Where
  /// the transport keeps queues short, whoever is sending gets the link, so overdue bytes may be sent during this share
  /// of the time. Where frames fill a queue, shares follow the bytes in it, so the window is held open to this share
  /// of what the link has just carried in one tick.
  static constexpr u64 kGuaranteedShare = 8;

  struct Permit {
    u64 bytes = 0;
    /// With no bytes: when to ask again, unless an acknowledgement comes or the demand changes first.
    Instant retry_at = kNever;
  };

  /// Must be called before permit(), and at least once in each tick even if there is nothing to upload.
  void observe(Instant now, const TickDemand& demand);
  /// For the next part of a chunk of which `sent_fraction` has left. The window never exceeds `cap_bytes`.
  Permit permit(Instant now, const UploadDeadline& deadline, double sent_fraction, u64 cap_bytes) const;

  // These four have the meanings that they have in BulkWindow.
  void sent(Instant now, const ChunkName& chunk, u64 end, u64 bytes);
  void arrived(Instant now, const ChunkName& chunk, u64 end);
  void forget(const ChunkName& chunk) { window_.forget(chunk); }
  void collapse();
  bool idle() const { return window_.idle(); }

 private:
  /// What the link has carried is measured over whole ticks.
  struct Sample {
    Instant began;
    TickDemand demand;
    u64 uploaded_bytes = 0;
  };

  void begin_cycle(Instant now);
  void measure(Instant now);

  BulkWindow window_;
  TickDemand demand_;
  std::optional<Sample> sample_;
  u64 guaranteed_bytes_ = 0;
  Instant guaranteed_until_ = Instant::min();
  Instant next_cycle_ = Instant::min();
  Instant last_sent_ = Instant::min();
  /// Until the store answers again there is no guarantee, since what is sent again may only be queued.
  bool collapsed_ = false;
};

}  // namespace tickgrid
