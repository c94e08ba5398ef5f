#include "scenario/input_log.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>

#include "base/document.hpp"
#include "base/strict_json.hpp"
#include "grid/model/judge_input.hpp"
#include "http/formats/json.hpp"
#include "scenario/run_clock.hpp"

namespace tickgrid::scenario {
namespace {

constexpr std::string_view kHowToReplay =
    ". To repeat a run that accepted it, name the run's scenario-copy as the scenario";

struct Line {
  std::string place;
  Tick tick = 0;
  /// The input's own text.
  std::string input;
  bool names_tick = true;
};

Tick tick_of(const Scenario& scenario, const Settings& line, const UsualTick& usual_tick) {
  if (const auto time = line.find("time")) {
    if (line.find("tick")) time->refuse("give either this or `tick`");
    return tick_at(scenario, *time);
  }
  return usual_tick && !line.find("tick") ? usual_tick(line["input"])
                                          : line["tick"].integer(0, std::numeric_limits<std::int32_t>::max());
}

/// In the order in which a run takes them.
std::vector<Line> read_lines(const Scenario& scenario, const std::string& source, const std::string& log,
                             const UsualTick& usual_tick) {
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
    const Tick tick = tick_of(scenario, root, usual_tick);
    root["input"].ignore();
    if (const auto key = root.find("key")) key->ignore();
    document.refuse_unread_keys();
    lines.push_back({place, tick, std::string(text_of_member(line, "input")), root.find("tick") || root.find("time")});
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
                                        const std::string& log, Acceptance acceptance, const IsRepeat& is_repeat,
                                        const UsualTick& usual_tick) {
  std::vector<protocol::Input> inputs;
  for (const auto& [place, tick, text, names_tick] : read_lines(scenario, source, log, usual_tick)) {
    protocol::Input input{.tick = tick, .json = http::minify(text)};
    // The input is read from its own text, by the function that the workers use.
    try {
      if (is_repeat && is_repeat(input, names_tick)) continue;
      grid::add_input(model, text, tick, acceptance);
      if (const auto doubt = acceptance == Acceptance::offered ? grid::weigh_inputs(model, tick) : std::nullopt)
        throw UserError(*doubt);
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
