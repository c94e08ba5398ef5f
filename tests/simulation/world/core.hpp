#pragma once

#include "world/stalling_host.hpp"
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
  explicit Core(Timeline& timeline, std::optional<StallingHost> host = {}) : timeline_(timeline), host_(host) {}
  Core(const Core&) = delete;

  /// Queues work that is not interrupted, and returns when it will end.
  Duration reserve(Duration length) {
    meet_stalls(length);
    return occupy(length);
  }

  /// Stops the core for as long as its host does during this much work, and returns that time.
  Duration meet_stalls(Duration work) {
    const Duration stall = host_ ? host_->stalls_during(work, timeline_.now()) : Duration{};
    if (stall > Duration{}) stalled_until_ = free_at_ = std::max(free_at_, timeline_.now()) + stall;
    return stall;
  }
  /// Until then, its kernel acknowledges nothing.
  Duration stalled_until() const { return stalled_until_; }
  /// All the work that it has been given, without the stalls.
  Duration worked() const { return worked_; }

  /// Does long work in time slices, each of which joins the end of the queue, and then calls `done`. The rest of the
  /// work is dropped once `owner` has gone. It meets no stalls here: see meet_stalls().
  void compute(Duration length, std::weak_ptr<void> owner, std::function<void()> done) {
    const Duration slice = std::min<Duration>(length, std::chrono::milliseconds(1));
    timeline_.at(occupy(slice), [this, left = length - slice, owner, done = std::move(done)]() mutable {
      const auto alive = owner.lock();
      if (!alive) return;
      left > Duration{} ? compute(left, std::move(owner), std::move(done)) : done();
    });
  }

 private:
  Duration occupy(Duration length) {
    worked_ += length;
    return free_at_ = std::max(free_at_, timeline_.now()) + length;
  }

  Timeline& timeline_;
  std::optional<StallingHost> host_;
  Duration free_at_{};
  Duration stalled_until_{};
  Duration worked_{};
};

}  // namespace tickgrid::sim
