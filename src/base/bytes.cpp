#include "base/bytes.hpp"

#include <cstdlib>
#include <new>
#include <utility>

namespace tickgrid {

Bytes Bytes::copy_of(std::span<const std::byte> bytes) {
  Buffer buffer(bytes.size());
  buffer.append(bytes);
  return buffer.share();
}

Buffer::~Buffer() { std::free(data_); }

void Buffer::reserve(std::size_t capacity) {
  if (capacity <= capacity_) return;
  void* grown = std::realloc(data_, capacity);
  if (grown == nullptr) throw std::bad_alloc();
  data_ = static_cast<std::byte*>(grown);
  capacity_ = capacity;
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
