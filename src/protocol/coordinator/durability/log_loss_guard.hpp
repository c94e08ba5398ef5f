#pragma once

#include "protocol/coordinator/context.hpp"
#include "protocol/coordinator/durability/essentials_source.hpp"
#include "protocol/coordinator/durability/log_trust.hpp"

namespace tickgrid::protocol {

/// Detects that etcd has lost entries, for instance because it was restored from an old disk. The stores sync the log's
/// latest position to their own disks, which is called witnessing it. If etcd loses an entry that a quorum of them
/// has witnessed, the next leader notices and halts. The loss of a later entry may go unnoticed, so the run relies only
/// on what the log lists as Witnessed.
class LogLossGuard {
 public:
  LogLossGuard(LeaderContext& context, Instant now);

  LogTrust& trust() { return trust_; }
  /// Trusts the log if so many stores have answered the roll call that one would have contradicted a log that has gone
  /// back.
  void count_roll();
  /// The stores that have yet to be heard, if the log is not trusted only because those that were heard may be old.
  std::vector<u32> stores_awaited() const;
  /// Whether the log is not trusted because most stores have witnessed nothing, so that none that is away could help.
  bool finds_stores_empty() const;
  /// What shows that most disks may be bad, if that is why the log is not trusted.
  std::string_view grounds_for_suspicion() const;
  /// Call if another may have led until now, since etcd may have gone back after that. What the stores have said so far
  /// no longer confirms the log.
  void call_roll(Instant now);
  /// etcd has not answered for so long that it may have been restored meanwhile.
  void note_lapse() { has_watched_etcd_ = false; }
  /// Names the present roll call. It is short enough for readers of JSON that keep numbers as doubles.
  u64 roll_call_id() const { return roll_call_.number % (u64{1} << 52); }
  /// Whether a new process may have its roll call now. Until then it is not asked to witness, and confirms nothing.
  bool may_call_roll(Instant now) const;
  /// Whether the log is not trusted, but the roll was called so lately that the answers may just be on their way.
  bool awaits_answers(Instant now) const;
  /// Whether most of the stores that it hears do not answer, so that what it sends does not seem to arrive.
  bool is_unheard() const;
  /// Trusts the log although the stores that are up may be old or empty, and lets a new run begin without the rest.
  /// Returns false if they are too few, among those that the operator has not declared `lost`.
  bool take_operators_word(const std::set<StoreId>& lost = {});
  /// Whether the log is trusted, and enough stores are up to witness more of it.
  bool has_witnesses() const;
  /// Whether a quorum of the stores has synced a position at or after this entry, and no WitnessChange holds it up.
  bool is_witnessed(LogIndex index) const;
  /// The ids of the stores that have not synced the oldest entry that still needs witnesses, if there is one.
  std::vector<u32> stores_behind() const;

  /// Whether this is the first heartbeat to be heard from a process that may have an old disk.
  bool is_new(const StoreHeartbeat& heartbeat) const;
  /// Whether that process is ignored for now. It could not be listed while most listed stores are away, and a roll call
  /// for it would only keep the others from carrying on without them.
  bool keeps_waiting(Instant now, const StoreHeartbeat& heartbeat);
  void hear(Instant now, const StoreHeartbeat& heartbeat);
  void handle(const PieceRequest& request) { essentials_.handle(request); }
  /// Call when etcd has confirmed a write.
  void confirmed();
  void committed(const Entry& entry);
  /// Whether the next entry may add or retire witnesses. The present ones must be able to witness that.
  bool may_change_witnesses() const;
  /// Takes out of the entry the stores that may not be listed yet.
  void hold_back_new_stores(Entry& entry) const;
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

  /// A store's process that has not caught up. It is sure to have started before this write of the log began.
  struct Newcomer {
    Incarnation incarnation{};
    u64 write = 0;
    bool is_told = false;
  };

  bool confirms_log() const { return hears_enough() && allows_for_old_disks() && has_evidence(); }
  /// The last heartbeat of a living store that has answered the roll call, or null.
  const StoreHeartbeat* answer_of(StoreId store) const;
  /// How many of the listed stores have answered, and have witnessed this entry.
  std::size_t count_answers(LogIndex witnessed = {}) const;
  bool hears_enough(const std::set<StoreId>& lost = {}) const;
  /// Most of etcd's disks have failed since the log was last trusted, so most of the stores' may have too.
  bool is_refounded() const { return context_.etcd.era() != trusted_era_; }
  /// Not while the run awaits its upgrade, since the old build could no longer read the head.
  void record_era();
  /// Of the stores that have answered, those whose folders are known to be copies.
  std::size_t count_copies() const;
  /// How many of those that have answered must be taken for bad, even if they are not a minority.
  std::size_t count_suspect_disks(std::size_t may_be_old) const;
  bool is_change_witnessed() const;
  bool allows_for_old_disks() const;
  bool has_evidence() const;
  void confirm();
  bool needs_call(Instant now, const StoreHeartbeat& heartbeat) const;
  void note_newcomer(const StoreHeartbeat& heartbeat);
  void vouch_for_newcomers();
  void note_claims();
  void call_witnesses() const;
  void call_witness(const StoreHeartbeat& heartbeat, bool urgent) const;
  Witnessed witnessed() const;

  LeaderContext& context_;
  EssentialsSource essentials_{context_};
  LogTrust trust_{context_};
  RollCall roll_call_;
  Instant called_at_;
  u64 trusted_era_ = context_.log.head().trusted_era;
  /// This leader has trusted the log, and has had no lapse since.
  bool has_watched_etcd_ = false;
  /// When each store last answered it.
  boost::unordered_flat_map<StoreId, Instant> answered_;
  std::deque<Claim> claims_;
  /// The last entry for whose witnesses something may be waiting.
  LogIndex relied_on_ = context_.state().position().index;
  boost::unordered_flat_map<StoreId, Newcomer> newcomers_;
  /// When each store that is kept waiting was first heard.
  std::map<StoreId, Instant> waiting_since_;
};

}  // namespace tickgrid::protocol
