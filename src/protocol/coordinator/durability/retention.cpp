#include "protocol/coordinator/durability/retention.hpp"

namespace tickgrid::protocol {
namespace {

/// So many are kept within `keep_last`, if they are small.
constexpr Tick kBriefCheckpoints = 12;
constexpr u64 kMostBriefBytes = 1024 * MiB;

/// Each chunk is a line in the log's base, and a repair after a store is lost. So a small grid on very many workers
/// keeps none briefly, as a large one does not.
u64 burden_of(const Manifest& manifest) { return std::max<u64>(manifest.bytes(), manifest.chunks.size() * MiB); }

/// Drops those that are least missed, until the rest and the newest fit.
void thin_out(std::vector<const Manifest*> kept, const Manifest& newest, u64 budget, const auto& size_of,
              Retention& retention) {
  u64 bytes = size_of(newest);
  for (const Manifest* manifest : kept) bytes += size_of(*manifest);
  const auto gap_without = [&](std::size_t n) {
    return (n + 1 < kept.size() ? kept[n + 1]->tick : newest.tick) - (n > 0 ? kept[n - 1]->tick : 0);
  };
  while (bytes > budget || kept.size() >= kMostKeptCheckpoints) {
    std::size_t least_missed = 0;
    for (std::size_t n = 1; n < kept.size(); ++n) {
      if (gap_without(n) < gap_without(least_missed)) least_missed = n;
    }
    bytes -= size_of(*kept[least_missed]);
    retention.dropped.push_back(kept[least_missed]->order);
    kept.erase(kept.begin() + std::ptrdiff_t(least_missed));
  }
}

/// It orders no checkpoint, and drops none that an operator has asked for.
std::optional<Retention> plan_brief_retention(Tick span, const RunMetadata& metadata, const Manifest& newest) {
  const Tick spacing = std::max<Tick>(span / kBriefCheckpoints, 1);
  const bool is_due = metadata.kept.empty() || newest.tick / spacing > metadata.kept.back().tick / spacing;
  if (span == 0 || !is_due || burden_of(newest) > kMostBriefBytes / 4) return std::nullopt;
  std::vector<const Manifest*> brief;
  for (const Manifest& manifest : metadata.kept) {
    if (manifest.is_kept_briefly) brief.push_back(&manifest);
  }
  Retention retention{.is_brief = true};
  // The span's first tick needs one from before it.
  for (; brief.size() > 1 && brief[1]->tick < newest.tick - span; brief.erase(brief.begin()))
    retention.dropped.push_back(brief.front()->order);
  thin_out(std::move(brief), newest, kMostBriefBytes, burden_of, retention);
  return retention;
}

}  // namespace

bool is_due_to_be_kept(const CoordinatorOptions& options, const RunMetadata& metadata, Tick tick) {
  const Tick last =
      std::max(metadata.saved ? metadata.saved->tick : 0, metadata.kept.empty() ? 0 : metadata.kept.back().tick);
  return options.keep_every > 0 && tick / options.keep_every > last / options.keep_every;
}

std::optional<Retention> plan_retention(const CoordinatorOptions& options, const RunMetadata& metadata,
                                        const Manifest& newest) {
  if (options.keep_every == 0) return plan_brief_retention(options.keep_last, metadata, newest);
  if (!is_due_to_be_kept(options, metadata, newest.tick) || newest.bytes() > options.keep_bytes) return std::nullopt;
  std::vector<const Manifest*> kept;
  for (const Manifest& manifest : metadata.kept) kept.push_back(&manifest);
  Retention retention;
  thin_out(std::move(kept), newest, options.keep_bytes, std::mem_fn(&Manifest::bytes), retention);
  return retention;
}

}  // namespace tickgrid::protocol
