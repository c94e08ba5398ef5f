#pragma once

#include <set>

#include "protocol/gateway/options.hpp"
#include "protocol/log/log.hpp"

namespace tickgrid::protocol::gateway {

/// The ticks that this gateway has published ahead of the log. If their replica is dropped, nobody else knows what
/// clients were told, so they are kept in memory that outlives the process.
class UnrecordedTicks {
 public:
  explicit UnrecordedTicks(std::span<PublishedMark> memory) : memory_(memory) {}

  void note(RunId run, const TickRecord& record, const RunState& log);
  /// The first that the log contradicts. It is forgotten only once the log has an alarm.
  std::optional<Tick> compare(RunId run, const RunState& log);
  /// The first that only an archive can still be compared with.
  std::optional<Tick> first_archived() const;
  std::optional<Tick> compare(std::span<const TickRecord> archived);

 private:
  std::span<PublishedMark> memory_;
  Tick compared_ = kNoTick;
  std::set<Tick> archived_;
};

}  // namespace tickgrid::protocol::gateway
