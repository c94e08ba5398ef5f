#include "protocol/tree.hpp"

#include <gtest/gtest.h>

namespace tickgrid {
namespace {

TEST(Tree, ReachesEveryMemberOnceAndStaysShallow) {
  for (const u32 size : {1U, 48U, 49U, 400U, 2000U, 5000U}) {
    Roster roster(size);
    std::vector<int> visits(size);
    const auto visit = [&](auto& self, const Member* parent, const Member* member, int depth) -> void {
      const TreePlace place = place_in_tree(roster, *member);
      ++visits[member - roster.data()];
      EXPECT_EQ(place.parent, parent);
      EXPECT_LE(place.children.size(), kTreeFanOut);
      EXPECT_LE(depth, size <= 2000 ? 2 : 3);
      for (const Member* child : place.children) self(self, member, child, depth + 1);
    };
    for (const Member* member : top_of_tree(roster)) visit(visit, nullptr, member, 1);
    EXPECT_EQ(visits, std::vector<int>(size, 1));
  }
}

TEST(Coverage, TellsAGapAndAnOverlapOfEqualWidthFromAWhole) {
  const Coverage whole = coverage_of({&kAllKeys, 1});
  EXPECT_EQ(coverage_of(Ranges{{9, kEndKey}, {0, 4}, {4, 9}}), whole);
  EXPECT_NE(coverage_of(Ranges{{0, 5}, {4, 8}, {9, kEndKey}}), whole);
}

}  // namespace
}  // namespace tickgrid
