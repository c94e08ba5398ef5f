// The part of Tiles that keeps versions. A version is a copy of the index, so it holds a slot exactly if it points to
// it. A slot that a writer gives up goes to the newest version, if that holds it. When a version is released, each of
// its slots goes likewise to the next older one, or is free. See journal/versions-of-tiles.md.
#include "grid/tiles/tiles.hpp"

namespace tickgrid::grid {
namespace {

/// Of the recycled slots that a step has not needed. The next may need them, if no version is released before it.
constexpr double kTrimmedShare = 0.25;

}  // namespace

void Tiles::Version::Retired::add(TileKey key, TileArena::Slot slot) {
  slots.push_back(slot);
  keys.push_back(key);
  bytes += slot.size();
}

bool Tiles::Version::holds(TileKey key, const std::byte* slot) const {
  const auto block = blocks_.find(block_of(key));
  const TileRecord* tile = block != blocks_.end() ? block->second.tiles[key % kBlockTiles] : nullptr;
  return tile != nullptr && (reinterpret_cast<const std::byte*>(tile) == slot || tile->planes_apart == slot);
}

void Tiles::Version::keep(Retired retired) {
  retired_bytes_ += retired.bytes;
  if (!retired.slots.empty()) retired_.push_back(std::move(retired));
}

const TileRecord* Tiles::Writer::pinned(TileKey key) {
  if (tiles_.versions_.empty()) return nullptr;
  if (looked_up_.first != block_of(key)) {
    const Index& blocks = tiles_.versions_.back().blocks();
    const auto found = blocks.find(block_of(key));
    looked_up_ = {block_of(key), found != blocks.end() ? &found->second : nullptr};
  }
  return looked_up_.second != nullptr ? looked_up_.second->tiles[key % kBlockTiles] : nullptr;
}

bool Tiles::Writer::has_pinned_planes(const TileRecord& tile) {
  const TileRecord* earlier = tile.planes_apart != nullptr ? pinned(tile.key) : nullptr;
  return earlier != nullptr && earlier->planes_apart == tile.planes_apart;
}

void Tiles::Writer::give_up(const TileRecord& tile, TileArena::Slot slot, bool is_held) {
  is_held ? retired_.add(tile.key, slot) : tiles_.arena_.give_back(slot.data(), slot.size());
}

TileRecord& Tiles::Writer::unshare(TileRecord& tile) {
  const TileSizes& sizes = tiles_.sizes_;
  const TileArena::Slot slot = main_slot_of(tile);
  std::byte* copy = tiles_.arena_.take(thread_, slot.size());
  const std::size_t bytes = tile.memo_bytes > 0 ? sizeof tile + tile.memo_bytes
                            : sizes.varies()    ? sizes.stored(tile)
                                                : sizes.whole();
  std::memcpy(copy, slot.data(), bytes);
  retired_.add(tile.key, slot);
  return *reinterpret_cast<TileRecord*>(copy);
}

void Tiles::Writer::unshare_planes(TileRecord& tile) {
  const TileArena::Slot slot = slot_apart_of(tile);
  tile.planes_apart = tiles_.arena_.take(thread_, slot.size());
  std::memcpy(tile.planes_apart, slot.data(), tiles_.sizes_.planes(tile.blank_bytes));
  retired_.add(tile.key, slot);
}

void Tiles::Writer::share_planes_again(TileRecord& tile) {
  const TileArena::Slot slot = retired_.slots.back();
  retired_.slots.pop_back();
  retired_.keys.pop_back();
  retired_.bytes -= slot.size();
  tiles_.arena_.give_back(std::exchange(tile.planes_apart, slot.data()), slot.size());
}

std::shared_ptr<const Tiles::Version> Tiles::pin(std::shared_ptr<const void> owner) {
  // Whoever pins often and never steps must not collect indexes. The others are left to the next step's threads.
  while (!versions_.empty() && versions_.back().is_released_ && versions_.back().retired_.empty()) versions_.pop_back();
  for (Writer& writer : writers_) writer.looked_up_ = {kEndKey, nullptr};
  return {&versions_.emplace_back(blocks_),
          [owner = std::move(owner)](Version* version) { version->is_released_ = true; }};
}

void Tiles::recycle_versions() {
  for (Writer& writer : writers_) writer.looked_up_ = {kEndKey, nullptr};
  for (auto next = versions_.begin(); next != versions_.end();) {
    if (const auto version = next++; version->is_released_) dissolve(version);
  }
}

void Tiles::dissolve(std::list<Version>::iterator version) {
  for (Version::Retired& retired : version->retired_) {
    if (version != versions_.begin()) {
      Version& older = *std::prev(version);
      Version::Retired held;
      Version::Retired free;
      for (std::size_t n = 0; n < retired.slots.size(); ++n)
        (older.holds(retired.keys[n], retired.slots[n].data()) ? held : free).add(retired.keys[n], retired.slots[n]);
      older.keep(std::move(held));
      retired = std::move(free);
    }
    arena_.recycle(retired.slots);
  }
  versions_.erase(version);
}

void Tiles::trim_recycled(bool all) { arena_.trim_stock(all || versions_.empty() ? 1 : kTrimmedShare); }

}  // namespace tickgrid::grid
