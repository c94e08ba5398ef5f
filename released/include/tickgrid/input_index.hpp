// A container for a model's live inputs, and for anything else that has a place and a time. It keeps the cost of
// adding an input, of copying the model and of stepping a tile from growing with the number of inputs in the run.
#pragma once

#include <algorithm>
#include <limits>
#include <memory>
#include <utility>

#include "tickgrid/geometry.hpp"

namespace tickgrid {

/// Where and when something has an effect. Both ticks are included.
struct Extent {
  static constexpr Tick kForever = std::numeric_limits<Tick>::max();

  Bounds bounds;
  Tick first = 0;
  Tick last = kForever;

  constexpr bool overlaps(const Extent& other) const {
    return first <= other.last && other.first <= last && bounds.overlaps(other.bounds);
  }
  constexpr Extent hull(const Extent& other) const {
    return {bounds.hull(other.bounds), std::min(first, other.first), std::max(last, other.last)};
  }
};

/// Items, each with an extent, that never change once they are added. A copy takes constant time and shares every item
/// with its original, and the two may then be used on different threads. add() takes logarithmic time.
///
/// It is a persistent AVL tree, ordered by the items' last ticks and then along the Z-order curve. Each node has the
/// hull of the extents below it, so that a search skips what is elsewhere, what is over and what is still to come.
template <class T>
class InputIndex {
 public:
  void add(const Extent& extent, T item) { root_ = insert(root_, make_entry(extent, std::move(item)), false); }
  /// Like add(), but the item takes the place of one with the same last tick and the same centre.
  void replace(const Extent& extent, T item) { root_ = insert(root_, make_entry(extent, std::move(item)), true); }

  /// Whether holds(item) for any item whose extent overlaps `wanted`. The items are tried in the order of their last
  /// ticks, and those with the same extent in the order in which they were added.
  bool any_of(const Extent& wanted, auto&& holds) const {
    return any_where([&](const Extent& extent) { return extent.overlaps(wanted); }, holds);
  }

  /// The same for the items whose extents are accepted. Whatever contains an accepted extent must be accepted too.
  bool any_where(auto&& accepts, auto&& holds) const { return search(root_.get(), accepts, holds); }

  void for_each(const Extent& wanted, auto&& visit) const {
    any_of(wanted, [&](const T& item) {
      visit(item);
      return false;
    });
  }

  /// The last item, in that order, whose last tick is at most `tick`. Null if there is none.
  const T* latest_by(Tick tick) const {
    const T* latest = nullptr;
    for (const Node* node = root_.get(); node != nullptr;) {
      const bool in_time = node->entry->extent.last <= tick;
      if (in_time) latest = &node->entry->item;
      node = (in_time ? node->right : node->left).get();
    }
    return latest;
  }

 private:
  using Key = std::pair<Tick, std::uint64_t>;
  struct Entry {
    Key key;
    Extent extent;
    T item;
  };
  struct Node;
  using Tree = std::shared_ptr<const Node>;
  struct Node {
    Tree left;
    std::shared_ptr<const Entry> entry;
    Tree right;
    Extent hull;
    int height;
  };

  static std::shared_ptr<const Entry> make_entry(const Extent& extent, T item) {
    const auto middle = [](std::int64_t low, std::int64_t high) {
      return std::uint32_t(std::clamp<std::int64_t>((low + high) / 2, 0, kMapSide - 1));
    };
    const Bounds& at = extent.bounds;
    const Key key{extent.last, morton({middle(at.west, at.east), middle(at.north, at.south)})};
    return std::make_shared<const Entry>(Entry{key, extent, std::move(item)});
  }

  static int height(const Tree& tree) { return tree ? tree->height : 0; }

  static Tree join(const Tree& left, const std::shared_ptr<const Entry>& entry, const Tree& right) {
    Extent hull = entry->extent;
    if (left) hull = hull.hull(left->hull);
    if (right) hull = hull.hull(right->hull);
    return std::make_shared<const Node>(Node{left, entry, right, hull, 1 + std::max(height(left), height(right))});
  }

  /// Joins two trees whose heights differ by two at most, with a single or a double rotation if they do.
  static Tree balance(const Tree& left, const std::shared_ptr<const Entry>& entry, const Tree& right) {
    if (height(left) > height(right) + 1) {
      const Tree& inner = left->right;
      if (height(inner) <= height(left->left)) return join(left->left, left->entry, join(inner, entry, right));
      return join(join(left->left, left->entry, inner->left), inner->entry, join(inner->right, entry, right));
    }
    if (height(right) > height(left) + 1) {
      const Tree& inner = right->left;
      if (height(inner) <= height(right->right)) return join(join(left, entry, inner), right->entry, right->right);
      return join(join(left, entry, inner->left), inner->entry, join(inner->right, right->entry, right->right));
    }
    return join(left, entry, right);
  }

  static Tree insert(const Tree& tree, const std::shared_ptr<const Entry>& entry, bool replaces) {
    if (!tree) return join(nullptr, entry, nullptr);
    if (replaces && entry->key == tree->entry->key) return join(tree->left, entry, tree->right);
    return entry->key < tree->entry->key ? balance(insert(tree->left, entry, replaces), tree->entry, tree->right)
                                         : balance(tree->left, tree->entry, insert(tree->right, entry, replaces));
  }

  static bool search(const Node* node, auto& accepts, auto& holds) {
    for (; node != nullptr && accepts(node->hull); node = node->right.get()) {
      if (search(node->left.get(), accepts, holds)) return true;
      if (accepts(node->entry->extent) && holds(node->entry->item)) return true;
    }
    return false;
  }

  Tree root_;
};

}  // namespace tickgrid
