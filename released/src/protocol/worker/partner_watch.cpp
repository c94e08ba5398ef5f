#include "protocol/worker/partner_watch.hpp"

#include <fmt/format.h>

namespace tickgrid::protocol {
namespace {

/// If more senders than this are missing, the fault is most likely at this end, and copies would only add to its
/// backlog.
constexpr std::size_t kMostRequests = 4;

}  // namespace

void PartnerWatch::finish(Instant now, Tick tick, Hop hop, Instant next_due) {
  if (hop == Hop::first) {
    const Instant before = std::exchange(finished_at_, now).value_or(now);
    late_tick_ = now < next_due ? Duration{} : now - before;
  }
  const Member* partner = context_.partner();
  if (partner == nullptr) return;
  effects_.send(partner->address, Lane::tick, TickFinished{context_.schedule.generation(), tick, context_.id(), hop});
  const Progress progress{tick, hop};
  if (progress <= partner_) return;
  const bool partner_is_behind = partner_ < covered_;
  const Duration time_left = next_due > now ? next_due - now - kTimeToCover : kMostWaitToCover;
  unmatched_.push_back(
      {progress, partner_is_behind ? now : now + std::clamp(time_left, kLeastWaitToCover, kMostWaitToCover)});
}

void PartnerWatch::handle(const TickFinished& finished) {
  const Member* partner = context_.partner();
  if (partner != nullptr && partner->id == finished.sender)
    partner_ = std::max(partner_, {finished.tick, finished.hop});
}

Instant PartnerWatch::advance(Instant now) {
  for (; !unmatched_.empty(); unmatched_.pop_front()) {
    const auto [progress, cover_at] = unmatched_.front();
    if (progress <= partner_) continue;
    if (now < cover_at) return cover_at;
    covered_ = progress;
    frames_.cover(progress.tick, progress.hop);
    if (progress.hop == Hop::second) continue;
    effects_.debug("partner_covered", fmt::format("tick {}", progress.tick));
    reports_.cover(progress.tick);
    ++covered_ticks_;
  }
  return kNever;
}

Instant PartnerWatch::request_frames(Instant now, Tick tick, std::span<const ShardId> missing, Instant since) {
  // If the partner is waiting too, both senders are more likely to be late than both paths to have failed. A run that
  // is behind has such waits in every tick, so there only a wait that outlasts a whole tick counts.
  const bool partner_has_them = partner_.tick > tick;
  if (missing.size() > kMostRequests) return kNever;
  const Duration wait = partner_has_them ? kRequestFramesAfter : kRequestFramesBothLackAfter + late_tick_;
  const Instant due = std::max(since + wait, next_request_);
  if (now < due) return due;
  for (const ShardId shard : missing) {
    const ReplicaSet& senders = context_.schedule.layout_at(tick).replicas_of(shard);
    if (!senders.is_pair()) continue;
    const Member& other = senders.on_side(1 - context_.replica.side);
    effects_.debug("frames_requested", fmt::format("tick {}, from worker {}", tick, raw(other.id)));
    effects_.send(other.address, Lane::tick, FrameRequest{context_.schedule.generation(), tick, context_.id()});
  }
  return next_request_ = now + kRequestFramesEvery;
}

}  // namespace tickgrid::protocol
