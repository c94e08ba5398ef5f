#pragma once

#include <algorithm>

#include "protocol/memory/inputs.hpp"

namespace tickgrid::protocol {

/// The part of a worker's memory that is for the program, its sockets, tiles on their way in or out, and each thread's
/// slab, outbox and scratch space.
constexpr u64 worker_headroom_bytes(u32 threads) {
  return kBaseHeadroomBytes + (threads - 1) * kHeadroomBytesPerThread;
}
/// The least --worker-memory that leaves room for any tiles.
constexpr u64 least_worker_memory_bytes(u32 threads) {
  return worker_headroom_bytes(threads) + kLeastBytesBeyondHeadroom;
}

/// How a worker's memory limit is divided. Its tiles are held twice while a checkpoint is uploaded, and a tick's
/// messages several times over. The budget for each tile includes the messages that it usually sends, and a limited
/// amount of received messages. Received messages beyond that count as load on the range that receives them.
class MemoryBudget {
 public:
  MemoryBudget(u64 memory_bytes, u32 threads)
      : unreserved_(double(memory_bytes - std::min(memory_bytes, worker_headroom_bytes(threads)))) {}

  /// Sets aside the memory of the inbox's index. The headroom covers the first of it, and the balancer is always left
  /// some capacity.
  void set_aside(u64 index_bytes) {
    for_index_ = std::clamp(double(index_bytes) - double(kIndexBytesInHeadroom), 0.0, unreserved_ * kMostSetAsideShare);
  }

  /// A worker has connections to every machine, so in a large cluster they outgrow the headroom.
  void set_aside_for_connections(u64 connection_bytes) {
    for_connections_ = double(connection_bytes - std::min(connection_bytes, kConnectionBytesInHeadroom));
  }

  /// A lower figure may be an older one, and is ignored. A worker that has no room for them all is given none.
  void set_aside_for_inputs(u64 input_memory_bytes) {
    for_inputs_ = std::max(for_inputs_, double(beyond_headroom(std::min(input_memory_bytes, most_input_bytes()))));
  }
  /// For a figure that is known to be the latest.
  void reset_for_inputs(u64 input_memory_bytes) {
    for_inputs_ = 0;
    set_aside_for_inputs(input_memory_bytes);
  }
  /// At least half of the memory beyond the headroom stays for the grid.
  u64 most_input_bytes() const { return kInputBytesInHeadroom + u64(unreserved_ * kMostSetAsideShare); }

  void observe(u64 tile_bytes, u64 sent_bytes) {
    holds_tiles_ = tile_bytes > 0;
    if (!holds_tiles_) return;
    ticks_averaged_ = std::min(ticks_averaged_ + 1, 8);
    message_share_ += (share(tile_bytes, sent_bytes) - message_share_) / ticks_averaged_;
  }

  /// After an overflow, the message share rises at once instead of being averaged.
  void observe_overflow(u64 tile_bytes, u64 sent_bytes) {
    holds_tiles_ = tile_bytes > 0;
    message_share_ = std::max(message_share_, share(tile_bytes, sent_bytes));
  }

  /// The bytes of messages that a tile sends in a tick, for each of its own bytes.
  double message_share() const { return message_share_; }
  /// A worker without tiles has no share of its own, and takes the whole grid's. Otherwise it would offer more capacity
  /// than it will have once it is given tiles, and its loads would not be comparable with other workers'.
  void assume_message_share(double of_grid) {
    if (!holds_tiles_ && of_grid >= 0) message_share_ = std::min(of_grid, kMostMessageShare);
  }

  /// The worker refuses to make a tile beyond this.
  u64 most_tile_bytes() const { return u64(spendable() / tile_copies()); }
  /// The same in a tick with this many bytes of messages so far, which may be far more than earlier ticks had.
  u64 most_tile_bytes(u64 sent_bytes, u64 received_bytes) const {
    const double messages = kSentCopies * double(sent_bytes) + kReceivedCopies * double(received_bytes);
    return std::min(most_tile_bytes(), u64(left_after(messages) / kTileCopies));
  }
  /// In one tick, the worker sends no more bytes of messages than this.
  u64 most_sent_bytes(u64 tile_bytes) const { return u64(left_after(kTileCopies * double(tile_bytes)) / kSentCopies); }
  /// Nor does it keep more than this of the messages that it receives in one tick.
  u64 most_received_bytes(u64 tile_bytes, u64 sent_bytes) const {
    return u64(left_after(kTileCopies * double(tile_bytes) + kSentCopies * double(sent_bytes)) / kReceivedCopies);
  }

