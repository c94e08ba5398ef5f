#include "etcd/slow_link.hpp"

#include <gmock/gmock.h>

namespace tickgrid::etcd {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// The seconds at which member 0 passes the lead to member 2, if it checks each second and always leads again.
std::vector<int> passes_in_five_minutes(const std::vector<RoundTrips>& checks_in_turn) {
  SlowLink link(0);
  std::vector<int> passes;
  for (int second = 1; second <= 300; ++second) {
    const Instant now(second * 1s);
    if (link.find_heir(now, checks_in_turn[second % checks_in_turn.size()]) != 2U) continue;
    link.note_passed(now);
    passes.push_back(second);
  }
  return passes;
}

TEST(SlowLinkOfEtcdsLeader, MovesTheLeadSoonAndThenEverMoreRarely) {
  EXPECT_THAT(passes_in_five_minutes({RoundTrips{{5ms, 0}, {300ms, 2}, {400ms, 1}}}), ElementsAre(5, 65, 185));
}

TEST(SlowLinkOfEtcdsLeader, IsNotInferredFromABusyMachineOneSlowFollowerOrStalls) {
  EXPECT_THAT(passes_in_five_minutes({RoundTrips{{200ms, 0}, {300ms, 2}, {400ms, 1}}}), IsEmpty());
  EXPECT_THAT(passes_in_five_minutes({RoundTrips{{5ms, 0}, {300ms, 2}}}), IsEmpty());
  const RoundTrips stall{{5ms, 0}, {300ms, 2}, {400ms, 1}};
  EXPECT_THAT(passes_in_five_minutes({stall, stall, stall, RoundTrips{{5ms, 0}, {20ms, 2}, {400ms, 1}}}), IsEmpty());
}

}  // namespace
}  // namespace tickgrid::etcd
