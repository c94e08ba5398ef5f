#include "scenario/input_log.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>

#include "base/document.hpp"
#include "base/strict_json.hpp"
#include "grid/judge_input.hpp"
#include "http/json.hpp"

namespace tickgrid::scenario {
namespace {

constexpr std::string_view kHowToReplay =
    ". To repeat a run that accepted it, name the run's scenario-copy as the scenario";

struct Line {
  std::string place;
  Tick tick = 0;
  /// The input's own text.
  std::string input;
};

/// In the order in which a run takes them.
std::vector<Line> read_lines(const std::string& source, const std::string& log) {
  if (log.find('\0') < 4)
    throw UserError(fmt::format("{}: is not UTF-8 text, but perhaps UTF-16; save it as UTF-8", source));
  constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
  std::istringstream text(log);
  if (log.starts_with(kByteOrderMark)) text.ignore(kByteOrderMark.size());
  std::vector<Line> lines;
  std::size_t number = 0;
  for (std::string line; std::getline(text, line);) {
    ++number;
    if (line.find_first_not_of(" \t\r") == std::string::npos) continue;
    const std::string place = fmt::format("{}:{}", source, number);
    const Document document = Document::from_json(place, line, 1);
    const Settings root = document.root();
    const Tick tick = root["tick"].integer(0, std::numeric_limits<std::int32_t>::max());
    root["input"].ignore();
    if (const auto key = root.find("key")) key->ignore();
    document.refuse_unread_keys();
    lines.push_back({place, tick, std::string(text_of_member(line, "input"))});
  }
  std::ranges::stable_sort(lines, {}, &Line::tick);
  return lines;
}

bool would_replay(const Scenario& scenario, const std::string& input, Tick tick) try {
  grid::add_input(*scenario.kernel->clone(), input, tick, Acceptance::accepted);
  return true;
} catch (const UserError&) {
  return false;
}

void warn_if_senseless(const Kernel& model, const std::string& place, const std::string& input, Tick tick) try {
  grid::judge_input(model, input, tick);
} catch (const UserError& error) {
  fmt::print(stderr, "{}: {}\n", place, error.what());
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
                                        const std::string& log, Acceptance acceptance,
                                        const std::function<bool(const protocol::Input&)>& is_repeat) {
  std::vector<protocol::Input> inputs;
  for (const auto& [place, tick, text] : read_lines(source, log)) {
    protocol::Input input{.tick = tick, .json = http::minify(text)};
    // The input is read from its own text, by the function that the workers use.
    try {
      if (is_repeat && is_repeat(input)) continue;
      grid::add_input(model, text, tick, acceptance);
    } catch (const UserError& error) {
      const bool replays = would_replay(scenario, text, tick);
      throw UserError(fmt::format("{}: {}{}", place, error.what(), replays ? kHowToReplay : ""));
    }
    if (acceptance == Acceptance::offered) warn_if_senseless(model, place, text, tick);
    inputs.push_back(std::move(input));
  }
  return inputs;
}

}  // namespace tickgrid::scenario
