#pragma once

#include <algorithm>

#include "protocol/roles.hpp"

namespace tickgrid {

/// How a worker's memory limit is shared out. Its tiles are held twice while a checkpoint trickles out, and a tick's
/// mail several times over: in the outbox, in the frames kept for resending, and in two ticks' inboxes.
class Room {
 public:
  explicit Room(u64 memory_bytes) : spendable_(double(memory_bytes - std::min(memory_bytes, kWorkerReserveBytes))) {}

  void observe(u64 tile_bytes, u64 mail_bytes) {
    if (tile_bytes > 0) mail_share_ += (std::min(double(mail_bytes) / double(tile_bytes), 4.0) - mail_share_) / 8;
  }

  /// The worker refuses to make a tile beyond this.
  u64 most_tile_bytes() const { return u64(spendable_ / (2 + kMailCopies * mail_share_)); }
  /// What the balancer may plan on. The rest is for growth that it did not foresee.
  u64 capacity_bytes() const { return most_tile_bytes() - most_tile_bytes() / 16; }
  /// Enough for the next checkpoint, and for the tiles that come before it.
  u64 warm_bytes(u64 tile_bytes) const {
    return std::min(2 * tile_bytes + tile_bytes / 3 + 4 * MiB, 2 * capacity_bytes());
  }
  /// For one answer to a query, whose buffer is held more than twice over as it grows.
  u64 answer_bytes(u64 tile_bytes) const {
    return u64(std::max(spendable_ - double(tile_bytes) * (2 + kMailCopies * mail_share_), 0.0) / 3) + 2 * MiB;
  }

 private:
  static constexpr double kMailCopies = 5;

  double spendable_;
  double mail_share_ = 0.05;
};

}  // namespace tickgrid
