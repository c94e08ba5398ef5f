// The messages that a worker's threads have posted, and that are not yet sorted into batches. Far messages spread over
// thousands of blocks, so the batches of one thread alone would be mostly headers. See journal/pooled-messages.md.
#pragma once

#include <map>
#include <mutex>

#include "grid/messages/batch.hpp"
#include "grid/messages/router.hpp"

namespace tickgrid::grid {

/// A region is a square of 16 x 16 blocks. Its key is that of its first tile.
inline constexpr u32 kRegionBlocks = 256;
inline constexpr u32 kRegionSide = 16 * kBlockSide;
inline constexpr TileKey kRegionTiles = kRegionBlocks * kBlockTiles;
/// The bits of a `place` that are about its block. Until an item is sorted, those above say which block of the region
/// that is.
inline constexpr int kPlaceBits = 18;

/// Items of one kind, for one destination and one region, in any order.
struct Packet {
  struct Label {
    u32 destination = 0;
    Contents kind = Contents::cell_messages;
    TileKey region = 0;

    friend auto operator<=>(const Label&, const Label&) = default;
  };

  Label label;
  Buffer items;
};

/// The packets that make one SendBuffer. They have the same destination, and are in the order of their labels.
using Bundle = std::vector<Packet>;

/// A counting sort, which makes one batch for each block and kind.
SendBuffer sort_into_batches(const BatchFormat& format, const Bundle& bundle);

/// Piles up packets by their labels. Any number of threads may add to it at once.
class MessagePool {
 public:
  explicit MessagePool(u32 threads);

  /// Returns the piles that the caller must now send: those that are large, and the largest of the others for as long
  /// as the pool holds too much. So the network works while the processors do, and little is left at the end of a step.
  /// If another thread is adding, this leaves the packets where they are, since that thread may be descheduled.
  std::vector<Bundle> try_add(std::vector<Packet>& packets);
  /// All that it holds, and these packets too, in bundles that are worth a buffer each. No thread may be adding.
  std::vector<Bundle> drain(std::vector<Packet> packets);

 private:
  struct Pile {
    Bundle packets;
    u64 bytes = 0;
  };
  using Piles = std::map<Packet::Label, Pile>;

  u64 room_bytes() const;
  Piles::iterator pile_up(Packet packet);
  Bundle take(Piles::iterator pile);

  const u64 most_bytes_;
  std::mutex mutex_;
  Piles piles_;
  u64 bytes_ = 0;
  /// What try_add() has taken since the last drain(), and in the step before that.
  u64 added_bytes_ = 0;
  u64 added_before_bytes_ = 0;
};

}  // namespace tickgrid::grid