  /// What the balancer may plan on. The rest is for growth that it did not foresee.
  u64 capacity_bytes() const { return most_tile_bytes() - most_tile_bytes() / kUnforeseenGrowthDivisor; }
  /// What such a capacity, which allows for this message_share(), would be if the tiles sent no messages.
  static u64 capacity_without_messages(u64 capacity_bytes, double message_share) {
    return u64(double(capacity_bytes) * tile_copies(message_share) / kTileCopies);
  }
  /// How much of the capacity is taken by the messages that a range receives, beyond what its tiles bring room for.
  u64 surplus_load_bytes(u64 tile_bytes, u64 received_bytes) const {
    const double surplus = std::max(double(received_bytes) - received_share(message_share_) * double(tile_bytes), 0.0);
    return u64(kReceivedCopies * surplus / tile_copies());
  }
  /// How much more capacity some tiles may take because of a tick's messages, on workers that have this message_share()
  /// so far. Any that are beyond the usual share may land on empty land, where no tile brings room for them.
  static u64 message_load_bytes(u64 tile_bytes, u64 sent_bytes, u64 received_bytes, double message_share) {
    const double tiles = double(tile_bytes);
    const double sent = kSentCopies * double(sent_bytes);
    const double room_to_receive = received_share(share(tile_bytes, sent_bytes)) * tiles;
    const double strays = std::max(double(received_bytes) - kUsualMessageShare * tiles, 0.0);
    const double memory = kTileCopies * tiles + sent + kReceivedCopies * (room_to_receive + strays);
    return u64(std::max(memory / tile_copies(message_share) - tiles, 0.0));
  }
  /// Fewer bytes of messages than this fit in what the balancer leaves free, wherever they arrive.
  u64 negligible_message_bytes() const { return u64(spendable() / kNegligibleMessagesDivisor); }

  /// How large it cuts its chunks. Workers that have the same limit agree on it.
  u64 chunk_bytes() const { return std::clamp(u64(unreserved_ / kChunkDivisor), kLeastChunkBytes, kUsualChunkBytes); }
  /// For the chunks that it has in hand while it loads a tick. It has the room of the tiles' second copy.
  u64 loading_bytes() const { return u64(spendable() / kTileCopies); }

  /// How much memory should have been touched already: enough for the tiles and for the next checkpoint, whose share
  /// also serves the tiles that are made in between.
  u64 warm_bytes(u64 tile_bytes, u64 snapshot_bytes) const {
    return std::min(tile_bytes + snapshot_bytes + snapshot_bytes / 16 + 4 * MiB, 2 * capacity_bytes());
  }
  /// For all unsent answers to queries together.
  u64 answer_bytes(u64 tile_bytes, u64 received_bytes) const {
    return free_bytes(tile_bytes, received_bytes) / kAnswerDivisor + kLeastBacklogBytes;
  }
  /// For the frames that are kept for replicas which are behind, and as much for those that reach this one while it is.
  u64 backlog_bytes(u64 tile_bytes, u64 received_bytes) const {
    return free_bytes(tile_bytes, received_bytes) / kBacklogDivisor + kLeastBacklogBytes;
  }
  /// For all the frames that it is passing on for others, beside so much that it has `kept` within version_bytes().
  u64 relay_bytes(u64 tile_bytes, u64 received_bytes, u64 kept_bytes) const {
    const u64 shared = version_bytes(tile_bytes, received_bytes);
    return std::min(free_bytes(tile_bytes, received_bytes) / kRelayDivisor, shared - std::min(shared, kept_bytes)) +
           kLeastBacklogBytes;
  }
  /// For the versions of its tiles, together with the frames that it keeps or passes on.
  u64 version_bytes(u64 tile_bytes, u64 received_bytes) const {
    return u64(double(free_bytes(tile_bytes, received_bytes)) * kVersionShare);
  }

 private:
  static double share(u64 tile_bytes, u64 sent_bytes) {
    return tile_bytes > 0 ? std::min(double(sent_bytes) / double(tile_bytes), kMostMessageShare) : 0;
  }

  static double received_share(double message_share) { return std::min(message_share, kMostReceivedShare); }
  /// How many times a tile is held, with its messages.
  static double tile_copies(double message_share) {
    return kTileCopies + kSentCopies * message_share + kReceivedCopies * received_share(message_share);
  }
  double tile_copies() const { return tile_copies(message_share_); }
  double spendable() const { return std::max(unreserved_ - for_index_ - for_inputs_ - for_connections_, 0.0); }
  double left_after(double bytes) const { return std::max(spendable() - bytes, 0.0); }
  u64 free_bytes(u64 tile_bytes, u64 received_bytes) const {
    return u64(left_after(double(tile_bytes + surplus_load_bytes(tile_bytes, received_bytes)) * tile_copies()));
  }

  double unreserved_;
  double for_index_ = 0;
  double for_inputs_ = 0;
  double for_connections_ = 0;
  double message_share_ = kUsualMessageShare;
  int ticks_averaged_ = 0;
  bool holds_tiles_ = false;
};

}  // namespace tickgrid::protocol
