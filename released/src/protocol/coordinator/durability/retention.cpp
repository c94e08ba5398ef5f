#include "protocol/coordinator/durability/retention.hpp"

namespace tickgrid::protocol {

bool is_due_to_be_kept(const CoordinatorOptions& options, const RunMetadata& metadata, Tick tick) {
  const Tick last =
      std::max(metadata.saved ? metadata.saved->tick : 0, metadata.kept.empty() ? 0 : metadata.kept.back().tick);
  return options.keep_every > 0 && tick / options.keep_every > last / options.keep_every;
}

std::optional<Retention> plan_retention(const CoordinatorOptions& options, const RunMetadata& metadata,
                                        const Manifest& newest) {
  if (!is_due_to_be_kept(options, metadata, newest.tick) || newest.bytes() > options.keep_bytes) return std::nullopt;
  std::vector<const Manifest*> kept;
  u64 bytes = newest.bytes();
  for (const Manifest& manifest : metadata.kept) bytes += kept.emplace_back(&manifest)->bytes();

  const auto gap_without = [&](std::size_t n) {
    return (n + 1 < kept.size() ? kept[n + 1]->tick : newest.tick) - (n > 0 ? kept[n - 1]->tick : 0);
  };
  Retention retention;
  while (bytes > options.keep_bytes || kept.size() >= kMostKeptCheckpoints) {
    std::size_t least_missed = 0;
    for (std::size_t n = 1; n < kept.size(); ++n) {
      if (gap_without(n) < gap_without(least_missed)) least_missed = n;
    }
    bytes -= kept[least_missed]->bytes();
    retention.dropped.push_back(kept[least_missed]->order);
    kept.erase(kept.begin() + std::ptrdiff_t(least_missed));
  }
  return retention;
}

}  // namespace tickgrid::protocol
