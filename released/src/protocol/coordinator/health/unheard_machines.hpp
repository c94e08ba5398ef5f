#pragma once

#include "protocol/coordinator/failure_detector.hpp"
#include "protocol/roles.hpp"

namespace tickgrid::protocol {

/// The machines of the cluster file from which no worker or store is heard.
std::vector<std::string> unheard_machines(const CoordinatorOptions& options, const FailureDetector& detector);

}  // namespace tickgrid::protocol
