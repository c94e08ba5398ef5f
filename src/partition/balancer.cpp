#include "partition/balancer.hpp"

#include <algorithm>

namespace tickgrid {

struct Balancer::State {
  u32 reach = 0;
  std::vector<OwnedPiece> pieces;
  bool requested = false;
  Tick next_tick = 0;
  std::size_t turn = 0;
};

Balancer::Balancer(u32 reach) : state_(std::make_unique<State>(State{.reach = reach})) {}
Balancer::Balancer(Balancer&&) noexcept = default;
Balancer& Balancer::operator=(Balancer&&) noexcept = default;
Balancer::~Balancer() = default;

void Balancer::observe(const Survey& survey) {
  state_->pieces.clear();
  for (const Profile& profile : survey.profiles) {
    for (const Piece& piece : profile.pieces) state_->pieces.push_back({piece, profile.worker});
  }
  std::ranges::sort(state_->pieces, {}, [](const OwnedPiece& owned) { return owned.piece.range; });
}

void Balancer::request_repartition() { state_->requested = true; }

std::vector<Move> Balancer::plan(const Situation& situation) {
  const Table& table = situation.table;
  const bool draining = std::ranges::any_of(
      situation.seats, [&](const Seat& seat) { return seat.leaving && !table.ranges_of(seat.worker).empty(); });
  const bool due = situation.balance && situation.tick >= state_->next_tick && !state_->pieces.empty();
  if (!draining && !due && !state_->requested) return {};
  const auto reason = draining ? MoveReason::drain : state_->requested ? MoveReason::requested : MoveReason::time;
  state_->turn += state_->requested;
  state_->requested = false;
  state_->next_tick = situation.tick + 20;
  std::vector<Seat> seats(situation.seats.begin(), situation.seats.end());
  std::ranges::rotate(seats, seats.begin() + state_->turn % seats.size());
  const Table goal = cut(state_->pieces, seats);
  std::vector<Move> moves;
  for (TileKey from = 0; from < kEndKey;) {
    const TileKey end = std::min(table.range_of(table.row_at(from)).end, goal.range_of(goal.row_at(from)).end);
    if (table.owner_of(from) != goal.owner_of(from)) {
      moves.push_back({{from, end}, table.owner_of(from), goal.owner_of(from), reason});
    }
    from = end;
  }
  return moves;
}

u32 Balancer::workers_needed(const Situation&) const { return 0; }

}  // namespace tickgrid
