#include "wildfire/physics/fuels.hpp"

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <charconv>
#include <sstream>

#include "wildfire/weather/csv.hpp"

namespace tickgrid::models::fire {
namespace {

constexpr std::array kColumns{"number",        "code",       "1h load",    "10h load",   "100h load",
                              "herb load",     "woody load", "type",       "1h surface", "herb surface",
                              "woody surface", "depth",      "extinction", "dead heat",  "live heat"};

/// A file's units, in those of a FuelModel.
struct Units {
  double load;
  double surface;
  double depth;
  double heat;
};
constexpr Units kEnglish{2000.0 / 43560, 1, 1, 1};
/// Tonnes a hectare, 1/cm, cm and kJ/kg.
constexpr Units kMetric{0.1 / 4.882428, 30.48, 1 / 30.48, 1 / 2.326};

FuelModel read_model(const std::vector<std::string>& words, Units units) {
  if (words.size() < kColumns.size())
    throw UserError("has too few values; give these: " +
                    boost::join(std::vector<std::string>(kColumns.begin(), kColumns.end()), ", "));
  const auto number = [&](std::size_t column, double unit, double least, double most) {
    const std::string& word = words[column];
    double value = 0;
    const auto [end, error] = std::from_chars(word.data(), word.data() + word.size(), value);
    if (error == std::errc{} && end == word.data() + word.size() && value * unit >= least && value * unit <= most)
      return value * unit;
    std::ostringstream mend;
    mend << "its " << kColumns.at(column) << " must be a number from " << least / unit << " to " << most / unit
         << "; check its unit, and write decimals with a point";
    throw UserError(mend.str());
  };
  const double code = number(0, 1, 1, 255);
  if (code != std::uint8_t(code) || !is_burnable(std::uint8_t(code)))
    throw UserError("its number must be whole, and not from 90 to 99, which never burn");
  const std::string type = plain_name(words[7]);
  if (type != "static" && type != "dynamic") throw UserError("its type must be static or dynamic");
  ByClass loads;
  for (std::size_t kind = 0; kind < loads.size(); ++kind)
    loads[kind] = number(2 + kind, units.load, kind == kDead1h ? 0.01 * kEnglish.load : 0, 60 * kEnglish.load);
  // Files have 0 or 9999 for a fuel that is absent.
  const auto surface = [&](std::size_t column, FuelClass kind) {
    return loads[kind] > 0 ? number(column, units.surface, 109, 4000) : 1500;
  };
  const double heat_btu_lb = number(13, units.heat, 6000, 12'000);
  if (loads[kLiveHerb] + loads[kLiveWoody] > 0 && number(14, units.heat, 6000, 12'000) != heat_btu_lb)
    throw UserError("its live heat differs from its dead heat, but the model has one for both; make them equal");
  return {std::uint8_t(code),
          type == "dynamic",
          number(11, units.depth, 0.05, 15),
          number(12, 1, 5, 100),
          heat_btu_lb,
          loads,
          {surface(8, kDead1h), surface(9, kLiveHerb), surface(10, kLiveWoody)}};
}

std::vector<FuelModel> read_models(const std::string& text) {
  std::optional<Units> units;
  std::vector<FuelModel> models;
  int number = 0;
  for (const std::string& line : lines_of(text)) {
    ++number;
    std::istringstream stream(line);
    const std::vector<std::string> words(std::istream_iterator<std::string>(stream), {});
    if (words.empty() || words[0].starts_with('#')) continue;
    if (!units) {
      const std::string name = plain_name(line);
      if (name != "english" && name != "metric") throw UserError("must begin with a line ENGLISH or METRIC");
      units = name == "metric" ? kMetric : kEnglish;
      continue;
    }
    try {
      const FuelModel model = read_model(words, *units);
      if (std::ranges::count(models, model.code, &FuelModel::code) > 0)
        throw UserError("repeats the number of an earlier line; remove one");
      models.push_back(model);
    } catch (const UserError& error) {
      throw UserError("line " + std::to_string(number) + ": " + error.what());
    }
  }
  if (models.empty()) throw UserError("has no fuel model; add one, or leave it out");
  return models;
}

}  // namespace

Fuels::Fuels(const Setup& setup) {
  const auto path = setup.settings.find("custom_fuels");
  const std::string text = path ? setup.read_file(*path) : "";
  try {
    custom_ = std::make_shared<const std::vector<FuelModel>>(path ? read_models(text) : std::vector<FuelModel>());
  } catch (const UserError& error) {
    path.value().refuse(path.value().text() + ", " + error.what());
  }
}

const FuelModel* Fuels::find(std::uint8_t code) const {
  const auto own = std::ranges::find(*custom_, code, &FuelModel::code);
  return own != custom_->end() ? &*own : find_fuel_model(code);
}

}  // namespace tickgrid::models::fire
