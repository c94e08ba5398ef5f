#include "protocol/worker/tee.hpp"

namespace tickgrid {
namespace {

/// The target takes in one batch at a time, between looks at its sockets.
constexpr u64 kBatchBytes = 1 * MiB;
/// Acknowledgements travel on the target's own link, which can break without a word to us.
constexpr Duration kSilence = 1s;
constexpr Duration kAfterBreak = 50ms;

using Ends = ShadowPart::Ends;

}  // namespace

Tee::Tee(Generation generation, const Shadow& shadow, Address target, Instant now)
    : generation_(generation),
      id_(shadow.id()),
      range_(shadow.move.range),
      target_(std::move(target)),
      began_(now),
      next_tick_(shadow.tick),
      uncopied_(range_) {}

bool Tee::copy_some(Shard& shard, Tick tick) {
  if (tick != next_tick_) return false;
  if (uncopied_.empty()) {
    waiting_.push_back({shard.mail_within(range_)});
  } else {
    Snapshot snapshot = shard.snapshot(uncopied_, kBatchBytes);
    uncopied_.from = snapshot.range.end;
    waiting_.push_back({std::move(snapshot.parcels)});
  }
  held_bytes_ += waiting_.back().parcels.size();
  if (uncopied_.empty()) {
    waiting_.back().ends = Ends::tick;
    ++next_tick_;
  }
  return true;
}

void Tee::handle(Instant now, const ShadowAck& ack) {
  window_.arrived(now, {}, ack.parts);
  for (; !flying_.empty() && flying_.front().sequence < ack.parts; flying_.pop_front()) {
    held_bytes_ -= flying_.front().bytes.size();
    resend_at_ = flying_.size() > 1 ? now + kSilence : kNever;
  }
}

void Tee::handle(Instant now, const LinkBroken& broken) {
  if (broken.lane == Lane::bulk && broken.peer == target_ && !flying_.empty()) resend_at_ = now + kAfterBreak;
}

Instant Tee::advance(Instant now, u64 cap_bytes, Effects& effects) {
  while (!waiting_.empty() && cap_bytes > 0) {
    const u64 room = window_.next_part_bytes(cap_bytes);
    if (room == 0) break;
    send_part(now, room, effects);
  }
  return resend_if_due(now, effects);
}

Instant Tee::flush(Instant now, Effects& effects) {
  while (!waiting_.empty()) send_part(now, kBatchBytes, effects);
  return resend_if_due(now, effects);
}

void Tee::send_part(Instant now, u64 most_bytes, Effects& effects) {
  Batch& batch = waiting_.front();
  const u64 size = batch.parcels.size();
  const u64 length = std::min(size, most_bytes);
  if (batch.ends == Ends::tick && length == size && waiting_.size() == 1) batch.ends = Ends::latest_tick;
  if (flying_.empty()) resend_at_ = now + kSilence;
  flying_.push_back(
      {generation_, id_, sequence_++, length == size ? batch.ends : Ends::nothing, batch.parcels.slice(0, length)});
  effects.send(target_, Lane::bulk, flying_.back());
  window_.sent(now, {}, sequence_, length);
  sent_bytes_ += length;
  unreported_bytes_ += length;
  batch.parcels = batch.parcels.slice(length, size - length);
  if (length == size) waiting_.pop_front();
}

Instant Tee::resend_if_due(Instant now, Effects& effects) {
  if (now < resend_at_) return resend_at_;
  effects.debug("shadow_resent", target_);
  window_.collapse();
  for (const ShadowPart& part : flying_) {
    effects.send(target_, Lane::bulk, part);
    window_.sent(now, {}, part.sequence + 1, part.bytes.size());
  }
  return resend_at_ = now + kSilence;
}

}  // namespace tickgrid
