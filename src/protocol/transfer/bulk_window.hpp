#pragma once

#include <deque>

#include "protocol/state_machine.hpp"

namespace tickgrid::protocol {

/// The most bulk bytes that all of a machine's processes have in flight, however fast its links are.
inline constexpr u64 kMachineBulkBytes = 12 * MiB;

/// How many bulk bytes may be in flight to or from one peer. The window grows while round trips stay near their
/// shortest and shrinks when they lengthen, so bulk bytes fill an idle link but keep its queue short for tick bytes.
/// All senders that share a bottleneck see the same queueing delay, and so share it fairly without coordinating. See
/// journal/bulk-bytes.md.
class BulkWindow {
 public:
  static constexpr Duration kTargetQueueing = 6ms;
  static constexpr u64 kLeastBytes = 16 * KiB;

  /// How many bytes to send in the next part; 0 if the window, or `cap_bytes` if that is less, is full. The window
  /// is taken to be `floor_bytes` at least.
  u64 next_part_bytes(u64 cap_bytes, u64 floor_bytes = 0) const;
  /// The window that gives `bytes_per_s` at the recent round trips, but no more than the link carries in
  /// `most_queueing`. Parts that follow each other arrive as far apart as the link takes over one, however long others
  /// keep its queue.
  u64 window_for_rate(double bytes_per_s, Duration most_queueing) const;
  /// The window whose own bytes make only a short queue, by the best rate that the link has shown lately. Round trips
  /// also lengthen while others use the link, and while either end waits for a processor. This ignores that, unless the
  /// link is never free.
  u64 proven_bytes(Instant now) const;
  bool idle() const { return flights_.empty(); }
  /// Others can keep a queue long for ever, and the window shut. So the later its bytes are, the longer a queue the
  /// window puts up with, until they have as large a share of the link as any connection. Even on time, it puts up with
  /// one that the ticks can `afford`.
  void set_patience(Duration overdue, Duration afford);

  /// The part of `chunk` that ends at offset `end` has been sent, or asked for.
  void sent(Instant now, const ChunkName& chunk, u64 end, u64 bytes);
  /// The chunk has arrived up to `end`.
  void arrived(Instant now, const ChunkName& chunk, u64 end);
  /// Nothing more will be heard of the chunk's parts in flight.
  void forget(const ChunkName& chunk);
  /// Forgets everything in flight, and starts again from the least window.
  void collapse();

 private:
  struct Flight {
    ChunkName chunk;
    u64 end = 0;
    u64 bytes = 0;
    Instant sent;
    /// With the parts that were in flight before it: when the first was sent, and their size.
    Instant train_sent;
    u64 train_bytes = 0;
  };

  struct Rate {
    Instant at;
    double bytes_per_ms = 0;
  };

  void note_round_trip(Instant now, Duration round_trip);
  void note_rate(Instant now, const Flight& flight);
  void end_round(Instant now);

  std::deque<Flight> flights_;
  u64 flying_bytes_ = 0;
  u64 window_bytes_ = kLeastBytes;
  Duration target_queueing_ = kTargetQueueing;

  /// A round ends when a part that was sent in it has arrived. Its best trip is free of most jitter.
  Instant round_began_ = Instant::min();
  Duration round_best_ = Duration::max();
  u64 round_peak_bytes_ = 0;

  /// A small window has a single part in each round, so it shrinks only if the last several trips were all long.
  std::deque<Duration> recent_trips_;
  /// For each of the last arrivals, its bytes over the time since the one before.
  std::deque<double> recent_bytes_per_ms_;
  std::optional<Instant> arrived_at_;
  /// The recent rates that no later one has beaten, so the best is the first.
  std::deque<Rate> best_rates_;

  /// The shortest trips of this period and the one before: a route may change for the worse.
  Instant period_began_ = Instant::min();
  Duration shortest_ = Duration::max();
  Duration shortest_before_ = Duration::max();
};

}  // namespace tickgrid::protocol
