#include "protocol/worker/rebuilding/replay_streams.hpp"

namespace tickgrid::protocol {

void PartBuilder::add(Tick tick, u32 group, const grid::WeighedBatches& batches) {
  constexpr std::size_t kPieceAlignment = 16;
  while (body_.size() % kPieceAlignment != 0) body_.append_value(u8{0});
  pieces_.push_back({tick, group, body_.size(), batches.bytes.size(), batches.weight});
  body_.append(batches.bytes.span());
}

ReplayPart PartBuilder::finish(ReplayPart part) {
  part.pieces = std::exchange(pieces_, {});
  part.batches = std::exchange(body_, {}).share();
  return part;
}

void ReplayStreams::send(const Address& to, ReplayPart part) {
  part.id = id_;
  part.sequence = sent_parts_[{to, part.stream}]++;
  if (to == self_) return add(part);
  // Each replayed tick waits for the exchange, so that must not queue behind the logs of later ticks.
  const PeerLink link{to, part.stream == Stream::exchange ? Lane::tick : Lane::bulk};
  const bool is_new = links_.insert(link).second;
  if (const u64 bytes = sizeof(part) + part.batches.size(); bytes > keepable_bytes_) {
    forget_first_parts();
  } else if (is_new || first_parts_.contains(link)) {
    keepable_bytes_ -= bytes;
    first_parts_[link].push_back(part);
  }
  effects_.send(to, link.second, std::move(part));
}

void ReplayStreams::forget_first_parts() {
  first_parts_.clear();
  keepable_bytes_ = 0;
}

bool ReplayStreams::survive(const LinkBroken& link) {
  auto kept = first_parts_.extract({link.peer, link.lane});
  if (!kept) return false;
  if (link.lane == Lane::tick) return kept.mapped().size() == 1;
  for (ReplayPart& part : kept.mapped()) effects_.send(link.peer, link.lane, std::move(part));
  return true;
}

void ReplayStreams::send(const Address& to, Stream stream, u32 sender, Tick tick, u32 group,
                         grid::WeighedBatches batches) {
  const ReplayPart::Piece piece{tick, group, 0, batches.bytes.size(), batches.weight};
  send(to, {.stream = stream, .sender = sender, .pieces = {piece}, .batches = std::move(batches.bytes)});
}

void ReplayStreams::add(const ReplayPart& part) {
  Incoming& incoming = incoming_[{part.stream, part.sender}];
  // The first part of an exchange only tries the link, and may be lost.
  if (part.stream == Stream::exchange) incoming.parts = std::max<u64>(incoming.parts, 1);
  if (part.sequence != incoming.parts) return;
  incoming = {incoming.parts + 1, std::max(incoming.through, part.through)};
  for (const ReplayPart::Piece& piece : part.pieces) {
    held_[{part.stream == Stream::output, piece.tick, piece.group}].push_back(
        {part.batches.slice(piece.offset, piece.bytes), piece.weight});
    held_bytes_ += piece.bytes;
  }
}

std::optional<Tick> ReplayStreams::through(Stream stream, u32 sender) const {
  const auto incoming = incoming_.find({stream, sender});
  return incoming != incoming_.end() ? std::optional(incoming->second.through) : std::nullopt;
}

std::vector<grid::WeighedBatches> ReplayStreams::take(const Key& key) {
  auto held = held_.extract(key);
  if (!held) return {};
  for (const grid::WeighedBatches& batches : held.mapped()) held_bytes_ -= batches.bytes.size();
  return std::move(held.mapped());
}

void ReplayStreams::discard_held() {
  held_.clear();
  held_bytes_ = 0;
}

}  // namespace tickgrid::protocol
