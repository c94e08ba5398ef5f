// A wildfire from the text of its settings, for tests that read its fields.
#pragma once

#include <fmt/format.h>

#include <map>

#include "bundled.hpp"
#include "grid/model/scenario.hpp"
#include "grid/step/reference.hpp"

namespace tickgrid::models {

/// A steady wind at 20 ft, over dry fuel.
inline std::string steady_weather(double wind_m_s, double from_deg = 270) {
  return fmt::format(
      "weather = {{ wind_m_s = {}, wind_from_deg = {}, m1_pct = 4, m10_pct = 5, m100_pct = 6, mherb_pct = 30, "
      "mwoody_pct = 60 }}\n",
      wind_m_s, from_deg);
}

class WholeFire {
 public:
  /// The values that are not zero, by x and y.
  using Values = std::map<std::pair<std::uint32_t, std::uint32_t>, double>;

  /// `csv` is the text of any file that the settings name.
  explicit WholeFire(const std::string& settings, const std::string& csv = {},
                     Acceptance acceptance = Acceptance::offered)
      : model_(grid::read_scenario(
                   "fire.toml", "model = 'wildfire'\nseed = 1\nticks = 3000\n[wildfire]\n" + settings, bundled(),
                   [&](const std::string&) { return csv; }, {}, {}, acceptance)
                   .kernel),
        grid_(*model_) {}

  WholeFire& run(Tick ticks) {
    for (; ticks > 0; --ticks, ++next_) tally_ = grid_.step();
    return *this;
  }
  void input(const std::string& json) { grid_.add_input(json, next_); }

  double total(std::string_view name) const {
    const auto& totals = model_->schema().totals;
    return double(tally_.totals.at(std::ranges::find(totals, name, &Total::name) - totals.begin()));
  }

  template <class T>
  Values field(std::string_view name) const {
    const Schema& schema = model_->schema();
    std::size_t offset = sizeof(Point);
    for (auto one = schema.fields.begin(); one->name != name; ++one) offset += one->value_bytes;
    const Bytes rows = grid_.capture({{0, 0, kMapSide, kMapSide}});
    Values values;
    for (std::size_t at = 0; at < rows.size(); at += grid::row_bytes(schema)) {
      const auto cell = read_value<Point>(rows.data() + at);
      if (const auto value = read_value<T>(rows.data() + at + offset); value != 0) values[{cell.x, cell.y}] = value;
    }
    return values;
  }

 private:
  std::shared_ptr<const Kernel> model_;
  grid::Reference grid_;
  Tick next_ = 0;
  grid::TickSummary tally_;
};

}  // namespace tickgrid::models
