#include "wildfire/weather/rain.hpp"

#include <algorithm>
#include <array>
#include <boost/algorithm/string/predicate.hpp>
#include <cmath>
#include <regex>

#include "tickgrid/settings.hpp"

namespace tickgrid::models::fire {
namespace {

constexpr double kHour_s = 3600;
/// No gauge or forecast begins its total anew more often.
constexpr double kShortestTotal_s = 6 * kHour_s;
constexpr int kWettestYear_mm = 25'000;

struct Column {
  const Csv& station;
  std::string heading;
  std::string unit;
  std::span<const double> times_s;
  std::optional<double> reset_s;
  const Doubt& doubt;
  std::vector<double> mm;
};

/// The first line that falls too soon after another fall for both to be resets. With `to_zero`, it must also be dry.
std::optional<std::size_t> find_second_fall(const Column& rain, bool to_zero) {
  double before_fall_s = -HUGE_VAL;
  for (std::size_t row = 1; row < rain.mm.size(); ++row) {
    if (rain.mm[row] >= rain.mm[row - 1]) continue;
    if (rain.times_s[row] - before_fall_s <= kShortestTotal_s && (!to_zero || rain.mm[row] == 0)) return row;
    before_fall_s = rain.times_s[row - 1];
  }
  return std::nullopt;
}

/// As a total does once the rain has stopped, also that of the last 24 hours.
bool stands_still(const Column& rain) {
  for (std::size_t row = 0, first = 0; row < rain.mm.size(); ++row) {
    if (rain.mm[row] != rain.mm[first]) first = row;
    if (rain.mm[row] > 0 && rain.times_s[row] - rain.times_s[first] >= kShortestTotal_s) return true;
  }
  return false;
}

std::vector<double> since_last(Column rain) { return std::move(rain.mm); }

std::vector<double> in_last_hour(Column rain) {
  // The first line tells of no longer a time than the next does.
  for (std::size_t row = 0; row < rain.mm.size() && rain.mm.size() > 1; ++row) {
    const std::size_t end = std::max<std::size_t>(row, 1);
    rain.mm[row] *= std::min(1.0, (rain.times_s[end] - rain.times_s[end - 1]) / kHour_s);
  }
  return std::move(rain.mm);
}

/// Whether the total that falls in `row` is back near its old value with one reading, as after a logger's 0 for a gap
/// or a gauge's flicker. Rain may do that to a small total, if it was falling already or has had hours to come.
bool springs_back(const Column& total, std::size_t row) {
  constexpr double kSlight_mm = 1;
  constexpr double kDownpour_mm = 25;
  const double old_mm = total.mm[row - 1];
  std::size_t next = row;
  while (next + 1 < total.mm.size() && total.mm[next] == 0) ++next;
  if (old_mm <= kSlight_mm || std::abs(total.mm[next] - old_mm) > old_mm / 4) return false;
  const bool was_dry = row < 2 || total.mm[row - 2] >= old_mm;
  return old_mm > kDownpour_mm || (was_dry && total.times_s[next] - total.times_s[row] <= kShortestTotal_s);
}

/// Whether all that the gauge shows in `row` could have fallen since the line before.
bool may_be_all_new(const Column& total, std::size_t row) {
  constexpr double kCloudburst_mm_h = 50;
  return total.mm[row] <=
         kCloudburst_mm_h * std::clamp((total.times_s[row] - total.times_s[row - 1]) / kHour_s, 1.0, 4.0);
}

/// A line that is taken at the very time of a reset may have the old total or the new.
bool is_reset_by_clock(const Column& total, std::size_t row) {
  constexpr double kDay_s = 24 * kHour_s;
  if (!total.reset_s) return false;
  const double before_s = total.times_s[row - 1];
  const double next_s = *total.reset_s + kDay_s * std::ceil((before_s - *total.reset_s) / kDay_s);
  if (next_s == total.times_s[row]) return total.mm[row] < total.mm[row - 1];
  if (next_s == before_s && row > 1 && total.mm[row - 1] < total.mm[row - 2])
    return next_s + kDay_s < total.times_s[row];
  return next_s < total.times_s[row];
}

/// A total that has fallen may do so daily. So the first line where it grew across that time of day may hide a reset,
/// unless it stood still across it on another day.
std::optional<std::size_t> find_hidden_reset(const Column& total, std::size_t fall) {
  constexpr double kDay_s = 24 * kHour_s;
  std::optional<std::size_t> hidden;
  for (std::size_t row = 1; row < total.mm.size(); ++row) {
    const double days = std::floor((total.times_s[row] - total.times_s[fall]) / kDay_s + 0.5);
    const bool overlaps = total.times_s[row - 1] < total.times_s[fall] + days * kDay_s &&
                          total.times_s[row] > total.times_s[fall - 1] + days * kDay_s;
    if (days == 0 || !overlaps || total.mm[row - 1] == 0 || total.mm[row] < total.mm[row - 1]) continue;
    if (total.mm[row] == total.mm[row - 1]) return std::nullopt;
    if (!hidden && may_be_all_new(total, row)) hidden = row;
  }
  return hidden;
}

/// A total begins anew where it falls. But a weighing gauge sinks a little as its water evaporates.
std::vector<double> so_far(Column total) {
  constexpr double kLeftByEvaporation = 0.95;
  std::vector<double> fallen_mm(total.mm.size());
  const Column written = total;
  std::optional<std::size_t> hidden;
  for (std::size_t row = 1; row < total.mm.size(); ++row) {
    const bool is_due = is_reset_by_clock(written, row);
    const bool is_reset = is_due || written.mm[row] < kLeftByEvaporation * written.mm[row - 1];
    if (is_reset && !is_due && springs_back(written, row)) {
      total.station.refuse(row, total.heading,
                           "falls, but may be a gap or a gauge's flicker rather than a reset; remove the lines that "
                           "are too low, or give the rain since the line before, as rain_since_last_" +
                               total.unit);
    }
    if (!is_reset && written.mm[row] < written.mm[row - 1] && may_be_all_new(written, row)) {
      total.doubt(total.station.place(row, total.heading) + " falls a little, to " +
                  total.station.quoted(row, total.heading) +
                  ", which may be evaporation, or new rain after a reset; give the rain since the line before, as "
                  "rain_since_last_" +
                  total.unit);
    }
    if (is_reset && !total.reset_s && !hidden) hidden = find_hidden_reset(written, row);
    const double before_mm = is_reset ? 0 : total.mm[row - 1];
    total.mm[row] = std::max(total.mm[row], before_mm);
    fallen_mm[row] = total.mm[row] - before_mm;
  }
  if (const auto row = find_second_fall(total, false)) {
    total.station.refuse(*row, total.heading,
                         "falls twice in six hours, so it is no total since a reset; give the rain since the line "
                         "before, as rain_since_last_" +
                             total.unit);
  }
  if (hidden) {
    total.doubt(total.station.place(*hidden, total.heading) +
                " may have been reset unseen, as the total falls at that time of another day; set rain_reset_hour "
                "beside the file, or give the rain since the line before, as rain_since_last_" +
                total.unit);
  }
  return fallen_mm;
}

/// It is taken only if a total would mean the same, or if a shower dies away as no total can.
std::vector<double> of_unsaid_period(Column rain) {
  const auto may_add_up = [](double before, double after) { return before > 0 && after > 0; };
  if (std::ranges::adjacent_find(rain.mm, may_add_up) != rain.mm.end() &&
      (!find_second_fall(rain, true) || stands_still(rain))) {
    throw UserError("its rain may be a running total; if so, give that column the heading rain_so_far_" + rain.unit +
                    ", and if it is the rain since the line before, rain_since_last_" + rain.unit);
  }
  return std::move(rain.mm);
}

void refuse_deluge(const Column& fallen) {
  for (std::size_t row = 1; row < fallen.mm.size(); ++row) {
    if (fallen.mm[row] > (fallen.times_s[row] - fallen.times_s[row - 1] > kHour_s ? 500 : 200))
      fallen.station.refuse(row, fallen.heading, "makes more rain than can fall; check its unit, or remove the line");
  }
}

/// A total that has changed may have caught rain, have been reset, or be another gauge's.
void go_on_from(const Rain& known, Rain& first, const Column& total) {
  constexpr double kRounding_mm = 0.15;
  const double first_mm = first.total_mm.value();
  if (first_mm == 0) return;
  first.mm = known.mm;
  if (std::abs(first_mm - known.total_mm.value_or(first_mm)) < kRounding_mm) return;
  total.doubt(total.station.place(0, total.heading) +
              " is not the total that the run has for that time, so the rain before it is not known; begin with a "
              "line that the run has, or give the rain since the line before, as rain_since_last_" +
              total.unit);
}

struct Gauge {
  const char* name;
  std::vector<double> (*fallen_mm)(Column);
};
constexpr std::array kGauges{Gauge{"rain_since_last_", since_last}, Gauge{"rain_so_far_", so_far},
                             Gauge{"rain_last_hour_", in_last_hour}, Gauge{"rain_", of_unsaid_period}};

bool may_be_rain(const std::string& heading) {
  const auto holds = [&](const char* word) { return boost::icontains(" " + heading, word, std::locale::classic()); };
  return std::ranges::any_of(std::array{" rain", "_rain", "lyrain", "precip", "prcp", "pcp"}, holds);
}

/// By a short or foreign name for rain, or by a unit of depth in its heading or below it.
bool is_like_rain(const Csv& station, const std::string& heading) {
  static const std::regex kName(
      "(prec|ppt|qpf|nieders|nedb|neersl|pluie|lluvia|chuva|piogg|regen).*|rr+\\d*|tp|pr|p\\d\\d[im]|.*rain(fall)?");
  static const std::regex kDepth(R"((.*[ _(\[])(mm(/h.*)?|millimet.*|in|inch|inches)[)\]]?)", std::regex::icase);
  static const std::regex kOther(
      ".*(snow|evap|pres|alti|baro|terrain).*|([sl]w|ppfd|bar|temp|hum|rh|dew)in|[pa]?et[or0]?(mm|in)");
  constexpr std::size_t kLongestHeading = 100;
  const std::string unit = station.units().empty() ? "" : station.unit(heading);
  const std::string labelled = (unit.empty() ? heading : heading + " " + unit).substr(0, kLongestHeading);
  const std::string name = plain_name(heading).substr(0, kLongestHeading);
  if (std::regex_match(name, kOther)) return false;
  return std::regex_match(name, kName) || std::regex_match(labelled, kDepth);
}

/// As that of a station with no gauge.
bool is_blank(const Csv& station, const std::string& heading) {
  for (std::size_t row = 0; row < station.rows(); ++row) {
    if (!station.text(row, heading).empty()) return false;
  }
  return true;
}

std::string not_understood(const std::string& heading) {
  return "the column " + heading +
         " is not understood; give the rain since the line before the heading rain_since_last_mm, or a "
         "running total rain_so_far_mm, with _in for inches, or remove it";
}

}  // namespace

std::vector<Rain> read_rain(const Csv& station, std::span<const double> times_s, std::optional<double> reset_s,
                            const Rain& known, const Doubt& doubt) {
  std::vector<Rain> rain(station.rows());
  for (const Gauge& gauge : kGauges) {
    for (const std::string unit : {"in", "mm"}) {
      Column column{station, gauge.name + unit, unit, times_s, reset_s, doubt, {}};
      if (!station.has(column.heading) || is_blank(station, column.heading)) continue;
      for (std::size_t row = 0; row < station.rows(); ++row) {
        const bool is_trace = station.text(row, column.heading) == "T" && gauge.fallen_mm != so_far;
        const double depth = is_trace ? 0 : station.number_within(row, column.heading, 0, kWettestYear_mm);
        column.mm.push_back((unit == "in" ? 25.4 : 1) * depth);
      }
      const std::vector<double> written_mm = std::exchange(column.mm, gauge.fallen_mm(column));
      refuse_deluge(column);
      for (std::size_t row = 0; row < rain.size(); ++row)
        rain[row] = {column.mm[row], gauge.fallen_mm == so_far ? std::optional(written_mm[row]) : std::nullopt};
      if (gauge.fallen_mm == so_far) go_on_from(known, rain.front(), column);
      return rain;
    }
  }
  for (const std::string& heading : station.headings()) {
    if (may_be_rain(heading) && !is_blank(station, heading)) throw UserError(not_understood(heading));
    if (is_like_rain(station, heading) && !is_blank(station, heading)) doubt(not_understood(heading));
  }
  return rain;
}

}  // namespace tickgrid::models::fire
