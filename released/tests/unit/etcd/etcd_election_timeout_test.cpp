#include <gtest/gtest.h>

#include "etcd/election_timeout.hpp"

namespace tickgrid::etcd {
namespace {

TEST(ElectionTimeout, DoublesWhileElectionsComeToNothingUpToALimit) {
  ElectionTimeout timeout;
  std::vector<Duration> values;
  for (u64 term = 1; term < 100; ++term) {
    timeout.note_no_write(term);
    if (timeout.lengthen_if_too_short()) values.push_back(timeout.value());
  }
  EXPECT_EQ(values, (std::vector<Duration>{300ms, 600ms}));
}

TEST(ElectionTimeout, StaysShortWithoutAQuorum) {
  ElectionTimeout timeout;
  for (int look = 0; look < 100; ++look) timeout.note_no_write(1000);
  EXPECT_FALSE(timeout.lengthen_if_too_short());
}

TEST(ElectionTimeout, StaysShortThroughAnyNumberOfElectionsThatSucceed) {
  ElectionTimeout timeout;
  for (u64 term = 1; term < 100; ++term) {
    timeout.note_no_write(term);
    EXPECT_FALSE(timeout.lengthen_if_too_short());
    timeout.note_write();
  }
}

}  // namespace
}  // namespace tickgrid::etcd
