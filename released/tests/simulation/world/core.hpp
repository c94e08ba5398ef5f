#pragma once

#include "world/timeline.hpp"

namespace tickgrid::sim {

/// What the network costs a machine's processor. The defaults were measured on cloud machines with TLS: see
/// journal/fewer-packets.md. Each is paid at both ends.
struct NetworkCosts {
  /// Includes the packet's acknowledgement. What is sent on one link at one moment makes one packet.
  Duration per_packet = std::chrono::microseconds(60);
  Duration per_megabyte = std::chrono::microseconds(3600);
  Duration per_handshake = std::chrono::microseconds(900);

  Duration of(u64 bytes, bool begins_packet) const {
    return (begins_packet ? per_packet : Duration{}) + per_megabyte * i64(bytes) / 1'000'000;
  }
};

/// The only core of a machine. Packets, handshakes, state machines and jobs all wait for it, in one queue.
class Core {
 public:
  explicit Core(Timeline& timeline) : timeline_(timeline) {}
  Core(const Core&) = delete;

  /// Queues work that is not interrupted, and returns when it will end.
  Duration reserve(Duration length) { return free_at_ = std::max(free_at_, timeline_.now()) + length; }

  /// Does long work in time slices, each of which joins the end of the queue, and then calls `done`. The rest of the
  /// work is dropped once `owner` has gone.
  void compute(Duration length, std::weak_ptr<void> owner, std::function<void()> done) {
    const Duration slice = std::min<Duration>(length, std::chrono::milliseconds(1));
    timeline_.at(reserve(slice), [this, left = length - slice, owner, done = std::move(done)]() mutable {
      const auto alive = owner.lock();
      if (!alive) return;
      left > Duration{} ? compute(left, std::move(owner), std::move(done)) : done();
    });
  }

 private:
  Timeline& timeline_;
  Duration free_at_{};
};

}  // namespace tickgrid::sim
