#include "grid/tile_arena.hpp"

#include <ranges>

namespace tickgrid::grid {
namespace {

constexpr std::size_t kLeastSlotsPerSlab = 16;
/// A moving fire drops and makes tiles all the time, so one hole for this many tiles is left for it to reuse.
constexpr u64 kTilesPerSpareHole = 64;

}  // namespace

TileArena::TileArena(std::size_t slot_bytes, u32 threads)
    : slot_bytes_(slot_bytes),
      slab_bytes_((kLeastSlotsPerSlab * slot_bytes + kHugePageBytes - 1) / kHugePageBytes * kHugePageBytes),
      slots_per_slab_(slab_bytes_ / slot_bytes),
      filling_(threads) {}

/// The allocator's own aligned blocks are not used, as it cannot reuse one for another of the same size.
std::byte* TileArena::take_loose(std::size_t bytes) {
  auto memory = std::make_unique_for_overwrite<std::byte[]>(bytes - kHeapHeaderBytes);
  std::byte* slot = memory.get() + -reinterpret_cast<std::uintptr_t>(memory.get()) % kAlignment;
  const std::lock_guard lock(mutex_);
  loose_.emplace(slot, std::move(memory));
  ++loose_slots_;
  loose_bytes_ += bytes;
  return slot;
}

void TileArena::give_back_loose(std::byte* slot, std::size_t bytes) {
  const std::lock_guard lock(mutex_);
  loose_.erase(slot);
  --loose_slots_;
  loose_bytes_ -= bytes;
}

std::byte* TileArena::take(u32 thread, std::size_t bytes) {
  if (bytes != slot_bytes_) return take_loose(bytes);
  const std::lock_guard lock(mutex_);
  Slab*& slab = filling_.at(thread);
  if (slab == nullptr) slab = &slab_with_room();
  std::byte* slot = slab->free.back();
  slab->free.pop_back();
  slab->reserved = !slab->free.empty();
  if (!slab->reserved) slab = nullptr;
  ++slab_slots_;
  return slot;
}

TileArena::Slab& TileArena::slab_with_room() {
  if (!open_.empty()) return *open_.extract(open_.begin()).mapped();
  Slab slab{++slabs_made_, Buffer(slab_bytes_)};
  std::byte* start = slab.memory.data();
  for (std::size_t n = slots_per_slab_; n-- > 0;) slab.free.push_back(start + n * slot_bytes_);
  return slabs_.emplace(start, std::move(slab)).first->second;
}

void TileArena::give_back(std::byte* slot, std::size_t bytes) {
  if (bytes != slot_bytes_) return give_back_loose(slot, bytes);
  const std::lock_guard lock(mutex_);
  const auto place = std::prev(slabs_.upper_bound(slot));
  Slab& slab = place->second;
  slab.free.push_back(slot);
  --slab_slots_;
  if (!slab.reserved) open_.emplace(slab.number, &slab);
  if (slab.free.size() < slots_per_slab_) return;
  open_.erase(slab.number);
  std::ranges::replace(filling_, &slab, nullptr);
  slabs_.erase(place);
}

std::vector<std::byte*> TileArena::begin_compaction() {
  const std::lock_guard lock(mutex_);
  std::vector<Slab*> candidates;
  u64 holes = 0;
  for (Slab* slab : std::views::values(open_)) holes += candidates.emplace_back(slab)->free.size();
  const u64 surplus = holes - std::min(holes, slab_slots_ / kTilesPerSpareHole);
  const std::size_t count = std::min(surplus / slots_per_slab_, filling_.size());
  if (count == 0) return {};

  std::ranges::stable_sort(candidates, std::greater{}, [](const Slab* slab) { return slab->free.size(); });
  std::vector<std::byte*> slots;
  for (Slab* slab : candidates | std::views::take(count)) {
    slab->reserved = true;
    open_.erase(slab->number);
    std::ranges::copy(used_slots(*slab), std::back_inserter(slots));
  }
  return slots;
}

std::vector<std::byte*> TileArena::used_slots(Slab& slab) const {
  std::ranges::sort(slab.free);
  std::vector<std::byte*> slots;
  for (std::size_t n = 0; n < slots_per_slab_; ++n) {
    std::byte* slot = slab.memory.data() + n * slot_bytes_;
    if (!std::ranges::binary_search(slab.free, slot)) slots.push_back(slot);
  }
  return slots;
}

}  // namespace tickgrid::grid
