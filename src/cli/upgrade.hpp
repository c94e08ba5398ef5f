// Lets this build take over a run that another has computed. journal/upgrades.md says what the check proves.
#pragma once

#include "cli/run_status.hpp"
#include "grid/scenario.hpp"
#include "io/process/supervisor.hpp"

namespace tickgrid {

/// Computes every published tick again from tick 0, in this process, and upgrades the run only if all are the same.
/// Throws a UserError that names the first tick that differs. If it is stopped, it returns with nothing changed.
void upgrade_if_same(const std::vector<HttpServer>& gateways, const PendingUpgrade& upgrade, const Scenario& scenario,
                     const Notify& notify, const std::stop_token& stop);

/// Upgrades the run on the operator's word alone. `status` has a pending upgrade.
void force_upgrade(const std::vector<HttpServer>& gateways, const RunStatus& status, const Notify& notify);

}  // namespace tickgrid
