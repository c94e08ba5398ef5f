#pragma once

#include "protocol/coordinator/etcd_quorum.hpp"
#include "protocol/coordinator/roll.hpp"
#include "protocol/coordinator/stored_log.hpp"
#include "protocol/roles.hpp"

namespace tickgrid {

/// Watches the head, and claims it when the leader has stopped writing, or hears fewer processes than this one does.
/// A wrong guess costs a moment and nothing else: the swap of the head is what fences the old leader.
class Standby {
 public:
  Standby(const CoordinatorOptions& options, u64 scenario, const Roll& roll, EtcdQuorum& etcd, Effects& effects,
          std::optional<Term> led = std::nullopt)
      : options_(options), scenario_(scenario), roll_(roll), etcd_(etcd), effects_(effects), led_(led) {}

  Instant advance(Instant now);
  /// Returns the log if this process now leads.
  std::optional<StoredLog> handle(Instant now, const TransactionResult& result);
  /// Whether etcd is empty, although the run is known to have begun.
  bool refuses_to_begin() const { return refuses_to_begin_; }

 private:
  /// Counts polls as well as time, so that a stall of etcd, or of this process, is not held against the leader.
  struct Grievance {
    u32 polls = 0;
    Instant since;

    bool persists(Instant now, bool holds);
  };

  /// What stands in for the head of a run that has yet to be founded.
  Head first_head() const;
  void consider(Instant now, const std::optional<std::string>& seen);

  /// How much a claim of this head would have to read.
  u64 unread_bytes(const Head& head) const { return head.log_bytes - (copy_ ? copy_head_.log_bytes : 0); }
  bool copy_may_lead_to(const Head& head) const;
  void submit_claim(Instant now);
  void keep_copy(Instant now, const TransactionResult& result);

  const CoordinatorOptions& options_;
  u64 scenario_;
  const Roll& roll_;
  EtcdQuorum& etcd_;
  Effects& effects_;
  /// The last term in which this process led.
  std::optional<Term> led_;

  std::optional<std::string> seen_;
  Grievance silent_;
  Grievance deaf_;
  /// A large log is read before it is claimed, since a claimant that was still reading would be taken for dead.
  bool reading_ = false;
  bool refuses_to_begin_ = false;
  u32 reads_ = 0;
  /// What was read, and the head that it leads to.
  std::shared_ptr<const LogCopy> copy_;
  Head copy_head_;
  std::optional<Head> claiming_;
  Instant send_at_ = Instant::min();
  u64 awaited_id_ = 0;
};

}  // namespace tickgrid
