#include "wildfire/forecast.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <sstream>

#include "wildfire/forecast_times.hpp"

namespace tickgrid::models::fire {
namespace {

using namespace std::string_view_literals;

constexpr std::array kSpeedKeys{"wind_m_s"sv, "wind_km_h"sv, "wind_mph"sv};
constexpr std::string_view kDirectionKey = "wind_from_deg";
constexpr std::array kMoistureKeys{"m1_pct"sv, "m10_pct"sv, "m100_pct"sv, "mherb_pct"sv, "mwoody_pct"sv};
constexpr std::array kCompass{"n"sv, "nne"sv, "ne"sv, "ene"sv, "e"sv, "ese"sv, "se"sv, "sse"sv,
                              "s"sv, "ssw"sv, "sw"sv, "wsw"sv, "w"sv, "wnw"sv, "nw"sv, "nnw"sv};

/// Just under 99 mph, which stations write for a missing reading.
constexpr double kStrongestLikelyWind_m_s = 44;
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
  if (wind.speed_m_s > std::max(kStrongestLikelyWind_m_s, expected_m_s)) {
    source.doubt(speed_key, sentence("is a hurricane's; check its unit, and that it does not stand for a missing "
                                     "reading. If it is meant, set wildfire.strongest_wind_m_s = ",
                                     std::ceil(wind.speed_m_s)));
  }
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
  if (!csv.first_of(kMoistureKeys)) {
    throw UserError(
        "no line has the headings of the fuel moistures, m1_pct, m10_pct, m100_pct, mherb_pct and mwoody_pct; write a "
        "table with those, time, wind_mph and wind_from_deg, parted by commas, semicolons or tabs. Moistures are not "
        "worked out from the humidity, so a FARSITE .wxs or a station's own file will not do");
  }
  throw UserError("there is no column wind_mph, wind_km_h or wind_m_s; give the wind's speed the one with its unit");
}

/// A first row with no number holds the units, which must be the headings' own.
void drop_row_of_units(Csv& csv, const std::vector<std::string_view>& keys) {
  const auto is_number = [](const std::string& value) { return value.find_first_of("0123456789") == 0; };
  if (csv.rows() == 0 || std::ranges::any_of(csv.values(0), is_number)) return;
  for (const std::string_view key : keys) {
    if (const std::string unit = plain_name(csv.text(0, key)); !unit.empty() && unit != unit_of(key))
      csv.refuse(0, key, "has the unit " + csv.quoted(0, key) + " below it; make the heading and the unit agree");
  }
  csv.take_first_row_as_units();
}

bool may_be_radians(const std::vector<double>& directions) {
  return std::ranges::max(directions) <= 2 * std::numbers::pi + 0.02 &&
         std::ranges::any_of(directions, [](double one) { return 2 * one != std::floor(2 * one); });
}
constexpr const char* kRadians = "seems to be in radians; write degrees, and round them if they are so already";

std::map<Milliseconds, Reading> read_file(const std::string& text, Calendar& calendar, double expected_m_s,
                                          const Doubt& doubt) {
  if (text.empty()) throw UserError("is empty; save it again");
  // Such a line would pass for a comment.
  for (const char* error : {"#N/A", "#VALUE!", "#REF!", "#NUM!", "#NAME?", "#DIV/0!"}) {
    if (text.find(sentence('\n', error)) != std::string::npos)
      doubt(sentence("a line begins with a spreadsheet's error, ", error, "; correct it, or remove the line"));
  }
  Csv csv(text, keys_with(kSpeedKeys));
  const std::string_view speed_key = find_speed_key(csv);
  drop_row_of_units(csv, keys_with(std::array{speed_key}));
  if (csv.rows() == 0) throw UserError("there is no line of weather below the headings; add one");
  const std::vector<double> times_s = read_times_s(csv, calendar, doubt);
  std::map<Milliseconds, Reading> readings;
  std::vector<double> directions;
  for (std::size_t row = 0; row < csv.rows(); ++row) {
    const Source line{[&](std::string_view key) { return number_in(csv, row, key, speed_key); },
                      [&](std::string_view key, const std::string& mend) { csv.refuse(row, key, mend); },
                      [&](std::string_view key, const std::string& mend) { doubt(csv.place(row, key) + " " + mend); }};
    const Reading reading = read_reading(line, speed_key, expected_m_s);
    directions.push_back(reading.wind.from_deg);
    const double start_ms = std::max(0.0, std::floor(times_s[row] * 1000 + 0.5));
    if (start_ms < kNeverMs) readings[Milliseconds(start_ms)] = reading;
  }
  if (may_be_radians(directions)) doubt(sentence(kDirectionKey, " ", kRadians));
  return readings;
}

Reading read_table(const Settings& table, double expected_m_s) {
  const auto* key = std::ranges::find_if(kSpeedKeys, [&](std::string_view one) { return table.find(one).has_value(); });
  if (key == kSpeedKeys.end()) table.refuse("has no wind_mph, wind_km_h or wind_m_s; add one");
  const Source source{[&](std::string_view one) { return table[one].number(0, 400); },
                      [&](std::string_view one, const std::string& mend) { table[one].refuse(mend); },
                      [&](std::string_view one, const std::string& mend) { table[one].refuse_if_new(mend); }};
  const Reading reading = read_reading(source, *key, expected_m_s);
  if (may_be_radians({reading.wind.from_deg})) source.doubt(kDirectionKey, kRadians);
  return reading;
}

}  // namespace

std::map<Milliseconds, Reading> read_forecast(const Setup& setup, Calendar& calendar, double expected_m_s) {
  const Settings weather = setup.settings["weather"];
  if (!weather.is_text()) return {{0, read_table(weather, expected_m_s)}};
  const std::string text = setup.read_file(weather);
  // A doubt comes before an error, of which it may be the cause.
  std::optional<std::string> doubt;
  std::optional<std::string> fault;
  std::map<Milliseconds, Reading> readings;
  try {
    readings = read_file(text, calendar, expected_m_s, [&](const std::string& mend) { doubt = doubt.value_or(mend); });
  } catch (const UserError& error) {
    fault = error.what();
  }
  if (doubt) weather.refuse_if_new(weather.text() + ", " + *doubt);
  if (fault) weather.refuse(weather.text() + ", " + *fault);
  return readings;
}

}  // namespace tickgrid::models::fire
