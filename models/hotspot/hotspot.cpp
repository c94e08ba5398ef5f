// A stand-in for a wildfire, to the bit as in docs/reference/hotspot-model.md, whose numbered rules are cited below.
#include <algorithm>
#include <numeric>
#include <optional>
#include <ranges>
#include <utility>

#include "bundled.hpp"
#include "hotspot/spots.hpp"
#include "tickgrid/model.hpp"

namespace tickgrid::models {
namespace {

using u32 = std::uint32_t;
using u64 = std::uint64_t;

template <int kTimes>
void repeat(auto&& visit) {
#pragma GCC unroll 16
  for (int i = 0; i < kTimes; ++i) visit(i);
}

constexpr int kMixSteps = 5;
/// Of several vectors. Clang does not inline that far, and with a sanitizer it takes minutes to compile.
#if defined(__clang__) || defined(TICKGRID_SANITIZED)
constexpr bool kInterleavesSteps = false;
#else
constexpr bool kInterleavesSteps = true;
#endif

/// For one value or a vector of them.
template <class T>
void mix_step(int step, T& v) {
  if (step == 0) v ^= v >> 16;
  if (step == 1) v *= 0x85ebca6bU;
  if (step == 2) v ^= v >> 13;
  if (step == 3) v *= 0xc2b2ae35U;
  if (step == 4) v ^= v >> 16;
}

template <class T>
void mix(T& v) {
#pragma GCC unroll 5
  for (int step = 0; step < kMixSteps; ++step) mix_step(step, v);
}

/// A compiler might otherwise cancel the last step of one round against the first of the next.
[[TICKGRID_AVX512, maybe_unused]] void hide_from_compiler(simd::Avx512::Lanes& v) { asm volatile("" : "+v"(v)); }

u32 mixed(u32 v) {
  mix(v);
  return v;
}

std::array<u32, kTileSide> columns_from(u32 x) {
  std::array<u32, kTileSide> columns;
  std::iota(columns.begin(), columns.end(), x);
  return columns;
}

/// Writes row * 64 + column for each cell of a mask, and may overwrite four numbers more. Returns how many cells it
/// has.
int list_cells(const Mask& mask, u32* cells) {
  int size = 0;
  for (u32 r = 0; r < kTileSide; ++r) {
    u32* to = cells + size;
    u64 row = mask[r];
    size += std::popcount(row);
    do {
#pragma GCC unroll 4
      for (int i = 0; i < 4; ++i, row &= row - 1) *to++ = r * kTileSide + __builtin_ctzll(row | u64{1} << 63);
    } while (row != 0);
  }
  return size;
}

class Hotspot : public Commuting {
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
        spots_(ember_reach_) {
    if (const auto spots = setup.settings.find("spots")) {
      for (const Settings& spot : spots->list()) spots_.add(spot, 0);
    }
  }

  IgnitionSite add_input(const Settings& input, Tick tick) { return spots_.add(input["spot"], tick); }

  bool commutes(const Settings& /*input*/) const override { return true; }

  bool ignites(Square square, Tick tick) const { return spots_.ignite(square, tick); }

  bool habitable(Square square, Tick tick) {
    return std::ranges::any_of(spots_.near(square, tick), [&](const Ring& ring) { return ring.touches(square); });
  }

  template <class Simd>
  void step(Tile<Hotspot>& tile, Simd /*vectors*/) {
    const std::optional<int> rounds = solid_rounds(tile);
    if (!rounds) change_active(tile);
    Plane<u32>& traces = tile.cells().trace;
    for (const Arrival<Far>& ember : tile.arrivals()) {  // rule 4
      u32& trace = traces[ember.row()][ember.column()];
      trace = mixed(trace + ember.message());
    }
    Mask throwing;
    Burning<Simd> burning{tile, throwing, ember_rate_};
    rounds ? burning.run_solid(*rounds) : burning.run_ragged(fuel_, [&] { heat_newborn(tile); });
    tile.add(kCells, rounds ? kTileSide * kTileSide : count(tile.active()));
    tile.add(kEmbers, throw_embers<Simd>(tile, throwing));
  }

