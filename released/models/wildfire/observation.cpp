#include "wildfire/observation.hpp"

namespace tickgrid::models::fire {
namespace {

constexpr std::size_t kMostTiles = 1024;

}  // namespace

void Observation::begin_step(const Events& events, const Options& options, Tick tick) {
  const Tick latest = events.latest_observation(tick).value_or(0);
  if (latest != tick_) forget();
  events_ = &events;
  tick_ = latest;
  at_ms_ = options.start_of(latest);
}

const Mask& Observation::held_in(Point origin) {
  if (held_.size() > kMostTiles) forget();
  const auto [tile, is_new] = held_.try_emplace({origin.x, origin.y});
  if (is_new) tile->second = events_->cells_lit(origin, at_ms_);
  return tile->second;
}

bool Observation::holds(Point cell) {
  if ((cell.x | cell.y) >= kMapSide) return false;
  const Point origin{cell.x / kTileSide * kTileSide, cell.y / kTileSide * kTileSide};
  return (held_in(origin)[cell.y - origin.y] >> (cell.x - origin.x) & 1) != 0;
}

bool Observation::comes_within(std::uint32_t steps, Point cell) {
  if ((cell.x | cell.y) >= kMapSide) return false;
  const Point first{cell.x - std::min(cell.x, steps), cell.y - std::min(cell.y, steps)};
  const auto last_from = [&](std::uint32_t at) { return std::min<std::uint32_t>(at + steps, kMapSide - 1); };
  const Point last{last_from(cell.x), last_from(cell.y)};
  for (std::uint32_t y = first.y / kTileSide * kTileSide; y <= last.y; y += kTileSide) {
    for (std::uint32_t x = first.x / kTileSide * kTileSide; x <= last.x; x += kTileSide) {
      const Point end{x + kTileSide - 1, y + kTileSide - 1};
      const std::uint64_t columns =
          (UINT64_MAX << (std::max(first.x, x) - x)) & (UINT64_MAX >> (end.x - std::min(last.x, end.x)));
      const Mask& held = held_in({x, y});
      for (std::uint32_t row = std::max(first.y, y); row <= std::min(last.y, end.y); ++row) {
        if ((held[row - y] & columns) != 0) return true;
      }
    }
  }
  return false;
}

void Observation::put_out(Point origin, Halo& halo) {
  const Halo before = halo;
  halo.begin(origin, before.rows(), before.erased_ms());
  const Firebreaks::Nearby firebreaks(events_->firebreaks(), {origin.x, origin.y, kTileSide}, kTileSide, tick_);
  const auto is_wrong = [&](Point cell) { return before.has_burnt(cell) && !holds(cell); };
  const auto is_lit_anew = [&](Point cell) {
    const auto [x, y] = cell;
    if (holds({x - 1, y}) && holds({x + 1, y}) && holds({x, y - 1}) && holds({x, y + 1})) return false;
    bool is_beside_wrong = false;
    for (std::uint32_t n = 0; n < 9; ++n) is_beside_wrong |= is_wrong({x + n % 3 - 1, y + n / 3 - 1});
    return is_beside_wrong && !firebreaks.block({centre_of(cell), centre_of(cell)});
  };
  const Point corner = Halo::corner_of(origin);
  for (std::uint32_t r = 0; r < Halo::kSide; ++r) {
    for (std::uint32_t c = 0; c < Halo::kSide; ++c) {
      const Point cell{corner.x + c, corner.y + r};
      if (is_wrong(cell) && comes_within(1, cell)) halo.note_erased(cell, at_ms_);
      if (before.has_burnt(cell) && (!holds(cell) || is_lit_anew(cell))) halo.put_out(cell);
    }
  }
}

}  // namespace tickgrid::models::fire
