#include "protocol/witness_quorum.hpp"

#include <gtest/gtest.h>

namespace tickgrid::protocol {
namespace {

std::size_t most_missing_from_cold(std::size_t witnesses) {
  std::size_t heard = witnesses;
  while (outweighs_old_disks(witnesses, assured_quorum(witnesses), heard - 1, heard - 1)) --heard;
  return witnesses - heard;
}

TEST(WitnessQuorum, NoQuorumConsistsOfOldDisksAndMissingMachines) {
  for (std::size_t all = 1; all <= 5000; ++all)
    ASSERT_LT((all - 1) / 2 + most_missing_from_cold(all), witness_quorum(all)) << all;
}

TEST(WitnessQuorum, AColdStartDoesWithoutATwentieth) {
  for (std::size_t all = 1; all <= 5000; ++all) ASSERT_GE(most_missing_from_cold(all), all / 20) << all;
}

TEST(WitnessQuorum, TwoZonesOfThreeAreOne) {
  for (std::size_t all = 5; all <= 5000; ++all) ASSERT_GE(2 * all / 3, witness_quorum(all)) << all;
}

TEST(WitnessQuorum, ASmallClusterNeedsABareMajority) {
  for (std::size_t all = 1; all < 16; ++all) ASSERT_EQ(witness_quorum(all), all / 2 + 1);
}

}  // namespace
}  // namespace tickgrid::protocol
