#pragma once

#include "protocol/coordinator/context.hpp"

namespace tickgrid::protocol {

/// How far a leader may rely on the log that it has read from etcd.
///
///     Confirming <-> Trusted
///          |            |
///          +-> Doubted <+
///                 |
///            Contradicted
///
/// Doubt ends only with the term.
class LogTrust {
 public:
  explicit LogTrust(const LeaderContext& context) : context_(context) {}

  bool is_confirming() const { return std::holds_alternative<Confirming>(state_); }
  /// Only then does a leader add to its log, or ask a store to witness it.
  bool is_trusted() const { return std::holds_alternative<Trusted>(state_); }
  /// Doubted or contradicted.
  bool is_in_doubt() const { return conflict() != nullptr; }
  /// What the gateways are told.
  LogCredit credit() const;
  /// The entry that somebody has seen and this log lacks. The log must be in doubt.
  LogIndex missing_entry() const { return conflict()->position.index; }
  /// Whether the doubt rested on stores of another run, which have gone. A new term can then trust the log.
  bool has_lost_its_grounds() const;

  /// The stores' answers confirm the log, or the operator vouches for it.
  void confirm();
  /// What the stores have said so far no longer counts.
  void reopen();
  /// Doubts the log if it contradicts what a process has reported.
  void cross_check(LogPosition position);
  void cross_check(const StoreHeartbeat& heartbeat);
  /// Doubts the log if the stores of another run are too many to be merely left out.
  void weigh_strangers();
  /// Call when etcd has answered a write.
  void note_write();

 private:
  struct Conflict {
    LogPosition position;
    bool is_by_strangers = false;
  };

  /// Too few stores have answered the roll call to show that the log has not gone back.
  struct Confirming {};
  struct Trusted {};
  /// The conflict may only mean that there is a newer leader, until a later write by this one succeeds.
  struct Doubted {
    Conflict conflict;
    u64 settled_by_write = 0;
  };
  /// etcd has lost entries.
  struct Contradicted {
    Conflict conflict;
  };

  const Conflict* conflict() const;
  void doubt(Conflict conflict);

  const LeaderContext& context_;
  std::variant<Confirming, Trusted, Doubted, Contradicted> state_{Confirming{}};
};

}  // namespace tickgrid::protocol
