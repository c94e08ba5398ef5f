#include "cli/input_log.hpp"

#include <fmt/format.h>

#include <sstream>

#include "base/document.hpp"

namespace tickgrid::cli {

std::unique_ptr<Kernel> model_with_inputs(const Scenario& scenario, const Path& log) {
  return model_with_inputs(scenario, log.string(), log.empty() ? "" : runtime::read_required_file(log));
}

std::unique_ptr<Kernel> model_with_inputs(const Scenario& scenario, const std::string& source, const std::string& log) {
  auto model = scenario.kernel->clone();
  std::istringstream lines(log);
  std::size_t number = 0;
  for (std::string line; std::getline(lines, line);) {
    ++number;
    if (line.find_first_not_of(" \t\r") == std::string::npos) continue;
    const Document document = Document::from_json(fmt::format("{}:{}", source, number), line);
    const Settings root = document.root();
    model->add_input(root["input"], root["tick"].integer(0, std::numeric_limits<std::int32_t>::max()));
    if (const auto key = root.find("key")) key->ignore();
    document.refuse_unread_keys();
  }
  return model;
}

}  // namespace tickgrid::cli
