#pragma once

#include "protocol/coordinator/context.hpp"

namespace tickgrid::protocol {

/// Detects that etcd has lost entries, for instance because it was restored from an old disk. The stores sync the log's
/// latest position to their own disks, which is called witnessing it. If etcd loses an entry that a majority of them
/// has witnessed, the next leader notices and halts. The loss of a later entry may go unnoticed, so the run relies only
/// on what the log lists as Witnessed.
class LogLossGuard {
 public:
  explicit LogLossGuard(const LeaderContext& context) : context_(context) { note_claims(); }

  /// Whether so many stores have been heard that one would have contradicted a log that has lost entries. Until then a
  /// new leader writes nothing, and asks no store to witness its log.
  bool trusts_log();
  /// Whether the log is trusted, and enough stores are up to witness more of it.
  bool has_witnesses() const;
  /// Whether a majority of the stores has synced a position at or after this entry.
  bool is_witnessed(LogIndex index) const;
  /// The ids of the stores that have not synced the oldest entry that still needs witnesses, if there is one.
  std::vector<u32> stores_behind() const;

  void hear(Instant now, const StoreHeartbeat& heartbeat);
  void committed(const Entry& entry);
  /// Adds to the entry what has been witnessed since the last one. The entry must already hold any changes to the list
  /// of stores.
  void propose(Entry& entry) const;
  /// Keeps the seal limit a few seconds beyond the new horizon, and no further than `limit`.
  void move_seal_limit(Tick horizon, Tick limit, Duration tick, Entry& entry) const;

  /// The furthest horizon that relies on nothing unwitnessed, such as the inputs in this entry.
  Tick highest_horizon(const Entry& entry) const;

 private:
  /// What will have been witnessed once this entry is.
  struct Claim {
    LogIndex entry{};
    Witnessed facts;
  };

  void note_claims();
  void call_witnesses() const;
  Witnessed witnessed() const;

  const LeaderContext& context_;
  bool trusted_ = false;
  std::deque<Claim> claims_;
};

}  // namespace tickgrid::protocol
