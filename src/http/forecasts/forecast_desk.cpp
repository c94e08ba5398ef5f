#include "http/forecasts/forecast_desk.hpp"

#include <fmt/format.h>

#include "http/formats/json.hpp"
#include "http/transport/exchange.hpp"
#include "os/resources.hpp"

namespace tickgrid::http {
namespace {

constexpr std::size_t kMostKept = 6;

}  // namespace

std::string ForecastDesk::begin(ForecastOrder order) {
  const std::scoped_lock lock(mutex_);
  if (!forecasts_.empty() && forecasts_.front().state == State::running)
    throw Problem(409, "this gateway is computing another forecast; wait for it, or cancel it");
  // Those that have no result never push out one that has.
  forecasts_.remove_if([](const Forecast& old) { return old.state != State::done; });
  std::list<Forecast> next{{.id = fmt::format("{:016x}", os::random_word()),
                            .hours = order.hours,
                            .members = order.members,
                            .is_what_if = !order.inputs.empty()}};
  thread_ = std::jthread([this, &forecast = next.front(), order = std::move(order)](const std::stop_token& stop) {
    compute(forecast, order, stop);
  });
  forecasts_.splice(forecasts_.begin(), next);
  return forecasts_.front().id;
}

/// begin() joins this thread under the lock, so the state changes last.
void ForecastDesk::compute(Forecast& forecast, const ForecastOrder& order, const std::stop_token& stop) {
  try {
    ForecastFiles files = run_forecast_command(order, location_, stop, [&](ForecastReport report) {
      const std::scoped_lock lock(mutex_);
      forecast.report = std::move(report);
    });
    const std::scoped_lock lock(mutex_);
    if (forecasts_.size() > kMostKept) forecasts_.pop_back();
    forecast.files = std::move(files);
    forecast.report.percent = 100;
    forecast.state = State::done;
  } catch (const std::exception& error) {
    const std::scoped_lock lock(mutex_);
    forecast.reason = shortened(error.what(), 4 * KiB);
    forecast.state = stop.stop_requested() ? State::cancelled : State::failed;
  }
}

const ForecastDesk::Forecast& ForecastDesk::find(std::string_view id) const {
  const auto found = std::ranges::find(forecasts_, id, &Forecast::id);
  if (found == forecasts_.end()) throw Problem(404, "this gateway has no such forecast; /v1/forecasts lists its own");
  return *found;
}

void ForecastDesk::cancel(std::string_view id) {
  const std::scoped_lock lock(mutex_);
  if (find(id).state == State::running) thread_.request_stop();
}

std::string ForecastDesk::list_json() const {
  constexpr std::array kStates{"running", "done", "failed", "cancelled"};
  json::array list;
  const std::scoped_lock lock(mutex_);
  for (const Forecast& one : forecasts_) {
    json::array files;
    for (const auto& [name, bytes] : one.files) files.emplace_back(name);
    list.push_back(json::object{{"id", one.id},
                                {"hours", one.hours},
                                {"members", one.members},
                                {"what_if", one.is_what_if},
                                {"state", kStates.at(std::size_t(one.state))},
                                {"percent", one.report.percent},
                                {"warnings", json::array(one.report.warnings.begin(), one.report.warnings.end())},
                                {"reason", one.reason},
                                {"files", std::move(files)}});
  }
  return json_text(json::object{{"forecasts", std::move(list)}});
}

Bytes ForecastDesk::file(std::string_view id, std::string_view name) const {
  const std::scoped_lock lock(mutex_);
  const ForecastFiles& files = find(id).files;
  const auto found = files.find(name);
  if (found == files.end()) throw Problem(404, "that forecast has no such file; /v1/forecasts lists its `files`");
  return found->second;
}

}  // namespace tickgrid::http
