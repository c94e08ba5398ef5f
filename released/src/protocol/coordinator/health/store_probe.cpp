#include "protocol/coordinator/health/store_probe.hpp"

#include <limits>

#include "base/hash.hpp"
#include "protocol/transfer/bulk_window.hpp"

namespace tickgrid::protocol {
namespace {

constexpr WorkerId kNoWorker{std::numeric_limits<u32>::max()};
/// A worker sends again after a silence of 1.5 s, and its heartbeat then tells of the answer.
constexpr Duration kWorkersTurn = 2500ms;
constexpr Duration kPatience = 5s;

/// As large as a worker's first part, since a path can carry short messages and lose long ones.
ChunkPart make_chunk(const ChunkName& name) {
  const Bytes bytes = Bytes::copy_of(std::string(BulkWindow::kLeastBytes, '\0'));
  return {name, bytes.size(), hash_bytes(bytes.span()), 0, bytes};
}

}  // namespace

StoreProbe::StoreProbe(Instant now, LogIndex order, u32 number, std::vector<Copyset> copysets)
    : chunk_(make_chunk({ChunkName::Kind::checkpoint, order, kNoWorker, number})),
      copysets_(std::move(copysets)),
      began_(now),
      send_at_(now) {}

void StoreProbe::send(Instant now, Effects& effects) {
  if (now < send_at_) return;
  send_at_ = now + kUploadAckTimeout;
  for (const Copyset& stores : copysets_) {
    for (const StoreLocation& store : stores)
      if (!synced_at_.contains(store.id)) effects.send(store.address, Lane::bulk, chunk_);
  }
}

void StoreProbe::handle(Instant now, const ChunkAck& ack) {
  if (ack.name == chunk_.name && ack.state == ChunkAck::State::synced) synced_at_.try_emplace(ack.store, now);
}

bool StoreProbe::clears(Instant now, const Copyset& stores) const {
  const auto took_it = [&](const StoreLocation& store) {
    const auto synced = synced_at_.find(store.id);
    return synced != synced_at_.end() && now - synced->second >= kWorkersTurn;
  };
  return std::cmp_greater_equal(std::ranges::count_if(stores, took_it), kQuorum);
}

bool StoreProbe::is_over(Instant now) const {
  return now - began_ >= kPatience ||
         std::ranges::all_of(copysets_, [&](const Copyset& stores) { return clears(now, stores); });
}

}  // namespace tickgrid::protocol
