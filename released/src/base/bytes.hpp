// Bulk data. It is written once into a Buffer, then shared as Bytes and never copied again.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstring>
#include <memory>
#include <span>
#include <string_view>
#include <type_traits>

#include "base/basics.hpp"

namespace tickgrid {

/// An immutable run of bytes that keeps its memory alive. Copies and slices are cheap.
class Bytes {
 public:
  Bytes() = default;
  Bytes(std::shared_ptr<const void> owner, std::span<const std::byte> view) : owner_(std::move(owner)), view_(view) {}
  static Bytes copy_of(std::span<const std::byte> bytes);
  static Bytes copy_of(std::string_view text) { return copy_of(std::as_bytes(std::span(text))); }

  const std::byte* data() const { return view_.data(); }
  std::size_t size() const { return view_.size(); }
  bool empty() const { return view_.empty(); }
  std::span<const std::byte> span() const { return view_; }
  std::string_view text() const { return {reinterpret_cast<const char*>(data()), size()}; }

  Bytes slice(std::size_t offset, std::size_t length) const {
    ensure(offset <= size() && length <= size() - offset, "a slice lies outside its bytes");
    return {owner_, view_.subspan(offset, length)};
  }

 private:
  std::shared_ptr<const void> owner_;
  std::span<const std::byte> view_;
};

inline constexpr std::size_t kHugePageBytes = 2 * MiB;

/// A growing run of bytes that, unlike a vector, is not zeroed. Its start is aligned to 16 bytes. If its capacity
/// is close to a whole number of huge pages, it is allocated in huge pages and aligned to them.
class Buffer {
 public:
  Buffer() = default;
  explicit Buffer(std::size_t capacity) { reserve(capacity); }
  Buffer(Buffer&& other) noexcept { swap(other); }
  Buffer& operator=(Buffer&& other) noexcept {
    Buffer(std::move(other)).swap(*this);
    return *this;
  }
  ~Buffer();

  std::byte* data() { return data_; }
  std::size_t size() const { return size_; }
  std::size_t capacity() const { return capacity_; }
  bool empty() const { return size_ == 0; }
  std::span<const std::byte> span() const { return {data_, size_}; }

  /// Adds `length` bytes for the caller to fill.
  std::byte* extend(std::size_t length) {
    if (length > capacity_ - size_) [[unlikely]]
      reserve(std::max(size_ + length, capacity_ + capacity_ / 2));
    size_ += length;
    return data_ + size_ - length;
  }
  void append(std::span<const std::byte> bytes) {
    if (!bytes.empty()) std::memcpy(extend(bytes.size()), bytes.data(), bytes.size());
  }
  template <class T>
    requires std::is_trivially_copyable_v<T>
  void append_value(const T& value) {
    std::memcpy(extend(sizeof value), &value, sizeof value);
  }

  void reserve(std::size_t capacity);
  void truncate(std::size_t size) { size_ = std::min(size_, size); }
  void clear() { size_ = 0; }

  /// Gives the contents away, and leaves the buffer empty.
  Bytes share();

 private:
  void swap(Buffer& other) noexcept;

  std::byte* data_ = nullptr;
  std::size_t size_ = 0;
  std::size_t capacity_ = 0;
};

/// Prefetches bytes that will be read in a few microseconds.
inline void prefetch(const void* bytes, std::size_t size) {
  for (std::size_t line = 0; line < size; line += 64) __builtin_prefetch(static_cast<const char*>(bytes) + line, 0, 2);
}

/// Reads a value from memory of any alignment.
template <class T>
  requires std::is_trivially_copyable_v<T>
T read_value(const std::byte* from) {
  T value;
  std::memcpy(&value, from, sizeof value);
  return value;
}

}  // namespace tickgrid
