#pragma once

#include <map>
#include <unordered_map>

#include "world/timeline.hpp"

namespace tickgrid::sim {

/// One direction of a link with a limited rate. The connections that have bytes waiting share the rate equally, as
/// TCP's do, and each connection's messages pass in order. This is known as processor sharing. When a message will have
/// passed depends on what is sent after it, so that time is not known in advance.
class Bottleneck {
 public:
  explicit Bottleneck(Timeline& timeline) : timeline_(timeline) {}
  Bottleneck(const Bottleneck&) = delete;

  /// The new rate also applies to the bytes that are waiting.
  void set_rate(double bytes_per_s);
  /// Calls `passed` when the last of these bytes has passed. `connection` serves only as an identity.
  void carry(const void* connection, u64 bytes, std::function<void()> passed);

 private:
  struct Waiting {
    const void* connection = nullptr;
    std::function<void()> passed;
  };

  void advance_to_now();
  void schedule_next();
  void finish_next();

  Timeline& timeline_;
  double bytes_per_s_ = 1;
  /// How many bytes a connection would have passed by `advanced_at_`, had it been busy whenever any was.
  double share_bytes_ = 0;
  Duration advanced_at_{};
  /// By the value of `share_bytes_` at which each will have passed.
  std::multimap<double, Waiting> waiting_;
  /// For each busy connection, the key of its last message in `waiting_`.
  std::unordered_map<const void*, double> busy_until_;
  /// Only the action that was scheduled last is still valid.
  u64 scheduled_ = 0;
};

}  // namespace tickgrid::sim
