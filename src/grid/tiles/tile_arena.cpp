#include "grid/tiles/tile_arena.hpp"

#include <cmath>
#include <ranges>

namespace tickgrid::grid {
namespace {

constexpr std::size_t kLeastSlotsPerSlab = 16;
/// A moving fire drops and makes tiles all the time, so one hole for this many tiles is left for it to reuse.
constexpr u64 kTilesPerSpareHole = 64;
/// A thread takes about this much of the stock at once.
constexpr std::size_t kOwnStockBytes = 32 * KiB;

}  // namespace

TileArena::TileArena(std::size_t slot_bytes, u32 threads)
    : slot_bytes_(slot_bytes),
      slab_bytes_((kLeastSlotsPerSlab * slot_bytes + kHugePageBytes - 1) / kHugePageBytes * kHugePageBytes),
      slots_per_slab_(slab_bytes_ / slot_bytes),
      filling_(threads),
      own_stocks_(threads) {}

/// Null if there is none of that size.
std::byte* TileArena::take_from_stock(u32 thread, std::size_t bytes) {
  std::vector<std::byte*>& own = own_stocks_[thread].slots[bytes];
  if (own.empty()) {
    const std::lock_guard lock(mutex_);
    for (auto& all = stock_[bytes]; !all.empty() && own.size() * bytes < kOwnStockBytes; all.pop_back())
      own.push_back(all.back());
  }
  if (own.empty()) return nullptr;
  std::byte* slot = own.back();
  own.pop_back();
  return slot;
}

void TileArena::recycle(std::span<const Slot> slots) {
  const std::lock_guard lock(mutex_);
  for (const Slot slot : slots) {
    if (slot.size() == slot_bytes_) {
      give_back_to_slab(slot.data());
    } else {
      stock_[slot.size()].push_back(slot.data());
      has_stock_ = true;
    }
  }
}

void TileArena::trim_stock(double share) {
  if (!has_stock_) return;
  const std::lock_guard lock(mutex_);
  for (OwnStock& own : own_stocks_) {
    for (auto& [bytes, slots] : own.slots) {
      stock_[bytes].insert(stock_[bytes].end(), slots.begin(), slots.end());
      slots.clear();
    }
  }
  has_stock_ = false;
  for (auto& [bytes, slots] : stock_) {
    for (auto n = std::size_t(std::ceil(share * double(slots.size()))); n > 0; --n, slots.pop_back())
      give_back_loose(slots.back(), bytes);
    has_stock_ |= !slots.empty();
  }
}

/// The allocator's own aligned blocks are not used, as it cannot reuse one for another of the same size.
std::byte* TileArena::take_loose(std::size_t bytes) {
  auto memory = std::make_unique_for_overwrite<std::byte[]>(bytes - kHeapHeaderBytes);
  std::byte* slot = memory.get() + -reinterpret_cast<std::uintptr_t>(memory.get()) % kAlignment;
  const std::lock_guard lock(mutex_);
  loose_.emplace(slot, std::move(memory));
  loose_bytes_ += bytes;
  return slot;
}

void TileArena::give_back_loose(std::byte* slot, std::size_t bytes) {
  loose_.erase(slot);
  loose_bytes_ -= bytes;
}

std::byte* TileArena::take(u32 thread, std::size_t bytes) {
  if (bytes != slot_bytes_) {
    std::byte* slot = has_stock_ ? take_from_stock(thread, bytes) : nullptr;
    return slot != nullptr ? slot : take_loose(bytes);
  }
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
  ++slab_count_;
  return slabs_.emplace(start, std::move(slab)).first->second;
}

void TileArena::give_back(std::byte* slot, std::size_t bytes) {
  const std::lock_guard lock(mutex_);
  bytes == slot_bytes_ ? give_back_to_slab(slot) : give_back_loose(slot, bytes);
}

void TileArena::give_back_to_slab(std::byte* slot) {
  const auto place = std::prev(slabs_.upper_bound(slot));
  Slab& slab = place->second;
  slab.free.push_back(slot);
  --slab_slots_;
  if (!slab.reserved && slab.free.size() == 1) open_.emplace(slab.number, &slab);
  if (slab.free.size() < slots_per_slab_) return;
  open_.erase(slab.number);
  std::ranges::replace(filling_, &slab, nullptr);
  slabs_.erase(place);
  --slab_count_;
}

std::vector<std::byte*> TileArena::begin_compaction() {
  const std::lock_guard lock(mutex_);
  std::vector<Slab*> candidates;
  u64 holes = 0;
  for (Slab* slab : std::views::values(open_)) holes += candidates.emplace_back(slab)->free.size();
  const u64 surplus = holes - std::min(holes, slab_slots_ / kTilesPerSpareHole);
  const std::size_t count =
      std::min(surplus / slots_per_slab_, std::max(filling_.size(), surplus / slots_per_slab_ / 4));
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
