#pragma once

#include "partition/load.hpp"
#include "protocol/coordinator/context.hpp"

namespace tickgrid {

/// Carries moves out as shadows: announces each, and flips it once its target has caught up. All that matters is in the
/// log, so a new leader goes on with the shadows of the last.
class Shadowing {
 public:
  explicit Shadowing(const LeaderContext& context) : context_(context) {}

  void restart() { slices_until_ = kNoTick; }
  /// Before the first tick of each entry is planned.
  void open_entry();

  /// Aborts the shadows that have failed, or that stand in the way of a drain or an ignition.
  void review(Tick tick, std::span<const Seat> seats, std::span<const Piece> ignitions, Entry& entry);
  /// After a failure, moves go as slices for a while: those need no spare memory or time, and always get there.
  bool falls_back(Tick tick) const { return tick < slices_until_; }
  /// Sets each seat's slice_bytes to what it may still put into shadows.
  void ration(std::span<Seat> seats) const;
  /// The table as it will be when all shadows have flipped, which is what the balancer plans on.
  Table foresee(const Table& table) const;
  /// Takes the balancer's moves out of the cutover and announces them, and puts in those that are ready to flip.
  void divert(Cutover& cutover, Entry& entry);

 private:
  std::optional<ShadowNews::State> state_at(WorkerId worker, ShadowId id) const;
  std::string_view failure_of(const Shadow& shadow, Tick tick) const;

  const LeaderContext& context_;
  /// Those that have not flipped, as they will be after the entry that is being drafted.
  std::vector<Shadow> pending_;
  Tick slices_until_ = kNoTick;
};

}  // namespace tickgrid
