#include <algorithm>

#include "partition/balancer.hpp"

namespace tickgrid {

Table cut(std::span<const OwnedPiece> pieces, std::span<const Seat> seats) {
  ensure(!seats.empty(), "a table needs a worker");
  std::vector<WorkerId> workers;
  for (const Seat& seat : seats) {
    if (!seat.leaving) workers.push_back(seat.worker);
  }
  if (workers.empty()) workers.push_back(seats.front().worker);
  const auto weight = [](const Piece& piece) { return 1.0 + piece.cost_ns + piece.bytes / 8.0; };
  double total = 0;
  for (const OwnedPiece& owned : pieces) total += weight(owned.piece);
  Table table{{{0, workers.front()}}};
  double before = 0;
  TileKey done = 0;
  for (const auto& [piece, owner] : pieces) {
    const auto share = static_cast<std::size_t>((before + weight(piece) / 2) / total * workers.size());
    const WorkerId worker = workers[std::min(share, workers.size() - 1)];
    if (done == 0) table.rows.back().worker = worker;
    if (worker != table.rows.back().worker) table.rows.push_back({coarsest_seam(done, piece.range.from), worker});
    before += weight(piece);
    done = piece.range.end;
  }
  return table;
}

}  // namespace tickgrid