 private:
  /// The cells of a tile that take at least so many rounds.
  struct Fuel {
    int rounds;
    Mask cells;
  };

  /// Rules 5 to 7, the checksum, and which cells throw an ember. A round of mix() is one long chain of dependent
  /// instructions, so a batch of vectors goes through the rounds side by side to keep the processor's multipliers busy.
  template <class Simd>
  struct Burning {
    using Lanes = typename Simd::Lanes;
    using WideLanes = typename Simd::WideLanes;
    static constexpr int kLanes = Simd::kLanes;
    static constexpr int kPerRow = kTileSide / kLanes;
    static constexpr int kVectors = kTileSide * kPerRow;
    /// Whole rows. Without AVX-512 a few of them find no register, which costs less than idle multipliers.
    static constexpr int kBatch = 16;
    using Batch = Lanes[kBatch];

    Tile<Hotspot>& tile;
    Mask& throwing;
    const u32 ember_rate;
    Cells& cells = tile.cells();
    const Point origin = tile.origin();
    const u32 tick = u32(tile.tick());
    alignas(64) const std::array<u32, kTileSide> xs = columns_from(origin.x);
    int fetched = 0;

    /// Fetches one more vector of the next tile's cells, unless so many have been. A burst of prefetches would hold up
    /// the loads, so they are spread over the rounds, and over settle() where those are too few.
    void look_ahead(int vectors) {
      if (fetched < vectors) tile.look_ahead<sizeof(Cells), kVectors>(fetched++);
    }

    /// All cells are active and take the same rounds, so each is read and written once, and no lanes are masked.
    void run_solid(int rounds) {
      auto sweep = tile.sweep(&Cells::heat, Simd{});
      WideLanes checksum{};
      for (int top = 0; top < kTileSide; top += kBatch / kPerRow) {
        Batch heat;
        repeat<kBatch / kPerRow>([&](int n) {
          sweep.next_row([&](int c, const auto& was) { gather(top + n, c, was, heat[n * kPerRow + c / kLanes]); });
        });
        mix_all(heat, rounds);
        repeat<kBatch / kPerRow>([&](int n) { settle<true>(top + n, heat + n * kPerRow, checksum); });
      }
      add(checksum);
    }

    /// Takes one rule at a time, so that only the vectors that have a fuel go through its rounds.
    void run_ragged(const std::vector<Fuel>& fuel, auto&& heat_newborn) {
      auto sweep = tile.sweep(&Cells::heat, Simd{});
      for (int r = 0; r < kTileSide; ++r) {
        sweep.next_row([&](int c, const auto& was) {
          Lanes heat;
          gather(r, c, was, heat);
          simd::store(heat, &cells.heat[r][c]);
        });
      }
      heat_newborn();
      int done = 0;
      for (const Fuel& level : fuel | std::views::reverse)
        burn(level.cells, level.rounds - std::exchange(done, level.rounds));
      WideLanes checksum{};
      for (int r = 0; r < kTileSide; ++r) {
        Lanes heat[kPerRow];
        repeat<kPerRow>([&](int i) { simd::load(&cells.heat[r][i * kLanes], heat[i]); });
        settle<false>(r, heat, checksum);
      }
      add(checksum);
    }

    void gather(int r, int c, const auto& was, Lanes& heat) const {
      Lanes trace, ticks;
      simd::load(&cells.trace[r][c], trace);
      Simd::fill(tick, ticks);
      // 3 west + 5 east + 7 north + 11 south, in fewer instructions.
      const Lanes west_south = was.west + was.south;
      heat = was.own + trace + ticks + 8 * (was.north + was.south) + 4 * (west_south + was.east) +
             (was.east - west_south - was.north);
    }

