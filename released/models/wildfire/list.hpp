// A list for the busiest loops. std::vector::push_back() builds a value on the stack in pieces and then copies it
// whole, for which the processor must wait until all its earlier writes are done (journal/wildfire-stalls.md).
#pragma once

#include <algorithm>
#include <new>
#include <vector>

namespace tickgrid::models::fire {

template <class T>
class List {
 public:
  T* begin() { return room_.data(); }
  T* end() { return begin() + size_; }
  const T* begin() const { return room_.data(); }
  const T* end() const { return begin() + size_; }
  std::size_t size() const { return size_; }
  const T& operator[](std::size_t n) const { return room_[n]; }

  /// Assigning a value that ends in padding would go through the stack too.
  [[gnu::always_inline]] void add(T value) { new (extend(1)) T(value); }
  /// Adds so many items of any value, and returns the first.
  [[gnu::always_inline]] T* extend(std::size_t items) {
    if ((size_ + items) * sizeof(T) > room_.size() * sizeof(T)) [[unlikely]]
      grow(items);
    size_ += items;
    return end() - items;
  }
  void erase_from(const T* first) { size_ = first - begin(); }
  void erase_if(auto&& goes) { erase_from(std::remove_if(begin(), end(), goes)); }
  void clear() { size_ = 0; }

 private:
  [[gnu::noinline]] void grow(std::size_t items) { room_.resize(std::max(size_ + items, room_.size() * 3 / 2)); }

  std::vector<T> room_;
  std::size_t size_ = 0;
};

}  // namespace tickgrid::models::fire
