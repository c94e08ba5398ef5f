#pragma once

#include <deque>
#include <map>

#include "protocol/gateway/client.hpp"

namespace tickgrid::protocol::gateway {

/// The latest answers from one tick. Many clients ask for the same few windows, which are then fetched only once.
class RecentAnswers {
 public:
  static constexpr u64 kMostBytes = 32 * MiB;
  /// An answer counts as this many bytes more than its rows.
  static constexpr u64 kBytesToKeepTrack = 4 * KiB;

  /// Forgets all answers, unless they are from this tick. With kNoTick it keeps none from now on.
  void keep_only(Tick tick);
  /// Keeps the cells if they are from that tick, and makes room by forgetting the oldest.
  void offer(const grid::Window& window, Cells& cells);
  const Cells* find(Tick tick, const grid::Window& window) const;

 private:
  using Kept = std::map<grid::Window, Cells>;

  Tick tick_ = kNoTick;
  Kept kept_;
  std::deque<Kept::iterator> by_age_;
  u64 bytes_ = 0;
};

}  // namespace tickgrid::protocol::gateway
