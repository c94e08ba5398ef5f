#include "checkers/reach.hpp"

#include "checkers/promise.hpp"

namespace tickgrid::sim {

void ReachChecker::see_received(Duration now, const Address& coordinator, const Message& message) {
  if (const auto* batch = std::get_if<HeartbeatBatch>(&message)) {
    for (const HeartbeatBatch::Item& item : batch->items) {
      if (!item.from.starts_with("store")) continue;
      if (const auto unwrapped = unwrap(item.message)) see_received(now, coordinator, *unwrapped);
    }
  }
  const auto* heartbeat = std::get_if<StoreHeartbeat>(&message);
  if (heartbeat == nullptr) return;
  Hearing& hearing = hearings_[{coordinator, heartbeat->location.id}];
  if (hearing.process != heartbeat->incarnation || now - hearing.at > kHeardLately) hearing.back_at = now;
  hearing.process = heartbeat->incarnation;
  hearing.at = now;
  for (const Shortfall& shortfall : heartbeat->shortfalls)
    if (shortfall.cause != Shortfall::Cause::unchecked) hearing.lacked.insert(shortfall.name);
}

void ReachChecker::see_log(Duration now, const RunMetadata& metadata) {
  announced_ = metadata.witnessed.checkpoint;
  const LogIndex order = metadata.saved ? metadata.saved->order : LogIndex{};
  if (std::exchange(newest_, order) != order) {
    logged_at_ = now;
    chunks_.clear();
  }
  if (!metadata.saved || newest_ == announced_) return;
  for (std::size_t at = 0; at < metadata.saved->chunks.size(); ++at) {
    const ChunkRef& listed = metadata.saved->chunks[at].ref;
    if (at == chunks_.size()) chunks_.push_back(listed);
    std::erase_if(chunks_[at].stores, [&](StoreId store) { return std::ranges::count(listed.stores, store) == 0; });
  }
}

void ReachChecker::check_given_up(Duration now, const Address& leader, const RunMetadata& remaining) const {
  demand(newest_ != announced_ && (remaining.saved ? remaining.saved->order : LogIndex{}) == announced_, "saved",
         "a checkpoint is given up, and the one that remains is not the announced one");
  const auto was_stranded = [&](const ChunkRef& chunk) {
    const auto was_away = [&](StoreId store) { return was_out_of_reach(now, leader, store, chunk.name); };
    return chunk.size > 0 && std::ranges::all_of(chunk.stores, was_away);
  };
  demand(std::ranges::any_of(chunks_, was_stranded), "saved",
         "a checkpoint is given up though each of its chunks has been within reach");
}

bool ReachChecker::was_out_of_reach(Duration now, const Address& leader, StoreId store, const ChunkName& chunk) const {
  const auto found = hearings_.find({leader, store});
  if (found == hearings_.end()) return true;
  const Hearing& hearing = found->second;
  return now - hearing.at > kHeardLately || hearing.back_at >= logged_at_ || hearing.lacked.contains(chunk);
}

}  // namespace tickgrid::sim
