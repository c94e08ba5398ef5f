#include "protocol/coordinator/durability/retention.hpp"

#include "protocol/coordinator/durability/failure_domains.hpp"

namespace tickgrid::protocol {
namespace {

/// So many are kept within `keep_last`, if they are small.
constexpr Tick kBriefCheckpoints = 12;
constexpr u64 kMostBriefBytes = 1024 * MiB;

/// Each chunk is a line in the log's base, and a repair after a store is lost. So a small grid on very many workers
/// keeps none briefly, as a large one does not.
u64 burden_of(const Manifest& manifest) { return std::max<u64>(manifest.bytes(), manifest.chunks.size() * MiB); }

using Kept = std::vector<const Manifest*>;

/// Those that the options govern. Without `keep_every`, that is none that an operator has asked for.
Kept governed(const CoordinatorOptions& options, const RunMetadata& metadata) {
  Kept kept;
  for (const Manifest& manifest : metadata.kept) {
    if (options.keep_every > 0 || manifest.is_kept_briefly) kept.push_back(&manifest);
  }
  return kept;
}

bool exceed_budget(const CoordinatorOptions& options, const Kept& kept) {
  const bool is_asked_for = options.keep_every > 0;
  u64 bytes = 0;
  for (const Manifest* manifest : kept) bytes += is_asked_for ? manifest->bytes() : burden_of(*manifest);
  return bytes > (is_asked_for ? options.keep_bytes : kMostBriefBytes) || kept.size() > kMostKeptCheckpoints;
}

/// Takes out the one that leaves the shortest gap, of those that may go, and returns it. Null if none may.
const Manifest* take_least_missed(Kept& kept, Tick newest, const auto& may_go) {
  const auto gap_without = [&](std::size_t n) {
    return (n + 1 < kept.size() ? kept[n + 1]->tick : newest) - (n > 0 ? kept[n - 1]->tick : 0);
  };
  std::optional<std::size_t> least_missed;
  for (std::size_t n = 0; n < kept.size(); ++n) {
    if (may_go(*kept[n]) && (!least_missed || gap_without(n) < gap_without(*least_missed))) least_missed = n;
  }
  if (!least_missed) return nullptr;
  const Manifest* taken = kept[*least_missed];
  kept.erase(kept.begin() + std::ptrdiff_t(*least_missed));
  return taken;
}

/// Those that are too old or too many, once `newest` is saved. It may be the last of `kept`.
std::vector<LogIndex> find_surplus(const CoordinatorOptions& options, Kept kept, const Manifest& newest) {
  std::vector<LogIndex> dropped;
  // The span's first tick needs one from before it.
  const auto is_first_too_old = [&] {
    return options.keep_last == 0 || (kept.size() > 1 && kept[1]->tick < newest.tick - options.keep_last);
  };
  for (; options.keep_every == 0 && !kept.empty() && is_first_too_old(); kept.erase(kept.begin()))
    dropped.push_back(kept.front()->order);
  const auto may_go = [&](const Manifest& one) { return one.order != newest.order || kept.size() == 1; };
  while (exceed_budget(options, kept)) dropped.push_back(take_least_missed(kept, newest.tick, may_go)->order);
  return dropped;
}

std::map<StoreId, u64> bytes_by_store(const Manifest& manifest) {
  std::map<StoreId, u64> bytes;
  for (const CheckpointChunk& chunk : manifest.chunks) {
    for (const StoreId store : chunk.ref.stores) bytes[store] += chunk.ref.size;
  }
  return bytes;
}

/// What each store lacks of the room for one more checkpoint. The next copysets may give any of them the largest share.
std::map<StoreId, u64> find_lacks(const Manifest& saved, const std::map<StoreId, u64>& free_bytes) {
  u64 largest_share = 0;
  for (const auto& [store, bytes] : bytes_by_store(saved)) largest_share = std::max(largest_share, bytes);
  std::map<StoreId, u64> lacks;
  for (const auto& [store, free] : free_bytes) {
    if (free < largest_share) lacks[store] = largest_share - free;
  }
  return lacks;
}

std::vector<LogIndex> make_room(const RunMetadata& metadata, const std::map<StoreId, u64>& free_bytes) {
  std::map<StoreId, u64> lacks = find_lacks(*metadata.saved, free_bytes);
  const auto are_enough = [&](const std::map<StoreId, u64>& but_for) {
    const auto counts = [&](const StoreLocation& one) {
      return one.is_lasting && free_bytes.contains(one.id) && !but_for.contains(one.id);
    };
    return are_quorum(std::ranges::count_if(metadata.stores, counts), metadata);
  };
  const bool halts_the_run = are_enough({}) && !are_enough(lacks);
  const auto helps = [&](const Manifest& one) {
    const auto is_also = [&](const std::optional<Manifest>& other) { return other && other->order == one.order; };
    return !lacks.empty() && !is_also(metadata.saved) && !is_also(metadata.previous) &&
           std::ranges::any_of(bytes_by_store(one), [&](const auto& share) { return lacks.contains(share.first); });
  };
  Kept kept;
  for (const Manifest& manifest : metadata.kept) kept.push_back(&manifest);
  std::vector<LogIndex> dropped;
  for (const bool takes_any : {false, halts_the_run}) {
    const auto may_go = [&](const Manifest& one) { return (takes_any || one.is_kept_briefly) && helps(one); };
    while (const Manifest* taken = take_least_missed(kept, metadata.saved->tick, may_go)) {
      dropped.push_back(taken->order);
      for (const auto& [store, bytes] : bytes_by_store(*taken)) lacks[store] -= std::min(lacks[store], bytes);
      std::erase_if(lacks, [](const auto& lack) { return lack.second == 0; });
    }
  }
  return dropped;
}

/// Unlike `keep_every`, it orders no checkpoint.
bool is_due_to_be_kept_briefly(Tick span, const RunMetadata& metadata, const Manifest& newest) {
  const Tick spacing = std::max<Tick>(span / kBriefCheckpoints, 1);
  const bool is_due = metadata.kept.empty() || newest.tick / spacing > metadata.kept.back().tick / spacing;
  return span > 0 && is_due && burden_of(newest) <= kMostBriefBytes / 4;
}

}  // namespace

bool is_due_to_be_kept(const CoordinatorOptions& options, const RunMetadata& metadata, Tick tick) {
  const Tick last =
      std::max(metadata.saved ? metadata.saved->tick : 0, metadata.kept.empty() ? 0 : metadata.kept.back().tick);
  return options.keep_every > 0 && tick / options.keep_every > last / options.keep_every;
}

std::optional<Retention> plan_retention(const CoordinatorOptions& options, const RunMetadata& metadata,
                                        const Manifest& newest) {
  const bool is_brief = options.keep_every == 0;
  const bool is_kept = is_brief
                           ? is_due_to_be_kept_briefly(options.keep_last, metadata, newest)
                           : is_due_to_be_kept(options, metadata, newest.tick) && newest.bytes() <= options.keep_bytes;
  if (!is_kept) return std::nullopt;
  Kept kept = governed(options, metadata);
  kept.push_back(&newest);
  return Retention{find_surplus(options, std::move(kept), newest), is_brief};
}

std::optional<Expiry> plan_expiry(const CoordinatorOptions& options, const RunMetadata& metadata,
                                  const std::map<StoreId, u64>& free_bytes) {
  if (!metadata.saved) return std::nullopt;
  Expiry expiry{find_surplus(options, governed(options, metadata), *metadata.saved)};
  if (expiry.dropped.empty()) expiry.dropped = make_room(metadata, free_bytes);
  return expiry.dropped.empty() ? std::nullopt : std::optional(std::move(expiry));
}

}  // namespace tickgrid::protocol
