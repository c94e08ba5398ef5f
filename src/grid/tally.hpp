// What a tick adds up to. Every part is a sum modulo 2^64, so it does not matter who adds, or in which order.
#pragma once

#include <array>

#include "base/basics.hpp"
#include "tickgrid/schema.hpp"

namespace tickgrid {

/// A set of messages, by their number and an order-free hash of their targets and contents.
struct Ledger {
  u64 count = 0;
  u64 hash = 0;

  Ledger& operator+=(const Ledger& other) {
    count += other.count;
    hash += other.hash;
    return *this;
  }
  friend bool operator==(const Ledger&, const Ledger&) = default;
};

using Totals = std::array<u64, kMaxTotals>;

/// The same for a tick under any partition.
struct Tally {
  Totals totals = {};
  u64 cells = 0;
  u64 digest = 0;
  Ledger sent;
  Ledger applied;

  Tally& operator+=(const Tally& other) {
    for (std::size_t i = 0; i < kMaxTotals; ++i) totals[i] += other.totals[i];
    cells += other.cells;
    digest += other.digest;
    sent += other.sent;
    applied += other.applied;
    return *this;
  }
  /// Takes back a share of the state. Ledgers only ever grow.
  Tally& operator-=(const Tally& other) {
    for (std::size_t i = 0; i < kMaxTotals; ++i) totals[i] -= other.totals[i];
    cells -= other.cells;
    digest -= other.digest;
    return *this;
  }
  friend bool operator==(const Tally&, const Tally&) = default;
};

}  // namespace tickgrid
