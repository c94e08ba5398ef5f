// What a tick adds up to. Every part is a sum modulo 2^64, so it does not matter who adds, or in which order.
#pragma once

#include <array>

#include "base/basics.hpp"
#include "tickgrid/schema.hpp"

namespace tickgrid::grid {

/// A set of messages, by their number and an order-independent hash of their targets and contents.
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

/// A tick's summary is the same however the grid is partitioned.
struct TickSummary {
  Totals totals = {};
  u64 cells = 0;
  u64 digest = 0;
  Ledger sent;
  Ledger applied;

  TickSummary& operator+=(const TickSummary& other) {
    for (std::size_t i = 0; i < kMaxTotals; ++i) totals[i] += other.totals[i];
    cells += other.cells;
    digest += other.digest;
    sent += other.sent;
    applied += other.applied;
    return *this;
  }
  /// Subtracts the contribution of some tiles. The ledgers are left alone, because sent messages stay sent.
  TickSummary& operator-=(const TickSummary& other) {
    for (std::size_t i = 0; i < kMaxTotals; ++i) totals[i] -= other.totals[i];
    cells -= other.cells;
    digest -= other.digest;
    return *this;
  }
  friend bool operator==(const TickSummary&, const TickSummary&) = default;
};

}  // namespace tickgrid::grid
