// What a model says of its own weather, with a run's inputs applied.
#pragma once

#include <fmt/format.h>

#include <map>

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

/// Why each of these logged inputs that changes the weather would be refused if it were new, by its tick and its text.
std::map<std::pair<Tick, std::string_view>, std::string> doubts_about_weather(const Kernel& model, const auto& inputs) {
  std::map<std::pair<Tick, std::string_view>, std::string> doubts;
  const Forecasting* const forecasting = extras_of(model).forecasting;
  if (forecasting == nullptr) return doubts;
  std::unique_ptr<Kernel> copy = model.clone();
  for (const auto& input : inputs) {
    if (!forecasting->changes_weather(Document::from_json("input", input.json).root(Acceptance::accepted))) continue;
    try {
      std::unique_ptr<Kernel> next = copy->clone();
      add_input(*next, input.json, input.tick, Acceptance::offered);
      copy = std::move(next);
    } catch (const UserError& error) {
      doubts[{input.tick, input.json}] = error.what();
      add_input(*copy, input.json, input.tick);
    }
  }
  return doubts;
}

/// Weather is accepted only in view of the weather before it. So this throws a UserError if one of a run's `own` inputs
/// would be accepted in its place after `model`, but not among the `changed` ones after `changed_model`.
void require_weather_to_stand(const Kernel& model, const auto& own, const Kernel& changed_model, const auto& changed) {
  const auto doubts = doubts_about_weather(changed_model, changed);
  if (doubts.empty()) return;
  const auto waived = doubts_about_weather(model, own);
  for (const auto& input : own) {
    if (const auto doubt = doubts.find({input.tick, input.json});
        doubt != doubts.end() && !waived.contains(doubt->first))
      throw UserError(fmt::format("the run's input of tick {} would then be refused: {}", input.tick, doubt->second));
  }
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
