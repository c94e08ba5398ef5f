#pragma once

#include "protocol/coordinator/failure_detector.hpp"
#include "protocol/coordinator/health/takeover_patience.hpp"
#include "protocol/log/etcd_quorum.hpp"
#include "protocol/log/stored_log.hpp"
#include "protocol/roles.hpp"

namespace tickgrid::protocol {

/// For a leader whose write etcd has confirmed.
void tell_standbys(const CoordinatorOptions& options, const StoredLog& log, StoredLog::Progress progress,
                   Effects& effects);

/// Follows the log, and claims its head when the leader has stopped writing, or hears clearly fewer processes than this
/// one does. A needless takeover costs only a little time, because the compare-and-swap on the head fences the old
/// leader.
class Standby {
 public:
  Standby(const CoordinatorOptions& options, u64 scenario, const FailureDetector& detector, EtcdQuorum& etcd,
          Effects& effects, TakeoverPatience& patience, std::optional<Term> led = std::nullopt)
      : options_(options),
        scenario_(scenario),
        detector_(detector),
        etcd_(etcd),
        effects_(effects),
        patience_(patience),
        led_(led) {}

  Instant advance(Instant now);
  /// Returns the log if this process now leads.
  std::optional<StoredLog> handle(Instant now, const TransactionResult& result);
  /// Takes the leader's word for a poll, which would be a write on every member of etcd. That can only put a poll off:
  /// suspicion and claims rest on what etcd says.
  void handle(Instant now, HeadWritten written);
  /// Its copy of the log, if it has one.
  const std::optional<StoredLog>& log() const { return log_; }
  /// Whether etcd is empty, although the run is known to have begun.
  bool refuses_to_begin() const { return refuses_to_begin_; }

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

  /// What the request under way reads of the log.
  enum class Reading : u8 { nothing, through_head, ahead };

  /// What stands in for the head of a run that has yet to be founded.
  Head first_head() const;
  bool can_stand_for_poll(Instant now, const Head& head) const;
  bool hears_more_than(Instant now, const Head& head) const;
  void see(const std::optional<std::string>& head);
  void consider(Instant now, bool has_changed);
  void prepare_claim(Instant now, bool is_deaf);

  /// Whether its copy of the log lacks so little of `head_` that a poll or a claim can read the rest.
  bool is_near() const { return log_ && head_.log_bytes - log_->head().log_bytes <= kMostQuorumReadBytes; }
  void follow(Instant now, const Head& head, const LogCopy& contents);
  void keep_copy(Instant now, const TransactionResult& result);

  const CoordinatorOptions& options_;
  u64 scenario_;
  const FailureDetector& detector_;
  EtcdQuorum& etcd_;
  Effects& effects_;
  TakeoverPatience& patience_;
  /// The last term in which this process led.
  std::optional<Term> led_;

  /// The head that the last poll showed, as stored and decoded.
  std::optional<std::string> seen_;
  Head head_;
  /// Each poll reads the entries that the one before has shown, so that its size is known before it is sent.
  std::optional<StoredLog> log_;
  /// The latest entries that the leader has sent. Some come while a poll is under way, and are needed after it.
  LogCopy told_entries_;
  /// Set while the next poll has been put off: when it would have been due.
  std::optional<Instant> put_off_from_;
  Suspicion silent_;
  Suspicion deaf_;
  Reading reading_ = Reading::nothing;
  /// It would claim the head, but must read the log first: a claimant that was still reading would be taken for dead.
  bool must_read_ = false;
  /// Until then it reads only what it needs for a claim.
  Instant rests_until_ = Instant::min();
  bool refuses_to_begin_ = false;
  u32 reads_ = 0;
  std::optional<Head> claiming_;
  Instant send_at_ = Instant::min();
  Instant sent_at_;
  u64 awaited_id_ = 0;
};

}  // namespace tickgrid::protocol
