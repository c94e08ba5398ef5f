#pragma once

#include "protocol/coordinator/context.hpp"

namespace tickgrid::protocol {

/// Whether the run is to go on, pause or stop. Each command to that effect is obeyed once, by whichever leader.
class IntentKeeper {
 public:
  explicit IntentKeeper(const LeaderContext& context)
      : context_(context), intent_(context.standing_intent()), commanded_(context.metadata().commanded) {}

  /// As it will be in the log.
  Intent intent() const { return intent_; }

  /// Whether it would undo an order of which its sender did not know. It may have been held up for any time.
  bool is_outrun(const Command& command) const;
  /// Returns false if it has been obeyed before. `may_be_cold` is that of Recovery.
  bool obey(u64 request, Intent intent, bool may_be_cold);
  void obey(u64 request, Command::Hold hold);
  void suspend(u64 request, bool may_be_cold);
  /// A repartition is to be obeyed once too, and a drain outruns others as it does. Returns false for a repeat.
  bool note_repartition(u64 request);
  /// Returns false if that stop does not stand.
  bool note_departure(u64 stop);
  /// Whether a machine has been let go for the stop that stands.
  bool has_any_departed() const;
  bool has_logged(u64 request) const;
  /// Whether the log has every command that has been obeyed.
  bool is_logged() const {
    return context_.metadata().intent == intent_ && context_.metadata().commanded == commanded_;
  }

  /// Whether the run was told to stop while this very launch was starting.
  bool stops_this_launch() const;
  /// A start from cold lifts the stop that ended the launch before. With `keeps_stops`, a stop ends none.
  void begin_launch();

  void propose(Entry& entry, bool may_be_cold);

 private:
  bool note(u64 request);
  bool remember(u64 request);
  /// Ends a stop or a Command::Hold, and leaves the run as the operator wanted it.
  void lift();

  const LeaderContext& context_;
  Intent intent_;
  Commanded commanded_;
  std::optional<u64> last_order_;
  std::optional<u64> last_repartition_;
};

}  // namespace tickgrid::protocol
