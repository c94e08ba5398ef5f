// The synthetic stand-in for a wildfire, to the bit as in docs/hotspot-model.md, whose numbered rules are cited below.
#include <algorithm>

#include "bundled.hpp"
#include "hotspot/spots.hpp"
#include "tickgrid/model.hpp"

namespace tickgrid::models {
namespace {

using u32 = std::uint32_t;
using u64 = std::uint64_t;

/// For one value or a vector of them.
template <class T>
void mix(T& v) {
  v ^= v >> 16;
  v *= 0x85ebca6bU;
  v ^= v >> 13;
  v *= 0xc2b2ae35U;
  v ^= v >> 16;
}

u32 mixed(u32 v) {
  mix(v);
  return v;
}

class Hotspot {
 public:
  static constexpr std::string_view name = "hotspot";

  struct Cells {
    Plane<u32> heat;
    Plane<u32> trace;
  };
  static constexpr std::tuple fields{Field{"heat", &Cells::heat, Visibility::near}, Field{"trace", &Cells::trace}};
  static constexpr Neighbourhood neighbourhood = Neighbourhood::four;

  enum Totals : std::uint8_t { kCells, kEmbers, kChecksum };
  static constexpr std::array totals{Total{"cells"}, Total{"embers"}, Total{"checksum", Total::Format::hex}};

  /// An ember carries the heat of the cell that threw it.
  using Far = u32;
  u32 reach() const { return ember_reach_; }

  explicit Hotspot(const Setup& setup)
      : seed_(setup.seed),
        ember_rate_(setup.settings["ember_rate"].integer(0, 65536)),
        ember_reach_(setup.settings["ember_reach"].integer(0, 32767)),
        spots_(ember_reach_) {
    if (const auto spots = setup.settings.find("spots")) {
      for (const Settings& spot : spots->list()) spots_.add(spot, 0);
    }
  }

  void add_input(const Settings& input, Tick tick) { spots_.add(input["spot"], tick); }

  bool ignites(Square square, Tick tick) const { return spots_.ignite(square, tick); }

  bool habitable(Square square, Tick tick) {
    return std::ranges::any_of(spots_.near(square, tick), [&](const Ring& ring) { return ring.touches(square); });
  }

  template <class Simd>
  void step(Tile<Hotspot>& tile, Simd /*vectors*/) {
    const Mask active = find_active(tile);
    const Before<u32> heard = tile.before(&Cells::heat);
    for (const Arrival<Far>& ember : tile.arrivals()) {  // rule 4
      u32& trace = tile.cells().trace[ember.row()][ember.column()];
      trace = mixed(trace + ember.message());
    }
    light_new_cells(tile, active);
    Sweep<Simd> sweep{tile, heard, active, fuel_, ember_rate_};
    sweep.run();
    tile.active() = active;
    tile.add(kCells, count(active));
    tile.add(kEmbers, throw_embers(tile, sweep.throwing));
  }

 private:
  /// The cells of a tile that take at least so many rounds.
  struct Fuel {
    int rounds;
    Mask cells;
  };

  /// Rules 5 to 7, and the checksum. A round of mix() is one long chain of dependent instructions, so a batch of
  /// vectors goes through the rounds side by side to keep the processor's multipliers busy.
  template <class Simd>
  struct Sweep {
    using Lanes = typename Simd::Lanes;
    static constexpr int kBatch = 8;
    using Batch = std::array<Lanes, kBatch>;

    Tile<Hotspot>& tile;
    const Before<u32>& heard;
    const Mask& active;
    const std::vector<Fuel>& fuel;
    u32 ember_rate;
    Mask throwing = {};

    void run() {
      typename Simd::WideLanes checksum{};
      for (int first = 0; first < kTileSide * kTileSide; first += kBatch * Simd::kLanes) {
        Batch heat;
        gather(first, heat);
        burn(first, heat);
        settle(first, heat, checksum);
      }
      for (int lane = 0; lane < Simd::kLanes / 2; ++lane) tile.add(kChecksum, checksum[lane]);
    }

    /// Calls visit(index, row, column) for each vector of the batch that starts at cell `first`.
    static void for_each_vector(int first, auto&& visit) {
      constexpr int kCells = kBatch * Simd::kLanes;
      const int row = first / kTileSide;
      const int column = kCells < kTileSide ? first % kTileSide : 0;
#pragma GCC unroll 8
      for (int i = 0; i < kBatch; ++i)
        visit(i, row + i * Simd::kLanes / kTileSide, column + i * Simd::kLanes % kTileSide);
    }

