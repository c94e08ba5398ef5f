#include "wildfire/station.hpp"

#include <algorithm>
#include <boost/algorithm/string.hpp>

#include "tickgrid/settings.hpp"
#include "wildfire/rain.hpp"

namespace tickgrid::models::fire {
namespace {

using Names = std::vector<std::string_view>;

/// A heading is one of its names and then perhaps a unit. All are plain names.
struct Quantity {
  struct Unit {
    std::string_view heading;  ///< ours
    Names spellings;
  };
  Names names;
  std::vector<Unit> units;
};

const std::vector<Quantity>& quantities() {
  static const Names mm{"mm", "millimeters"};
  static const Names inches{"in", "inches"};
  static const std::vector<Quantity> all{
      {{"wind", "windspeed", "windspd", "speed", "ws", "windspeedset1"},
       {{"wind_mph", {"mph", "mileshour"}}, {"wind_km_h", {"kmh", "kmph"}}, {"wind_m_s", {"ms", "mps"}}}},
      {{"windfrom", "winddirection", "winddir", "windazimuth", "direction", "wd", "winddirectionset1"},
       {{"wind_from_deg", {"", "deg"}}}},
      {{"rh", "humidity", "relativehumidity", "relativehumidityset1"}, {{"rh_pct", {"", "pct"}}}},
      {{"temp", "temperature", "airtemp", "airtemperature", "airtempset1"},
       {{"temp_c", {"c", "degc", "celsius"}}, {"temp_f", {"f", "degf", "fahrenheit"}}}},
      {{"rain", "precip", "precipitation"}, {{"rain_mm", mm}, {"rain_in", inches}}},
      {{"hrlypcp", "precipaccumonehourset1"}, {{"rain_last_hour_mm", mm}, {"rain_last_hour_in", inches}}},
      {{"rainsincelast"}, {{"rain_since_last_mm", mm}, {"rain_since_last_in", inches}}},
      {{"rainsofar"}, {{"rain_so_far_mm", mm}, {"rain_so_far_in", inches}}},
  };
  return all;
}

/// A stream's values are parted by spaces, and a line above them says which units they have. Lines keep their numbers.
std::string stream_as_table(const std::string& text, bool has_wind_height) {
  std::string units;
  std::string table;
  for (const std::string& line : lines_of(text)) {
    std::vector<std::string> words;
    boost::split(words, boost::trim_copy(line), boost::is_any_of(" \t"), boost::token_compress_on);
    const std::string plain = plain_name(line);
    if (plain.starts_with("rawsunits")) units = plain.substr(plain.find("units") + 5);
    if (plain.starts_with("yearmthdaytime")) {
      if (units != "english" && units != "metric") throw UserError("needs RAWS_UNITS: English, or Metric, at its top");
      if (units == "metric" && !has_wind_height)
        throw UserError(R"(is metric, so its winds may be those at 10 m; set wildfire.wind_height to "10m" or "20ft")");
      for (std::string& word : words) {
        const std::string name = plain_name(word);
        if (name == "temp") word += units == "metric" ? "_c" : "_f";
        if (name == "hrlypcp") word += units == "metric" ? "_mm" : "_in";
        if (name == "windspd") word += units == "metric" ? "_km_h" : "_mph";
      }
    } else if (words.size() > 3 && words[3].size() < 4 && boost::all(words[0] + words[3], boost::is_digit())) {
      words[3].insert(0, 4 - words[3].size(), '0');
    }
    table += (plain.starts_with("raws") ? "" : boost::join(words, ";")) + '\n';
  }
  return table;
}

/// From the heading itself, a column of units such as WindNinja's Speed_Units, or a first row of units.
std::string unit_of(const Csv& csv, const std::string& heading, std::string_view name) {
  std::string in_heading = plain_name(heading).substr(name.size());
  const std::string column = std::string(name) + "units";
  if (!in_heading.empty() || csv.rows() == 0) return in_heading;
  if (!csv.has(column)) return csv.units().empty() ? "" : plain_name(csv.unit(heading));
  for (std::size_t row = 0; row < csv.rows(); ++row) {
    if (csv.text(row, column) != csv.text(0, column)) csv.refuse(row, column, "changes; keep to one unit");
  }
  return plain_name(csv.text(0, column));
}

void rename_column(Csv& csv, const Quantity& quantity) {
  for (const std::string& heading : std::vector(csv.headings())) {
    for (const std::string_view name : quantity.names) {
      if (!plain_name(heading).starts_with(name)) continue;
      const std::string unit = unit_of(csv, heading, name);
      const auto fits = [&](const Quantity::Unit& one) { return std::ranges::count(one.spellings, unit) > 0; };
      if (const auto known = std::ranges::find_if(quantity.units, fits); known != quantity.units.end()) {
        csv.rename(heading, known->heading);
        break;
      }
      if (plain_name(heading) != name) continue;
      std::string ours;
      for (const Quantity::Unit& one : quantity.units) ours.append(ours.empty() ? "" : " or ").append(one.heading);
      throw UserError("the column " + heading + " has no unit that is known; give it the heading " + ours);
    }
  }
}

}  // namespace

Csv read_station(const std::string& text, bool has_wind_height) {
  std::vector<std::string> spellings;
  for (const Quantity& quantity : quantities()) {
    for (const std::string_view name : quantity.names) {
      spellings.emplace_back(name);
      for (const Quantity::Unit& unit : quantity.units) {
        for (const std::string_view spelling : unit.spellings) spellings.push_back(std::string(name).append(spelling));
      }
    }
  }
  const bool is_stream = plain_name(text.substr(0, 1000)).find("rawsunits") != std::string::npos;
  Csv csv(is_stream ? stream_as_table(text, has_wind_height) : text, Names(spellings.begin(), spellings.end()));
  // WindNinja lists the choices in the heading, as in Speed_Units(mph,kph,mps,kts).
  for (const std::string& heading : std::vector(csv.headings())) {
    if (boost::icontains(heading, "units(")) csv.rename(heading, heading.substr(0, heading.find('(')));
  }
  if (csv.first_row_has_no_number()) csv.take_first_row_as_units();
  for (const Quantity& quantity : quantities()) rename_column(csv, quantity);
  return csv;
}

std::vector<Air> read_air(const Csv& station, std::span<const double> times_s, const Doubt& doubt) {
  std::vector<Air> readings;
  if (!station.has("rh_pct") || !(station.has("temp_c") || station.has("temp_f"))) return readings;
  const std::vector<double> rain_mm = read_rain_mm(station, times_s, doubt);
  for (std::size_t row = 0; row < station.rows(); ++row) {
    Air& air = readings.emplace_back(Air{times_s[row]});
    air.temperature_c = station.has("temp_c") ? station.number_within(row, "temp_c", -50, 55)
                                              : (station.number_within(row, "temp_f", -58, 131) - 32) / 1.8;
    air.humidity_pct = station.number_within(row, "rh_pct", 1, 100);
    air.rain_mm = rain_mm[row];
  }
  return readings;
}

}  // namespace tickgrid::models::fire
