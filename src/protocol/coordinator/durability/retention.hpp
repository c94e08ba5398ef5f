// Which checkpoints are kept for going back to.
#pragma once

#include "protocol/roles.hpp"

namespace tickgrid::protocol {

/// Their manifests are in the log's base, which every new leader reads.
inline constexpr std::size_t kMostKeptCheckpoints = 64;

/// Whether a multiple of `keep_every` lies after the saved tick, and no later than this one.
bool is_due_to_be_kept(const CoordinatorOptions& options, const RunMetadata& metadata, Tick tick);

/// Nothing unless the new checkpoint is due to be kept, and fits the budget by itself. Room is made by thinning the
/// others out evenly, which keeps the longest replay short. Without `keep_every`, it goes by `keep_last`.
std::optional<Retention> plan_retention(const CoordinatorOptions& options, const RunMetadata& metadata,
                                        const Manifest& newest);

/// The kept checkpoints that are too old or too many for today's options, or that take the room of the next save.
/// `free_bytes` has the stores that are not gone. Those that an operator has asked for give way only if the lack of
/// room costs the run its quorum of the stores.
std::optional<Expiry> plan_expiry(const CoordinatorOptions& options, const RunMetadata& metadata,
                                  const std::map<StoreId, u64>& free_bytes);

}  // namespace tickgrid::protocol
