#pragma once

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <vector>

namespace tickgrid {

/// An ordered map for keys that seldom come or go, but are all looked up and scanned many times a second. The entries
/// are contiguous and have a hash index. Adding or erasing a key takes linear time, and invalidates all references.
template <class Id, class Value>
class IdMap {
 public:
  using value_type = std::pair<Id, Value>;

  auto begin() { return entries_.begin(); }
  auto end() { return entries_.end(); }
  auto begin() const { return entries_.begin(); }
  auto end() const { return entries_.end(); }
  std::size_t size() const { return entries_.size(); }
  bool empty() const { return entries_.empty(); }

  auto find(Id id) { return begin() + place_of(id); }
  auto find(Id id) const { return begin() + place_of(id); }
  bool contains(Id id) const { return places_.contains(id); }
  const Value& at(Id id) const { return entries_[places_.at(id)].second; }

  Value& operator[](Id id) {
    if (!contains(id))
      index_from(entries_.emplace(std::ranges::lower_bound(entries_, id, {}, &value_type::first), id, Value{}));
    return find(id)->second;
  }

  void erase_if(auto&& is_erased) {
    if (std::erase_if(entries_, is_erased) == 0) return;
    places_.clear();
    index_from(begin());
  }

 private:
  std::ptrdiff_t place_of(Id id) const {
    const auto place = places_.find(id);
    return place != places_.end() ? place->second : std::ssize(entries_);
  }

  void index_from(typename std::vector<value_type>::iterator entry) {
    for (; entry != end(); ++entry) places_[entry->first] = entry - begin();
  }

  std::vector<value_type> entries_;
  boost::unordered_flat_map<Id, std::ptrdiff_t> places_;
};

}  // namespace tickgrid
