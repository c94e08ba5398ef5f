#include "wildfire/weather/forecast.hpp"

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <cmath>
#include <numbers>
#include <set>
#include <sstream>

#include "wildfire/weather/band_times.hpp"
#include "wildfire/weather/forecast_times.hpp"
#include "wildfire/weather/station.hpp"
#include "wildfire/weather/table_signs.hpp"

namespace tickgrid::models::fire {
namespace {

using namespace std::string_view_literals;

constexpr std::array kSpeedKeys{"wind_m_s"sv, "wind_km_h"sv, "wind_mph"sv, "wind_knots"sv};
constexpr std::string_view kDirectionKey = "wind_from_deg";
constexpr std::string_view kTensKey = "wind_from_tens_deg";
constexpr std::array kMoistureKeys{"m1_pct"sv, "m10_pct"sv, "m100_pct"sv, "mherb_pct"sv, "mwoody_pct"sv};
constexpr std::array kCompass{"n"sv, "nne"sv, "ne"sv, "ene"sv, "e"sv, "ese"sv, "se"sv, "sse"sv,
                              "s"sv, "ssw"sv, "sw"sv, "wsw"sv, "w"sv, "wnw"sv, "nw"sv, "nnw"sv};

/// Live fuel holds 30% to 300%, so this is the most that a fraction can be.
constexpr double kLargestFraction = 3;
constexpr double kDriestLiveWood_pct = 20;
constexpr double kWettestDeadFuel_pct = 250;

std::string unit_of(std::string_view key) {
  return key == kDirectionKey ? "deg" : plain_name(key.substr(key.find('_')));
}

std::string sentence(const auto&... parts) {
  std::ostringstream text;
  (text << ... << parts);
  return text.str();
}

/// A line of the file, or the scenario's own table. They have the same keys.
struct Source {
  std::function<double(std::string_view key)> number;
  /// The cause and the mend of a value that is impossible, and of one that is refused only in a new scenario.
  std::function<void(std::string_view key, const std::string&)> refuse, doubt;
};

ByClass read_moistures(const Source& source) {
  const char* const percent = "; write percentages, such as 6 and 120, and not fractions";
  ByClass moisture_pct;
  for (std::size_t n = 0; n < kMoistureKeys.size(); ++n) {
    const std::string_view key = kMoistureKeys[n];
    const double pct = moisture_pct[n] = source.number(key);
    if (pct < 1 || pct > 400) source.refuse(key, sentence("must be a number from 1 to 400, not ", pct, percent));
    const bool is_herb = key == "mherb_pct";
    const bool is_wood = key == "mwoody_pct";
    // Cured herbs may be as dry as the fine dead fuel.
    if ((is_herb && pct <= kLargestFraction && pct < moisture_pct[0]) || (is_wood && pct < kDriestLiveWood_pct))
      source.doubt(key, sentence("is ", pct, "%, drier than any living fuel", percent));
    if (!is_herb && !is_wood && pct > kWettestDeadFuel_pct)
      source.doubt(key, sentence("is ", pct, "%, wetter than any dead fuel; write ", kWettestDeadFuel_pct, " or less"));
  }
  return moisture_pct;
}

Reading read_reading(const Source& source, std::string_view speed_key, double expected_m_s) {
  const auto up_to = [&](std::string_view key, double most) {
    const double value = source.number(key);
    if (value < 0 || value > most) source.refuse(key, sentence("must be a number from 0 to ", most, ", not ", value));
    return value;
  };
  const double unit_m_s = m_s_in_one(speed_key);
  const Wind wind{unit_m_s * up_to(speed_key, kHurricane_m_s / unit_m_s), up_to(kDirectionKey, 360)};
  if (wind.speed_m_s > std::max(kStrongestLikelyWind_m_s, expected_m_s))
    source.doubt(speed_key, doubt_about_wind(wind.speed_m_s));
  return {wind, read_moistures(source)};
}

/// A direction may be a point of the compass, and a calm needs none.
double number_in(const Csv& csv, std::size_t row, std::string_view key, std::string_view speed_key) {
  const std::string word = plain_name(csv.text(row, key));
  if (const auto named = number_named(key, word)) return *named;
  if (key == kDirectionKey && word.find_first_of("0123456789") == std::string::npos &&
      number_in(csv, row, speed_key, speed_key) == 0)
    return 0;
  return csv.number(row, key, unit_of(key));
}

std::vector<std::string_view> keys_with(std::span<const std::string_view> speed_keys) {
  std::vector<std::string_view> keys(speed_keys.begin(), speed_keys.end());
  keys.push_back(kDirectionKey);
  keys.insert(keys.end(), kMoistureKeys.begin(), kMoistureKeys.end());
  return keys;
}

std::string_view find_speed_key(const Csv& csv) {
  if (const auto key = csv.first_of(kSpeedKeys)) return *key;
  if (csv.headings().empty()) {
    throw UserError(
        "no line has the headings of the fuel moistures, m1_pct, m10_pct, m100_pct, mherb_pct and mwoody_pct, or of a "
        "station's readings; write a table with those, time, wind_mph and wind_from_deg, parted by commas, semicolons "
        "or tabs");
  }
  throw UserError("there is no column wind_mph, wind_km_h or wind_m_s; give the wind's speed the one with its unit");
}

/// A first row with no number holds the units, which must be the headings' own.
void drop_row_of_units(Csv& csv, const std::vector<std::string_view>& keys) {
  if (!csv.first_row_has_no_number()) return;
  for (const std::string_view key : keys) {
    if (!csv.has(key)) continue;
    if (const std::string unit = plain_name(csv.text(0, key)); !unit.empty() && unit != unit_of(key))
      csv.refuse(0, key, "has the unit " + csv.quoted(0, key) + " below it; make the heading and the unit agree");
  }
  csv.take_first_row_as_units();
}

/// plain_name() deletes such a letter as the Nordic one for east.
void check_points_of_compass(const Csv& csv, const Doubt& doubt) {
  const auto is_foreign = [](char letter) { return std::uint8_t(letter) > 127 || letter == '?'; };
  for (std::size_t row = 0; row < csv.rows(); ++row) {
    const std::string& point = csv.text(row, kDirectionKey);
    if (std::ranges::count(kCompass, plain_name(point)) == 0 || std::ranges::none_of(point, is_foreign)) continue;
    doubt(sentence(csv.place(row, kDirectionKey), " is ", csv.quoted(row, kDirectionKey),
                   ", which is no English point of the compass; write one, or degrees"));
  }
}

/// As Canada's stations give them. A wind may stay north-east, but it is then seldom given to the degree.
bool may_be_tens(const Csv& csv, const std::vector<double>& directions) {
  std::set<double> odd;
  for (std::size_t row = 0; row < csv.rows(); ++row) {
    if (directions[row] > 36 || csv.text(row, kDirectionKey).find_first_of(".,") != std::string::npos) return false;
    if (std::fmod(directions[row], 2.5) != 0) odd.insert(directions[row]);
  }
  return odd.size() > 3;
}

/// A file of weather, and how it is to be read.
struct File {
  std::string text;
  /// A table that may hold the moistures which the file lacks.
  std::optional<Settings> beside;
  double expected_m_s = 0;
  ReadingRules rules;
  bool is_news = false;
  FuelHistory earlier = {};
};

/// Those that have no column.
struct OtherMoistures {
  /// For each row, by key.
  std::map<std::string_view, std::vector<double>> pct;
  /// The same before rounding, for those that were worked out from the air.
  std::map<std::string_view, std::vector<double>> exact_pct;
  /// Empty unless some were.
  std::vector<Air> air;
};

OtherMoistures other_moistures(const File& file, const Csv& csv, const Times& times, const Doubt& doubt) {
  std::optional<double> reset_s;
  if (const auto hour = file.beside ? file.beside->find("rain_reset_hour") : std::nullopt) {
    if (!times.midnight_s)
      throw UserError(sentence("has no dates, so rain_reset_hour tells nothing; ",
                               file.is_news ? "give the rain since the line before" : "set wildfire.start"));
    reset_s = *times.midnight_s + 3600 * hour->number(0, 24);
  }
  const double first_s = times.rows_s.front();
  OtherMoistures others;
  for (std::size_t kind = 0; kind < kMoistureKeys.size(); ++kind) {
    const std::string_view key = kMoistureKeys[kind];
    const auto given = file.beside ? file.beside->find(key) : std::nullopt;
    if (given && csv.has(key))
      throw UserError(sentence("has a column ", key, ", which is given beside it too; remove one"));
    if (csv.has(key)) continue;
    if (given) {
      others.pct[key].assign(csv.rows(), given->number(0, 400));
      continue;
    }
    if (kind <= kDead100h && others.air.empty())
      others.air = read_air(csv, times.rows_s, reset_s, file.earlier.rain_at(first_s), doubt);
    if (kind <= kDead100h && !others.air.empty()) {
      for (const DeadFuel& dead_pct : dead_moistures_pct(others.air, file.earlier.latest_before(first_s))) {
        others.pct[key].push_back(to_tenths(dead_pct[kind]));
        others.exact_pct[key].push_back(dead_pct[kind]);
      }
    } else {
      const char* const example = file.is_news ? R"("mherb_pct": 60)" : "weather = { file = ..., mherb_pct = 60, ... }";
      throw UserError(sentence("there is no column ", key, "; add it",
                               kind <= kDead100h ? ", or temp_c and rh_pct" : "",
                               ", or give that fuel's moisture beside the file, as in ", example));
    }
  }
  return others;
}

Readings read_file(const File& file, Calendar& calendar, const Doubt& doubt) {
  const std::string& text = file.text;
  if (text.empty()) throw UserError("is empty; save it again");
  // Such a line would pass for a comment.
  for (const char* error : {"#N/A", "#VALUE!", "#REF!", "#NUM!", "#NAME?", "#DIV/0!"}) {
    if (text.find(sentence('\n', error)) != std::string::npos)
      doubt(sentence("a line begins with a spreadsheet's error, ", error, "; correct it, or remove the line"));
  }
  Csv csv(text, keys_with(kSpeedKeys));
  std::string usual_height;
  if (!csv.has(kMoistureKeys[kDead1h]) || !csv.has(kDirectionKey))
    std::tie(csv, usual_height) = read_station(text, file.rules);
  const bool has_tens = !csv.has(kDirectionKey) && csv.has(kTensKey);
  if (has_tens) csv.rename(std::string(kTensKey), kDirectionKey);
  const std::string_view speed_key = find_speed_key(csv);
  if (!csv.has(kDirectionKey))
    throw UserError(sentence("there is no column ", kDirectionKey,
                             "; add it, in degrees from which the wind blows, or ", kTensKey, " for tens of degrees"));
  drop_row_of_units(csv, keys_with(std::array{speed_key}));
  if (csv.rows() == 0) throw UserError("there is no line of weather below the headings; add one");
  check_points_of_compass(csv, doubt);
  check_signs(csv, speed_key, doubt);
  const double to_height = factor_for_height(csv, usual_height, file.rules, doubt);
  const Times times = read_times(csv, calendar, doubt, file.is_news);
  const OtherMoistures others = other_moistures(file, csv, times, doubt);
  Readings readings;
  std::vector<double> directions;
  for (std::size_t row = 0; row < csv.rows(); ++row) {
    const auto number = [&](std::string_view key) {
      if (has_tens && key == kDirectionKey) return 10 * number_in(csv, row, key, speed_key);
      return others.pct.contains(key) ? others.pct.at(key)[row] : number_in(csv, row, key, speed_key);
    };
    const Source line{number, [&](std::string_view key, const std::string& mend) { csv.refuse(row, key, mend); },
                      [&](std::string_view key, const std::string& mend) { doubt(csv.place(row, key) + " " + mend); }};
    Reading reading = read_reading(line, speed_key, file.expected_m_s);
    reading.wind.speed_m_s *= to_height;
    reading.runs_out_ms = clamped_ms(std::min(times.end_s, times.rows_s[row] + times.longest_s));
    directions.push_back(reading.wind.from_deg);
    if (const Milliseconds start_ms = clamped_ms(times.rows_s[row]); start_ms < kNeverMs)
      readings.lines[start_ms] = reading;
    EarlierFuel& fuel = readings.fuel.emplace_back(EarlierFuel{times.rows_s[row]});
    if (!others.air.empty()) fuel.rain = others.air[row].rain;
    for (const FuelClass dead : {kDead1h, kDead10h, kDead100h}) {
      const auto exact = others.exact_pct.find(kMoistureKeys[dead]);
      fuel.moisture_pct[dead] = exact != others.exact_pct.end() ? exact->second[row] : reading.moisture_pct[dead];
    }
  }
  if (may_be_radians(directions)) doubt(sentence(kDirectionKey, " ", kRadians));
  if (!has_tens && may_be_tens(csv, directions)) {
    doubt(sentence(kDirectionKey, " is never over 36, as tens of degrees are; if so, give it the heading ", kTensKey,
                   ", and if not, write one of them with a decimal point"));
  }
  return readings;
}

/// A doubt comes before a fault, of which it may be the cause.
struct Attempt {
  Readings readings = {};
  std::optional<std::string> doubt = {};
  std::optional<std::string> fault = {};

