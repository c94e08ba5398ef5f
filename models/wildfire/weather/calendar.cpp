#include "wildfire/weather/calendar.hpp"

#include <date/date.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string.hpp>
#include <cmath>
#include <map>
#include <regex>
#include <sstream>

#include "wildfire/weather/clock_changes.hpp"

namespace tickgrid::models::fire {
namespace {

using std::chrono::hours;
using std::chrono::minutes;
using std::chrono::seconds;

/// std::regex takes stack for each letter.
constexpr std::size_t kLongestText = 64;

int number_in(const std::ssub_match& digits) { return digits.matched ? std::stoi(digits) : 0; }

std::string capitals(const std::string& text) {
  using Spelling = std::pair<std::string_view, std::string_view>;
  // Browsers and Apple's programs put a narrow space before PM.
  static constexpr std::array kSpellings{Spelling{"\u202f", " "}, Spelling{"\u00a0", " "}, Spelling{"\u2212", "-"},
                                         Spelling{"A.M.", "AM"}, Spelling{"P.M.", "PM"}};
  std::string plain = boost::to_upper_copy(text, std::locale::classic());
  for (const auto& [written, usual] : kSpellings) boost::replace_all(plain, written, usual);
  boost::trim(plain, std::locale::classic());
  return plain.size() > kLongestText ? "" : plain;
}

bool is_a_real_zone(minutes ahead) {
  if (ahead >= minutes(0)) return ahead <= hours(14) && ahead % 15 == minutes(0);
  // Newfoundland, Venezuela until 2016, and the Marquesas.
  constexpr std::array kOddMinutesBehind{150, 210, 270, 570};
  return ahead >= hours(-12) && (ahead % 60 == minutes(0) || std::ranges::count(kOddMinutesBehind, -ahead.count()) > 0);
}

/// The machine's own table of zones is not used, since every worker must read a time alike. CST, BST and IST are left
/// out: each names several zones.
std::optional<minutes> read_zone(const std::string& text) {
  static const std::map<std::string, double> kHoursAhead{
      {"Z", 0},      {"UTC", 0},     {"GMT", 0},   {"HST", -10}, {"AKST", -9}, {"AKDT", -8}, {"PST", -8},
      {"PDT", -7},   {"MST", -7},    {"MDT", -6},  {"CDT", -5},  {"EST", -5},  {"EDT", -4},  {"WET", 0},
      {"WEST", 1},   {"CET", 1},     {"CEST", 2},  {"EET", 2},   {"EEST", 3},  {"SAST", 2},  {"AWST", 8},
      {"ACST", 9.5}, {"ACDT", 10.5}, {"AEST", 10}, {"AEDT", 11}, {"NZST", 12}, {"NZDT", 13}};
  if (const auto named = kHoursAhead.find(text); named != kHoursAhead.end()) return minutes(int(named->second * 60));
  static const std::regex kOffset(R"((?:UTC|GMT)? ?([+-])(\d\d?):?(\d\d)?)");
  std::smatch parts;
  if (!std::regex_match(text, parts, kOffset)) return std::nullopt;
  return (parts[1] == "-" ? -1 : 1) * (hours(number_in(parts[2])) + minutes(number_in(parts[3])));
}

std::optional<date::sys_days> read_date(const std::string& text, DateOrder order) {
  static const std::regex kMarks("[-/., ]+");
  static const std::regex kYearFirst(R"(\d{4} .*|\d{8})");
  static const std::regex kYearLast(R"(.* \d{4})");
  const std::string words = std::regex_replace(text, kMarks, " ");
  std::vector<const char*> formats;
  if (std::regex_match(words, kYearFirst)) {
    formats = {"%Y %m %d", "%Y %b %d"};
  } else if (std::regex_match(words, kYearLast)) {
    const bool is_day_first = order == DateOrder::day_first || std::ranges::count(text, '.') == 2;
    formats = {is_day_first ? "%d %m %Y" : "%m %d %Y", "%d %b %Y", "%b %d %Y", "%a %d %b %Y", "%a %b %d %Y"};
  }
  for (const char* format : formats) {
    std::istringstream stream(words);
    date::year_month_day day{};
    if (date::from_stream(stream, format, day) && stream.peek() == std::istringstream::traits_type::eof()) return day;
  }
  return std::nullopt;
}

/// No clock that changes is three hours from the sun.
std::vector<ClockChange> clock_changes_near(int year, double longitude_deg) {
  std::vector<ClockChange> changes;
  for (minutes ahead = hours(-12); ahead <= hours(14); ahead += minutes(15)) {
    if (std::abs(std::remainder(double(ahead.count()) / 4 - longitude_deg, 360)) >= 45) continue;
    std::ranges::copy(clock_changes(year, ahead), std::back_inserter(changes));
  }
  return changes;
}

}  // namespace

std::string Moment::text() const { return date::format(has_zone ? "%FT%TZ" : "%FT%T", time); }

void Calendar::read_zone_in(const Settings& table) {
  const auto zone = table.find("time_zone");
  if (!zone) return;
  usual_offset_ = read_zone(capitals(zone->text()));
  is_utc_ = capitals(zone->text()) == "UTC" || capitals(zone->text()) == "Z";
  if (!usual_offset_ || std::chrono::abs(*usual_offset_) > hours(14))
    zone->refuse(R"(must be "UTC", or an offset from it such as "-07:00")");
}

Calendar::Calendar(const Settings& wildfire) {
  read_zone_in(wildfire);
  if (const auto start = wildfire.find("start")) {
    const Moment moment = start_.emplace(read(*start));
    if (const auto doubt = doubt_about_zone(moment)) start->refuse_if_new(*doubt);
  }
}

Calendar Calendar::after_start() const {
  Calendar later = *this;
  later.has_begun_ = true;
  return later;
}

Calendar Calendar::for_news(const Settings& table, double now_s) const {
  Calendar own = after_start();
  own.now_ = seconds(std::int64_t(now_s));
  own.has_own_zone_ = table.find("time_zone").has_value();
  own.read_zone_in(table);
  return own;
}

/// The two readings of a date are at least 27 days apart.
bool Calendar::is_current(Moment moment) const {
  return start_ &&
         std::chrono::abs(moment.time - start_->time - now_.value_or(seconds(0))) <= std::chrono::days(now_ ? 11 : 7);
}

std::optional<Moment> Calendar::read(const std::string& text, DateOrder order) const {
  enum { kDate = 1, kHour, kMinute, kSecond, kHalfOfDay, kZone };
  static const std::regex kParts(R"((.*?\d)(?:T|,? +)(\d\d?):(\d\d)(?::(\d\d)(?:[.,]\d+)?)? *(?:([AP])M)? *(.*))");
  static const std::regex kWithoutColons(R"(^(\d{8}T\d\d)(\d\d)(\d\d)?(?![\d:]))");
  std::string written = capitals(text);
  std::smatch parts;
  if (std::regex_search(written, parts, kWithoutColons))
    written = parts.format(parts[3].matched ? "$1:$2:$3$'" : "$1:$2$'");
  if (!std::regex_match(written, parts, kParts)) return std::nullopt;
  const auto day = read_date(parts[kDate], order);
  const auto offset = parts[kZone].length() > 0 ? read_zone(parts[kZone]) : usual_offset_;
  if (!day || (parts[kZone].length() > 0 && !offset)) return std::nullopt;

  int hour = number_in(parts[kHour]);
  if (hour > (parts[kHalfOfDay].matched ? 12 : 24) || number_in(parts[kMinute]) > 59 || number_in(parts[kSecond]) > 60)
    return std::nullopt;
  if (parts[kHalfOfDay].matched) hour = hour % 12 + (parts[kHalfOfDay] == "P" ? 12 : 0);
  const seconds clock = hours(hour) + minutes(number_in(parts[kMinute])) + seconds(number_in(parts[kSecond]));
  static const std::regex kPeriod(R"(.* \d\d?:\d\d-\d\d?:\d\d)");
  const minutes ahead = offset.value_or(minutes(0));
  return Moment{*day + clock - ahead, offset.has_value(), ahead, clock < -ahead && std::regex_match(written, kPeriod),
                parts[kZone].length() > 0};
}

Moment Calendar::read(const Settings& value) const {
  const auto day_first = read(value.text(), DateOrder::day_first);
  const auto month_first = read(value.text(), DateOrder::month_first);
  if (day_first && month_first && day_first != month_first) {
    for (const Moment moment : {*day_first, *month_first}) {
      if (is_current(moment)) return moment;
    }
    value.refuse(kTwoOrders);
  }
  if (const auto moment = day_first ? day_first : month_first) return *moment;
  value.refuse(kNoTime);
}

double Calendar::seconds_until(const Settings& value) const {
  const Moment moment = read(value);
  const char* const or_at_start = ". To light a GeoJSON file as the run starts, set wildfire.ignitions_time_s = 0";
  if (!start_) {
    value.refuse("the run has no date; set wildfire.start, such as to \"" + moment.text() +
                 "\", or give the weather a time column" + or_at_start);
  }
  if (const auto doubt = doubt_about_zone(moment)) value.refuse_if_new(*doubt);
  if (may_be_period(moment)) value.refuse_if_new(std::string("may be a period; ") + kPeriodOrZone);
  if (const auto doubt = doubt_about_daylight_saving(*start_, moment)) value.refuse_if_new(*doubt);
  if (moment.time < start_->time)
    value.refuse("is before the run starts, at " + start_->text() + "; move it, or set an earlier wildfire.start" +
                 or_at_start);
  return double((moment.time - start_->time).count());
}

std::optional<std::string> Calendar::doubt_about_daylight_saving(Moment earlier, Moment later) const {
  if (later.names_its_zone || is_utc_) return std::nullopt;
  const date::year year = date::year_month_day(date::floor<date::days>(later.on_clock())).year();
  for (const auto [from, to] : usual_offset_ || !longitude_deg_ ? clock_changes(int(year), usual_offset_)
                                                                : clock_changes_near(int(year), *longitude_deg_)) {
    if (earlier.time >= later.time || earlier.time + later.offset >= to || later.on_clock() <= from) continue;
    return "may be an hour off, as daylight saving begins or ends on " + date::format("%F", to) +
           (has_begun_ && start_ && !start_->has_zone
                ? "; give seconds or hours since the run's start in place of dates, as its clock has no zone"
                : "; write the offset in each time, as in 2024-08-01T14:00-07:00");
  }
  return std::nullopt;
}

std::optional<std::string> Calendar::doubt_about_clock_since_start(Moment moment) const {
  if (!start_ || has_own_zone_) return std::nullopt;
  const auto doubt = doubt_about_daylight_saving(*start_, moment);
  return doubt && start_->has_zone ? *doubt + ", or " + advice_about_zone() + " the offset of its times" : doubt;
}

std::string Calendar::advice_about_zone() const {
  return now_ ? "set time_zone, beside the file in a .toml or beside the input's text, to"
              : "set wildfire.time_zone to";
}

bool Calendar::may_be_period(Moment moment) const {
  return moment.looks_like_period && moment.offset != usual_offset_ && (!start_ || moment.offset != start_->offset);
}

std::optional<std::string> Calendar::doubt_about_zone(Moment moment) const {
  if (!is_a_real_zone(moment.offset))
    return "has a zone that no place has; correct it, or if it is a period, such as 14:00-14:20, write when it begins";
  if (!start_ || moment.has_zone == start_->has_zone) return std::nullopt;
  const std::string cause = moment.has_zone ? "has a time zone, but the run's start has none; "
                                            : "has no time zone, but the run's start has one; ";
  if (has_begun_ && moment.has_zone) {
    return cause + "write it on the start's clock with no zone, or count from the start with " +
           (now_ ? "hours_since_start, first_band_s or from_s" : "time_s");
  }
  if (has_begun_ && !now_) return cause + "write the zone after it, as in 14:00-07:00";
  return cause + advice_about_zone() + R"( the zone of the times that have none, such as "-07:00" or "UTC")";
}

}  // namespace tickgrid::models::fire
