#pragma once

#include <functional>

#include "grid/model/scenario.hpp"
#include "os/files.hpp"
#include "protocol/log/schedule.hpp"

namespace tickgrid::scenario {

/// The scenario's model, given every input in a log: lines of {"tick": T, "input": {...}}, as GET /v1/inputs has them.
/// An empty path is an empty log. The inputs count as accepted already if the scenario does.
std::unique_ptr<Kernel> model_with_inputs(const Scenario& scenario, const Path& log);
/// The same for a log's text. `source` names it in a UserError.
std::unique_ptr<Kernel> model_with_inputs(const Scenario& scenario, const std::string& source, const std::string& log);

/// The tick for an input whose line names none.
using UsualTick = std::function<Tick(const Settings& input)>;
using IsRepeat = std::function<bool(const protocol::Input& input, bool names_tick)>;

/// Gives the model a log's inputs, and returns them as a gateway would have logged them. Repeats are left out.
/// With `usual_tick`, a line need not have a tick.
std::vector<protocol::Input> add_inputs(Kernel& model, const Scenario& scenario, const std::string& source,
                                        const std::string& log, Acceptance acceptance, const IsRepeat& is_repeat = {},
                                        const UsualTick& usual_tick = {});

}  // namespace tickgrid::scenario
