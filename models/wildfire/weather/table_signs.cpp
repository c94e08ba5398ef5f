#include "wildfire/weather/table_signs.hpp"

#include <algorithm>
#include <charconv>
#include <cmath>
#include <regex>
#include <set>

#include "wildfire/weather/headings.hpp"

namespace tickgrid::models::fire {
namespace {

/// std::regex takes stack for each letter.
bool matches(const std::string& text, const std::regex& pattern) {
  constexpr std::size_t kLongest = 100;
  return text.size() < kLongest && std::regex_match(text, pattern);
}

std::vector<std::string> headings_like(const Csv& csv, const std::regex& plain) {
  std::vector<std::string> found = csv.headings();
  std::erase_if(found, [&](const std::string& heading) { return !matches(plain_name(heading), plain); });
  return found;
}

bool has_digit(const std::string& text) { return text.find_first_of("0123456789") != std::string::npos; }

/// The number that it begins with, or else NaN, and the rest.
std::pair<double, std::string> split_number(std::string text) {
  std::ranges::replace(text, ',', '.');
  double number = NAN;
  const char* const rest = std::from_chars(text.data(), text.data() + text.size(), number).ptr;
  return {number, rest};
}

/// A row that was remarked out keeps its first value after the #. A spreadsheet's #### or error has replaced it.
void check_skipped_rows(const Csv& csv, const Doubt& doubt) {
  static const std::regex kMark("#+|#[^a-z ]*[A-Z][^a-z ]*[!?]|#N[/.]?[A-Z]\\.?");
  for (const auto& [number, values] : csv.skipped_rows()) {
    if (!matches(values[0], kMark) || std::ranges::none_of(values, has_digit)) continue;
    doubt("line " + std::to_string(number) + " begins with \"" + values[0] +
          "\", as a spreadsheet shows an error or a value that is too wide; correct it, or remove the line");
  }
}

void check_row_of_units(const Csv& csv, const Doubt& doubt) {
  static const std::regex kReading(R"(.*\d,? +\d\d?:\d\d.*|calm|-?\d*\.\d+)", std::regex::icase);
  for (std::size_t column = 0; column < csv.units().size(); ++column) {
    const std::string& value = csv.units()[column];
    if (!matches(value, kReading) && !(plain_name(csv.headings()[column]) == "hourssincestart" && has_digit(value)))
      continue;
    doubt("the first line below the headings has \"" + value +
          "\", but no number, as if it held the units; write its readings as numbers, or remove it");
  }
}

/// Our own heading for a speed in that unit, or nothing if it is no unit of speed.
std::string_view speed_key_for(const std::string& unit) {
  static const std::array<std::pair<std::string_view, std::regex>, 4> kUnits{{
      {"wind_m_s", std::regex("mps|m(et(er|re)s?)?(per)?s(ec(ond)?)?1?")},
      {"wind_km_h", std::regex("(km|kilomet(er|re)s?)(p|per)?h(r|our)?1?")},
      {"wind_mph", std::regex("mph|mi(les?)?(per)?h(r|our)?1?")},
      {"wind_knots", std::regex("kts?|kn|knots?")},
  }};
  const auto* known =
      std::ranges::find_if(kUnits, [&](const auto& one) { return matches(plain_name(unit), one.second); });
  return known == kUnits.end() ? "" : known->first;
}

void check_speed_unit(const Csv& csv, std::string_view speed_key, const Doubt& doubt) {
  static const std::regex kOfSpeed("(wind|ws)?(speed|spd)?units?");
  const auto check = [&](const std::string& unit) {
    if (const std::string_view meant = speed_key_for(unit); !meant.empty() && meant != speed_key)
      doubt(std::string(speed_key) + " is also said to be in \"" + unit + "\"; make the heading and the unit agree");
  };
  for (std::size_t column = 0; column < csv.units().size(); ++column) {
    if (csv.headings()[column] == speed_key) check(csv.units()[column]);
  }
  for (const std::string& heading : headings_like(csv, kOfSpeed)) {
    for (std::size_t row = 0; row < csv.rows(); ++row) check(csv.text(row, heading));
  }
}

void check_other_units(const Csv& csv, const Doubt& doubt) {
  static const std::regex kAtOdds(
      "temp_c (deg)?(f|fahrenheit|k|kelvin)|temp_f (deg)?(c|celsius|k|kelvin)|rain_.*mm (in|inch|inches|cm|m)"
      "|rain_(.*_)?in (mm|millimet.*|cm|m)|wind_from_deg rad.*");
  for (std::size_t column = 0; column < csv.units().size(); ++column) {
    const std::string& unit = csv.units()[column];
    if (matches(csv.headings()[column] + " " + plain_name(unit), kAtOdds))
      doubt(csv.headings()[column] + " has the unit \"" + unit + "\" below it; make the heading and the unit agree");
  }
}

/// Two columns of one quantity may differ by their rounding.
void check_twins(const Csv& csv, const Doubt& doubt) {
  struct Twins {
    const char* one;
    const char* other;
    double factor;
    double offset;
  };
  constexpr std::array kTwins{Twins{"wind_m_s", "wind_km_h", 3.6, 0},     Twins{"wind_m_s", "wind_mph", 2.237, 0},
                              Twins{"wind_mph", "wind_km_h", 1.609, 0},   Twins{"wind_m_s", "wind_knots", 1.944, 0},
                              Twins{"wind_knots", "wind_km_h", 1.852, 0}, Twins{"wind_knots", "wind_mph", 1.151, 0},
                              Twins{"temp_c", "temp_f", 1.8, 32}};
  for (const auto& [one, other, factor, offset] : kTwins) {
    if (!csv.has(one) || !csv.has(other)) continue;
    for (std::size_t row = 0; row < csv.rows(); ++row) {
      const double miss =
          split_number(csv.text(row, one)).first * factor + offset - split_number(csv.text(row, other)).first;
      if (std::abs(miss) > factor) {
        doubt(csv.place(row, one) + " is " + csv.quoted(row, one) + ", but " + other + " is " + csv.quoted(row, other) +
              "; keep one of the columns");
      }
    }
  }
}

/// The unit follows the number, or is in the heading, the row of units or a column of its own. NaN if it is not known.
double height_m(const Csv& csv, std::size_t row, const std::string& heading) {
  static const std::regex kMetres(".*(m|met(er|re)s?|heightaboveground)(aboveground|agl)?");
  static const std::regex kFeet(".*(ft|feet|foot)(aboveground|agl)?");
  const auto [height, rest] = split_number(csv.text(row, heading));
  std::string unit = heading + rest;
  if (!csv.units().empty()) unit += csv.unit(heading);
  if (csv.has("height_units")) unit += csv.text(row, "height_units");
  return height * (matches(plain_name(unit), kMetres) ? 1 : matches(plain_name(unit), kFeet) ? 0.3048 : NAN);
}

/// Empty for a height that the model has no name for.
std::string wind_height_named(double metres) {
  constexpr double kHighestMidflame_m = 3;
  if (metres > 0 && metres <= kHighestMidflame_m) return "midflame";
  return std::abs(metres - 10) < 0.15 ? "10m" : std::abs(metres - 6.096) < 0.15 ? "20ft" : "";
}

/// A bare `height` is often the station's own above the sea, but not in WindNinja's files, which give it units.
std::vector<std::string> headings_of_heights(const Csv& csv) {
  static const std::regex kOfWind(
      "((wind(speed)?|anemometer|sensor|measurement)(height|ht)|height(aboveground|agl))(m|met(er|re)s|ft|feet)?");
  std::vector<std::string> headings = headings_like(csv, kOfWind);
  if (csv.has("height_units"))
    std::ranges::copy(headings_like(csv, std::regex("height")), std::back_inserter(headings));
  for (const std::string& heading : headings_like(csv, std::regex("level"))) {
    static const std::regex kInAir(R"(.*(aboveground|agl|mb|hpa)|[\d.]+(m|met(er|re)s?|ft|feet|foot))");
    if (csv.rows() > 0 && matches(plain_name(csv.text(0, heading)), kInAir)) headings.push_back(heading);
  }
  return headings;
}

void check_one_station(const Csv& csv, const Doubt& doubt) {
  static const std::regex kOfStation("(station|stn|site)(name|id|code|number|no)?|stid|(nws|wmo|wims|raws)id|icao");
  for (const std::string& heading : headings_like(csv, kOfStation)) {
    // One may take over from another, but two that take turns are two records.
    std::set<std::string> seen;
    for (std::size_t row = 0, last = 0; row < csv.rows(); ++row) {
      const std::string& name = csv.text(row, heading);
      if (name.empty()) continue;
      if (!seen.insert(name).second && name != csv.text(last, heading)) {
        doubt(csv.place(row, heading) + " is " + csv.quoted(row, heading) + " again, after " +
              csv.quoted(last, heading) + "; keep the lines of one station");
        return;
      }
      last = row;
    }
  }
}

}  // namespace

void check_signs(const Csv& csv, std::string_view speed_key, const Doubt& doubt) try {
  check_skipped_rows(csv, doubt);
  check_row_of_units(csv, doubt);
  check_speed_unit(csv, speed_key, doubt);
  check_other_units(csv, doubt);
  check_twins(csv, doubt);
  check_one_station(csv, doubt);
} catch (const UserError& error) {
  doubt(error.what());  // A sign that cannot be read must not stop a run that has begun.
}

double factor_for_height(const Csv& csv, const std::string& usual_height, const ReadingRules& rules,
                         const Doubt& doubt) try {
  // By the name of each height, where it is first stated.
  std::map<std::string, std::string> stated;
  for (const std::string& heading : headings_of_heights(csv)) {
    for (std::size_t row = 0; row < csv.rows(); ++row) {
      if (csv.text(row, heading).empty()) continue;
      stated.try_emplace(wind_height_named(height_m(csv, row, heading)),
                         csv.place(row, heading) + " is " + csv.quoted(row, heading));
    }
  }
  const bool has_column = !stated.empty();
  // New weather has a setting of its own, but a scenario's may be meant for its live winds.
  if (!has_column && (usual_height == "10m" || (usual_height == "20ft" && !rules.news_height)))
    stated[usual_height] = "its producer's winds are at " + usual_height;
  const std::string setting = rules.advice_about_height() + " ";
  const bool is_told = stated.size() == 1 && !stated.contains("") && rules.wind_height.empty();
  if (is_told && rules.news_height) return factor_between(stated.begin()->first, *rules.news_height);
  if (is_told && rules.reduces_winds && stated.contains("10m")) return factor_between("10m", "20ft");
  for (const auto& [height, sign] : stated) {
    if (rules.wind_height.empty() ? height == "20ft" : height.empty() || height == rules.wind_height) continue;
    doubt(sign + "; " + setting +
          (height.empty() ? R"(the nearest of "10m", "20ft" and "midflame")" : '"' + height + '"') +
          (has_column ? ", or convert the winds and remove the column"
                      : ", or give the winds in a table with the headings wind_mph and wind_from_deg"));
  }
  if (!rules.news_height) return 1;
  if (!rules.wind_height.empty()) return factor_between(rules.wind_height, *rules.news_height);
  if (usual_height == kEitherHeight && rules.news_height != "20ft")
    doubt("its winds may be at " + usual_height + "; " + setting + R"("20ft" or "10m")");
  return usual_height == "20ft" ? factor_between(usual_height, *rules.news_height) : 1;
} catch (const UserError& error) {
  doubt(error.what());
  return 1;
}

}  // namespace tickgrid::models::fire