    void mix_all(Batch& heat, int rounds) {
      if constexpr (kInterleavesSteps && std::is_same_v<Simd, simd::Avx512>) return mix_staggered(heat, rounds);
      for (int round = 0; round < rounds; ++round) {
        look_ahead(kVectors);
        if constexpr (kInterleavesSteps) {
          // Four at a time keep the multipliers busier than one, and still find registers.
          repeat<kBatch / 4>([&](int four) {
            repeat<kMixSteps>([&](int step) { repeat<4>([&](int i) { mix_step(step, heat[4 * four + i]); }); });
          });
        } else {
          repeat<kBatch>([&](int i) { mix(heat[i]); });
        }
      }
    }

    /// Every vector takes every step of every round. But they start one after another, so that some multiply while
    /// others shift. That pays only if all of them stay in registers.
    void mix_staggered(Batch& heat, int rounds) {
      const auto take_steps = [&](int from, int end) {
        repeat<kMixSteps>([&](int n) {
          repeat<kBatch>([&](int i) {
            const int step = n + i % kMixSteps;
            if (step < from || step >= end) return;
            Lanes stepped = heat[i];
            mix_step(step % kMixSteps, stepped);
            hide_from_compiler(stepped);
            heat[i] = stepped;
          });
        });
      };
      take_steps(kMixSteps, 2 * kMixSteps);
      for (int round = 1; round < rounds; ++round) {
        look_ahead(kVectors);
        take_steps(0, 2 * kMixSteps);
      }
      take_steps(0, kMixSteps);
    }

    /// Takes those of these cells that are active through some more rounds.
    void burn(const Mask& fuelled, int rounds) {
      std::array<std::uint16_t, kVectors + kBatch> vectors;  // each by its first cell
      int size = 0;
      for (int r = 0; r < kTileSide; ++r) {
        const u64 burning = fuelled[r] & tile.active()[r];
        repeat<kPerRow>([&](int i) {
          vectors[size] = r * kTileSide + i * kLanes;
          size += burning >> i * kLanes << (kTileSide - kLanes) != 0 ? 1 : 0;
        });
      }
      // The last batch is filled with repeats, which all write the same values.
      if (size > 0) std::fill_n(&vectors[size], kBatch, vectors[size - 1]);
      const auto heat_at = [&](unsigned cell) { return &cells.heat[cell / kTileSide][cell % kTileSide]; };
      for (int first = 0; first < size; first += kBatch) {
        Batch heat;
        repeat<kBatch>([&](int i) { simd::load(heat_at(vectors[first + i]), heat[i]); });
        mix_all(heat, rounds);
        repeat<kBatch>([&](int i) {
          const unsigned cell = vectors[first + i];
          Lanes blend;
          simd::load(heat_at(cell), blend);
          Simd::copy_where(fuelled[cell / kTileSide] >> cell % kTileSide, heat[i], blend);
          simd::store(blend, heat_at(cell));
        });
      }
    }

    /// Writes one row, from the vectors that have been through their rounds.
    template <bool kSolid>
    void settle(int r, const Lanes* burnt, WideLanes& checksum) {
      const u64 alive = kSolid ? ~u64{0} : tile.active()[r];
      Lanes y;
      Simd::fill(origin.y + r, y);
      u64 throws = 0;
      repeat<kPerRow>([&](int i) {
        const int c = i * kLanes;
        look_ahead(r * kPerRow + i + 1);
        Lanes kept = ~Lanes{}, trace, x;
        simd::load(&xs[c], x);
        if (!kSolid) Simd::copy_where(~alive >> c, Lanes{}, kept);
        const Lanes heat = burnt[i] & kept;
        simd::load(&cells.trace[r][c], trace);
        trace = ((trace << 5 | trace >> 27) + heat) & kept;
        simd::store(heat, &cells.heat[r][c]);
        simd::store(trace, &cells.trace[r][c]);
        Simd::add_products((heat + x) & kept, trace + y, checksum);
        throws |= Simd::below(trace >> 16, ember_rate) << c;
      });
      throwing[r] = throws & alive;
    }

