#pragma once

#include "protocol/coordinator/context.hpp"
#include "protocol/essentials.hpp"

namespace tickgrid::protocol {

/// Cuts the essentials of the committed log into pieces, and hands them to the stores that ask.
class EssentialsSource {
 public:
  explicit EssentialsSource(const LeaderContext& context) : context_(context) { follow_log(); }

  /// Call after each entry.
  void follow_log();
  /// What this store must hold before it witnesses the end of the log.
  Essentials for_store(const StoreHeartbeat& heartbeat) const;
  /// Whether the store lacks some of that, even if it has witnessed the end of the log.
  bool is_wanting(const StoreHeartbeat& heartbeat) const;
  /// Whether kQuorum stores have synced the catalogue of this entry, or of a later one.
  bool is_catalogue_kept(LogIndex entry) const;

  void handle(const PieceRequest& request);
  void hear(const StoreHeartbeat& heartbeat);
  /// Call several times a second, to make up for stores that have gone.
  void review();

 private:
  bool keeps_catalogue(const StoreHeartbeat& heartbeat) const;
  u64 extend(u64 last, std::string_view text);
  void follow_inputs();
  void follow_manifests();
  void follow_refusals();
  void follow_records();
  void recruit_keepers();
  void answer_requests();

  const LeaderContext& context_;
  Essentials newest_;
  /// What `newest_` was made from.
  std::size_t inputs_ = 0;
  bool omits_hashes_ = false;
  std::optional<Lineage> lineage_;
  std::optional<std::tuple<std::size_t, std::size_t, LogIndex, bool>> history_version_;
  std::map<LogIndex, u64> manifests_;
  std::size_t refusals_ = 0;
  Tick first_record_ = 0;
  Tick end_of_records_ = 0;

  /// A store may be a few entries behind, so pieces that are out of date last for a while.
  Pieces pieces_;
  Pieces older_pieces_;
  u64 bytes_since_sweep_ = 0;

  std::set<StoreId> recruits_;
  /// At most one from each store.
  std::deque<PieceRequest> requests_;
  /// What each store has been sent since it was last heard.
  std::map<StoreId, u64> bytes_under_way_;
};

}  // namespace tickgrid::protocol
