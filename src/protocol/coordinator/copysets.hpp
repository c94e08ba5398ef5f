// Chooses the stores to which chunks are uploaded.
#pragma once

#include "protocol/coordinator/context.hpp"

namespace tickgrid::protocol {

/// Deals the stores out into copysets, each on different machines. It gives none if too few stores are usable, and
/// `rotation` varies who is with whom. A machine in quarantine is used only if there would be fewer than three without
/// it.
///
/// Saved data is needed when both replicas of a shard are lost, so their two machines must never be a chunk's quorum.
/// They are therefore never in one copyset, even if that leaves it with two stores, unless no other quorum is left.
std::vector<Copyset> choose_copysets(const LeaderContext& context, u32 rotation);
/// Whether choose_copysets() would give any. It is quick, however many stores there are.
bool can_form_copyset(const LeaderContext& context);
bool has_quorum(const LeaderContext& context, const Copyset& copyset);
/// If the chunk's copyset was short, names further stores, which fetch their copies once the chunk is in the log.
void assign_missing_copies(const LeaderContext& context, ChunkRef& chunk);

}  // namespace tickgrid::protocol
