// A table under revision, with each worker's load kept up to date.
#pragma once

#include "partition/forecast.hpp"

namespace tickgrid {

/// A move as it is planned: whole, however many ticks it will take.
struct Transfer {
  Move move;
  /// Slices are taken from this side, so that a half-done transfer leaves no island behind.
  Side side = Side::front;
};

/// A seat's place in Draft::accounts.
using SeatIndex = u32;
/// A lot's place in Draft::lots.
using LotIndex = u32;
inline constexpr u32 kNone = UINT32_MAX;

/// Keys with one holder. Lots are divided but never joined, and each changes hands at most once.
struct Lot {
  Range range;
  Load load;
  SeatIndex holder = 0;
  bool moved = false;
  std::array<LotIndex, 2> beside{kNone, kNone};  ///< by Side
  std::array<Point, 2> ends{};                   ///< by Side: where its first and last tiles are

  bool vacant() const { return load.bytes <= 0 && load.work_ns <= 0; }
};

struct Account {
  Seat seat;
  Pace pace;
  Load load;
  /// With all that it is to receive, and before it has sent anything: transfers may finish in any order.
  double peak_bytes = 0;
  std::vector<LotIndex> lots;

  double time_ns() const { return pace.time_ns(load.work_ns); }
};

class Draft {
 public:
  /// Every owner in `table` has one of `seats`.
  Draft(const Table& table, std::span<const Seat> seats, const Forecast& forecast, const Outlook& outlook);

  const Outlook& outlook() const { return outlook_; }
  const std::vector<Account>& accounts() const { return accounts_; }
  const std::vector<Lot>& lots() const { return lots_; }
  const std::vector<Transfer>& transfers() const { return transfers_; }
  SeatIndex seat_of(WorkerId worker) const;
  LotIndex lot_at(TileKey key) const;

  /// Who holds the keys next to a lot, or kNone at an end of the curve.
  SeatIndex holder_beside(LotIndex lot, Side side) const;

  /// Makes `range` a whole number of lots, and returns the first.
  LotIndex isolate(Range range);
  /// Gives `target` a part of a lot that has not moved. The part reaches the lot's `side`.
  void hand_over(LotIndex lot, Range part, Side side, SeatIndex target, MoveReason reason);

 private:
  /// Returns the new lot, which starts at `key`.
  LotIndex divide(LotIndex lot, TileKey key);
  void appraise(Lot& lot, const Estimate& estimate);

  const Table& table_;
  Outlook outlook_;
  std::vector<Account> accounts_;  ///< by ascending worker
  std::vector<Lot> lots_;          ///< lots_[i] starts where row i of the table does
  std::vector<Transfer> transfers_;
};

}  // namespace tickgrid
