#include "protocol/coordinator/seating.hpp"

#include <fmt/format.h>

#include "grid/ignition.hpp"
#include "grid/tiles.hpp"

namespace tickgrid {
namespace {

/// Counting this many tiles is quick, and tells an operator how many workers a large ignition needs.
constexpr u64 kTilesAlwaysCounted = 1'000'000;

/// Takes the part of the piece below `end` off it.
Piece split_off(Piece& piece, TileKey end) {
  const double share = double(end - piece.range.from) / double(piece.range.width());
  const Piece part{{piece.range.from, end}, u64(double(piece.cost_ns) * share), u64(double(piece.bytes) * share)};
  piece = {{end, piece.range.end}, piece.cost_ns - part.cost_ns, piece.bytes - part.bytes};
  return part;
}

}  // namespace

std::vector<Seat> seats_of(const Roster& roster, const Roll& roll) {
  std::map<std::string_view, u32> machines;
  std::vector<Seat> seats;
  for (const Member& member : roster) {
    const WorkerBeat* beat = roll.beat_of(member);
    seats.push_back({.worker = member.id,
                     .machine = machines.try_emplace(member.machine, machines.size()).first->second,
                     .capacity_bytes = beat != nullptr ? beat->capacity_bytes : 0,
                     .slice_bytes = UINT32_MAX,
                     .leaving = beat == nullptr || beat->leaving});
  }
  return seats;
}

u64 capacity_of(std::span<const Seat> seats) {
  u64 bytes = 0;
  for (const Seat& seat : seats) bytes += seat.leaving ? 0 : seat.capacity_bytes;
  return bytes;
}

std::string describe_shortage(u32 workers_needed, std::size_t workers) {
  return fmt::format("out of memory: the grid needs {} workers, and has {}; it goes on when they join", workers_needed,
                     workers);
}

std::vector<Piece> ignitions_in(Kernel& kernel, Tick tick, u64 capacity_bytes) {
  const u64 bytes_each = tile_bytes(kernel.schema());
  std::vector<Piece> pieces;
  for (const TileKey key :
       igniting_tiles(kernel, tick, {&kAllKeys, 1}, std::max(capacity_bytes / bytes_each, kTilesAlwaysCounted))) {
    pieces.push_back({{key, key + 1}, 0, bytes_each});
  }
  return pieces;
}

std::vector<Piece> overlay(std::span<const Piece> a, std::span<const Piece> b) {
  std::array<std::vector<Piece>, 2> left{{{a.rbegin(), a.rend()}, {b.rbegin(), b.rend()}}};
  std::vector<Piece> sum;
  while (!left[0].empty() && !left[1].empty()) {
    if (left[1].back().range.from < left[0].back().range.from) std::swap(left[0], left[1]);
    Piece& first = left[0].back();
    Piece& second = left[1].back();
    if (first.range.from < second.range.from) {
      sum.push_back(split_off(first, std::min(first.range.end, second.range.from)));
    } else {
      const TileKey end = std::min(first.range.end, second.range.end);
      const Piece one = split_off(first, end);
      const Piece other = split_off(second, end);
      sum.push_back({one.range, one.cost_ns + other.cost_ns, one.bytes + other.bytes});
    }
    for (auto& pieces : left) {
      if (pieces.back().range.empty()) pieces.pop_back();
    }
  }
  for (const auto& pieces : left) sum.insert(sum.end(), pieces.rbegin(), pieces.rend());
  return sum;
}

}  // namespace tickgrid
