// Shapes and firebreaks search their edges through a tree. They must give exactly what testing every edge gives.
#include <gmock/gmock.h>

#include "tickgrid/random.hpp"
#include "wildfire/firebreaks.hpp"
#include "wildfire/shape.hpp"

namespace tickgrid::models::fire {
namespace {

using Chains = std::vector<std::vector<Vector>>;

/// A walk near the tile at (64, 64). Its points are often on the centres or the borders of cells, where ties are.
std::vector<Vector> draw_chain(Random& random) {
  const double stride = std::array{1.0, 8.0, 150.0}[random.bits() % 3];
  const double grain = std::array{0.5, 0.1, 1e-9}[random.bits() % 3];
  std::vector<Vector> chain;
  Vector at{192 * random.uniform(), 192 * random.uniform()};
  for (auto points = 2 + random.bits() % 40; points > 0; --points) {
    chain.push_back(Vector{std::round(at.x / grain), std::round(at.y / grain)} * grain);
    at = at + Vector{random.uniform() - 0.5, random.uniform() - 0.5} * stride;
  }
  return chain;
}

std::vector<Segment> edges_of(const Chains& chains) {
  std::vector<Segment> edges;
  for (const std::vector<Vector>& chain : chains) {
    for (std::size_t n = 1; n < chain.size(); ++n) edges.push_back({chain[n - 1], chain[n]});
  }
  return edges;
}

bool holds(const std::vector<Segment>& edges, bool filled, double radius, Vector point) {
  const auto crosses_to_the_west = [&](const Segment& edge) {
    const auto& [from, to] = edge;
    return (from.y > point.y) != (to.y > point.y) &&
           from.x + (point.y - from.y) / (to.y - from.y) * (to.x - from.x) <= point.x;
  };
  return (filled && std::ranges::count_if(edges, crosses_to_the_west) % 2 == 1) ||
         std::ranges::any_of(edges, [&](const Segment& edge) { return edge.distance_to(point) <= radius; });
}

TEST(Shape, CoversWhatTestingEveryEdgeForEveryCellGives) {
  for (std::uint32_t seed = 0; seed < 150; ++seed) {
    Random random(seed, {}, 0);
    const bool filled = seed % 3 != 0;
    const double radius = std::array{0.75, 1.0, 2.5, 40.0}[random.bits() % 4];
    Chains chains(1 + random.bits() % 4);
    for (std::vector<Vector>& chain : chains) {
      chain = draw_chain(random);
      if (filled) chain.push_back(chain.front());
    }
    const std::vector<Segment> edges = edges_of(chains);
    const auto is_held = [&](int r, int c) { return holds(edges, filled, radius, {64.5 + c, 64.5 + r}); };

    const Shape shape(Polyline(chains), filled, radius);
    const Shape::Cover cover = shape.cover({64, 64});
    EXPECT_TRUE(count(cover.all) == 0 || shape.may_touch({64, 64, kTileSide}));
    for (int r = 0; r < kTileSide; ++r) {
      for (int c = 0; c < kTileSide; ++c) {
        const bool held = is_held(r, c);
        const bool rim = held && !(is_held(r - 1, c) && is_held(r + 1, c) && is_held(r, c - 1) && is_held(r, c + 1));
        ASSERT_EQ(cover.all[r] >> c & 1, held) << "seed " << seed << ", row " << r << ", column " << c;
        ASSERT_EQ(cover.rim[r] >> c & 1, rim) << "seed " << seed << ", row " << r << ", column " << c;
      }
    }
  }
}

/// Compares with testing every edge. Returns whether the line is blocked.
bool check_block(const Chains& chains, const Firebreaks& firebreaks, const Segment& line) {
  constexpr Square kTile{64, 64, kTileSide};
  const bool expected =
      std::ranges::any_of(edges_of(chains), [&](const Segment& edge) { return edge.comes_within(1, line); });
  EXPECT_EQ(Firebreaks::Nearby(firebreaks, kTile, 92, 5).block(line), expected);
  return expected;
}

/// The other tests take comes_within() on trust. Along a line the distance to a segment is convex, so its least value
/// can be found by narrowing down.
TEST(Segment, ComesWithinJustTheDistanceOfItsNearestPoint) {
  for (std::uint32_t seed = 0; seed < 2000; ++seed) {
    Random random(seed, {}, 0);
    const auto point = [&] { return Vector{double(random.bits() % 12), double(random.bits() % 12)}; };
    const Segment edge{point(), point()};
    const Segment line{point(), point()};
    const auto distance_at = [&](double share) { return edge.distance_to(line.from + (line.to - line.from) * share); };
    double low = 0;
    double high = 1;
    while (high - low > 1e-9) {
      const double third = (high - low) / 3;
      if (distance_at(low + third) < distance_at(high - third)) {
        high -= third;
      } else {
        low += third;
      }
    }
    ASSERT_TRUE(edge.comes_within(distance_at(low) + 1e-6, line)) << seed;
    ASSERT_FALSE(distance_at(low) > 1e-5 && edge.comes_within(distance_at(low) - 1e-6, line)) << seed;
  }
}

TEST(Firebreaks, BlockAPathThatGrazesAnEnd) {
  Firebreaks firebreaks;
  firebreaks.add(Polyline({{{100, 0}, {100, 100}}}), 3, 0);
  const Firebreaks::Nearby nearby(firebreaks, {64, 64, kTileSide}, 92, 0);
  EXPECT_TRUE(nearby.block({{90, 102.9}, {110, 102.9}}));
  EXPECT_FALSE(nearby.block({{90, 103.1}, {110, 103.1}}));
}

TEST(Firebreaks, BlockWhatTestingEveryEdgeGives) {
  int blocked = 0;
  for (std::uint32_t seed = 0; seed < 100; ++seed) {
    Random random(seed, {}, 0);
    Chains chains(1 + random.bits() % 12);
    Firebreaks firebreaks;
    for (std::vector<Vector>& chain : chains)
      firebreaks.add(Polyline::grouped_by_place(chain = draw_chain(random)), 1, 5);
    firebreaks.add(Polyline({draw_chain(random)}), 1, 6);
    for (int n = 0; n < 200; ++n) {
      const auto below = [&](int end) { return double(random.bits() % end); };
      const Vector to{64.5 + below(64), 64.5 + below(64)};
      blocked += check_block(chains, firebreaks, {to + Vector{below(41) - 20, below(41) - 20}, to}) ? 1 : 0;
    }
  }
  EXPECT_GT(blocked, 1000);
}

TEST(Firebreaks, DoNotBlockADistantPathThatIsInLineWithOne) {
  for (int tenths = 0; tenths < 2000; ++tenths) {
    const auto on_line = [](double x) { return Vector{x, (x - 0.5) / 3 + 60.5}; };
    const Chains chains{{on_line(0.1 * (tenths % 100)), on_line(20 + 0.1 * (tenths / 7))}};
    Firebreaks firebreaks;
    firebreaks.add(Polyline(chains), 1, 0);
    for (int x = 66; x < 100; x += 3)
      ASSERT_FALSE(check_block(chains, firebreaks, {on_line(x + 0.5), on_line(x + 27.5)}));
  }
}

TEST(Polyline, ASearchWithinManyLoopsThatAreGroupedByPlaceEntersFewRuns) {
  for (const double turn_deg : {17.0, 90.0, 114.6}) {
    std::vector<Vector> chain;
    for (int n = 0; n < 6400; ++n) chain.push_back(Vector{600, 600} + heading(n * turn_deg) * 80);
    int entered = 0;
    Polyline::grouped_by_place(chain).for_each_edge(
        [&](const Polyline::Run& run) {
          return ++entered > 0 && run.hull.may_come_within(1, {610, 600});
        },
        [](const Segment&) {});
    EXPECT_LT(entered, 50) << turn_deg;
  }
}

TEST(Polyline, ASearchBesideALongDiagonalBundleTestsNoEdge) {
  std::vector<Vector> chain;
  for (int n = 0; n < 10'000; ++n) chain.push_back({n % 2 * 2000 + n * 1e-4, n % 2 * 2000.0});
  int tested = 0;
  Polyline({chain}).for_each_edge(
      [](const Polyline::Run& run) {
        return run.hull.may_come_within(1, {1000, 1005});
      },
      [&](const Segment&) { ++tested; });
  EXPECT_EQ(tested, 0);
}

}  // namespace
}  // namespace tickgrid::models::fire
