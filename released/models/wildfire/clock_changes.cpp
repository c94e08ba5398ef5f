#include "wildfire/clock_changes.hpp"

#include <date/date.h>

#include <algorithm>
#include <fstream>
#include <set>
#include <sstream>
#include <string>

namespace tickgrid::models::fire {
namespace {

using std::chrono::hours;
using std::chrono::minutes;
using std::chrono::seconds;

constexpr const char* kDatabase = "/usr/share/zoneinfo/";

struct Transition {
  date::sys_seconds at;
  seconds less_ahead;
  seconds more_ahead;

  auto operator<=>(const Transition&) const = default;
};

/// From a zone's file, as RFC 8536 has it. Of a damaged one, what can be read.
void read_transitions(std::istream& file, std::set<Transition>& transitions) {
  constexpr std::int64_t kHeaderBytes = 44;
  const auto number_at = [&](std::int64_t offset, int bytes) {
    std::uint64_t number = 0;
    for (file.seekg(offset); bytes > 0; --bytes) number = number << 8 | std::uint8_t(file.get());
    return std::int64_t(number);
  };
  enum Count : std::uint8_t { kUtcMarks, kStandardMarks, kLeaps, kTimes, kTypes, kLetters };
  std::int64_t header = 0;
  const auto count = [&](Count which) { return number_at(header + 20 + std::int64_t{4} * which, 4); };
  // The first part has times of 32 bits.
  header = kHeaderBytes + count(kUtcMarks) + count(kStandardMarks) + 8 * count(kLeaps) + 5 * count(kTimes) +
           6 * count(kTypes) + count(kLetters);
  const std::int64_t body = header + kHeaderBytes;
  const std::int64_t times = count(kTimes);
  const auto ahead_in = [&](std::int64_t type) {
    return seconds(std::int32_t(number_at(body + 9 * times + 6 * type, 4)));
  };
  seconds before = ahead_in(0);
  for (std::int64_t n = 0; n < times && file; ++n) {
    const date::sys_seconds at{seconds(number_at(body + 8 * n, 8))};
    const seconds after = ahead_in(number_at(body + 8 * times + n, 1));
    if (file && before != after) transitions.insert({at, std::min(before, after), std::max(before, after)});
    before = after;
  }
}

/// Empty if the machine has none.
std::set<Transition> read_database() {
  std::set<Transition> transitions;
  std::ifstream zones(std::string(kDatabase) + "zone.tab");
  for (std::string line, country, place, zone; std::getline(zones, line);) {
    if (line.starts_with('#') || !(std::istringstream(line) >> country >> place >> zone)) continue;
    std::stringstream file;
    file << std::ifstream(kDatabase + zone, std::ios::binary).rdbuf();
    read_transitions(file, transitions);
  }
  return transitions;
}

/// These are known without a database: the days of North America, Europe, Australia and New Zealand.
std::vector<date::sys_days> days_of_change(date::year year, std::optional<minutes> ahead) {
  using date::last, date::Sunday;
  std::vector<date::sys_days> days;
  const auto add = [&](minutes least, minutes most, date::sys_days one, date::sys_days other) {
    if (!ahead || (*ahead >= least && *ahead <= most)) days.insert(days.end(), {one, other});
  };
  if (year >= date::year(2007)) {
    add(hours(-9), minutes(-150), year / 3 / Sunday[2], year / 11 / Sunday[1]);
  } else {
    add(hours(-9), minutes(-150), year / 4 / Sunday[1], year / 10 / Sunday[last]);
  }
  add(hours(0), hours(3), year / 3 / Sunday[last], year / 10 / Sunday[last]);
  add(minutes(570), hours(11), year / 4 / Sunday[1], year / 10 / Sunday[1]);
  add(hours(12), hours(13), year / 4 / Sunday[1], year / 9 / Sunday[last]);
  return days;
}

}  // namespace

std::vector<ClockChange> clock_changes(int year, std::optional<minutes> ahead) {
  static const std::set<Transition> kTransitions = read_database();
  const auto first_in = [](int one) {
    return kTransitions.lower_bound({date::sys_days(date::year(one) / 1 / 1), {}, {}});
  };
  std::vector<ClockChange> changes;
  for (const date::sys_days day : days_of_change(date::year(year), ahead))
    changes.push_back({day + hours(1), day + hours(4)});
  std::for_each(first_in(year), first_in(year + 1), [&](const Transition& one) {
    if (!ahead || *ahead == one.less_ahead || *ahead == one.more_ahead)
      changes.push_back({one.at + one.less_ahead, one.at + one.more_ahead});
  });
  return changes;
}

}  // namespace tickgrid::models::fire
