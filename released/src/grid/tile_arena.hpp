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
  TileArena(std::size_t slot_bytes, u32 threads);

  /// The memory that a loose slot takes which has room for this many bytes. It is rounded up, so that a tile whose memo
  /// changes seldom moves, and is never the size of a slot in a slab.
  static constexpr std::size_t loose_bytes(std::size_t needed) {
    const std::size_t grain = std::max<std::size_t>(std::bit_floor(needed) / 8, 128);
    return ((needed + grain - 1) & ~(grain - 1)) + kAlignment + kHeapHeaderBytes;
  }

  /// A slot with any contents, aligned to 64 bytes. Its size is `slot_bytes`, or one that loose_bytes() has given.
  std::byte* take(u32 thread, std::size_t bytes);
  void give_back(std::byte* slot, std::size_t bytes);
  u64 slots_in_use() const { return slab_slots_ + loose_slots_; }
  u64 bytes_in_use() const { return slab_slots_ * slot_bytes_ + loose_bytes_; }

  /// If much memory lies in the holes that dropped tiles have left, this picks the emptiest slabs, at most one for each
  /// thread, and returns their slots that are in use. The caller must move those elsewhere, which frees the slabs.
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

  std::byte* take_loose(std::size_t bytes);
  void give_back_loose(std::byte* slot, std::size_t bytes);
  Slab& slab_with_room();
  std::vector<std::byte*> used_slots(Slab& slab) const;

  const std::size_t slot_bytes_;
  const std::size_t slab_bytes_;
  const std::size_t slots_per_slab_;
  std::atomic<u64> slab_slots_ = 0;
  std::atomic<u64> loose_slots_ = 0;
  std::atomic<u64> loose_bytes_ = 0;

  std::mutex mutex_;
  u64 slabs_made_ = 0;
  std::map<std::byte*, Slab> slabs_;
  std::map<u64, Slab*> open_;   ///< those that have holes and are not reserved, oldest first
  std::vector<Slab*> filling_;  ///< by thread
  boost::unordered_flat_map<std::byte*, std::unique_ptr<std::byte[]>> loose_;
};

}  // namespace tickgrid::grid
