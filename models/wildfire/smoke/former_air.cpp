#include "wildfire/smoke/former_air.hpp"

namespace tickgrid::models::fire {
namespace {

/// Its numbers are those of the stored formats, and never change.
Resolution former_resolution(const Options& options) {
  Resolution former{.spacing_bits = 2, .steps = 1};
  const auto node_m = [&] { return former.spacing() * options.cell_m; };
  while (node_m() < 50 && former.spacing() < 16) ++former.spacing_bits;
  while (variance_m2(options) > 2.0 / 3 * node_m() * node_m() && former.spacing() < kTileSide) ++former.spacing_bits;
  return former;
}

}  // namespace

FormerAir::FormerAir(const Options& options, const Georeference& grid)
    : grid_(options, grid, former_resolution(options)),
      differs_(former_resolution(options) != Resolution::of(options)) {}

void FormerAir::take(Point keeper, std::span<const std::uint64_t> kept_ug) {
  for (std::int64_t n = 0; n < std::ssize(kept_ug); ++n)
    take(keeper, n / grid_.kept_side(), n % grid_.kept_side(), kept_ug[n]);
}

/// The nodes in the rim are copies of other keepers'.
void FormerAir::take(Point keeper, std::int64_t row, std::int64_t column, std::uint64_t mass_ug) {
  const Bounds own = grid_.district_at(keeper);
  const std::int64_t x = own.west - grid_.rim() + column;
  const std::int64_t y = own.north - grid_.rim() + row;
  if (own.overlaps({x, y, x, y}))
    add(x - (keeper.x >> grid_.spacing_bits()), y - (keeper.y >> grid_.spacing_bits()), mass_ug);
}

/// Each tile that paints from a node was sent it, but only one holds it.
void FormerAir::take(Puff puff) {
  if (std::min(puff.column, puff.row) >= 0 && std::max(puff.column, puff.row) < grid_.nodes_in_tile())
    add(puff.column, puff.row, puff.mass_ug);
}

void FormerAir::add(std::int64_t column, std::int64_t row, std::uint64_t mass_ug) {
  if (mass_ug > 0)
    parcels_.push_back({(Vector{double(column), double(row)} + grid_.start().offset) * grid_.spacing(), mass_ug});
}

}  // namespace tickgrid::models::fire
