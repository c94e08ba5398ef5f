#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <vector>

#include "base/bytes.hpp"

namespace tickgrid::grid {

/// Memory for tiles: slots of one size, in slabs of huge pages. Any number of threads may take and give back slots at
/// once. Each thread fills a slab of its own, so that threads do not wait for each other's page faults.
class TileArena {
 public:
  TileArena(std::size_t slot_bytes, u32 threads);

  /// A slot with any contents, aligned to 64 bytes.
  std::byte* take(u32 thread);
  void give_back(std::byte* slot);
  u64 slots_in_use() const { return slots_in_use_; }

  /// If much memory lies in the holes that dropped tiles have left, this picks the emptiest slabs, at most one for each
  /// thread, and returns their slots that are in use. The caller must move those elsewhere, which frees the slabs.
  std::vector<std::byte*> begin_compaction();

 private:
  struct Slab {
    u64 number = 0;  ///< choices go by this and not by address, so that the simulator is repeatable
    Buffer memory;
    std::vector<std::byte*> free;
    /// A thread is filling it, or it is being emptied.
    bool reserved = false;
  };

  Slab& slab_with_room();
  std::vector<std::byte*> used_slots(Slab& slab) const;

  const std::size_t slot_bytes_;
  const std::size_t slab_bytes_;
  const std::size_t slots_per_slab_;
  std::atomic<u64> slots_in_use_ = 0;

  std::mutex mutex_;
  u64 slabs_made_ = 0;
  std::map<std::byte*, Slab> slabs_;
  std::map<u64, Slab*> open_;   ///< those that have holes and are not reserved, oldest first
  std::vector<Slab*> filling_;  ///< by thread
};

}  // namespace tickgrid::grid
