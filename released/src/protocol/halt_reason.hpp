#pragma once

#include <string>
#include <string_view>

#include "base/basics.hpp"

namespace tickgrid::protocol {

/// Why a run has halted, or is otherwise not stepping as it should. Code looks only at the kind. The text is a sentence
/// for the operator, and may be reworded freely.
struct HaltReason {
  enum class Kind : u8 {
    none,
    in_progress,  ///< the run is starting, loading or replaying, and needs nothing but time
    requested,    ///< the operator has paused or stopped the run

    // These need an operator.
    alarm,            ///< the model has failed, or one of the run's own checks has
    log_lost,         ///< etcd has lost or changed an entry that some process had seen
    log_unconfirmed,  ///< the stores that are up cannot show that it has not
    other_build,
    past_last_tick,
    rollback_limit,
    out_of_memory,
    too_few_workers,
    too_few_stores,
    etcd_unavailable,
    no_leader,

    // These end a generation, as does out_of_memory.
    worker_lost,
    worker_leaving,
    worker_blocked,  ///< it is alive, but its links hold up the ticks or the saving
    chunk_lost,
    pairing,  ///< the workers are being made into pairs of replicas

    // A tick or a checkpoint is overdue.
    stalled,
    waiting_for_stores,

    // Ticks go on despite these.
    cannot_pair,
    cluster_too_small,
    slow_machine,
    etcd_damaged,
    nearly_full,
    copies_lost,    ///< the saved tick has too few copies
    foreign_store,  ///< a store holds the data of another run
  };

  Kind kind = Kind::none;
  std::string text;

  explicit operator bool() const { return kind != Kind::none; }
  friend bool operator==(const HaltReason&, const HaltReason&) = default;
};

/// No reason if the text is empty.
inline HaltReason reason_if_any(HaltReason::Kind kind, std::string text) {
  return text.empty() ? HaltReason{} : HaltReason{kind, std::move(text)};
}

/// The name by which clients know a kind.
std::string_view name_of(HaltReason::Kind kind);

inline constexpr std::string_view kLogForkAlarm = "a gateway saw the log fork";

/// The log stores an alarm as its text alone, so this is the one place that derives a kind from a text.
inline HaltReason reason_for_alarm(const std::string& alarm) {
  return reason_if_any(alarm == kLogForkAlarm ? HaltReason::Kind::log_lost : HaltReason::Kind::alarm, alarm);
}

}  // namespace tickgrid::protocol
