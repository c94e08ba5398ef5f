// Lets this build take over a run that another has computed. journal/upgrades.md says what the check proves.
#pragma once

#include "cluster/gateway_client.hpp"
#include "grid/scenario.hpp"
#include "supervisor/supervisor.hpp"

namespace tickgrid::cli {

/// Computes every published tick again from tick 0, in this process, and upgrades the run only if all are the same.
/// Throws a UserError that names the first tick that differs. If it is stopped, it returns with nothing changed.
void upgrade_if_same(const std::vector<net::HttpServer>& gateways, const cluster::PendingUpgrade& upgrade,
                     const Scenario& scenario, const supervisor::Notify& notify, const std::stop_token& stop);

/// Upgrades the run without any check. `status` must have a pending upgrade.
void force_upgrade(const std::vector<net::HttpServer>& gateways, const cluster::RunStatus& status,
                   const supervisor::Notify& notify);

}  // namespace tickgrid::cli
