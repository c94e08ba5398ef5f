#include "tickgrid/input_index.hpp"

#include <gmock/gmock.h>

#include "tickgrid/random.hpp"

namespace tickgrid {
namespace {

using testing::ElementsAre;
using testing::UnorderedElementsAreArray;

std::vector<int> found_in(const InputIndex<int>& index, const Extent& wanted) {
  std::vector<int> found;
  index.for_each(wanted, [&](int item) { found.push_back(item); });
  return found;
}

TEST(InputIndex, EveryCopyFindsWhatItHeldWhenItWasMade) {
  Random random(1, {}, 0);
  const auto below = [&](int end) { return std::int64_t(random.bits() % end); };
  const auto draw = [&] {
    const std::int64_t x = below(1000) - 100, y = below(1000) - 100, first = below(50);
    return Extent{{x, y, x + below(200), y + below(200)}, first, below(3) == 0 ? Extent::kForever : first + below(5)};
  };
  std::vector<Extent> extents;
  std::vector<InputIndex<int>> copies(1);
  for (int item = 0; item < 1000; ++item) {
    copies.push_back(copies.back());
    copies.back().add(extents.emplace_back(draw()), item);
  }
  for (int held = 0; held < std::ssize(copies); ++held) {
    const Extent wanted = draw();
    std::vector<int> expected;
    for (int item = 0; item < held; ++item) {
      if (extents[item].overlaps(wanted)) expected.push_back(item);
    }
    ASSERT_THAT(found_in(copies[held], wanted), UnorderedElementsAreArray(expected));
  }
}

TEST(InputIndex, ASearchLooksAtFewOfManyItems) {
  InputIndex<int> index;
  for (int n = 0; n < 50'000; ++n) {
    const std::int64_t x = n % 250 * 100, y = n / 250 * 100;
    index.add({{x, y, x + 9, y + 9}, n}, n);  // everywhere, for ever
    index.add({{0, 0, 9, 9}, n, n}, -n);      // in one place, for one tick each
  }
  const Extent wanted{{0, 0, 150, 50}, 30'000, 30'000};
  int looked_at = 0;
  index.any_where([&](const Extent& extent) { return ++looked_at, extent.overlaps(wanted); },
                  [](int) { return false; });
  EXPECT_THAT(found_in(index, wanted), ElementsAre(-30'000, 0, 1));
  EXPECT_LT(looked_at, 300);
}

TEST(InputIndex, ASeriesKeepsTheLastItemOfEachTick) {
  InputIndex<int> series;
  for (const auto [tick, item] : {std::array{7, 1}, {3, 2}, {7, 3}, {9, 4}})
    series.replace({.first = tick, .last = tick}, item);
  EXPECT_THAT(found_in(series, {}), ElementsAre(2, 3, 4));
  EXPECT_EQ(series.latest_by(2), nullptr);
  EXPECT_EQ(*series.latest_by(7), 3);
  EXPECT_EQ(*series.latest_by(8), 3);
}

}  // namespace
}  // namespace tickgrid
