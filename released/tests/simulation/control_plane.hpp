#pragma once

#include "plan.hpp"

namespace tickgrid::sim {

/// What a process sends and receives in a second, and how many links it uses, in both directions.
struct ProcessCost {
  double messages_in = 0;
  double messages_out = 0;
  double bytes_in = 0;
  double bytes_out = 0;
  double links = 0;

  double messages() const { return messages_in + messages_out; }
};

/// In a steady state. Each figure is the highest of any process in that role. A worker's and a store's messages are
/// those of the control lane alone, since the rest depend on the grid.
struct ControlPlaneCost {
  Duration start_up{};
  ProcessCost leader;
  ProcessCost standby;
  ProcessCost gateway;
  ProcessCost worker;
  ProcessCost store;
  double etcd_requests = 0;
  double etcd_bytes_written = 0;
};

/// Runs a wide_plan() under every checker.
ControlPlaneCost measure_control_plane(const Plan& plan);

/// As a Markdown table, with a row for each number of workers.
void print_control_plane(std::span<const u32> sizes, u32 workers_per_node, u32 replicas);

}  // namespace tickgrid::sim
