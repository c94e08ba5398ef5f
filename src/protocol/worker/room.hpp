#pragma once

#include <algorithm>

#include "protocol/roles.hpp"

namespace tickgrid {

/// How a worker's memory limit is shared out. Its tiles are held twice while a checkpoint trickles out, and a tick's
/// mail several times over. Each tile comes with room to send its usual share of mail, and to receive as much up to a
/// point. Any more is weighed where it lands.
class Room {
 public:
  explicit Room(u64 memory_bytes)
      : unreserved_(double(memory_bytes - std::min(memory_bytes, kWorkerReserveBytes))), spendable_(unreserved_) {}

  /// The reserve covers the first of it, and the balancer is always left something to plan on.
  void set_aside(u64 index_bytes) {
    spendable_ = unreserved_ - std::clamp(double(index_bytes) - double(kWorkerReserveBytes) / 8, 0.0, unreserved_ / 2);
  }

  void observe(u64 tile_bytes, u64 sent_bytes) {
    if (tile_bytes == 0) return;
    ticks_averaged_ = std::min(ticks_averaged_ + 1, 8);
    mail_share_ += (share(tile_bytes, sent_bytes) - mail_share_) / ticks_averaged_;
  }

  /// After a tick that did not fit, there is no time to get used to its mail.
  void observe_overflow(u64 tile_bytes, u64 sent_bytes) {
    mail_share_ = std::max(mail_share_, share(tile_bytes, sent_bytes));
  }

  /// The worker refuses to make a tile beyond this.
  u64 most_tile_bytes() const { return u64(spendable_ / tile_copies()); }
  /// The same in a tick with this much mail so far, which may be far more than earlier ticks had.
  u64 most_tile_bytes(u64 sent_bytes, u64 received_bytes) const {
    const double mail = kSentCopies * double(sent_bytes) + kReceivedCopies * double(received_bytes);
    return std::min(most_tile_bytes(), u64(left_after(mail) / kTileCopies));
  }
  /// In one tick, it sends no more mail than this.
  u64 most_sent_bytes(u64 tile_bytes) const { return u64(left_after(kTileCopies * double(tile_bytes)) / kSentCopies); }
  /// Nor does it keep more than this of the mail that it receives in one tick.
  u64 most_received_bytes(u64 tile_bytes, u64 sent_bytes) const {
    return u64(left_after(kTileCopies * double(tile_bytes) + kSentCopies * double(sent_bytes)) / kReceivedCopies);
  }

  /// What the balancer may plan on. The rest is for growth that it did not foresee.
  u64 capacity_bytes() const { return most_tile_bytes() - most_tile_bytes() / 16; }
  /// How much of that is taken by the mail that some land receives, beyond what its tiles bring room for.
  u64 weigh_surplus(u64 tile_bytes, u64 received_bytes) const {
    const double surplus = std::max(double(received_bytes) - received_share() * double(tile_bytes), 0.0);
    return u64(kReceivedCopies * surplus / tile_copies());
  }
  /// So little fits in what the balancer leaves free, wherever it lands.
  u64 negligible_mail_bytes() const { return u64(spendable_ / 64); }

  /// Enough for the next checkpoint and, if no tick may be late, for the tiles that come before it.
  u64 warm_bytes(u64 tile_bytes, bool paced) const {
    return std::min(2 * tile_bytes + (paced ? tile_bytes / 3 + 4 * MiB : 0), 2 * capacity_bytes());
  }
  /// For all unsent answers to queries together. Most of what is free is left for the ticks that run meanwhile.
  u64 answer_bytes(u64 tile_bytes, u64 received_bytes) const {
    return u64(left_after(double(tile_bytes + weigh_surplus(tile_bytes, received_bytes)) * tile_copies()) / 3) +
           2 * MiB;
  }

 private:
  static constexpr double kTileCopies = 2;
  /// Frames are kept for resending through the next tick.
  static constexpr double kSentCopies = 2;
  /// This tick's, the next one's, and a checkpoint's.
  static constexpr double kReceivedCopies = 3;
  static constexpr double kMostReceivedShare = 0.25;

  static double share(u64 tile_bytes, u64 sent_bytes) {
    return tile_bytes > 0 ? std::min(double(sent_bytes) / double(tile_bytes), 4.0) : 0;
  }

  double received_share() const { return std::min(mail_share_, kMostReceivedShare); }
  /// With its mail.
  double tile_copies() const { return kTileCopies + kSentCopies * mail_share_ + kReceivedCopies * received_share(); }
  double left_after(double bytes) const { return std::max(spendable_ - bytes, 0.0); }

  double unreserved_;
  double spendable_;
  double mail_share_ = 0.05;
  int ticks_averaged_ = 0;
};

}  // namespace tickgrid
