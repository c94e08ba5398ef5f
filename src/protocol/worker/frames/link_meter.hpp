#pragma once

#include <boost/container/flat_map.hpp>
#include <deque>

#include "grid/messages/router.hpp"
#include "protocol/worker/context.hpp"

namespace tickgrid::protocol {

/// Measures a worker's traffic with other machines, and how long end-of-tick markers are in transit.
///
/// Clocks are not synchronised, so a marker's apparent transit time includes the offset between two clocks. Each marker
/// echoes the apparent transit time of the last one that went the other way. As in NTP, the offsets cancel in the sum,
/// which is a round trip. It includes no time that either worker spent stepping or waiting for a third.
class LinkMeter {
 public:
  explicit LinkMeter(const WorkerContext& context) : context_(context) {}

  /// What the marker that is about to leave for this worker should carry.
  MarkerStamp stamp(Instant now, WorkerId to);
  /// `next` is the layout by which the buffer is addressed.
  void count_sent(const grid::SendBuffer& buffer, const Layout& next);
  /// A frame that came by way of a relay is ignored, since it says nothing about the link to its sender.
  void count_received(Instant now, const Address& from, const Frame& frame);

  /// What has been measured since the last call.
  LinkUse take();
  /// How much longer than on a free link a frame must be missing before a copy of it is worth its bytes. A stall hits
  /// one path, now and then. A queue delays most paths in most ticks, and a copy would only lengthen it.
  Duration allowance_for_queues() const;

 private:
  struct Traffic {
    u64 sent_bytes = 0;
    u64 received_bytes = 0;
  };
  struct Machine {
    Traffic traffic;
    std::optional<RoundTrip> longest;
  };

  /// Null unless the worker is in a roster, and on another machine.
  const Member* remote(WorkerId worker) const;

  const WorkerContext& context_;
  Traffic total_;
  /// By the hashes of the machines' names.
  boost::container::flat_map<u64, Machine> machines_;
  boost::container::flat_map<WorkerId, Duration> echoes_;
  /// For each of the last ticks, the median of the machines' longest round trips.
  std::deque<Duration> usual_trips_;
};

}  // namespace tickgrid::protocol
