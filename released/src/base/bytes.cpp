#include "base/bytes.hpp"

#include <cstdlib>
#include <new>
#include <utility>

#include "base/pages.hpp"

namespace tickgrid {

Bytes Bytes::copy_of(std::span<const std::byte> bytes) {
  Buffer buffer(bytes.size());
  buffer.append(bytes);
  return buffer.share();
}

Buffer::~Buffer() {
  if (capacity_ > 0 && capacity_ % kHugePageBytes == 0) {
    give_back_pages({data_, capacity_});
  } else {
    std::free(data_);
  }
}

void Buffer::reserve(std::size_t capacity) {
  if (capacity <= capacity_) return;
  Buffer grown;
  if (const std::size_t padding = -capacity % kHugePageBytes; padding <= capacity / 8) {
    const std::span<std::byte> pages = take_pages(capacity);
    grown.data_ = pages.data();
    capacity = pages.size();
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
