// Messages on their way out. They are sorted by target block as they are sent, knowing nothing of owners, and addressed
// only when the outbox is emptied. That sort is also the first half of the receiver's.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>

#include "grid/carrier.hpp"
#include "grid/parcel.hpp"

namespace tickgrid {

class Outbox {
 public:
  explicit Outbox(const ParcelFormat& format);

  /// Sends the near fields of the tile's outermost active cells to the tiles around it.
  void post_strips(const TileRecord& tile);
  /// Sends a step's far messages. Throws a Violation if one flies beyond the model's reach.
  void post_letters(const TileStep& step);

  /// Called after each block. Hands the carrier what is worth sending before the tick ends.
  void pass_on(Carrier& carrier);
  /// Called after each tile. Mail for very many blocks is sent at once, since its buckets would outweigh it.
  void shed_buckets(Carrier& carrier);
  /// Hands all that is waiting to the carrier, in one sack for each destination.
  void empty_into(Carrier& carrier);
  /// Returns the ledger of all that was posted since the last call, and frees the buckets that were not used.
  Ledger close_tick();

 private:
  struct Bucket {
    Buffer letters;
    TileKey block = 0;
    Buffer sides;
    Buffer corners;
    bool used = false;

    std::size_t bytes() const { return letters.size() + sides.size() + corners.size(); }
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
  void pass_on_inner_sides(Carrier& carrier);
  void post_strip(const TileRecord& tile, Direction towards, u64 senders);
  void sort_letters();
  template <class L>
  void sort_letters_as();

  const ParcelFormat& format_;
  boost::unordered_flat_map<TileKey, std::unique_ptr<Bucket>> buckets_;
  std::array<Shortcut, kShortcutSide * kShortcutSide> shortcuts_;
  /// Far messages as they were sent. Hundreds of buckets do not stay in the cache from one tile to the next.
  std::vector<u32> unsorted_;
  /// Most sides face another tile of the same block. Those of the block in hand make a parcel here, header first, which
  /// can leave without being copied.
  Buffer inner_sides_;
  TileKey inner_block_ = 0;
  u64 bytes_ = 0;
  Ledger sent_;
};

}  // namespace tickgrid
