#include "wildfire/weather/forecast_times.hpp"

#include <algorithm>
#include <array>
#include <boost/algorithm/string/trim.hpp>
#include <cmath>
#include <regex>
#include <set>

namespace tickgrid::models::fire {
namespace {

using namespace std::string_view_literals;

constexpr std::array kClocks{"time"sv, "hour"sv, "hours_since_start"sv};
constexpr std::array kOtherClocks{"date_time"sv,  "timestamp"sv, "valid_time"sv,    "local_time"sv,
                                  "time_local"sv, "time_utc"sv,  "date_time_utc"sv, "date"sv};
constexpr std::array kZones{"tz"sv, "timezone"sv, "utcoffset"sv};
constexpr std::array kNoZones{""sv, "na"sv, "nan"sv, "none"sv, "null"sv, "local"sv, "localtime"sv, "lt"sv};
constexpr const char* kRegionsZone =
    R"((?:Africa|America|Antarctica|Asia|Atlantic|Australia|Europe|Pacific|Etc)/[\w/+-]+)"
    R"(|(?:US|Canada)/(?:Pacific|Mountain|Central|Eastern|Atlantic|Alaska|Arizona|Hawaii))"
    R"(|(?:Pacific|Mountain|Central|Eastern|Atlantic|Alaska|European) (?:Standard |Daylight |Summer )?Time)";
constexpr double kMostHours = 1e5;
constexpr std::size_t kLongestTitle = 300;
/// A spreadsheet dates a time of day that has no date to 1899, 1900 or 1904.
constexpr std::chrono::sys_days kFirstRealDay{std::chrono::year(1904) / 1 / 3};

bool is_bracket(char letter) { return "()[]"sv.find(letter) != std::string_view::npos; }

bool is_digits(const std::string& text) {
  return !text.empty() && text.find_first_not_of("0123456789") == std::string::npos;
}

/// By a heading, or by a value of the first row.
bool has_dates(const Csv& csv, const Calendar& calendar) {
  const auto names_a_date = [](const std::string& heading) {
    const std::string name = plain_name(heading);
    const auto holds = [&](std::string_view word) { return name.starts_with(word) || name.ends_with(word); };
    return std::ranges::any_of(std::array{"date", "time", "year", "month", "day", "doy", "minute"}, holds) ||
           std::ranges::count(std::array{"yyyy"sv, "yr"sv, "mth"sv, "mon"sv, "dd"sv, "dy"sv}, name) > 0;
  };
  const auto is_a_date = [&](const std::string& value) {
    return std::ranges::any_of(std::array{DateOrder::day_first, DateOrder::month_first}, [&](DateOrder order) {
      return calendar.read(value, order) || calendar.read(value + " 0:00", order);
    });
  };
  return std::ranges::any_of(csv.headings(), names_a_date) || std::ranges::any_of(csv.values(0), is_a_date);
}

/// Empty unless the date has columns of its own.
std::string date_beside(const Csv& csv, std::size_t row) {
  if (csv.has("date")) return csv.text(row, "date");
  const auto month = csv.first_of(std::array{"month"sv, "mth"sv, "mon"sv});
  if (!csv.has("year") || !month || !csv.has("day")) return "";
  return csv.text(row, "year") + " " + csv.text(row, *month) + " " + csv.text(row, "day");
}

/// Whether the first row's own date shows that its hour counts from the start.
bool counts_from_start(double hour, const Csv& csv, const Calendar& calendar) try {
  const auto is_after_start_by = [&](const std::string& text, double hours) {
    const auto moment = calendar.read(text, DateOrder::day_first);
    const auto& start = calendar.start();
    return moment && start && moment->has_zone == start->has_zone &&
           double((moment->time - start->time).count()) == 3600 * hours;
  };
  if (!calendar.start()) return hour == 0;
  return is_after_start_by(date_beside(csv, 0) + " 0:00", 0) ||
         std::ranges::any_of(csv.values(0), [&](const std::string& value) { return is_after_start_by(value, hour); });
} catch (const UserError&) {
  return false;  // Two columns of dates tell nothing, and need not be read.
}

/// As 1430 stands for 14:30.
bool are_hours_and_minutes(const std::vector<double>& hours) {
  const auto fits = [](double one) { return one >= 0 && one <= 2400 && one == std::floor(one) && int(one) % 100 < 60; };
  return std::ranges::all_of(hours, fits) && std::ranges::max(hours) >= 100;
}

/// Whether the column `hour` may be the clock's, and would then mean other times than if it counts from the start.
bool may_be_the_clocks(const std::vector<double>& hours, const Csv& csv, const Calendar& calendar) {
  const std::string& first = csv.text(0, "hour");
  if (are_hours_and_minutes(hours) || (first.size() == 4 && is_digits(first))) return true;
  if (has_dates(csv, calendar))
    return !(std::ranges::is_sorted(hours) && counts_from_start(hours.front(), csv, calendar));
  const auto& start = calendar.start();
  return start && start->on_clock() != std::chrono::floor<std::chrono::days>(start->on_clock()) &&
         std::ranges::min(hours) >= 0 && std::ranges::max(hours) <= 24 && std::ranges::max(hours) > 0;
}

/// Whether a column of dates and times moves on by so many days from the first row to the last.
bool dates_span(double days, const Csv& csv, const Calendar& calendar) {
  for (std::size_t column = 0; column < csv.headings().size(); ++column) {
    for (const DateOrder order : {DateOrder::day_first, DateOrder::month_first}) {
      const auto first = calendar.read(csv.values(0)[column], order);
      const auto last = calendar.read(csv.values(csv.rows() - 1)[column], order);
      if (first && last && std::abs(double((last->time - first->time).count()) / 86'400 - days) < days / 10)
        return true;
    }
  }
  return false;
}

/// A spreadsheet keeps 06:00 as 0.25. So fractions may be days, unless the dates beside them show that they are hours.
bool may_be_days(const std::vector<double>& numbers, const Csv& csv, const Calendar& calendar) {
  const double span = numbers.back() - numbers.front();
  if (dates_span(span, csv, calendar)) return true;
  return std::ranges::any_of(numbers, [](double one) { return one != std::floor(one); }) &&
         !dates_span(span / 24, csv, calendar);
}

std::vector<double> read_hours_s(const Csv& csv, std::string_view clock, const Calendar& calendar, const Doubt& doubt) {
  const std::string mend =
      "the column hour may be the clock's. If so, rename it to time, beside a column date or columns year, month and "
      "day; if it counts from the run's start, rename it to hours_since_start";
  if (clock == "hour" && csv.text(0, clock).find(':') != std::string::npos) throw UserError(mend);
  std::vector<double> hours;
  for (std::size_t row = 0; row < csv.rows(); ++row) {
    hours.push_back(csv.number(row, clock, "h"));
    if (std::abs(hours.back()) > kMostHours) csv.refuse(row, clock, "must count the hours from the run's start");
  }
  if (clock == "hour" && may_be_days(hours, csv, calendar)) {
    doubt(
        "the column hour may hold fractions of a day, as a spreadsheet keeps times. If so, multiply it by 24. Once it "
        "counts the hours from the run's start, rename it to hours_since_start");
  }
  if (clock == "hour" && may_be_the_clocks(hours, csv, calendar)) doubt(mend);
  for (double& time : hours) time *= 3600;
  return hours;
}

/// Each row's date and time as one text. Beside a date, a time may be 14:00, 1400 or 14.
std::vector<std::string> written_times(const Csv& csv, std::string_view clock) {
  std::vector<std::string> times(csv.rows());
  for (std::size_t row = 0; row < csv.rows(); ++row) times[row] = csv.text(row, clock);
  const bool has_minutes = std::ranges::any_of(times, [](auto& time) { return is_digits(time) && time.size() > 2; });
  const auto minutes = csv.first_of(std::array{"minute"sv, "minutes"sv, "min"sv});
  for (std::size_t row = 0; row < csv.rows(); ++row) {
    std::string& time = times[row];
    if (is_digits(time) && time.size() <= 4) {
      const std::string minute = has_minutes ? "" : minutes ? csv.text(row, *minutes) : "00";
      time.append(minute.size() == 1 ? "0" : "").append(minute);
      while (time.size() < 4) time.insert(time.begin(), '0');
      time.insert(time.end() - 2, ':');
    }
    if (csv.has("am_pm") && time.find_first_not_of("0123456789:") == std::string::npos) time += csv.text(row, "am_pm");
    if (time.find(':') <= 2) time = date_beside(csv, row).append(" ").append(time);
    const bool has_zone = time.find_first_of("+-ZzUuGg", time.find(':')) != std::string::npos;
    if (clock.ends_with("utc") && !has_zone) time += 'Z';
  }
  return times;
}

/// As far as they can be read in that order.
std::vector<Moment> read_moments(const std::vector<std::string>& times, const Calendar& calendar, DateOrder order) {
  std::vector<Moment> moments;
  for (const std::string& time : times) {
    const auto moment = calendar.read(time, order);
    if (!moment) break;
    moments.push_back(*moment);
  }
  return moments;
}

/// The whole file has one order of day and month: the only one that fits every line, or else the only one that puts a
/// line within a day of the start, or for new weather near the present, and leaves no gap of weeks.
std::vector<Moment> read_moments(const Csv& csv, std::string_view clock, const Calendar& calendar) {
  using std::chrono::days;
  const std::vector<std::string> times = written_times(csv, clock);
  const std::vector<Moment> day_first = read_moments(times, calendar, DateOrder::day_first);
  const std::vector<Moment> month_first = read_moments(times, calendar, DateOrder::month_first);
  const std::vector<Moment>& longer = day_first.size() > month_first.size() ? day_first : month_first;
  if (const std::size_t row = longer.size(); row < times.size())
    csv.refuse(row, clock, Calendar::kNoTime + (", not " + csv.quoted(row, clock)));
  if (day_first.size() != month_first.size() || day_first == month_first) return longer;

  const auto fits = [&](const std::vector<Moment>& moments) {
    const auto& start = calendar.start();
    const auto is_near = [&](Moment one) {
      if (start && calendar.has_begun()) return calendar.is_current(one);
      return !start || std::chrono::abs(one.time - start->time) <= days(1);
    };
    const auto leaps = [](Moment one, Moment next) { return std::chrono::abs(next.time - one.time) > days(20); };
    return std::ranges::any_of(moments, is_near) && std::ranges::adjacent_find(moments, leaps) == moments.end();
  };
  if (fits(day_first) == fits(month_first)) csv.refuse(0, clock, csv.quoted(0, clock) + " " + Calendar::kTwoOrders);
  return fits(day_first) ? day_first : month_first;
}

/// Such as America/Los_Angeles or Pacific Time. Its offset changes with the date, by rules that the model does not
/// have.
bool names_a_regions_zone(const std::string& text) {
  static const std::regex kWhole(kRegionsZone, std::regex::icase);
  return text.size() < kLongestTitle && std::regex_match(text, kWhole);
}

/// As it would follow a time: 7 as +7, and Pacific Daylight Time as PDT.
std::string short_form(const std::string& zone) {
  static const std::regex kInWords(R"((?=Pacific|Mountain|Central|Eastern)(.)\w+ (?=Standard|Daylight)(.)\w+ Time)");
  if (is_digits(zone)) return "+" + zone;
  return names_a_regions_zone(zone) ? std::regex_replace(zone, kInWords, "$1$2T") : zone;
}

/// What stands apart from a time, and may be its zone.
struct ZoneBeside {
  std::string text;
  bool is_surely_a_zone = names_a_regions_zone(text);

  bool operator==(const ZoneBeside&) const = default;
};

/// Each that can be read must be the zone in which the time was read. If none can, none may be a zone.
void check_zones(const std::string& time, const std::vector<ZoneBeside>& zones, const Calendar& calendar,
                 const Doubt& doubt) {
  if (zones.empty()) return;
  const DateOrder order = calendar.read(time, DateOrder::day_first) ? DateOrder::day_first : DateOrder::month_first;
  const bool has_its_own = !calendar.read(time + " UTC", order);
  if (has_its_own) return;
  bool is_any_read = false;
  for (const ZoneBeside& zone : zones) {
    const auto meant = calendar.read(time + " " + short_form(zone.text), order);
    is_any_read |= meant.has_value();
    if (meant && meant != calendar.read(time, order))
      doubt("the zone " + zone.text + " stands apart from its time; write it in each time, or " +
            calendar.advice_about_zone() + " it");
  }
  if (const auto zone = std::ranges::find(zones, true, &ZoneBeside::is_surely_a_zone);
      !is_any_read && zone != zones.end()) {
    doubt("the zone " + zone->text.substr(0, kLongestTitle) +
          " stands apart from its time, and its offset is not known; write the offset in each time, as in "
          "2024-08-01T14:00-07:00, or remove the zone from the file and " +
          calendar.advice_about_zone() + " its offset");
  }
}

/// The words of the titles that may name a zone. WEST and WET are more often plain words.
std::vector<ZoneBeside> zones_in_titles(const Csv& csv) {
  static const std::regex kZone(std::string(R"(\b(?:)") + kRegionsZone +
                                R"(|(?:UTC|GMT) ?[+-]\d\d?(?::?\d\d)?|(?!WES?T)[A-Z]{3,4})\b)");
  std::vector<ZoneBeside> zones;
  for (const std::string& title : csv.titles()) {
    const std::string text = title.substr(0, kLongestTitle);
    for (std::sregex_iterator word(text.begin(), text.end(), kZone); word != std::sregex_iterator(); ++word)
      zones.push_back({word->str()});
  }
  return zones;
}

/// For each row. A column `zone` may as well hold a forecast's district.
std::vector<std::vector<ZoneBeside>> zones_in_columns(const Csv& csv) {
  std::vector<std::vector<ZoneBeside>> zones(csv.rows());
  for (std::size_t column = 0; column < csv.headings().size(); ++column) {
    const std::string heading = plain_name(csv.headings()[column]);
    const bool has_zones = std::ranges::count(kZones, heading) > 0 || names_a_regions_zone(csv.values(0)[column]);
    if (!has_zones && heading != "zone") continue;
    for (std::size_t row = 0; row < csv.rows(); ++row) {
      const std::string& text = csv.values(row)[column];
      if (std::ranges::count(kNoZones, plain_name(text)) == 0) zones[row].push_back({text, has_zones});
    }
  }
  return zones;
}

/// A zone in a title, in a column of its own, or in the row of units, must be the one in which the time was read.
void check_zones_beside(const Csv& csv, std::string_view clock, Moment first, const Calendar& calendar,
                        const Doubt& doubt) {
  const std::vector<std::string> times = written_times(csv, clock);
  const auto zones = zones_in_columns(csv);
  const auto is_as_the_first = [&](const auto& row) { return row.empty() || row == zones.front(); };
  // With neither a start nor a zone in the scenario, the run goes by the weather's own clock, if it has only one.
  if (!first.has_zone && !calendar.start() && std::ranges::all_of(zones, is_as_the_first)) return;
  check_zones(times.front(), zones_in_titles(csv), calendar, doubt);
  for (std::size_t column = 0; column < csv.units().size(); ++column) {
    if (plain_name(csv.headings()[column]) == plain_name(clock))
      check_zones(times.front(), {{boost::trim_copy_if(csv.units()[column], is_bracket)}}, calendar, doubt);
  }
  for (std::size_t row = 0; row < csv.rows(); ++row) check_zones(times[row], zones[row], calendar, doubt);
}

/// A period such as 08:00-09:00 reads as a time and its zone, but no place has more than two zones.
bool are_periods(const std::vector<std::string>& times) {
  std::set<std::string> ends;
  for (const std::string& time : times) {
    if (const auto dash = time.find('-', time.find(':')); dash != std::string::npos) ends.insert(time.substr(dash, 3));
  }
  return ends.size() > 2;
}

/// With only one or two different ends, periods show by how they follow each other.
bool are_periods(const std::vector<Moment>& moments, const Calendar& calendar) {
  const auto begin = [](Moment one) { return one.time + one.offset; };
  const auto end = [&](Moment one) { return std::chrono::floor<std::chrono::days>(begin(one)) - one.offset; };
  if (moments.size() == 2 && end(moments[0]) == begin(moments[1]) && end(moments[1]) > begin(moments[1])) return true;
  const auto overlap = [&](Moment one, Moment next) { return end(one) > begin(next); };
  return std::ranges::all_of(moments, &Moment::looks_like_period) &&
         std::ranges::any_of(moments, [&](Moment one) { return calendar.may_be_period(one); }) &&
         std::ranges::adjacent_find(moments, overlap) == moments.end();
}

/// Some midnight on the clock of that moment.
double midnight_s(Moment moment, Moment start) {
  return double((std::chrono::floor<std::chrono::days>(moment.on_clock()) - moment.offset - start.time).count());
}

Times read_dates(const Csv& csv, std::string_view clock, Calendar& calendar, const Doubt& doubt) {
  const std::string periods = std::string("the times seem to be periods, such as 08:00-09:00; keep to one zone, and ") +
                              Calendar::kPeriodOrZone;
  if (are_periods(written_times(csv, clock))) doubt(periods);
  const std::vector<Moment> moments = read_moments(csv, clock, calendar);
  const bool follow_as_periods = are_periods(moments, calendar);
  check_zones_beside(csv, clock, moments.front(), calendar, doubt);
  const Moment start = calendar.start_by_default(moments.front());
  std::vector<double> times_s;
  for (const Moment moment : moments) {
    if (const auto mend = calendar.doubt_about_zone(moment)) doubt(csv.place(times_s.size(), clock) + " " + *mend);
    times_s.push_back(double((moment.time - start.time).count()));
  }
  if (follow_as_periods) doubt(periods);
  if (moments.back().time < kFirstRealDay) {
    doubt("the last line is dated " + moments.back().text() +
          ", as a spreadsheet dates a bare time; write the real date there, or only the time of day");
  }
  if (const auto mend = calendar.has_begun() ? calendar.doubt_about_clock_since_start(moments.front()) : std::nullopt)
    doubt(csv.place(0, clock) + " " + *mend);
  // Lines that are an hour apart or less would show a change of the clocks, by skipping an hour or repeating one.
  for (std::size_t row = 1; row < moments.size(); ++row) {
    Moment unchanged = moments[row];
    unchanged.time += std::chrono::hours(1);
    if (const auto mend = calendar.doubt_about_daylight_saving(moments[row - 1], unchanged);
        mend && times_s[row] <= times_s[row - 1])
      doubt(csv.place(row, clock) + " " + *mend);
    if (times_s[row] - times_s[row - 1] <= 3600 || times_s[row] <= 0) continue;
    if (const auto mend = calendar.doubt_about_daylight_saving(moments[row - 1], moments[row]))
      doubt(csv.place(row, clock) + " " + *mend +
            ". If the clock was not changed, you may instead give a line for each hour of that night");
  }
  return {.rows_s = std::move(times_s),
          .longest_s = last_line_lasts_s(HUGE_VAL),
          .midnight_s = midnight_s(moments.front(), start)};
}

/// A bare date or a bare time of day takes the other half from the whole time.
std::string completed(const std::string& text, const std::string& whole) {
  const std::size_t before_hour = whole.substr(0, whole.find(':')).find_last_not_of("0123456789");
  if (before_hour == std::string::npos) return text;
  if (text.find(':') == std::string::npos) return text + ' ' + whole.substr(before_hour + 1);
  return text.find(':') <= 2 ? whole.substr(0, before_hour + 1) + text : text;
}

/// A forecast's table may have the time of its issue as well as that at which each line holds.
void check_valid_times(const Csv& csv, std::string_view clock, const Calendar& calendar, const Doubt& doubt) try {
  constexpr std::array kOrders{DateOrder::day_first, DateOrder::month_first};
  static const std::regex kValid("(valid(ity)?(date)?(time|from|at)?|(forecast|fcst)(date)?time)(utc)?");
  const std::vector<std::string> times = written_times(csv, clock);
  for (const std::string& heading : csv.headings()) {
    const std::string name = plain_name(heading).substr(0, kLongestTitle);
    if (name == plain_name(clock) || !std::regex_match(name, kValid)) continue;
    for (std::size_t row = 0; row < csv.rows(); ++row) {
      const std::string& valid = csv.text(row, heading);
      const std::string whole = completed(valid, times[row]);
      const auto is_read = [&](DateOrder order) { return calendar.read(whole, order).has_value(); };
      const auto agrees = [&](DateOrder order) {
        const auto own = calendar.read(times[row], order);
        const auto is_own = [&](const std::string& text) { return own == calendar.read(text, order); };
        return own && (is_own(valid) || is_own(whole) || is_own(whole + 'Z'));
      };
      const bool says_when =
          valid.find(':') != std::string::npos || (!valid.empty() && std::ranges::any_of(kOrders, is_read));
      if (!says_when || valid == csv.text(row, clock) || std::ranges::any_of(kOrders, agrees)) continue;
      doubt(csv.place(row, clock) + " is " + csv.quoted(row, clock) + ", but " + heading + " is " +
            csv.quoted(row, heading) + "; keep only the column that says when each line holds, and call it time");
      return;
    }
  }
} catch (const UserError& error) {
  doubt(error.what());
}

}  // namespace

double last_line_lasts_s(double step_s) {
  constexpr double kLongestStep_s = 86'400;
  constexpr double kLatest_s = 7200;
  return std::min(step_s, kLongestStep_s) + std::min(step_s, kLatest_s);
}

Times read_times(const Csv& csv, Calendar& calendar, const Doubt& doubt, bool is_news) {
  auto clock = csv.first_of(kClocks);
  if (!clock) clock = csv.first_of(kOtherClocks);
  if (!clock)
    throw UserError("there is no column time or hours_since_start; add one, or rename the one that has the times");
  if (!clock->starts_with("hour")) check_valid_times(csv, *clock, calendar, doubt);
  const bool is_dated = !clock->starts_with("hour");
  Times times = is_dated ? read_dates(csv, *clock, calendar, doubt) : Times{read_hours_s(csv, *clock, calendar, doubt)};
  if (const auto& start = calendar.start(); start && !is_dated) times.midnight_s = midnight_s(*start, *start);
  const std::vector<double>& times_s = times.rows_s;
  const std::string hint = clock == "hour" ? ". An hour of the clock belongs in a column time, with its date" : "";
  for (std::size_t row = 1; row < times_s.size(); ++row) {
    if (times_s[row] <= times_s[row - 1])
      csv.refuse(row, *clock, "must be later than the line before; sort the lines, and keep one for each time" + hint);
  }
  if (times_s.front() > 0 && !is_news)
    csv.refuse(0, *clock, "is after the start of the run; add the weather at the start" + hint);
  if (times_s.size() > 1 || is_dated)
    times.end_s = times_s.back() + last_line_lasts_s(times_s.size() > 1 ? times_s.back() - times_s.rbegin()[1] : 3600);
  return times;
}

}  // namespace tickgrid::models::fire
