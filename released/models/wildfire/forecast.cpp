#include "wildfire/forecast.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <sstream>

#include "wildfire/forecast_times.hpp"
#include "wildfire/station.hpp"
#include "wildfire/table_signs.hpp"

namespace tickgrid::models::fire {
namespace {

using namespace std::string_view_literals;

constexpr std::array kSpeedKeys{"wind_m_s"sv, "wind_km_h"sv, "wind_mph"sv};
constexpr std::string_view kDirectionKey = "wind_from_deg";
constexpr std::array kMoistureKeys{"m1_pct"sv, "m10_pct"sv, "m100_pct"sv, "mherb_pct"sv, "mwoody_pct"sv};
constexpr std::array kCompass{"n"sv, "nne"sv, "ne"sv, "ene"sv, "e"sv, "ese"sv, "se"sv, "sse"sv,
                              "s"sv, "ssw"sv, "sw"sv, "wsw"sv, "w"sv, "wnw"sv, "nw"sv, "nnw"sv};

/// Live fuel holds 30% to 300%, so this is the most that a fraction can be.
constexpr double kLargestFraction = 3;
constexpr double kDriestLiveWood_pct = 20;
constexpr double kWettestDeadFuel_pct = 250;

double m_s_in_one(std::string_view speed_key) {
  return speed_key == "wind_mph" ? 0.44704 : speed_key == "wind_km_h" ? 1 / 3.6 : 1;
}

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
  if (key == speed_key && word == "calm") return 0;
  if (key == kDirectionKey) {
    if (const auto* point = std::ranges::find(kCompass, word); point != kCompass.end())
      return 22.5 * double(point - kCompass.begin());
    if (word.find_first_of("0123456789") == std::string::npos && number_in(csv, row, speed_key, speed_key) == 0)
      return 0;
  }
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

bool may_be_radians(const std::vector<double>& directions) {
  return std::ranges::max(directions) <= 2 * std::numbers::pi + 0.02 &&
         std::ranges::any_of(directions, [](double one) { return 2 * one != std::floor(2 * one); });
}
constexpr const char* kRadians = "seems to be in radians; write degrees, and round them if they are so already";

/// A file of weather, and how it is to be read.
struct File {
  std::string text;
  /// A table that may hold the moistures which the file lacks.
  std::optional<Settings> beside;
  double expected_m_s = 0;
  std::string wind_height;  ///< the scenario's, if it has one
  bool is_news = false;
};

/// Those that have no column: for each row, by key.
using OtherMoistures = std::map<std::string_view, std::vector<double>>;

OtherMoistures other_moistures(const File& file, const Csv& csv, const std::vector<double>& times_s,
                               const Doubt& doubt) {
  OtherMoistures others;
  for (std::size_t kind = 0; kind < kMoistureKeys.size(); ++kind) {
    const std::string_view key = kMoistureKeys[kind];
    const auto given = file.beside ? file.beside->find(key) : std::nullopt;
    if (given && csv.has(key))
      throw UserError(sentence("has a column ", key, ", which is given beside it too; remove one"));
    if (csv.has(key)) continue;
    if (given) {
      others[key].assign(csv.rows(), given->number(0, 400));
    } else if (const auto air = kind <= kDead100h ? read_air(csv, times_s, doubt) : std::vector<Air>(); !air.empty()) {
      for (const auto& dead_pct : dead_moistures_pct(air)) others[key].push_back(dead_pct[kind]);
    } else {
      const char* const example = file.is_news ? R"("mherb_pct": 60)" : "weather = { file = ..., mherb_pct = 60, ... }";
      throw UserError(sentence("there is no column ", key, "; add it",
                               kind <= kDead100h ? ", or temp_c and rh_pct" : "",
                               ", or give that fuel's moisture beside the file, as in ", example));
    }
  }
  return others;
}

std::map<Milliseconds, Reading> read_file(const File& file, Calendar& calendar, const Doubt& doubt) {
  const std::string& text = file.text;
  if (text.empty()) throw UserError("is empty; save it again");
  // Such a line would pass for a comment.
  for (const char* error : {"#N/A", "#VALUE!", "#REF!", "#NUM!", "#NAME?", "#DIV/0!"}) {
    if (text.find(sentence('\n', error)) != std::string::npos)
      doubt(sentence("a line begins with a spreadsheet's error, ", error, "; correct it, or remove the line"));
  }
  Csv csv(text, keys_with(kSpeedKeys));
  if (!csv.has(kMoistureKeys[kDead1h])) csv = read_station(text, !file.wind_height.empty());
  const std::string_view speed_key = find_speed_key(csv);
  if (!csv.has(kDirectionKey)) throw UserError(sentence("there is no column ", kDirectionKey, "; add it"));
  drop_row_of_units(csv, keys_with(std::array{speed_key}));
  if (csv.rows() == 0) throw UserError("there is no line of weather below the headings; add one");
  check_points_of_compass(csv, doubt);
  check_signs(csv, speed_key, file.wind_height, doubt);
  const std::vector<double> times_s = read_times_s(csv, calendar, doubt, file.is_news);
  const OtherMoistures others = other_moistures(file, csv, times_s, doubt);
  std::map<Milliseconds, Reading> readings;
  std::vector<double> directions;
  for (std::size_t row = 0; row < csv.rows(); ++row) {
    const auto number = [&](std::string_view key) {
      return others.contains(key) ? others.at(key)[row] : number_in(csv, row, key, speed_key);
    };
    const Source line{number, [&](std::string_view key, const std::string& mend) { csv.refuse(row, key, mend); },
                      [&](std::string_view key, const std::string& mend) { doubt(csv.place(row, key) + " " + mend); }};
    const Reading reading = read_reading(line, speed_key, file.expected_m_s);
    directions.push_back(reading.wind.from_deg);
    const double start_ms = std::max(0.0, std::floor(times_s[row] * 1000 + 0.5));
    if (start_ms < kNeverMs) readings[Milliseconds(start_ms)] = reading;
  }
  if (may_be_radians(directions)) doubt(sentence(kDirectionKey, " ", kRadians));
  return readings;
}

/// A refusal is of `setting`, and begins with `name`.
std::map<Milliseconds, Reading> read_or_refuse(const File& file, Calendar& calendar, const Settings& setting,
                                               const std::string& name) {
  // A doubt comes before an error, of which it may be the cause.
  std::optional<std::string> doubt;
  std::optional<std::string> fault;
  std::map<Milliseconds, Reading> readings;
  try {
    readings = read_file(file, calendar, [&](const std::string& mend) { doubt = doubt.value_or(mend); });
  } catch (const UserError& error) {
    fault = error.what();
  }
  if (doubt) setting.refuse_if_new(name + *doubt);
  if (fault) setting.refuse(name + *fault);
  return readings;
}

Source source_of(const Settings& table) {
  return {[table](std::string_view key) { return table[key].number(0, 400); },
          [table](std::string_view key, const std::string& mend) { table[key].refuse(mend); },
          [table](std::string_view key, const std::string& mend) { table[key].refuse_if_new(mend); }};
}

Reading read_table(const Settings& table, double expected_m_s) {
  const auto* key = std::ranges::find_if(kSpeedKeys, [&](std::string_view one) { return table.find(one).has_value(); });
  if (key == kSpeedKeys.end()) table.refuse("has no wind_mph, wind_km_h or wind_m_s; add one");
  for (const std::string_view other : kSpeedKeys) {
    if (other != *key && table.find(other))
      table.refuse_if_new(sentence("has both ", *key, " and ", other, "; keep one"));
  }
  const Source source = source_of(table);
  const Reading reading = read_reading(source, *key, expected_m_s);
  if (may_be_radians({reading.wind.from_deg})) source.doubt(kDirectionKey, kRadians);
  return reading;
}

}  // namespace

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

std::map<Milliseconds, Reading> read_forecast(const Setup& setup, Calendar& calendar, double expected_m_s) {
  const Settings weather = setup.settings["weather"];
  const std::optional<Settings> path = weather.is_text() ? weather : weather.find("file");
  if (!path) return {{0, read_table(weather, expected_m_s)}};
  const auto height = setup.settings.find("wind_height");
  const File file{setup.read_file(*path), weather.is_text() ? std::nullopt : std::optional(weather), expected_m_s,
                  height ? height->text() : ""};
  return read_or_refuse(file, calendar, *path, path->text() + ", ");
}

std::map<Milliseconds, Reading> read_news(const Settings& input, const Calendar& calendar, double strongest_m_s,
                                          const std::string& wind_height) {
  const Settings text = input["text"];
  Calendar dated = calendar;
  auto readings = read_or_refuse({text.text(), input, kHurricane_m_s, wind_height, true}, dated, text, "");
  if (dated.start() != calendar.start()) text.refuse("has dates, but the run has none; give hours_since_start");
  if (readings.empty()) text.refuse("begins over 49 days after the run's start; correct its times");
  for (const auto& [start_ms, reading] : readings) {
    if (reading.wind.speed_m_s <= strongest_m_s) continue;
    text.refuse(sentence("has a wind of ", reading.wind.speed_m_s, " m/s, but the run allows ", strongest_m_s,
                         "; check its unit, or start a run with a higher strongest_wind_m_s"));
  }
  return readings;
}

}  // namespace tickgrid::models::fire
