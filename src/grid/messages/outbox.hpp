// One thread's messages on their way out. They are queued by destination and region as they are sent, and each queue
// that is full goes to the worker's pool as a packet.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <utility>

#include "grid/messages/message_pool.hpp"

namespace tickgrid::grid {

class Outbox {
 public:
  /// The router's routes may change only while the outbox and the pool are empty. Any call that posts may hand the
  /// router some buffers, which may hold the messages of other threads too.
  Outbox(const BatchFormat& format, Router& router, MessagePool& pool);

  /// Sends the halo fields of the tile's edge cells to the tiles around it. An edge with no active cell is not sent.
  void post_halo_strips(const TileRecord& tile, const std::byte* cells);
  /// Sends a step's far messages. Throws a Violation if one flies beyond the model's reach.
  void post_cell_messages(const TileStep& step);
  /// Sends the strips that stay within their blocks, which do not go through the pool.
  void send_inner_sides();

  /// Empties the outbox of all else that has gone neither to the router nor to the pool.
  std::vector<Packet> take_all();
  /// Hands the router one buffer.
  void send(Bundle bundle);
  /// Returns the ledger of all that has been posted since the last call.
  Ledger take_ledger() { return std::exchange(sent_, {}); }

 private:
  static constexpr std::array kKinds{Contents::cell_messages, Contents::halo_sides, Contents::halo_corners};
  static constexpr u32 kShortcutSide = 8;

  /// Consecutive tiles of one region that have the same destination. A region's lanes are consecutive too.
  struct Lane {
    u32 end = 0;  ///< the first place in the region that lies beyond it
    u32 destination = 0;
    TileKey region = 0;
    std::array<Buffer, kKinds.size()> queues;

    Buffer& queue_of(Contents kind) { return queues[raw(kind) - raw(kKinds[0])]; }
  };
  /// For each block of a region, the index of the lane in which it begins.
  using FirstLanes = std::array<std::uint16_t, kRegionBlocks>;
  struct Shortcut {
    u64 corner = ~u64{0};  ///< corner_of() a region on the map, or of none
    const FirstLanes* first_lanes = nullptr;
  };

  /// The first cell of the target's region, as one word.
  static u64 corner_of(Point target) {
    return std::bit_cast<u64>(target) & ~std::bit_cast<u64>(Point{kRegionSide - 1, kRegionSide - 1});
  }
  Shortcut& shortcut_for(Point target) {
    return shortcuts_[target.y / kRegionSide % kShortcutSide * kShortcutSide + target.x / kRegionSide % kShortcutSide];
  }
  /// Null unless the region has a shortcut, and the lane has room for one more item.
  Lane* ready_lane(Point target, u32 place, Contents kind, std::size_t item_bytes);
  Lane& prepare_lane(Point target, u32 place, Contents kind);
  Lane& lane_at(const FirstLanes& first_lanes, u32 place);
  const FirstLanes& find_region(TileKey region);
  void make_room(Lane& lane, Contents kind);
  bool open_inner_batch(TileKey block);
  std::byte* add_inner_side();
  void enqueue_strip(Point target, Contents kind, std::span<const std::byte> strip);
  void post_halo_strip(const TileRecord& tile, const std::byte* cells, Direction towards, u64 active);
  template <class Item>
  void post_cell_messages_as(const TileStep& step);

  const BatchFormat& format_;
  Router& router_;
  MessagePool& pool_;
  std::vector<Lane> lanes_;
  boost::unordered_flat_map<TileKey, std::unique_ptr<FirstLanes>> regions_;
  /// A direct-mapped cache of regions_.
  std::array<Shortcut, kShortcutSide * kShortcutSide> shortcuts_;
  /// The memory of the lanes, with their queues, and of the regions.
  u64 held_bytes_ = 0;
  /// These wait so that the pool's lock is seldom taken.
  std::vector<Packet> full_;
  /// Emptied queues, which are still in this core's cache.
  std::vector<Buffer> spare_queues_;

  /// Most sides face another tile of the same block. Unless the block is split between owners, they are written
  /// straight into a batch, in the buffer in which they travel.
  Buffer inner_sides_;
  u32 inner_destination_ = 0;
  TileKey inner_block_ = kEndKey;
  bool inner_block_is_whole_ = false;
  BatchHeader* inner_batch_ = nullptr;  ///< null until that block has one in this buffer
  Buffer outer_strip_;
  Ledger sent_;
};

}  // namespace tickgrid::grid
