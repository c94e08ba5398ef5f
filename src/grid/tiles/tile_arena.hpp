#pragma once

#include <atomic>
#include <bit>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "base/bytes.hpp"

namespace tickgrid::grid {

/// Memory for tiles: slots of one size, in slabs of huge pages. Any number of threads may take and give back slots at
/// once. Each thread fills a slab of its own, so that threads do not wait for each other's page faults.
/// A tile of any other size gets a loose slot, from the heap.
class TileArena {
 public:
  using Slot = std::span<std::byte>;

  TileArena(std::size_t slot_bytes, u32 threads);

  /// The memory that a loose slot takes which has room for this many bytes. It is rounded up, so that a tile whose memo
  /// changes seldom moves, and is never the size of a slot in a slab.
  static constexpr std::size_t loose_bytes(std::size_t needed) {
    const std::size_t grain = std::max<std::size_t>(std::bit_floor(needed) / 8, 128);
    return exact_loose_bytes((needed + grain - 1) & ~(grain - 1));
  }
  /// The same for a multiple of 64 bytes that will not change.
  static constexpr std::size_t exact_loose_bytes(std::size_t needed) { return needed + kAlignment + kHeapHeaderBytes; }

  /// A slot with any contents, aligned to 64 bytes. Its size is `slot_bytes`, or one that loose_bytes() has given.
  std::byte* take(u32 thread, std::size_t bytes);
  void give_back(std::byte* slot, std::size_t bytes);
  /// Gives back many slots that will soon be needed again. The loose ones stay in stock, and so bypass the heap.
  void recycle(std::span<const Slot> slots);
  /// Returns this share of the stock to the heap. No thread may take a loose slot meanwhile.
  void trim_stock(double share);
  /// Of the slots that have been taken, and of the stock.
  u64 bytes_in_use() const { return slab_slots_ * slot_bytes_ + loose_bytes_; }
  u64 slab_bytes() const { return slab_count_ * slab_bytes_; }

  /// If much memory lies in the holes that dropped tiles have left, this picks the emptiest slabs, at most one for each
  /// thread or a quarter of the surplus, and returns their slots that are in use. Such a slab is not filled again, and
  /// is freed once the caller has given them all back.
  std::vector<std::byte*> begin_compaction();

 private:
  static constexpr std::size_t kAlignment = 64;
  static constexpr std::size_t kHeapHeaderBytes = 48;  ///< with the slot's entry in `loose_`

  struct Slab {
    u64 number = 0;  ///< choices go by this and not by address, so that the simulator is repeatable
    Buffer memory;
    std::vector<std::byte*> free;
    /// A thread is filling it, or it is being emptied.
    bool reserved = false;
  };

  using SlotsBySize = boost::unordered_flat_map<std::size_t, std::vector<std::byte*>>;
  struct alignas(64) OwnStock {
    SlotsBySize slots;
  };

  std::byte* take_from_stock(u32 thread, std::size_t bytes);
  std::byte* take_loose(std::size_t bytes);
  // For these two, the caller holds the mutex.
  void give_back_to_slab(std::byte* slot);
  void give_back_loose(std::byte* slot, std::size_t bytes);
  Slab& slab_with_room();
  std::vector<std::byte*> used_slots(Slab& slab) const;

  const std::size_t slot_bytes_;
  const std::size_t slab_bytes_;
  const std::size_t slots_per_slab_;
  std::atomic<u64> slab_count_ = 0;
  std::atomic<u64> slab_slots_ = 0;
  std::atomic<u64> loose_bytes_ = 0;

  std::mutex mutex_;
  u64 slabs_made_ = 0;
  std::map<std::byte*, Slab> slabs_;
  std::map<u64, Slab*> open_;   ///< those that have holes and are not reserved, oldest first
  std::vector<Slab*> filling_;  ///< by thread
  boost::unordered_flat_map<std::byte*, std::unique_ptr<std::byte[]>> loose_;
  SlotsBySize stock_;
  std::vector<OwnStock> own_stocks_;  ///< by thread, which needs no lock for its own
  bool has_stock_ = false;            ///< changed only while no thread takes a loose slot
};

}  // namespace tickgrid::grid
