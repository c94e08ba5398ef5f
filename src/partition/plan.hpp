// A table under revision, with each worker's load kept up to date.
#pragma once

#include "partition/forecaster.hpp"

namespace tickgrid {

/// The share of their capacity that the workers may fill, all together, before the run halts.
inline constexpr double kMostFill = 0.95;

/// A move as it is planned: whole, however many ticks it will take.
struct Transfer {
  Move move;
  /// Slices are taken from this side, so that a half-done transfer leaves no island behind.
  Side side = Side::front;
};

/// A seat's place in Plan::accounts.
using WorkerIndex = u32;
/// A lot's place in Plan::lots.
using SegmentIndex = u32;
inline constexpr u32 kNone = UINT32_MAX;

/// Keys with one holder. Lots are divided but never joined, and each changes hands at most once.
struct Segment {
  Range range;
  Load load;
  WorkerIndex holder = 0;
  bool moved = false;
  std::array<SegmentIndex, 2> beside{kNone, kNone};  ///< by Side
  std::array<Point, 2> ends{};                       ///< by Side: where its first and last tiles are

  bool vacant() const { return load.bytes <= 0 && load.work_ns <= 0; }
};

struct WorkerLoad {
  WorkerCapacity seat;
  WorkerSpeed speed;
  Load load;
  /// With all that it is to receive, and before it has sent anything: transfers may finish in any order.
  double peak_bytes = 0;
  std::vector<SegmentIndex> lots;
  bool shedding = false;  ///< it had not finished shedding time, and goes on until it is even
  bool joining = false;   ///< it came with nothing, and has not had its share yet

  double time_ns() const { return speed.time_ns(load.work_ns); }
  double capacity_bytes() const { return static_cast<double>(seat.capacity_bytes); }
  double bytes_above(double fill) const { return load.bytes - fill * capacity_bytes(); }
};

class Plan {
 public:
  /// Every owner in `table` has one of `seats`.
  Plan(const Table& table, std::span<const WorkerCapacity> seats, const Forecaster& forecast,
       const LoadForecast& outlook);

  const LoadForecast& outlook() const { return outlook_; }
  const std::vector<WorkerLoad>& accounts() const { return accounts_; }
  const std::vector<Segment>& lots() const { return lots_; }
  const std::vector<Transfer>& transfers() const { return transfers_; }
  WorkerIndex seat_of(WorkerId worker) const;
  SegmentIndex lot_at(TileKey key) const;

  /// The seats for which score(account) is positive, the highest first.
  std::vector<WorkerIndex> ranked(auto&& score) const {
    std::vector<std::pair<double, WorkerIndex>> scored;
    for (WorkerIndex seat = 0; seat < accounts_.size(); ++seat) {
      if (const double value = score(accounts_[seat]); value > 0) scored.emplace_back(-value, seat);
    }
    std::ranges::sort(scored);
    std::vector<WorkerIndex> seats;
    for (const auto& [value, seat] : scored) seats.push_back(seat);
    return seats;
  }

  /// Who holds the keys next to a lot, or kNone at an end of the curve.
  WorkerIndex holder_beside(SegmentIndex lot, Side side) const;

  /// Takes note of a transfer that an earlier plan left unfinished, and keeps it if it was requested and still fits.
  void resume(const Transfer& transfer);
  /// Makes `range` a whole number of lots, and returns the first.
  SegmentIndex isolate(Range range);
  /// Gives `target` a part of a lot that has not moved. The part reaches the lot's `side`.
  void hand_over(SegmentIndex lot, Range part, Side side, WorkerIndex target, MoveReason reason);

 private:
  /// Returns the new lot, which starts at `key`.
  SegmentIndex divide(SegmentIndex lot, TileKey key);
  void appraise(Segment& lot, const Estimate& estimate);

  const Table& table_;
  LoadForecast outlook_;
  std::vector<WorkerLoad> accounts_;  ///< by ascending worker
  std::vector<Segment> lots_;         ///< lots_[i] starts where row i of the table does
  std::vector<Transfer> transfers_;
};

}  // namespace tickgrid
