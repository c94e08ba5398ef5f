// Messages on their way out. They are sorted by target block as they are sent, knowing nothing of owners, and addressed
// only when the outbox is emptied. That sort is also the first half of the receiver's.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <utility>

#include "grid/batch.hpp"
#include "grid/router.hpp"

namespace tickgrid {

class Outbox {
 public:
  explicit Outbox(const BatchFormat& format);

  /// Sends the near fields of the tile's outermost active cells to the tiles around it.
  void post_strips(const TileRecord& tile);
  /// Sends a step's far messages. Throws a Violation if one flies beyond the model's reach.
  void post_far_messages(const TileStep& step);

  /// Called after each block. Hands the router what is worth sending before the tick ends.
  void pass_on(Router& router);
  /// Called after each tile. Messages for very many blocks are sent at once, since their buckets would outweigh them.
  void shed_buckets(Router& router);
  /// Hands all that is waiting to the router, in one buffer for each destination.
  void empty_into(Router& router);
  /// Returns the ledger of all that has been sent since the last call.
  Ledger take_ledger() { return std::exchange(sent_, {}); }
  /// Frees the buckets that have not been used since the last call. The outbox must be empty.
  void free_unused_buckets();

 private:
  struct Bucket {
    Buffer far_messages;
    TileKey block = 0;
    Buffer sides;
    Buffer corners;
    bool used = false;

    std::size_t bytes() const { return far_messages.size() + sides.size() + corners.size(); }
  };
  struct Shortcut {
    u64 position = ~u64{0};
    Bucket* bucket = nullptr;
  };
  static constexpr u32 kShortcutSide = 32;

  Bucket& bucket_at(Point target) {
    const u32 x = target.x / kBlockSide;
    const u32 y = target.y / kBlockSide;
    const u64 position = u64{y} << 32 | x;
    Shortcut& shortcut = shortcuts_[y % kShortcutSide * kShortcutSide + x % kShortcutSide];
    if (shortcut.position != position) [[unlikely]]
      shortcut = {position, &find_bucket(target)};
    return *shortcut.bucket;
  }
  Bucket& find_bucket(Point target);
  Buffer& strips_for(const TileRecord& sender, Point target, Contents contents);
  void pass_on_inner_sides(Router& router);
  void post_strip(const TileRecord& tile, Direction towards, u64 senders);
  void sort_far_messages();
  template <class L>
  void sort_far_messages_as();

  const BatchFormat& format_;
  boost::unordered_flat_map<TileKey, std::unique_ptr<Bucket>> buckets_;
  std::array<Shortcut, kShortcutSide * kShortcutSide> shortcuts_;
  /// Far messages as they were sent. Hundreds of buckets do not stay in the cache from one tile to the next.
  std::vector<u32> unsorted_;
  /// Most sides face another tile of the same block. Those of the block in hand make a batch here, header first, which
  /// can leave without being copied.
  Buffer inner_sides_;
  TileKey inner_block_ = 0;
  u64 bytes_ = 0;
  Ledger sent_;
};

}  // namespace tickgrid
