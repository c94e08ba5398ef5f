#include "grid/messages/send_arena.hpp"

namespace tickgrid::grid {
namespace {

/// A page that has no room for a buffer is left as it is, so this bounds the waste.
constexpr std::size_t kMostBufferBytes = kHugePageBytes / 4;
constexpr std::size_t kCacheLineBytes = 64;

}  // namespace

void SendArena::keep(SendBuffer& buffer) {
  const std::size_t size = buffer.batches.size();
  if (size > kMostBufferBytes) return;
  const std::size_t room = size + -size % kCacheLineBytes;
  buffer.held_bytes = room;

  std::unique_lock lock(mutex_);
  if (const std::size_t left = page_ ? page_->capacity() - page_->size() : 0; !page_ || left < room) {
    buffer.held_bytes += left;
    page_ = std::make_shared<Buffer>(kHugePageBytes);
  }
  std::byte* const to = page_->extend(room);
  Bytes kept(page_, {to, size});
  lock.unlock();

  // GCC 12 makes std::ranges::copy a loop over single bytes.
  std::copy_n(buffer.batches.data(), size, to);
  buffer.batches = std::move(kept);
}

}  // namespace tickgrid::grid
