#include "wildfire/weather/station.hpp"

#include <algorithm>
#include <boost/algorithm/string.hpp>

#include "tickgrid/settings.hpp"
#include "wildfire/weather/headings.hpp"
#include "wildfire/weather/rain.hpp"

namespace tickgrid::models::fire {
namespace {

/// A stream's values are parted by spaces, and a line above them says which units they have. Lines keep their numbers.
/// Returns the height of its winds too.
std::pair<std::string, std::string> stream_as_table(const std::string& text, const ReadingRules& rules) {
  std::string units;
  std::string table;
  for (const std::string& line : lines_of(text)) {
    std::vector<std::string> words;
    boost::split(words, boost::trim_copy(line), boost::is_any_of(" \t"), boost::token_compress_on);
    const std::string plain = plain_name(line);
    if (plain.starts_with("rawsunits")) units = plain.substr(plain.find("units") + 5);
    if (plain.starts_with("yearmthdaytime")) {
      if (units != "english" && units != "metric") throw UserError("needs RAWS_UNITS: English, or Metric, at its top");
      if (units == "metric" && rules.wind_height.empty())
        throw UserError("is metric, so its winds may be those at 10 m; " + rules.advice_about_height() +
                        R"( "10m" or "20ft")");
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
  return {table, units == "metric" ? "" : "20ft"};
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

/// What one of our headings measures. The longer beginnings come first.
std::string_view kind_of(std::string_view heading) {
  for (const std::string_view kind : {"wind_from_", "wind_", "temp_", "rh_", "rain_"}) {
    if (heading.starts_with(kind)) return kind;
  }
  return heading;
}

std::vector<Quantity> all_quantities() {
  std::vector<Quantity> all = usual_quantities();
  for (const TableProducer& producer : producers()) std::ranges::copy(producer.quantities, std::back_inserter(all));
  return all;
}

/// Under one of our own headings, which the quantity's names do not cover.
bool has_another_column_for(const Csv& csv, const Quantity& quantity) {
  const auto is_rival = [&](const Quantity::Unit& unit) {
    const std::string plain = plain_name(unit.heading);
    const auto is_its_own = [&](std::string_view name) {
      return std::ranges::any_of(quantity.units, [&](const Quantity::Unit& own) {
        return plain.starts_with(name) && unit.heading != own.heading &&
               std::ranges::count(own.spellings, plain.substr(name.size())) > 0;
      });
    };
    return kind_of(unit.heading) == kind_of(quantity.units.front().heading) && csv.has(unit.heading) &&
           std::ranges::none_of(quantity.names, is_its_own);
  };
  return std::ranges::any_of(all_quantities(),
                             [&](const Quantity& any) { return std::ranges::any_of(any.units, is_rival); });
}

void leave_out_part(Csv& csv, const TableProducer& producer) {
  const auto column_of = [&](std::string_view name) {
    return std::ranges::find_if(csv.headings(), [&](const std::string& one) { return one.starts_with(name); });
  };
  const auto part = column_of(producer.part);
  if (!producer.part.empty() && part != csv.headings().end() && column_of(producer.whole) != csv.headings().end())
    csv.rename(*part, "unused");
}

}  // namespace

std::pair<Csv, std::string> read_station(const std::string& text, const ReadingRules& rules) {
  std::vector<std::string> spellings;
  for (const Quantity& quantity : all_quantities()) {
    for (const std::string_view name : quantity.names) {
      spellings.emplace_back(name);
      for (const Quantity::Unit& unit : quantity.units) {
        for (const std::string_view spelling : unit.spellings) spellings.push_back(std::string(name).append(spelling));
      }
    }
  }
  const bool is_stream = plain_name(text.substr(0, 1000)).find("rawsunits") != std::string::npos;
  auto [table, wind_height] = is_stream ? stream_as_table(text, rules) : std::pair(text, std::string());
  Csv csv(table, Names(spellings.begin(), spellings.end()));
  // WindNinja lists the choices in the heading, as in Speed_Units(mph,kph,mps,kts).
  for (const std::string& heading : std::vector(csv.headings())) {
    if (boost::icontains(heading, "units(")) csv.rename(heading, heading.substr(0, heading.find('(')));
  }
  if (csv.first_row_has_no_number()) csv.take_first_row_as_units();
  std::vector<TableProducer> found = producers();
  std::erase_if(found,
                [&](const TableProducer& producer) { return !producer.mark.empty() && !csv.has(producer.mark); });
  for (const TableProducer& producer : found) leave_out_part(csv, producer);
  for (const Quantity& quantity : usual_quantities()) rename_column(csv, quantity);
  for (const TableProducer& producer : found) {
    for (const Quantity& quantity : producer.quantities) {
      if (!has_another_column_for(csv, quantity)) rename_column(csv, quantity);
    }
    if (wind_height.empty()) wind_height = producer.wind_height;
  }
  return {std::move(csv), std::move(wind_height)};
}

std::vector<Air> read_air(const Csv& station, std::span<const double> times_s, std::optional<double> reset_s,
                          const Rain& first_rain, const Doubt& doubt) {
  std::vector<Air> readings;
  if (!station.has("rh_pct") || !(station.has("temp_c") || station.has("temp_f"))) return readings;
  const std::vector<Rain> rain = read_rain(station, times_s, reset_s, first_rain, doubt);
  for (std::size_t row = 0; row < station.rows(); ++row) {
    Air& air = readings.emplace_back(Air{times_s[row]});
    air.temperature_c = station.has("temp_c") ? station.number_within(row, "temp_c", -50, 55)
                                              : (station.number_within(row, "temp_f", -58, 131) - 32) / 1.8;
    air.humidity_pct = station.number_within(row, "rh_pct", 1, 100);
    air.rain = rain[row];
  }
  return readings;
}

}  // namespace tickgrid::models::fire
