// Tile's vector functions must do just what its plain ones do, at every width.
#include <gtest/gtest.h>

#include "base/hash.hpp"
#include "grid/reference.hpp"
#include "tickgrid/model.hpp"

namespace tickgrid::grid {
namespace {

/// Stands for a Simd type where the plain functions are to be used.
struct Plain {};

/// Each cell becomes a weighted sum of those around it, and sends messages. Its tiles touch at sides and at corners.
template <class T, Neighbourhood kNeighbourhood, class Simd, std::size_t kWords>
struct Stir {
  static constexpr std::string_view name = "stir";
  struct Cells {
    Plane<u8> first;  // so that the other's strips do not start where the tile's do
    Plane<T> value;
  };
  static constexpr std::tuple fields{Field{"first", &Cells::first, Visibility::near},
                                     Field{"value", &Cells::value, Visibility::near}};
  static constexpr Neighbourhood neighbourhood = kNeighbourhood;
  static constexpr std::array totals{Total{"got"}};
  static constexpr std::array omits{Optional::habitable, Optional::add_input, Optional::pages, Optional::describe};
  using Far = std::array<u32, kWords>;

  explicit Stir(const Setup& /*setup*/) {}
  static u32 reach() { return 64; }
  static bool ignites(Square square, Tick tick) { return tick == 0 && square.x < 128 && square.y < 128; }

  static void step(Tile<Stir>& tile) {
    stir(tile);
    const u64 seed = hash_pair(morton(tile.origin()), tile.tick());
    for (int r = 0; r < kTileSide && tile.tick() == 0; ++r) {
      for (int c = 0; c < kTileSide; ++c) tile.cells().value[r][c] = T(hash_pair(seed, r * kTileSide + c) % 100);
    }
    tile.active().fill(~u64{0});
    u64 got = 0;
    for (const Arrival<Far>& one : tile.arrivals()) {
      for (const u32 word : one.message()) got = hash_pair(got + one.row() * kTileSide + one.column(), word);
    }
    tile.add(0, got);
    send(tile, int(seed % 40), std::make_index_sequence<kWords>{});
  }

  static void stir(Tile<Stir>& tile) {
    Plane<T>& value = tile.cells().value;
    if constexpr (std::is_same_v<Simd, Plain>) {
      const Before<T> was = tile.before(&Cells::value);
      for (int r = 0; r < kTileSide; ++r) {
        for (int c = 0; c < kTileSide; ++c) {
          value[r][c] = T(was[r][c] + 2 * was[r][c - 1] + 3 * was[r][c + 1] + 4 * was[r - 1][c] + 5 * was[r + 1][c]);
          if constexpr (kNeighbourhood == Neighbourhood::eight)
            value[r][c] += 6 * was[r - 1][c - 1] + 7 * was[r - 1][c + 1] + 8 * was[r + 1][c - 1] + was[r + 1][c + 1];
        }
      }
    } else {
      auto sweep = tile.sweep(&Cells::value, Simd{});
      for (int r = 0; r < kTileSide; ++r) {
        sweep.next_row([&](int c, const auto& was) {
          auto sum = was.own + 2 * was.west + 3 * was.east + 4 * was.north + 5 * was.south;
          if constexpr (kNeighbourhood == Neighbourhood::eight)
            sum += 6 * was.north_west + 7 * was.north_east + 8 * was.south_west + was.south_east;
          simd::store(sum, &value[r][c]);
        });
      }
    }
  }

