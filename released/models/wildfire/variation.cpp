#include "wildfire/variation.hpp"

#include <algorithm>

namespace tickgrid::models::fire {

Variation::Variation(const Setup& setup) : scenario_seed_(setup.seed), seed_(setup.seed) {
  const auto table = setup.settings.find("variation");
  if (!table) return;
  const auto from_tick = table->find("from_tick");
  from_ms_ = from_tick ? Milliseconds(from_tick->integer(0, setup.ticks)) * tick_ms_of(setup) : 0;
  if (const auto seed = table->find("seed")) seed_ = std::uint32_t(seed->integer(0, UINT32_MAX));
  wind_factor_ = number_or(*table, "wind_factor", 1, 0, 2);
  turned_east_ = heading(90 + number_or(*table, "wind_turn_deg", 0, -180, 180));
  moisture_factor_ = number_or(*table, "moisture_factor", 1, 0.5, 1.5);
}

Vector Variation::wind_m_s(Vector forecast_m_s) const {
  const Vector turned_south{-turned_east_.y, turned_east_.x};
  return (turned_east_ * forecast_m_s.x + turned_south * forecast_m_s.y) * wind_factor_;
}

ByClass Variation::moisture_pct(ByClass forecast_pct) const {
  if (moisture_factor_ == 1) return forecast_pct;
  for (const FuelClass dead : {kDead1h, kDead10h, kDead100h})
    forecast_pct[dead] = double(nearest_to(forecast_pct[dead] * moisture_factor_ * 10)) / 10;
  return forecast_pct;
}

std::map<Milliseconds, Reading> Variation::worst_of(std::map<Milliseconds, Reading> news) const {
  for (auto& [start_ms, reading] : news) {
    reading.wind.speed_m_s *= std::max(1.0, wind_factor_);
    std::ranges::transform(reading.moisture_pct, moisture_pct(reading.moisture_pct), reading.moisture_pct.begin(),
                           std::ranges::min);
  }
  return news;
}

}  // namespace tickgrid::models::fire
