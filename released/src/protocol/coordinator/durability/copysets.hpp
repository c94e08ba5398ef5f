// Chooses the stores to which chunks are uploaded.
#pragma once

#include "protocol/coordinator/context.hpp"

namespace tickgrid::protocol {

/// Deals the stores out into copysets, each in different failure domains. It gives none without a lasting quorum, and
/// `rotation` varies who is with whom. A machine in quarantine is used only if there would be fewer than three without
/// it, and a store that is leaving only if there would be no quorum.
///
/// Saved data is needed when both replicas of a shard are lost, so their two machines must never be a chunk's quorum.
/// They are therefore never in one copyset, even if that leaves it with two stores, unless no other quorum is left.
std::vector<Copyset> choose_copysets(const LeaderContext& context, u32 rotation);
/// Whether choose_copysets() would give any. It is quick, however many stores there are.
bool can_form_copyset(const LeaderContext& context);
bool has_quorum(const LeaderContext& context, const Copyset& copyset);
/// Whether another process has taken the place of one that gave its word, or its store has left the run. Until a
/// chunk is in the log, nobody checks or repairs its copies, so it must then be written again.
bool is_any_void(const LeaderContext& context, std::span<const SyncedCopy> copies);
/// If the chunk's copyset was short, names further stores, which fetch their copies once the chunk is in the log.
void assign_missing_copies(const LeaderContext& context, ChunkRef& chunk);

/// A store that keeps restarting would void every attempt at an upload, so it is left to fetch its copies afterwards.
class FlappingStores {
 public:
  /// An attempt that rested on these words has failed. If none is void, every store gets a new chance.
  void note_failure(const LeaderContext& context, std::span<const SyncedCopy> copies);
  std::vector<Copyset> leave_out_of(const LeaderContext& context, std::vector<Copyset> copysets) const;

 private:
  /// The stores that have voided the last attempts, once for each.
  std::multiset<StoreId> voided_by_;
};

/// Two machines that have the replicas of one shard, in both orders.
using PairedMachines = std::set<std::pair<std::string_view, std::string_view>>;

/// Chooses among `hosts` for the chunks that have lost a home. As far as it can, it keeps the machines of a pair apart
/// and spans zones, as a copyset does.
class HomeFinder {
 public:
  HomeFinder(const Layout& layout, std::span<const StoreLocation> hosts);

  /// Adds to a chunk's `stores` until it has homes on three machines and in so many `zones`. `homes` are those of
  /// them that will remain.
  void add_homes(std::vector<const StoreLocation*> homes, std::vector<StoreId>& stores, std::size_t zones) const;

 private:
  const StoreLocation* best_host(std::size_t first, std::span<const StoreLocation* const> homes,
                                 std::span<const StoreId> listed) const;

  std::span<const StoreLocation> hosts_;
  std::size_t lasting_;
  PairedMachines pairs_;
  std::set<std::string_view> zones_;
};

}  // namespace tickgrid::protocol