  /// A refusal is of `setting`, and begins with `name`.
  Readings or_refuse(const Settings& setting, const std::string& name) && {
    if (doubt) setting.refuse_if_new(name + *doubt);
    if (fault) setting.refuse(name + *fault);
    return std::move(readings);
  }
};

Attempt try_to_read(const File& file, Calendar& calendar) {
  Attempt attempt;
  try {
    attempt.readings =
        read_file(file, calendar, [&](const std::string& mend) { attempt.doubt = attempt.doubt.value_or(mend); });
  } catch (const UserError& error) {
    attempt.fault = error.what();
  }
  return attempt;
}

Attempt try_news(const File& file, Calendar calendar) {
  const bool has_dates = calendar.start().has_value();
  Attempt attempt = try_to_read(file, calendar);
  if (!attempt.fault && !has_dates && calendar.start())
    attempt.fault = "has dates, but the run has none; give hours_since_start";
  return attempt;
}

/// Before edition 2, a table had the height and the order of dates of the scenario's, and began with fuel of its own.
/// So have those in the log of such a run. A new one must say `edition`, unless that makes no difference.
Readings as_before_edition_2(const Settings& input, const RunSoFar& run, const Attempt& today) {
  const Settings text = input["text"];
  if (const auto cause = today.doubt ? today.doubt : today.fault) text.refuse_if_new(*cause);
  Attempt former = try_news({text.text(), input, kHurricane_m_s, run.rules, true}, run.calendar);
  if (former.fault || former.readings.lines != today.readings.lines) {
    text.refuse_if_new(
        R"(an earlier release began this run, and read the moistures, wind height or dates of such a table otherwise; )"
        R"(add "edition": 2 beside the text, as `tickgrid weather` does)");
  }
  former.doubt.reset();
  return std::move(former).or_refuse(text, "");
}

/// The line that is under way then begins then.
void drop_lines_before(double from_s, Readings& readings) {
  auto& lines = readings.lines;
  const Milliseconds from_ms = clamped_ms(from_s);
  if (const auto later = lines.upper_bound(from_ms); later != lines.begin()) {
    const Reading under_way = std::prev(later)->second;
    lines.erase(lines.begin(), later);
    lines[from_ms] = under_way;
  }
  drop_before(from_s, readings.fuel);
}

Source source_of(const Settings& table) {
  return {[table](std::string_view key) { return steady_number(table, key); },
          [table](std::string_view key, const std::string& mend) { table[key].refuse(mend); },
          [table](std::string_view key, const std::string& mend) { table[key].refuse_if_new(mend); }};
}

Reading read_table(const Settings& table, const Source& source, double expected_m_s) {
  const Reading reading = read_reading(source, speed_key_of(table), expected_m_s);
  if (may_be_radians({reading.wind.from_deg})) source.doubt(kDirectionKey, kRadians);
  return reading;
}

}  // namespace

std::optional<double> number_named(std::string_view key, const std::string& word) {
  const std::string small = boost::to_lower_copy(word, std::locale::classic());
  if (small == "calm" && std::ranges::count(kSpeedKeys, key) > 0) return 0;
  const auto* const point = std::ranges::find(kCompass, small);
  if (key != kDirectionKey || point == kCompass.end()) return std::nullopt;
  return 22.5 * double(point - kCompass.begin());
}

double steady_number(const Settings& table, std::string_view key) {
  const Settings value = table[key];
  const auto named = value.is_text() ? number_named(key, value.text()) : std::nullopt;
  return named ? *named : value.number(0, 400);
}

bool may_be_radians(const std::vector<double>& directions) {
  return std::ranges::max(directions) <= 2 * std::numbers::pi + 0.02 &&
         std::ranges::any_of(directions, [](double one) { return 2 * one != std::floor(2 * one); });
}

double factor_between(const std::string& given_height, const std::string& runs_height) {
  constexpr double kFrom20FtTo10M = 1.15;  // As in options.cpp.
  if (given_height == runs_height) return 1;
  if (given_height != "midflame" && runs_height != "midflame")
    return runs_height == "10m" ? kFrom20FtTo10M : 1 / kFrom20FtTo10M;
  throw UserError(sentence("the height of its winds is ", given_height, ", but the run's is ", runs_height,
                           ", and the two differ with the fuel; give winds at the run's height"));
}

std::string own_wind_height(const Settings& table) {
  const auto height = table.find("wind_height");
  if (!height) return "";
  if (std::ranges::count(std::array{"20ft"sv, "10m"sv, "midflame"sv}, height->text()) == 0)
    height->refuse(R"(must be "20ft", "10m" or "midflame")");
  return height->text();
}

double m_s_in_one(std::string_view speed_key) {
  if (speed_key == "wind_knots") return 1852.0 / 3600;
  return speed_key == "wind_mph" ? 0.44704 : speed_key == "wind_km_h" ? 1 / 3.6 : 1;
}

std::string_view speed_key_of(const Settings& table) {
  const auto* key = std::ranges::find_if(kSpeedKeys, [&](std::string_view one) { return table.find(one).has_value(); });
  if (key == kSpeedKeys.end()) table.refuse("has no wind_mph, wind_km_h or wind_m_s; add one");
  for (const std::string_view other : kSpeedKeys) {
    if (other != *key && table.find(other))
      table.refuse_if_new(sentence("has both ", *key, " and ", other, "; keep one"));
  }
  return *key;
}

std::string exceeds_strongest(double wind_m_s, double strongest_m_s) {
  return sentence("has a wind of ", wind_m_s, " m/s, but the run allows ", strongest_m_s,
                  "; check its unit, or start a run with a higher strongest_wind_m_s");
}

ReadingRules::ReadingRules(const Setup& setup) : edition(setup.edition) {
  if (const auto height = setup.settings.find("wind_height")) wind_height = height->text();
  if (const auto holds = setup.settings.find("hold_last_weather")) holds_last = holds->flag();
  reduces_winds = wind_height.empty() && setup.edition > 0;
}

Milliseconds clamped_ms(double time_s) {
  return Milliseconds(std::clamp<double>(std::floor(time_s * 1000 + 0.5), 0, kNeverMs));
}

std::string doubt_about_wind(double wind_m_s) {
  return sentence(
      "is a hurricane's; check its unit, and that it does not stand for a missing reading. If it is meant, set "
      "wildfire.strongest_wind_m_s = ",
      std::ceil(wind_m_s));
}

ByClass with_live_moistures(const Settings& dead_pct, const Settings& table) {
  Source source = source_of(table);
  source.number = [&, live = source.number](std::string_view key) {
    const auto n = std::size_t(std::ranges::find(kMoistureKeys, key) - kMoistureKeys.begin());
    return n <= kDead100h ? dead_pct.list().at(n).number(0, 400) : live(key);
  };
  return read_moistures(source);
}

Readings read_forecast(const Setup& setup, Calendar& calendar, const ReadingRules& rules, double expected_m_s) {
  const Settings weather = setup.settings["weather"];
  const std::optional<Settings> path = weather.is_text() ? weather : weather.find("file");
  if (!path) {
    const Reading steady = read_table(weather, source_of(weather), expected_m_s);
    const ByClass& pct = steady.moisture_pct;
    return {{{0, steady}}, {{0, {pct[kDead1h], pct[kDead10h], pct[kDead100h]}}}};
  }
  const File file{setup.read_file(*path), weather.is_text() ? std::nullopt : std::optional(weather), expected_m_s,
                  rules};
  return try_to_read(file, calendar).or_refuse(*path, path->text() + ", ");
}

Readings read_news(const Settings& input, const RunSoFar& run) {
  const Settings text = input["text"];
  const Calendar calendar = run.calendar.for_news(input, run.now_s);
  ReadingRules rules = run.rules;
  rules.news_height = rules.runs_height();
  rules.wind_height = own_wind_height(input);
  Attempt attempt = try_news({text.text(), input, kHurricane_m_s, rules, true, run.fuel}, calendar);
  const auto edition = input.find("edition");
  Readings readings = (edition ? edition->integer(2, kEdition) : rules.edition) >= 2
                          ? std::move(attempt).or_refuse(text, "")
                          : as_before_edition_2(input, run, attempt);
  if (const double from_s = first_needed_s(input, calendar); from_s > 0) drop_lines_before(from_s, readings);
  if (readings.lines.empty() || readings.lines.begin()->first == kNeverMs)
    text.refuse("begins over 49 days after the run's start; correct its times");
  if (const auto& [start_ms, last] = *readings.lines.rbegin(); last.runs_out_ms <= start_ms && start_ms > 0)
    input.refuse_if_new("has run out by its `from`; correct that");
  for (const auto& [start_ms, reading] : readings.lines) {
    if (reading.wind.speed_m_s > run.strongest_m_s)
      text.refuse(exceeds_strongest(reading.wind.speed_m_s, run.strongest_m_s));
  }
  return readings;
}

Wind read_steady_news(const Settings& table) {
  constexpr ByClass kHarmless_pct{1, 1, 1, 100, 100};
  Source source = source_of(table);
  source.number = [&](std::string_view key) {
    const auto* const moisture = std::ranges::find(kMoistureKeys, key);
    const bool is_left_out = moisture != kMoistureKeys.end() && !table.find(key);
    return is_left_out ? kHarmless_pct[moisture - kMoistureKeys.begin()] : steady_number(table, key);
  };
  return read_table(table, source, kHurricane_m_s).wind;
}

}  // namespace tickgrid::models::fire
