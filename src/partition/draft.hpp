// A table under revision, with each worker's load kept up to date.
#pragma once

#include "partition/forecast.hpp"

namespace tickgrid {

/// The share of their capacity that the workers may fill, all together, before the run halts.
inline constexpr double kMostFill = 0.95;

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
  WorkerSpeed speed;
  Load load;
  /// With all that it is to receive, and before it has sent anything: transfers may finish in any order.
  double peak_bytes = 0;
  std::vector<LotIndex> lots;
  bool shedding = false;  ///< it had not finished shedding time, and goes on until it is even
  bool joining = false;   ///< it came with nothing, and has not had its share yet

  double time_ns() const { return speed.time_ns(load.work_ns); }
  double capacity_bytes() const { return static_cast<double>(seat.capacity_bytes); }
  double bytes_above(double fill) const { return load.bytes - fill * capacity_bytes(); }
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

  /// The seats for which score(account) is positive, the highest first.
  std::vector<SeatIndex> ranked(auto&& score) const {
    std::vector<std::pair<double, SeatIndex>> scored;
    for (SeatIndex seat = 0; seat < accounts_.size(); ++seat) {
      if (const double value = score(accounts_[seat]); value > 0) scored.emplace_back(-value, seat);
    }
    std::ranges::sort(scored);
    std::vector<SeatIndex> seats;
    for (const auto& [value, seat] : scored) seats.push_back(seat);
    return seats;
  }

  /// Who holds the keys next to a lot, or kNone at an end of the curve.
  SeatIndex holder_beside(LotIndex lot, Side side) const;

  /// Takes note of a transfer that an earlier plan left unfinished, and keeps it if it was requested and still fits.
  void resume(const Transfer& transfer);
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
