#include "scenario/input_log.hpp"

#include <fmt/format.h>

#include <sstream>

#include "base/document.hpp"
#include "base/strict_json.hpp"
#include "http/json.hpp"

namespace tickgrid::scenario {
namespace {

constexpr std::string_view kHowToReplay =
    ". To repeat a run that accepted it, name the run's scenario-copy as the scenario";

bool would_replay(const Scenario& scenario, const std::string& line, Tick tick) try {
  grid::add_input(*scenario.kernel->clone(), text_of_member(line, "input"), tick, Acceptance::accepted);
  return true;
} catch (const UserError&) {
  return false;
}

}  // namespace

std::unique_ptr<Kernel> model_with_inputs(const Scenario& scenario, const Path& log) {
  return model_with_inputs(scenario, log.string(), log.empty() ? "" : os::read_required_file(log));
}

std::unique_ptr<Kernel> model_with_inputs(const Scenario& scenario, const std::string& source, const std::string& log) {
  auto model = scenario.kernel->clone();
  add_inputs(*model, scenario, source, log, scenario.acceptance);
  return model;
}

std::vector<protocol::Input> add_inputs(Kernel& model, const Scenario& scenario, const std::string& source,
                                        const std::string& log, Acceptance acceptance) {
  std::vector<protocol::Input> inputs;
  std::istringstream lines(log);
  std::size_t number = 0;
  for (std::string line; std::getline(lines, line);) {
    ++number;
    if (line.find_first_not_of(" \t\r") == std::string::npos) continue;
    const std::string place = fmt::format("{}:{}", source, number);
    const Document document = Document::from_json(place, line, 1);
    const Settings root = document.root();
    const Tick tick = root["tick"].integer(0, std::numeric_limits<std::int32_t>::max());
    root["input"].ignore();
    if (const auto key = root.find("key")) key->ignore();
    document.refuse_unread_keys();
    // The input is read from its own text, by the function that the workers use.
    try {
      grid::add_input(model, text_of_member(line, "input"), tick, acceptance);
    } catch (const UserError& error) {
      const bool replays = would_replay(scenario, line, tick);
      throw UserError(fmt::format("{}: {}{}", place, error.what(), replays ? kHowToReplay : ""));
    }
    inputs.push_back({.tick = tick, .json = http::minify(text_of_member(line, "input"))});
  }
  return inputs;
}

}  // namespace tickgrid::scenario