  template <std::size_t... kWord>
  static void send(Tile<Stir>& tile, int count, std::index_sequence<kWord...> /*words*/) {
    const Point origin = tile.origin();
    if constexpr (std::is_same_v<Simd, Plain>) {
      for (u32 n = 0; n < u32(count); ++n) tile.send({origin.x + 3 * n, origin.y - n}, Far{n + u32(100 * kWord)...});
    } else {
      for (int first = 0; first < count; first += Simd::kLanes) {
        typename Simd::Lanes n{};
        for (int lane = 0; lane < Simd::kLanes; ++lane) n[lane] = first + lane;
        tile.send_lanes(count - first, origin.x + 3 * n, origin.y - n, n + u32(100 * kWord)...);
      }
    }
  }
};

template <class Model>
std::vector<TickSummary> first_ticks() {
  Reference reference(*model<Model>().create({.seed = 1, .settings = Settings(nullptr)}));
  return {reference.step(), reference.step(), reference.step(), reference.step()};
}

template <class T, Neighbourhood kNeighbourhood, std::size_t kWords, class Simd>
void expect_what_plain_functions_give() {
  const std::vector<TickSummary> plain = first_ticks<Stir<T, kNeighbourhood, Plain, kWords>>();
  EXPECT_NE(plain.back().totals[0], 0);
  EXPECT_EQ((first_ticks<Stir<T, kNeighbourhood, Simd, kWords>>()), plain);
}

TEST(Vectors, OfFourLanes) { expect_what_plain_functions_give<u32, Neighbourhood::eight, 4, simd::Sse2>(); }
TEST(Vectors, OfDoubles) { expect_what_plain_functions_give<double, Neighbourhood::four, 2, simd::Avx2>(); }
TEST(Vectors, OfAWholeRow) { expect_what_plain_functions_give<u8, Neighbourhood::eight, 3, simd::Avx512>(); }

TEST(Vectors, OnlyZeroOfEitherSignIsInactive) {
  std::array<float, kTileSide> row = {};
  row[1] = -0.0F;
  row[17] = 1e-40F;
  row[63] = std::numeric_limits<float>::quiet_NaN();
  EXPECT_EQ(simd::not_zero(row.data()), u64{1} << 17 | u64{1} << 63);
}

/// One tile sends itself more messages in each tick, so that from none to most of them share a cell with another.
struct Crowd {
  static constexpr std::string_view name = "crowd";
  struct Cells {
    Plane<u8> unused;
  };
  static constexpr std::tuple fields{Field{"unused", &Cells::unused}};
  static constexpr Neighbourhood neighbourhood = Neighbourhood::four;
  static constexpr std::array totals{Total{"got"}, Total{"misplaced"}};
  static constexpr std::array omits{Optional::habitable, Optional::add_input, Optional::pages, Optional::describe};
  using Far = u64;

  explicit Crowd(const Setup& /*setup*/) {}
  static u32 reach() { return 0; }
  static bool ignites(Square square, Tick tick) { return tick == 0 && square.x == 0 && square.y == 0; }

  /// Row, column and message.
  static std::vector<std::tuple<int, int, Far>> sent_in(Tick tick) {
    std::vector<std::tuple<int, int, Far>> sent;
    for (Tick n = 0; n < tick; ++n) {
      const u64 dice = hash_pair(tick, n);
      sent.emplace_back(dice % kTileSide, dice / kTileSide % (tick % 2 == 0 ? 3 : kTileSide), dice & 0x3'0003'0000);
    }
    return sent;
  }

  static void step(Tile<Crowd>& tile) {
    tile.active()[0] = 1;
    auto expected = sent_in(tile.tick() - 1);
    std::ranges::sort(expected);
    std::size_t n = 0;
    for (const Arrival<Far>& one : tile.arrivals())
      tile.add(1, expected.at(n++) != std::tuple(one.row(), one.column(), one.message()) ? 1 : 0);
    tile.add(0, n);
    for (const auto& [r, c, message] : sent_in(tile.tick())) tile.send({u32(c), u32(r)}, message);
  }
};

TEST(Arrivals, AreSortedHoweverManyShareACell) {
  Reference reference(*model<Crowd>().create({.seed = 1, .settings = Settings(nullptr)}));
  reference.step();
  for (u64 sent = 0; sent < 600; ++sent) ASSERT_EQ(reference.step().totals, (Totals{sent, 0}));
}

}  // namespace
}  // namespace tickgrid::grid
