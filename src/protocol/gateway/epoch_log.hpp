#pragma once

#include <deque>

#include "protocol/gateway/client.hpp"

namespace tickgrid::gateway {

/// The tables of a run of epochs, voided ones included. There may be an epoch in every tick, so most are kept as moves.
class EpochLog {
 public:
  EpochLog() = default;
  explicit EpochLog(const ScheduleImage& image);

  void follow(const ScheduleChange& change);
  /// Lets go of old epochs, but only through `archived`.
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
  Table newest_;
};

}  // namespace tickgrid::gateway