    void gather(int first, Batch& heat) {
      const Cells& cells = tile.cells();
      const auto tick = u32(tile.tick());
      for_each_vector(first, [&](int i, int r, int c) {
        if (c == 0) tile.look_ahead(r);
        Lanes own, trace, west, east, north, south;
        simd::load(&cells.heat[r][c], own);
        simd::load(&cells.trace[r][c], trace);
        simd::load(heard[r] + c - 1, west);
        simd::load(heard[r] + c + 1, east);
        simd::load(heard[r - 1] + c, north);
        simd::load(heard[r + 1] + c, south);
        heat[i] = own + trace + tick + 3 * west + 5 * east + 7 * north + 11 * south;
      });
    }

    void burn(int first, Batch& heat) const {
      int done = 0;
      for (auto level = fuel.rbegin(); level != fuel.rend(); ++level) {
        u64 any = 0;
        for_each_vector(first, [&](int, int r, int) { any |= level->cells[r] & active[r]; });
        if (any == 0) return;
        Batch burnt = heat;
        for (; done < level->rounds; ++done) for_each_vector(first, [&](int i, int, int) { mix(burnt[i]); });
        for_each_vector(first, [&](int i, int r, int c) { Simd::copy_where(level->cells[r] >> c, burnt[i], heat[i]); });
      }
    }

    void settle(int first, const Batch& burnt, typename Simd::WideLanes& checksum) {
      Cells& cells = tile.cells();
      const Point origin = tile.origin();
      Lanes x;
      for (int lane = 0; lane < Simd::kLanes; ++lane) x[lane] = lane;
      x += origin.x;
      for_each_vector(first, [&](int i, int r, int c) {
        const u64 alive = active[r] >> c;
        Lanes old_trace, heat{}, trace{}, factor{};
        simd::load(&cells.trace[r][c], old_trace);
        Simd::copy_where(alive, burnt[i], heat);
        Simd::copy_where(alive, (old_trace << 5 | old_trace >> 27) + heat, trace);
        Simd::copy_where(alive, heat + x + u32(c), factor);
        simd::store(heat, &cells.heat[r][c]);
        simd::store(trace, &cells.trace[r][c]);
        Simd::add_products(factor, trace + (origin.y + r), checksum);
        throwing[r] |= (Simd::below(trace >> 16, ember_rate) & alive) << c;
      });
    }
  };

  /// Rules 1 and 2. Also lists the tile's fuel, costliest first; each level includes those before it.
  Mask find_active(const Tile<Hotspot>& tile) {
    Mask active = tile.reached();
    for (const Arrival<Far>& ember : tile.arrivals()) active[ember.row()] |= u64{1} << ember.column();
    fuel_.clear();
    for (const Ring& ring : spots_.near(tile.square(), tile.tick())) {
      if (!ring.touches(tile.square())) continue;
      if (fuel_.empty() || fuel_.back().rounds != ring.rounds)
        fuel_.push_back({ring.rounds, fuel_.empty() ? Mask{} : fuel_.back().cells});
      const Mask covered = ring.cells_in(tile.square());
      for (int r = 0; r < kTileSide; ++r) {
        fuel_.back().cells[r] |= covered[r];
        if (ring.ignites) active[r] |= covered[r];
      }
    }
    if (fuel_.empty()) return {};
    for (int r = 0; r < kTileSide; ++r) active[r] = (active[r] | tile.active()[r]) & fuel_.back().cells[r];
    return active;
  }

  /// Rule 3. Their trace was zero before the embers came, like every field of a cell that is not active.
  void light_new_cells(Tile<Hotspot>& tile, const Mask& active) const {
    const Point origin = tile.origin();
    for (int r = 0; r < kTileSide; ++r) {
      const u64 born = active[r] & ~tile.active()[r];
      if (born == 0) continue;
      const u32 row_seed = mixed(origin.y + r + seed_);
      for_each_column(born, [&](int c) { tile.cells().heat[r][c] = mixed(origin.x + c + row_seed); });
    }
  }

  int throw_embers(Tile<Hotspot>& tile, const Mask& throwing) const {
    const u32 span = 2 * ember_reach_ + 1;
    const Point corner{tile.origin().x - ember_reach_, tile.origin().y - ember_reach_};
    const CellList cells(throwing);
    for (const auto [r, c] : cells) {
      const u32 heat = tile.cells().heat[r][c];
      const u32 random = mixed(tile.cells().trace[r][c] ^ heat);
      tile.send({corner.x + c + ((random & 0xffff) * span >> 16), corner.y + r + ((random >> 16) * span >> 16)}, heat);
    }
    return cells.size();
  }

  u32 seed_;
  u32 ember_rate_;
  u32 ember_reach_;
  Spots spots_;
  std::vector<Fuel> fuel_;
};

}  // namespace

ModelEntry hotspot() { return model<Hotspot>(); }

}  // namespace tickgrid::models
