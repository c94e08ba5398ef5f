#pragma once

#include "protocol/coordinator/etcd_quorum.hpp"
#include "protocol/coordinator/failure_detector.hpp"
#include "protocol/coordinator/stored_log.hpp"
#include "protocol/roles.hpp"

namespace tickgrid::protocol {

/// Follows the log, and claims its head when the leader has stopped writing, or hears clearly fewer processes than this
/// one does. A needless takeover costs only a little time, because the compare-and-swap on the head fences the old
/// leader.
class Standby {
 public:
  Standby(const CoordinatorOptions& options, u64 scenario, const FailureDetector& detector, EtcdQuorum& etcd,
          Effects& effects)
      : options_(options), scenario_(scenario), detector_(detector), etcd_(etcd), effects_(effects) {}

  Instant advance(Instant now);
  /// Returns the log if this process now leads.
  std::optional<StoredLog> handle(Instant now, const TransactionResult& result);

 private:
  /// Once a symptom has lasted for its timeout, further polls must confirm it. They are counted rather than timed, so
  /// that a stall of etcd, or of this process, is not held against the leader.
  struct Suspicion {
    std::optional<Instant> since;
    /// How many polls have been answered since the timeout passed.
    u32 late_polls = 0;

    /// What a poll shows is dated from when it was sent, so the timeout runs during an election in etcd.
    void note_poll(Instant sent_at, Instant now, bool persists, Duration timeout);
  };

  Transaction poll(Instant now) const;
  void consider(Instant now, const Head& head, bool has_changed);

  const CoordinatorOptions& options_;
  u64 scenario_;
  const FailureDetector& detector_;
  EtcdQuorum& etcd_;
  Effects& effects_;

  /// The head that the last poll showed, and the log through it. A claim then has nothing left to read.
  std::optional<std::string> seen_;
  std::optional<StoredLog> log_;
  Suspicion silent_;
  Suspicion deaf_;
  std::optional<Head> claiming_;
  Instant send_at_ = Instant::min();
  Instant sent_at_;
  u64 awaited_id_ = 0;
};

}  // namespace tickgrid::protocol
