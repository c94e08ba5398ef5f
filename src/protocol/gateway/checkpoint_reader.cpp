#include "protocol/gateway/checkpoint_reader.hpp"

namespace tickgrid::protocol::gateway {
namespace {

/// These bound the stores' disk and the gateway's memory that clients can take up.
constexpr std::size_t kMostPins = 3;
constexpr std::size_t kMostChunksAwaited = 16;
constexpr Duration kPinnedFor = 60s;
constexpr Duration kChunkTimeout = 30s;

}  // namespace

std::vector<const Manifest*> CheckpointReader::readable(const RunMetadata& metadata) const {
  std::vector<const Manifest*> all = metadata.checkpoints();
  for (const Pin& pin : pins_) {
    if (!is_withdrawn(metadata.builds, pin.manifest)) all.push_back(&pin.manifest);
  }
  return all;
}

void CheckpointReader::renew(Instant now, const Manifest& manifest) {
  const auto pin = std::ranges::find(pins_, manifest.order, [](const Pin& one) { return one.manifest.order; });
  if (pin != pins_.end())
    pins_.splice(pins_.begin(), pins_, pin);
  else
    pins_.push_front({manifest});
  pins_.front().used_at = now;
  if (pins_.size() > kMostPins) pins_.pop_back();
}

std::optional<Manifest> CheckpointReader::pin(Instant now, const RunMetadata& metadata, Tick tick) {
  std::vector<const Manifest*> offered = readable(metadata);
  // One that is yet to be announced may lack its copies.
  if (const LogIndex announced = metadata.witnessed.checkpoint; announced != LogIndex{})
    std::erase_if(offered, [&](const Manifest* one) { return one->order > announced; });
  std::optional<Manifest> nearest = nearest_checkpoint(offered, tick);
  if (nearest) renew(now, *nearest);
  return nearest;
}

std::vector<LogIndex> CheckpointReader::pinned() const {
  std::vector<LogIndex> orders;
  std::ranges::transform(pins_, std::back_inserter(orders), [](const Pin& pin) { return pin.manifest.order; });
  return orders;
}

void CheckpointReader::ask(Instant now, RequestId request, const ChunkName& name, const RunMetadata& metadata,
                           Answers& answers) {
  if (waiters_.size() >= kMostChunksAwaited)
    return answers.push_back(unavailable(request, "too many readers of checkpoints"));
  for (const Manifest* manifest : readable(metadata)) {
    if (manifest->order != name.entry) continue;
    const auto chunk =
        std::ranges::find(manifest->chunks, name, [](const CheckpointChunk& one) { return one.ref.name; });
    if (chunk == manifest->chunks.end() || chunk->ref.size == 0) break;
    fetcher_.want(chunk->ref, metadata.stores);
    waiters_.try_emplace(name, Waiters{.deadline = now + kChunkTimeout}).first->second.requests.push_back(request);
    return renew(now, *manifest);
  }
  answers.push_back({{request}, Refusal{Refusal::Kind::not_found, "the run has no checkpoint with that chunk"}});
}

void CheckpointReader::answer(const ChunkName& name, Result result, Answers& answers) {
  fetcher_.cancel(name);
  if (auto waiting = waiters_.extract(name))
    answers.push_back({std::move(waiting.mapped().requests), std::move(result)});
}

Bytes CheckpointReader::lend(const ChunkName& name, Bytes bytes) {
  const auto lent = std::make_shared<const Bytes>(std::move(bytes));
  for (Pin& pin : pins_) {
    if (pin.manifest.order == name.entry) pin.unread.emplace_back(lent);
  }
  return {lent, lent->span()};
}

Instant CheckpointReader::advance(Instant now, Effects& effects, Answers& answers) {
  for (Pin& pin : pins_) {
    if (!pin.unread.empty()) pin.used_at = now;
    std::erase_if(pin.unread, [](const auto& chunk) { return chunk.expired(); });
  }
  std::erase_if(pins_, [&](const Pin& pin) { return now > pin.used_at + kPinnedFor; });
  if (waiters_.empty()) return kNever;
  for (Fetcher::Fetched& fetched : fetcher_.take_fetched())
    answer(fetched.name, lend(fetched.name, std::move(fetched.bytes)), answers);
  for (const ChunkName& name : fetcher_.lost()) {
    std::erase_if(pins_, [&](const Pin& pin) { return pin.manifest.order == name.entry; });
    answer(name, Refusal{Refusal::Kind::not_found, "no store has that chunk any more"}, answers);
  }
  for (auto each = waiters_.begin(); each != waiters_.end();) {
    const auto& [name, waiting] = *each++;
    if (now >= waiting.deadline)
      answer(ChunkName(name), Refusal{.detail = "no store has supplied that chunk"}, answers);
  }
  return fetcher_.advance(now, effects);
}

}  // namespace tickgrid::protocol::gateway
