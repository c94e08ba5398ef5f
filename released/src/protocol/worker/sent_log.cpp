#include "protocol/worker/sent_log.hpp"

namespace tickgrid::protocol {
namespace {

/// What keeps track of a buffer, here and in the allocator.
constexpr u64 kBytesPerBuffer = 192;

}  // namespace

void SentLog::begin(Tick tick, std::shared_ptr<const partition::Table> table, const std::vector<ShardId>& receivers) {
  if (tick <= lacks_through_) return;
  const bool is_new_table = ticks_.empty() || ticks_.back().table != table;
  const u64 table_bytes = is_new_table ? std::span(table->rows).size_bytes() : 0;
  ticks_.push_back({tick, std::move(table), receivers});
  count(sizeof(LoggedTick) + table_bytes + std::span(receivers).size_bytes());
}

void SentLog::add(const grid::SendBuffer& buffer) {
  if (ticks_.empty()) return;
  ticks_.back().buffers.push_back(buffer);
  // A buffer of tiles is shared even if it is only half full.
  count(kBytesPerBuffer + buffer.batches.size() * (buffer.tile_bytes > 0 ? 2 : 1));
}

void SentLog::finish(const grid::TickSummary& summary) {
  if (!ticks_.empty()) ticks_.back().summary = summary;
}

void SentLog::count(u64 bytes) {
  ticks_.back().bytes += bytes;
  bytes_ += bytes;
}

void SentLog::forget_through(Tick tick) {
  lacks_through_ = std::max(lacks_through_, tick);
  for (; !ticks_.empty() && ticks_.front().tick <= tick; ticks_.pop_front()) bytes_ -= ticks_.front().bytes;
}

void SentLog::fit_into(u64 bytes) {
  while (bytes_ > bytes) forget_through(ticks_.front().tick);
}

}  // namespace tickgrid::protocol
