#include "protocol/worker/shadows.hpp"

#include <fmt/format.h>

#include <ranges>

namespace tickgrid {

using State = ShadowNews::State;

void Shadows::schedule_changed() {
  const auto is_over = [&](const auto& entry) { return context_.schedule.has_ended(entry.first); };
  std::erase_if(tees_, is_over);
  std::erase_if(replicas_, is_over);
  std::erase_if(states_, is_over);
}

void Shadows::handle(const Address& from, const ShadowPart& part) {
  const Shadow* shadow = context_.schedule.find(part.shadow);
  const bool adopted = shadow != nullptr && shadow->flips_after && *shadow->flips_after <= adopted_through_;
  if (adopted || context_.schedule.has_ended(part.shadow)) return;
  const u64 parts =
      replicas_.try_emplace(part.shadow, context_, effects_, part.shadow.tick).first->second.receive(part);
  effects_.send(from, Lane::control, ShadowAck{part.generation, part.shadow, parts});
  if (allowance_bytes() == 0) report(part.shadow, State::no_room);
}

void Shadows::handle(Instant now, const ShadowAck& ack) {
  if (const auto tee = tees_.find(ack.shadow); tee != tees_.end()) tee->second.handle(now, ack);
}

void Shadows::handle(Instant now, const LinkBroken& broken) {
  for (auto& [id, tee] : tees_) tee.handle(now, broken);
}

void Shadows::handle(const PageReply& reply) {
  for (auto& [id, replica] : replicas_) replica.page_fetcher().handle(reply);
}

bool Shadows::copy_some(Instant now, Tick tick) {
  for (const Shadow& shadow : context_.schedule.shadows()) {
    if (shadow.move.source != context_.id() || (shadow.flips_after && tick >= *shadow.flips_after)) continue;
    if (shadow.tick == tick && !tees_.contains(shadow.id()) && !states_.contains(shadow.id())) start_tee(now, shadow);
    const auto tee = tees_.find(shadow.id());
    if (tee == tees_.end() || !tee->second.copy_some(shard_, tick)) continue;
    if (allowance_bytes() == 0) report(shadow.id(), State::no_room);
    return true;
  }
  return false;
}

void Shadows::start_tee(Instant now, const Shadow& shadow) {
  u64 bytes = 0;
  shard_.tiles().for_each(shadow.move.range, [&](const TileRecord&) { bytes += shard_.tiles().bytes_each(); });
  // Refusing is safe here and only here: a target that has been sent nothing cannot have caught up.
  if (bytes >= allowance_bytes()) return report(shadow.id(), State::no_room);
  const Member* target = find_member(*context_.schedule.newest().roster, shadow.move.target);
  ensure(target != nullptr, "a shadow's target is not in the roster");
  tees_.try_emplace(shadow.id(), context_.schedule.generation(), shadow, target->address, now);
  effects_.debug("shadow_begun", fmt::format("tick {}, {} bytes", shadow.tick, bytes));
}

Instant Shadows::advance(Instant now, bool yield) {
  Instant next = kNever;
  for (auto& [id, replica] : replicas_) next = std::min(next, replica.page_fetcher().advance(now));
  for (auto& [id, tee] : tees_) {
    const u64 cap_bytes = yield ? 0 : kMachineBulkBytes / std::max(context_.options.bulk_sharers, 1U) / tees_.size();
    const bool sealed = context_.schedule.find(id)->flips_after.has_value();
    next = std::min(next, sealed ? tee.flush(now, effects_) : tee.advance(now, cap_bytes, effects_));
  }
  return next;
}

Ranges Shadows::leaving_after(Tick tick) const {
  Ranges ranges;
  for (const Shadow& shadow : context_.schedule.shadows()) {
    if (shadow.move.source == context_.id() && shadow.flips_after == tick) ranges.push_back(shadow.move.range);
  }
  std::ranges::sort(ranges);
  return ranges;
}

void Shadows::account(Instant now, Report& report) {
  for (auto& [id, tee] : tees_) {
    report.moved_bytes += tee.take_sent_bytes();
    const Shadow& shadow = *context_.schedule.find(id);
    if (shadow.flips_after != report.tick) continue;
    report.workers.front().deliveries.push_back({report.tick, shadow.move.target, tee.sent_bytes(), now - tee.began()});
  }
}

bool Shadows::replay_some(Instant deadline) {
  // The oldest first, so that shadows catch up one by one instead of all falling behind together.
  for (auto& [id, replica] : replicas_) {
    const Shadow* shadow = context_.schedule.find(id);
    if (shadow == nullptr) continue;
    const u64 most_tile_bytes = replica.tiles().bytes() + 2 * allowance_bytes();
    if (!replica.replay_some(shadow->move.range, deadline, most_tile_bytes)) continue;
    if (!replica.overflow().empty()) report(id, State::no_room);
    if (replica.has_caught_up()) report(id, State::caught_up);
    return true;
  }
  return false;
}

auto Shadows::arriving_after(Tick tick) const {
  return context_.schedule.shadows() | std::views::filter([this, tick](const Shadow& shadow) {
           return shadow.move.target == context_.id() && shadow.flips_after == tick;
         });
}

bool Shadows::ready_after(Tick tick) const {
  return std::ranges::all_of(arriving_after(tick),
                             [&](const Shadow& shadow) { return replicas_.at(shadow.id()).has_reached(tick); });
}

std::vector<TileKey> Shadows::overflow_after(Tick tick) const {
  std::vector<TileKey> keys;
  for (const Shadow& shadow : arriving_after(tick))
    std::ranges::copy(replicas_.at(shadow.id()).overflow(), std::back_inserter(keys));
  std::ranges::sort(keys);
  return keys;
}

void Shadows::adopt_after(Tick tick, u64 digest) {
  for (const Shadow& shadow : arriving_after(tick)) {
    const auto replica = replicas_.extract(shadow.id());
    digest -= replica.mapped().tiles().sum().digest;
    shard_.adopt(replica.mapped().tiles());
    effects_.debug("shadow_adopted", fmt::format("tick {}, {} ticks after its snapshot", tick, tick - shadow.tick));
  }
  ensure(digest == 0, "a shadow's tiles differ from its source's");
  adopted_through_ = tick;
}

void Shadows::report(ShadowId id, State state) {
  const auto [known, added] = states_.try_emplace(id, state);
  news_ |= added || state > known->second;
  known->second = std::max(known->second, state);
}

std::vector<ShadowNews> Shadows::describe() const {
  std::vector<ShadowNews> news;
  for (const auto& [id, state] : states_) news.push_back({id, state});
  return news;
}

u64 Shadows::held_bytes() const {
  u64 bytes = 0;
  for (const auto& [id, tee] : tees_) bytes += tee.held_bytes();
  for (const auto& [id, replica] : replicas_) bytes += replica.held_bytes();
  return bytes;
}

u64 Shadows::allowance_bytes() const {
  const u64 bytes = room_.free_bytes(shard_.tiles().bytes()) / 2;
  return bytes - std::min(bytes, held_bytes());
}

}  // namespace tickgrid
