#include "http/gateway_metrics.hpp"

#include <gmock/gmock.h>

namespace tickgrid::http {
namespace {

using testing::HasSubstr;
using testing::Not;

TEST(GatewayMetrics, AGatewayThatHearsNoLeaderSaysNothingOfTheRunsCondition) {
  gateway::Overview run;
  const std::string cut_off = GatewayMetrics().page(run, 0);
  run.leader.emplace();
  const std::string in_touch = GatewayMetrics().page(run, 0);
  for (const char* gauge : {"unprotected_shards", "missing_copies", "missing_etcd_members", "damaged_etcd_members"}) {
    EXPECT_THAT(in_touch, HasSubstr(gauge));
    EXPECT_THAT(cut_off, Not(HasSubstr(gauge)));
  }
  for (const char* gauge : {"tickgrid_run_state", "tickgrid_run_tick"}) EXPECT_THAT(cut_off, HasSubstr(gauge));
}

TEST(GatewayMetrics, LeaveOutTheGenerationUntilItIsKnown) {
  gateway::Overview run;
  EXPECT_THAT(GatewayMetrics().page(run, 0), Not(HasSubstr("tickgrid_run_generation")));
  run.generation = protocol::Generation{3};
  EXPECT_THAT(GatewayMetrics().page(run, 0), HasSubstr("tickgrid_run_generation 3"));
}

}  // namespace
}  // namespace tickgrid::http
