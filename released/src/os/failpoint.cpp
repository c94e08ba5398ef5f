#include "os/failpoint.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string/split.hpp>
#include <charconv>
#include <csignal>
#include <cstdlib>
#include <vector>

#include "tickgrid/settings.hpp"

namespace tickgrid::os {

Failpoint parse_failpoint(std::string_view text) {
  const auto require = [text](bool holds) {
    if (!holds) throw UserError(fmt::format("TICKGRID_STRIKE: write \"{}\" as EVENT[:NTH]:kill or :stop", text));
  };
  std::vector<std::string> words;
  boost::split(words, text, [](char c) { return c == ':'; });
  require((words.size() == 2 || words.size() == 3) && (words.back() == "kill" || words.back() == "stop"));
  Failpoint failpoint{.event = words.front(), .signal = words.back() == "kill" ? SIGKILL : SIGSTOP};
  if (words.size() == 3) {
    const char* const end = words[1].data() + words[1].size();
    const auto parsed = std::from_chars(words[1].data(), end, failpoint.nth);
    require(parsed.ec == std::errc{} && parsed.ptr == end && failpoint.nth > 0);
  }
  return failpoint;
}

std::optional<Failpoint> failpoint_from_environment() {
  const char* text = std::getenv("TICKGRID_STRIKE");
  if (text == nullptr || *text == '\0') return std::nullopt;
  return parse_failpoint(text);
}

}  // namespace tickgrid::os
