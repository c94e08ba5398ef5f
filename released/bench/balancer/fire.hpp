// Loads to try the balancer on: the hotspot model's spots, at the grain of tiles, with nothing computed.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "partition/load.hpp"

namespace tickgrid::balancing {

using namespace partition;

struct Spot {
  struct Key {
    Tick tick = 0;
    double x = 0;
    double y = 0;
    double radius = 0;
    double hole = 0;
  };

  /// As in the hotspot model. Tiles with 0 are asleep.
  u32 rounds = 1;
  std::vector<Key> keys;
  /// If not 0, the model says that the spot activates every so many ticks, and not only in its first.
  Tick activates_every = 0;
  /// Its rounds are multiplied by this in a gale.
  u32 gale_factor = 1;
};

/// A change of weather, which makes some spots costlier for a while.
struct Gale {
  Tick from = 0;
  Tick end = 0;
  /// For so many ticks before, their tiles say what they will cost, as by Tile::expect_cost.
  Tick warning_ticks = 0;

  bool blows_in(Tick tick) const { return tick >= from && tick < end; }
  bool is_foreseen_in(Tick tick) const { return tick >= from - warning_ticks && tick < from; }
};

struct Fire {
  Tick ticks = 0;
  u32 reach = 4096;
  u64 tile_bytes = 33'000;
  double embers_per_tile = 82;
  std::vector<Spot> spots;
  double cost_factor = 1;
  Gale gale;

  /// One piece for each tile, at its cost on a worker of speed 1.
  std::vector<RangeLoad> tiles_at(Tick tick) const { return tiles_at(tick, gale.blows_in(tick)); }
  std::vector<RangeLoad> tiles_at(Tick tick, bool in_gale) const;
  /// The tiles of the spots that activate in `tick`, at no known cost.
  std::vector<RangeLoad> activations_at(Tick tick) const;
};

/// From a scenario of the hotspot model.
Fire read_fire(const std::filesystem::path& scenario);

/// The same fire on a map whose tiles are `factor` times as wide, each with the cost and size of those it replaces.
Fire coarsened(Fire fire, u32 factor);

/// Made-up fires, each awkward in its own way, with about `tiles` tiles at their largest.
Fire wandering(double tiles);
Fire with_costly_specks(double tiles);
Fire scattered(double tiles);
Fire thin_front(double tiles);
Fire with_scar(double tiles);
Fire sudden(double tiles);
Fire with_steady_source(double tiles);
Fire with_pulsing_source(double tiles);
/// Two fires that grow to 16 times their size in 20 seconds, with a costly edge, beside one that does not grow.
Fire explosive(double tiles);
/// Two fires with thin fronts around cheap smoke. From tick 200 to 230 one front is seven times as costly.
Fire in_a_gale(double tiles);
Fire steady(double tiles);

}  // namespace tickgrid::balancing
