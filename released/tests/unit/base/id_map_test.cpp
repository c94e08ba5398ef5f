#include "base/id_map.hpp"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace tickgrid {
namespace {

TEST(IdMap, BehavesAsAnOrderedMap) {
  std::mt19937 random(1);
  IdMap<unsigned, int> map;
  std::map<unsigned, int> expected;
  for (int step = 0; step < 2000; ++step) {
    const unsigned id = random() % 100;
    if (step % 10 == 0) {
      const auto is_erased = [&](const auto& entry) { return entry.first % 17 == id % 17; };
      map.erase_if(is_erased);
      std::erase_if(expected, is_erased);
    } else {
      ASSERT_EQ(map[id] += step, expected[id] += step);
    }
    using Entries = std::vector<std::pair<unsigned, int>>;
    ASSERT_EQ(Entries(map.begin(), map.end()), Entries(expected.begin(), expected.end()));
    ASSERT_EQ(map.find(id) != map.end(), expected.contains(id));
    for (const auto& [key, value] : expected) ASSERT_EQ(map.at(key), value);
  }
}

}  // namespace
}  // namespace tickgrid
