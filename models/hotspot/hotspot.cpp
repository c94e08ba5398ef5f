// The synthetic stand-in for a wildfire, to the bit as in docs/hotspot-model.md, whose numbered rules are cited below.
#include <algorithm>
#include <ranges>
#include <utility>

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
  static constexpr std::array omits{Optional::pages, Optional::describe};

  /// An ember carries the heat of the cell that threw it.
  using Far = u32;
  u32 reach() const { return ember_reach_; }

  explicit Hotspot(const Setup& setup)
      : seed_(setup.seed),
        ember_rate_(setup.settings["ember_rate"].integer(0, 65536)),
        ember_reach_(setup.settings["ember_reach"].integer(0, 32767)),
        spots_(ember_reach_, setup.ticks - 1) {
    if (const auto spots = setup.settings.find("spots")) {
      for (const Settings& spot : spots->list()) spots_.add(spot, 0);
    }
  }

  IgnitionSite add_input(const Settings& input, Tick tick) { return spots_.add(input["spot"], tick); }

  bool ignites(Square square, Tick tick) const { return spots_.ignite(square, tick); }

  bool habitable(Square square, Tick tick) {
    return std::ranges::any_of(spots_.near(square, tick), [&](const Ring& ring) { return ring.touches(square); });
  }

  template <class Simd>
  void step(Tile<Hotspot>& tile, Simd /*vectors*/) {
    list_fuel(tile);
    const bool solid = fuel_.size() == 1 && is_full(fuel_.front().cells) && is_full(tile.active());
    const Before<u32> heard = tile.before(&Cells::heat);
    if (!solid) change_active(tile);
    for (const Arrival<Far>& ember : tile.arrivals()) {  // rule 4
      u32& trace = tile.cells().trace[ember.row()][ember.column()];
      trace = mixed(trace + ember.message());
    }
    const Mask throwing = solid ? Sweep<Simd, true>{tile, heard, fuel_, ember_rate_}.run()
                                : Sweep<Simd, false>{tile, heard, fuel_, ember_rate_}.run();
    tile.add(kCells, count(tile.active()));
    tile.add(kEmbers, throw_embers(tile, throwing));
  }

 private:
  /// The cells of a tile that take at least so many rounds.
  struct Fuel {
    int rounds;
    Mask cells;
  };

  /// Rules 5 to 7, and the checksum. A round of mix() is one long chain of dependent instructions, so a batch of
  /// vectors, one above the other, goes through the rounds side by side to keep the processor's multipliers busy.
  /// In a solid tile all cells are active and take the same rounds, so that no lanes need be masked.
  template <class Simd, bool kSolid>
  struct Sweep {
    using Lanes = typename Simd::Lanes;
    static constexpr int kBatch = 8;
    using Batch = std::array<Lanes, kBatch>;

    Tile<Hotspot>& tile;
    const Before<u32>& heard;
    const std::vector<Fuel>& fuel;
    u32 ember_rate;

    /// Returns the cells that throw an ember.
    Mask run() {
      Mask throwing = {};
      typename Simd::WideLanes checksum{};
      for (int top = 0; top < kTileSide; top += kBatch) {
        for (int c = 0; c < kTileSide; c += Simd::kLanes) {
          for (int lane = 0; lane < Simd::kLanes; lane += kBatch) tile.look_ahead(top + (c + lane) / kBatch);
          Batch heat;
          gather(top, c, heat);
          burn(top, c, heat);
          settle(top, c, heat, checksum, throwing);
        }
      }
      for (int lane = 0; lane < Simd::kLanes / 2; ++lane) tile.add(kChecksum, checksum[lane]);
      return throwing;
    }

    /// Calls visit(index, row) for each vector of a batch.
    static void for_each_row(int top, auto&& visit) {
#pragma GCC unroll 8
      for (int i = 0; i < kBatch; ++i) visit(i, top + i);
    }

    void gather(int top, int c, Batch& heat) const {
      const Cells& cells = tile.cells();
      const auto tick = u32(tile.tick());
      for_each_row(top, [&](int i, int r) {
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

    static void mix_all(Batch& heat, int rounds) {
      for (int round = 0; round < rounds; ++round) for_each_row(0, [&](int i, int) { mix(heat[i]); });
    }

    void burn(int top, int c, Batch& heat) const {
      if (kSolid) return mix_all(heat, fuel.front().rounds);
      int done = 0;
      for (const Fuel& level : fuel | std::views::reverse) {
        u64 any = 0;
        for_each_row(top, [&](int, int r) { any |= level.cells[r] & tile.active()[r]; });
        if (any >> c << (kTileSide - Simd::kLanes) == 0) return;
        Batch burnt = heat;
        mix_all(burnt, level.rounds - std::exchange(done, level.rounds));
        for_each_row(top, [&](int i, int r) { Simd::copy_where(level.cells[r] >> c, burnt[i], heat[i]); });
      }
    }

    void settle(int top, int c, const Batch& burnt, typename Simd::WideLanes& checksum, Mask& throwing) {
      Cells& cells = tile.cells();
      const Mask& active = tile.active();
      const Point origin = tile.origin();
      Lanes x;
      for (int lane = 0; lane < Simd::kLanes; ++lane) x[lane] = lane;
      x += origin.x + c;
      Lanes y = Lanes{} + (origin.y + top);
      for_each_row(top, [&](int i, int r) {
        const u64 alive = kSolid ? ~u64{0} : active[r] >> c;
        Lanes kept = ~Lanes{}, trace;
        if (!kSolid) Simd::copy_where(~alive, Lanes{}, kept);
        const Lanes heat = burnt[i] & kept;
        simd::load(&cells.trace[r][c], trace);
        trace = ((trace << 5 | trace >> 27) + heat) & kept;
        simd::store(heat, &cells.heat[r][c]);
        simd::store(trace, &cells.trace[r][c]);
        Simd::add_products((heat + x) & kept, trace + y, checksum);
        throwing[r] |= (Simd::below(trace >> 16, ember_rate) & alive) << c;
        y += 1;
      });
    }
  };

  /// Costliest first. Each level includes those before it.
  void list_fuel(const Tile<Hotspot>& tile) {
    fuel_.clear();
    for (const Ring& ring : spots_.near(tile.square(), tile.tick())) {
      if (!ring.touches(tile.square())) continue;
      if (fuel_.empty() || fuel_.back().rounds != ring.rounds)
        fuel_.push_back({ring.rounds, fuel_.empty() ? Mask{} : fuel_.back().cells});
      const Mask covered = ring.cells_in(tile.square());
      for (int r = 0; r < kTileSide; ++r) fuel_.back().cells[r] |= covered[r];
      if (is_full(fuel_.back().cells)) return;
    }
  }

  /// Rules 1 to 3. A new cell's trace is zero already, like every field of a cell that is not active.
  void change_active(Tile<Hotspot>& tile) {
    Mask touched = tile.reached();
    for (const Arrival<Far>& ember : tile.arrivals()) touched[ember.row()] |= u64{1} << ember.column();
    for (const Ring& ring : spots_.near(tile.square(), tile.tick())) {
      if (!ring.ignites) continue;
      const Mask lit = ring.cells_in(tile.square());
      for (int r = 0; r < kTileSide; ++r) touched[r] |= lit[r];
    }
    const Point origin = tile.origin();
    for (int r = 0; r < kTileSide; ++r) {
      const u64 covered = fuel_.empty() ? 0 : fuel_.back().cells[r];
      const u64 born = touched[r] & covered & ~tile.active()[r];
      tile.active()[r] = (tile.active()[r] & covered) | born;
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
