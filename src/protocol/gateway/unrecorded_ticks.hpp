#pragma once

#include <set>

#include "protocol/gateway/options.hpp"
#include "protocol/gateway/tick_log.hpp"
#include "protocol/tick_assembler.hpp"

namespace tickgrid::protocol::gateway {

/// The ticks that this gateway has published ahead of the log. If their replica is dropped, nobody else knows what
/// clients were told, so they are kept in memory that outlives the process.
class UnrecordedTicks {
 public:
  explicit UnrecordedTicks(std::span<PublishedMark> memory) : memory_(memory) {}

  void note(RunId run, const TickRecord& record, const RunState& log);
  /// Notes the ticks of the reserve on which the replicas have yet to agree, and forgets those on which they have. So
  /// there is time to sync a tick that will be published on one replica's word.
  void foresee(RunId run, const TickAssembler& reports, const RunState& log);
  /// The first that the log contradicts. It is forgotten only once the log has an alarm.
  std::optional<Tick> compare(RunId run, const RunState& log);
  /// The first that only an archive can still be compared with.
  std::optional<Tick> first_archived() const;
  std::optional<Tick> compare(std::span<const TickRecord> archived);
  /// The first of those that a held record contradicts. The log forgets a fingerprint long before it is archived.
  std::optional<Tick> first_contradicted_by(const TickLog& ticks) const;

 private:
  /// Returns false if the tick needs no mark, or has one.
  bool mark(RunId run, Tick tick, const grid::TickSummary& summary, const RunState& log);
  void forget_foreseen_through(Tick tick);

  std::span<PublishedMark> memory_;
  Tick compared_ = kNoTick;
  /// They have marks, but are not published.
  std::set<Tick> foreseen_;
  std::set<Tick> archived_;
};

}  // namespace tickgrid::protocol::gateway