    void add(const WideLanes& checksum) {
      u64 sum = 0;
      repeat<kLanes / 2>([&](int lane) { sum += checksum[lane]; });
      tile.add(kChecksum, sum);
    }
  };

  /// The rounds of a tile's cells, if all are active, stay so, and take the same number.
  std::optional<int> solid_rounds(const Tile<Hotspot>& tile) {
    for (const Ring& ring : spots_.near(tile.square(), tile.tick())) {
      if (!ring.touches(tile.square())) continue;
      return ring.covers_all(tile.square()) && is_full(tile.active()) ? std::optional(ring.rounds) : std::nullopt;
    }
    return std::nullopt;
  }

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

  /// Rules 1 and 2.
  void change_active(Tile<Hotspot>& tile) {
    list_fuel(tile);
    Mask touched = tile.reached();
    for (const Arrival<Far>& ember : tile.arrivals()) touched[ember.row()] |= u64{1} << ember.column();
    for (const Ring& ring : spots_.near(tile.square(), tile.tick())) {
      if (!ring.ignites) continue;
      const Mask lit = ring.cells_in(tile.square());
      for (int r = 0; r < kTileSide; ++r) touched[r] |= lit[r];
    }
    for (int r = 0; r < kTileSide; ++r) {
      const u64 covered = fuel_.empty() ? 0 : fuel_.back().cells[r];
      born_[r] = touched[r] & covered & ~tile.active()[r];
      tile.active()[r] = (tile.active()[r] & covered) | born_[r];
    }
  }

  /// Rule 3. A new cell's fields were zero, and its neighbours must read them so. Its heat is therefore added to the
  /// sum of rule 5 afterwards.
  void heat_newborn(Tile<Hotspot>& tile) const {
    const Point origin = tile.origin();
    for (int r = 0; r < kTileSide; ++r) {
      if (born_[r] == 0) continue;
      const u32 row_seed = mixed(origin.y + r + seed_);
      for_each_column(born_[r], [&](int c) { tile.cells().heat[r][c] += mixed(origin.x + c + row_seed); });
    }
  }

  template <class Simd>
  int throw_embers(Tile<Hotspot>& tile, const Mask& throwing) const {
    using Lanes = typename Simd::Lanes;
    const Cells& cells = tile.cells();
    alignas(64) std::array<u32, kTileSide * kTileSide + Simd::kLanes> places, heats, traces;
    const int size = list_cells(throwing, places.data());
    for (int n = 0; n < size; ++n) {
      heats[n] = cells.heat[places[n] / kTileSide][places[n] % kTileSide];
      traces[n] = cells.trace[places[n] / kTileSide][places[n] % kTileSide];
    }
    for (auto* list : {&places, &heats, &traces}) simd::store(Lanes{}, &(*list)[size]);
    Lanes span, west, north;
    Simd::fill(2 * ember_reach_ + 1, span);
    Simd::fill(tile.origin().x - ember_reach_, west);
    Simd::fill(tile.origin().y - ember_reach_, north);
    for (int first = 0; first < size; first += Simd::kLanes) {
      Lanes place, heat, random;
      simd::load(&places[first], place);
      simd::load(&heats[first], heat);
      simd::load(&traces[first], random);
      mix(random ^= heat);
      const Lanes x = west + place % kTileSide + ((random & 0xffff) * span >> 16);
      const Lanes y = north + place / kTileSide + ((random >> 16) * span >> 16);
      tile.send_lanes(size - first, x, y, heat);
    }
    return size;
  }

  u32 seed_;
  u32 ember_rate_;
  u32 ember_reach_;
  Spots spots_;
  // Of the last tile that was not solid.
  std::vector<Fuel> fuel_;
  Mask born_ = {};
};

}  // namespace

ModelEntry hotspot() { return model<Hotspot>(); }

}  // namespace tickgrid::models
