#pragma once

#include <deque>

#include "protocol/gateway/client.hpp"

namespace tickgrid::protocol::gateway {

/// The tables of consecutive epochs, including those that a rollback has voided. There may be a new epoch in every
/// tick, so most tables are stored as the moves that lead to them.
class EpochLog {
 public:
  EpochLog() = default;
  explicit EpochLog(const ScheduleImage& image);

  void follow(const ScheduleChange& change);
  /// Forgets old epochs, but none after `archived`.
  void trim(Epoch archived);

  std::optional<EpochTable> find(Epoch epoch) const;

 private:
  struct Stretch {
    EpochTable first;
    std::vector<Cutover> cutovers;
  };

  void add(const Restart& restart);
  void add(const Cutover& cutover);

  std::deque<Stretch> stretches_;
  partition::Table newest_;
};

}  // namespace tickgrid::protocol::gateway
