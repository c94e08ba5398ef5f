#pragma once

#include <utility>

#include "protocol/timing.hpp"

namespace tickgrid::etcd {

/// A member's election timeout. A short one makes the loss of etcd's leader cheap. But a voter syncs before it answers,
/// so on slow disks every election would time out, and the next begin. See journal/bug-endless-elections.md.
///
/// A term begins only if a majority has agreed to hold an election, so members that are down or cut off do not count
/// towards a longer timeout.
class ElectionTimeout {
 public:
  static constexpr u32 kMostFruitlessLooks = 4;
  static constexpr Duration kLongest = 4 * protocol::kEtcdElectionTimeout;

  Duration value() const { return value_; }

  void note_write() { fruitless_looks_ = 0; }
  /// A look has found the member in this term of Raft's, and unable to take a write.
  void note_no_write(u64 term) {
    if (std::exchange(term_, term) < term) ++fruitless_looks_;
  }

  /// Returns whether it has. The member must then be started again.
  bool lengthen_if_too_short() {
    if (fruitless_looks_ < kMostFruitlessLooks || value_ >= kLongest) return false;
    fruitless_looks_ = 0;
    value_ *= 2;
    return true;
  }

 private:
  Duration value_ = protocol::kEtcdElectionTimeout;
  u64 term_ = 0;
  /// The looks since the last write that have each found a new term.
  u32 fruitless_looks_ = 0;
};

}  // namespace tickgrid::etcd
