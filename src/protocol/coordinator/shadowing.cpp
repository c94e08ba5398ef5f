#include "protocol/coordinator/shadowing.hpp"

#include <fmt/format.h>

namespace tickgrid {
namespace {

constexpr Tick kPatienceTicks = 150;
constexpr Tick kFallbackTicks = 50;
/// For each worker. A shadow's mail takes the link again in every tick until it flips, so many at once never catch up.
constexpr u64 kMostShadowedBytes = 8 * MiB;

using State = ShadowNews::State;

}  // namespace

void Shadowing::open_entry() {
  pending_ = context_.schedule().shadows();
  std::erase_if(pending_, [](const Shadow& shadow) { return shadow.flips_after.has_value(); });
}

std::optional<State> Shadowing::state_at(WorkerId worker, ShadowId id) const {
  const Member* member = find_member(*context_.schedule().newest().roster, worker);
  const WorkerBeat* beat = member != nullptr ? context_.current_beat(*member) : nullptr;
  if (beat == nullptr) return std::nullopt;
  const auto news = std::ranges::find(beat->shadows, id, &ShadowNews::shadow);
  return news != beat->shadows.end() ? std::optional(news->state) : std::nullopt;
}

std::string_view Shadowing::failure_of(const Shadow& shadow, Tick tick) const {
  if (state_at(shadow.move.source, shadow.id()) == State::no_room) return "its source has no room for the copy";
  if (state_at(shadow.move.target, shadow.id()) == State::no_room) return "its target has no room for the copy";
  return tick - shadow.tick > kPatienceTicks ? "it does not catch up" : "";
}

void Shadowing::review(Tick tick, std::span<const Seat> seats, std::span<const Piece> ignitions, Entry& entry) {
  std::erase_if(pending_, [&](const Shadow& shadow) {
    const auto ignites = [&](const Piece& piece) { return piece.range.overlaps(shadow.move.range); };
    std::string_view why = failure_of(shadow, tick);
    if (!why.empty()) {
      slices_until_ = tick + kFallbackTicks;
    } else if (std::ranges::find(seats, shadow.move.target, &Seat::worker)->leaving) {
      why = "its target is leaving";
    } else if (std::ranges::any_of(ignitions, ignites)) {
      why = "land in its range ignites, and may have to be shared out";
    } else {
      return false;
    }
    context_.effects.info("shadow_aborted", fmt::format("from tick {}: {}", shadow.tick, why));
    entry.schedule.emplace_back(ShadowAbort{shadow.id()});
    return true;
  });
}

void Shadowing::ration(std::span<Seat> seats) const {
  std::map<WorkerId, u64> shadowed_bytes;
  for (const Shadow& shadow : pending_) {
    for (const WorkerId id : {shadow.move.source, shadow.move.target}) shadowed_bytes[id] += shadow.move.expected_bytes;
  }
  for (Seat& seat : seats)
    seat.slice_bytes = kMostShadowedBytes - std::min(kMostShadowedBytes, shadowed_bytes[seat.worker]);
}

Table Shadowing::foresee(const Table& table) const {
  std::vector<Move> moves;
  for (const Shadow& shadow : pending_) moves.push_back(shadow.move);
  return table.after(moves);
}

void Shadowing::divert(Cutover& cutover, Entry& entry) {
  for (const Move& move : std::exchange(cutover.moves, {})) {
    // The balancer will propose it again, if it is still worth it when the range has arrived.
    const auto in_the_way = [&](const Shadow& shadow) { return shadow.move.range.overlaps(move.range); };
    if (std::ranges::any_of(pending_, in_the_way)) continue;
    if (move.expected_bytes == 0 || move.reason == MoveReason::ignition || falls_back(cutover.first_tick)) {
      cutover.moves.push_back(move);
    } else {
      pending_.push_back({cutover.first_tick - Shadow::kNotice, move});
      entry.schedule.emplace_back(pending_.back());
    }
  }
  std::erase_if(pending_, [&](const Shadow& shadow) {
    if (state_at(shadow.move.target, shadow.id()) != State::caught_up) return false;
    cutover.moves.push_back(shadow.move);
    cutover.flips.push_back(shadow.id());
    return true;
  });
}

}  // namespace tickgrid
