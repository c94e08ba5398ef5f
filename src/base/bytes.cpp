#include "base/bytes.hpp"

#include <sys/mman.h>

#include <cstdlib>
#include <new>
#include <utility>

namespace tickgrid {
namespace {

constexpr std::size_t kPageBytes = 4 * KiB;

/// Memory that starts on a huge page and goes straight back to the system when freed. A page fault for every 4 KiB
/// costs several times as much as filling them.
std::byte* map_huge(std::size_t size) {
  const std::size_t padded = size + kHugePageBytes;
  void* mapped = mmap(nullptr, padded, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (mapped == MAP_FAILED) throw std::bad_alloc();
  const std::size_t before = -reinterpret_cast<std::uintptr_t>(mapped) % kHugePageBytes;
  std::byte* start = static_cast<std::byte*>(mapped) + before;
  if (before > 0) munmap(mapped, before);
  munmap(start + size, kHugePageBytes - before);
  madvise(start, size, MADV_HUGEPAGE);
  return start;
}

}  // namespace

Bytes Bytes::copy_of(std::span<const std::byte> bytes) {
  Buffer buffer(bytes.size());
  buffer.append(bytes);
  return buffer.share();
}

Buffer::~Buffer() {
  if (capacity_ >= kHugePageBytes) {
    munmap(data_, capacity_);
  } else {
    std::free(data_);
  }
}

void Buffer::reserve(std::size_t capacity) {
  if (capacity <= capacity_) return;
  Buffer grown;
  if (capacity >= kHugePageBytes) {
    capacity = (capacity + kPageBytes - 1) / kPageBytes * kPageBytes;
    grown.data_ = map_huge(capacity);
  } else {
    grown.data_ = static_cast<std::byte*>(std::malloc(capacity));
    if (grown.data_ == nullptr) throw std::bad_alloc();
  }
  grown.capacity_ = capacity;
  grown.size_ = size_;
  if (size_ > 0) std::memcpy(grown.data_, data_, size_);
  swap(grown);
}

Bytes Buffer::share() {
  const auto owner = std::make_shared<Buffer>(std::move(*this));
  return {owner, owner->span()};
}

void Buffer::swap(Buffer& other) noexcept {
  std::swap(data_, other.data_);
  std::swap(size_, other.size_);
  std::swap(capacity_, other.capacity_);
}

}  // namespace tickgrid
