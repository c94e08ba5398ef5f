#include "protocol/worker/rebuilding/sent_log.hpp"

namespace tickgrid::protocol {
namespace {

/// What keeps track of a buffer, here and in the allocator.
constexpr u64 kBytesPerBuffer = 192;
/// With less in a tick, the heap costs next to nothing. With less room, an arena would waste too much of it.
constexpr u64 kLeastArenaTickBytes = 256 * KiB;
constexpr u64 kLeastArenaRoomBytes = 16 * grid::SendArena::kMostUncountedBytes;
constexpr u64 kTicksWarmedAhead = 4;

}  // namespace

void SentLog::begin(Tick tick, std::shared_ptr<const partition::Table> table, const std::vector<ShardId>& receivers) {
  choose_memory(tick);
  if (tick <= lacks_through_) return;
  const bool is_new_table = ticks_.empty() || ticks_.back().table != table;
  const u64 table_bytes = is_new_table ? std::span(table->rows).size_bytes() : 0;
  ticks_.push_back({tick, std::move(table), receivers});
  count(sizeof(LoggedTick) + table_bytes + std::span(receivers).size_bytes());
}

/// An arena stays for as long as any logged tick lies in it, since each new one would add pages that nobody counts.
void SentLog::choose_memory(Tick tick) {
  const bool is_worthwhile = std::exchange(latest_bytes_, 0) >= kLeastArenaTickBytes || arena_;
  uses_arena_ = is_worthwhile && room_bytes_ >= kLeastArenaRoomBytes && tick > lacks_through_;
  if (uses_arena_) {
    if (!arena_) arena_ = std::make_shared<grid::SendArena>();
    last_tick_in_arena_ = tick;
  } else if (last_tick_in_arena_ <= lacks_through_) {
    arena_.reset();
  }
}

void SentLog::add(const grid::SendBuffer& buffer) {
  if (ticks_.empty()) return;
  ticks_.back().buffers.push_back(buffer);
  // On the heap, a buffer of tiles is shared even if it is only half full.
  const u64 heap_bytes = buffer.batches.size() * (buffer.tile_bytes > 0 ? 2 : 1);
  count(kBytesPerBuffer + (buffer.held_bytes > 0 ? buffer.held_bytes : heap_bytes));
  latest_bytes_ += buffer.batches.size();
}

void SentLog::finish(const grid::TickSummary& summary) {
  if (!ticks_.empty()) ticks_.back().summary = summary;
}

void SentLog::count(u64 bytes) {
  ticks_.back().bytes += bytes;
  bytes_ += bytes;
}

u64 SentLog::warm_bytes() const {
  return uses_arena_ ? std::min(std::max(bytes_ + kTicksWarmedAhead * latest_bytes_, peak_bytes_), room_bytes_) : 0;
}

void SentLog::forget_through(Tick tick) {
  if (tick > lacks_through_) peak_bytes_ = bytes_;
  lacks_through_ = std::max(lacks_through_, tick);
  for (; !ticks_.empty() && ticks_.front().tick <= tick; ticks_.pop_front()) bytes_ -= ticks_.front().bytes;
}

void SentLog::fit_into(u64 bytes) {
  room_bytes_ = bytes;
  if (arena_) bytes -= std::min(bytes, grid::SendArena::kMostUncountedBytes);
  while (bytes_ > bytes) forget_through(ticks_.front().tick);
}

}  // namespace tickgrid::protocol
