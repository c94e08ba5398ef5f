#pragma once

#include "checkers/kept_inputs.hpp"
#include "cluster.hpp"

namespace tickgrid::sim {

/// Inspects the simulated disks directly. Whatever the log relies on was durable on a quorum of them when it was
/// logged, and no store removes it while it is relied on.
class CopiesChecker {
 public:
  CopiesChecker(Cluster& cluster, const RunState& log);

  void see_entry(const Entry& entry);
  void see_heartbeat(const StoreHeartbeat& heartbeat);

  void check_manifest(const Manifest& manifest) const;
  void check_counts(const ChunkRef& chunk) const;
  /// Checks that a quorum of this many stores has witnessed the entry, so that etcd cannot lose it unnoticed.
  void check_witnessed(LogIndex entry, std::size_t stores) const;
  const KeptInputsChecker& kept_inputs() const { return kept_inputs_; }

  /// Empty if every chunk that the log relies on is sound on each of its stores that still exists.
  std::string missing_copy() const;
  bool is_a_saved_chunk_on_no_disk() const;
  /// Whether the store's disk may be given these contents: a chunk that was once durable must keep one intact copy.
  bool can_spare(StoreId store, const Drive::Files& contents) const;
  /// A fault has destroyed every copy, on purpose.
  void write_off(const std::string& file) { written_off_.insert(file); }

  /// Once etcd has lost entries, stores may have removed what it now lists.
  bool log_is_true = true;

 private:
  bool is_never_to_be_listed(const ChunkName& name) const;
  bool is_surplus(StoreId holder, const std::string& file) const;
  void note_witness(StoreId store);
  std::vector<ChunkRef> relied_on() const;
  bool would_be_asked(StoreId store, const std::string& file) const;

  Cluster& cluster_;
  const RunState& log_;
  /// For each file, the stores that have synced it and not removed it. Faults do not show here.
  std::map<std::string, std::set<StoreId>> synced_;
  std::map<StoreId, LogIndex> witnessed_;
  /// The stores that the log has last listed for each chunk.
  std::map<ChunkName, std::vector<StoreId>> homes_;
  std::map<ChunkName, LogIndex> listed_in_;  ///< by archive
  /// The entries that have given chunks to stores, until the store says that it holds the chunk. Word that its old file
  /// is surplus may be on its way to it, so nothing counts on that file before.
  std::map<StoreId, std::map<ChunkName, LogIndex>> unclaimed_;
  KeptInputsChecker kept_inputs_;
  std::set<std::string> written_off_;
};

}  // namespace tickgrid::sim
