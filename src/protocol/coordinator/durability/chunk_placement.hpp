#pragma once

#include "protocol/coordinator/durability/log_loss_guard.hpp"

namespace tickgrid::protocol {

/// Looks after the stores. It tells each what to hold, and gives a chunk more homes until it is on three machines that
/// are staying. Only then does the chunk cease to name a store that is gone or leaving. The saved tick goes on
/// naming a lasting store that is silent.
class ChunkPlacement {
 public:
  ChunkPlacement(const LeaderContext& context, ChunkCopyCounts& copy_counts, const LogLossGuard& loss_guard);

  void hear(const StoreHeartbeat& heartbeat);
  /// The answer of the store at this address to the question whether it has a lost chunk.
  void hear(const Address& from, const ChunkPart& part);
  void hear(const Address& from, const ChunkMissing& missing);
  /// Has the stores read the saved tick from their disks, before it is confirmed once more.
  void inspect();
  void committed(const Entry& entry);
  /// `receiving` are the stores to which a checkpoint or an archive is on its way.
  void propose(Entry& entry, const std::set<StoreId>& receiving);

 private:
  void list_chunks();
  void revise_assignments();
  ChunkAssignment assignment_of(StoreId store) const;
  std::vector<ChunkName> surplus_of(const StoreHeartbeat& store) const;
  /// Whether it is an archive that no log will list, as when its leader was deposed during the upload.
  bool is_orphan(const ChunkName& name) const;
  void enlist(Entry& entry) const;
  /// Lists a store anew that has become lasting, or has ceased to be. Returns whether it has done so.
  bool change_a_witness(Entry& entry);
  bool is_needed(StoreId store) const;
  bool is_being_searched(StoreId store) const;
  bool saved_has_all_copies() const;
  /// The stores that can be given chunks, the lasting ones first.
  std::vector<StoreLocation> hosts() const;
  /// Asks each store that a search awaits for none of the chunk's bytes, which makes it check its file.
  void seek_lost_chunks() const;
  /// Lists the chunks on the stores on which they have been found.
  Rehome list_finders() const;
  Rehome find_homes(std::span<const StoreLocation> hosts) const;
  /// How many of the machines that stay must hold a chunk before one of its stores may leave.
  std::size_t copies_to_leave_behind(std::span<const StoreLocation> hosts) const;
  /// The stores of the chunks that are on fewer than three machines that stay.
  std::set<StoreId> needed_stores() const;
  void retire(Entry& entry, std::span<const StoreLocation> hosts, const std::set<StoreId>& receiving) const;
  void dismiss(const std::set<StoreId>& receiving) const;

  const LeaderContext& context_;
  ChunkCopyCounts& copy_counts_;
  const LogLossGuard& loss_guard_;
  /// The stores that the log lists.
  boost::unordered_flat_map<StoreId, StoreLocation> stores_;
  ChunkAssignment nothing_;
  /// They point into the log's state, so they are listed anew with each entry that changes its chunks.
  boost::unordered_flat_map<StoreId, std::vector<const ChunkRef*>> chunks_of_;
  /// The round of the census that has been acted on.
  u64 round_ = 0;
  /// No later entry has rehomed a chunk or retired a store.
  LogIndex rearranged_in_;
  /// No later entry has listed an archive.
  LogIndex archived_in_;
};

}  // namespace tickgrid::protocol
