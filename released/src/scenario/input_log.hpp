#pragma once

#include <functional>

#include "grid/scenario.hpp"
#include "os/files.hpp"
#include "protocol/log/schedule.hpp"

namespace tickgrid::scenario {

/// The scenario's model, given every input in a log: lines of {"tick": T, "input": {...}}, as GET /v1/inputs has them.
/// An empty path is an empty log. The inputs count as accepted already if the scenario does.
std::unique_ptr<Kernel> model_with_inputs(const Scenario& scenario, const Path& log);
/// The same for a log's text. `source` names it in a UserError.
std::unique_ptr<Kernel> model_with_inputs(const Scenario& scenario, const std::string& source, const std::string& log);

/// Gives the model a log's inputs, and returns them as a gateway would have logged them. Repeats are left out.
std::vector<protocol::Input> add_inputs(Kernel& model, const Scenario& scenario, const std::string& source,
                                        const std::string& log, Acceptance acceptance,
                                        const std::function<bool(const protocol::Input&)>& is_repeat = {});

}  // namespace tickgrid::scenario
