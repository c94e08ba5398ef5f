// What a model says of its own weather, with a run's inputs applied.
#pragma once

#include "grid/model/scenario.hpp"
#include "tickgrid/extras.hpp"

namespace tickgrid::grid {

/// A copy of the model that has also had those of these logged inputs which change its weather.
std::unique_ptr<Kernel> with_weather_inputs(const Kernel& model, const auto& inputs) {
  std::unique_ptr<Kernel> copy = model.clone();
  const Forecasting* const forecasting = extras_of(model).forecasting;
  if (forecasting == nullptr) return copy;
  for (const auto& input : inputs) {
    const Document document = Document::from_json("input", input.json);
    const Settings root = document.root(Acceptance::accepted);
    if (forecasting->changes_weather(root)) copy->add_input(root, input.tick);
  }
  return copy;
}

/// Nothing if the model has no weather.
inline std::optional<WeatherReport> weather_in(const Kernel& model, Tick tick) {
  const Forecasting* const forecasting = extras_of(model).forecasting;
  return forecasting != nullptr ? std::optional(forecasting->weather_in(tick)) : std::nullopt;
}

/// For a computation that no forecast can reach any more. One that repeats a run, or goes on from one, is let be.
inline void require_weather(const Scenario& scenario, const Kernel& model, Tick ticks) {
  const Forecasting* const forecasting = extras_of(model).forecasting;
  if (forecasting != nullptr && scenario.acceptance == Acceptance::offered) forecasting->require_weather(ticks);
}

}  // namespace tickgrid::grid
