#pragma once

#include <list>
#include <mutex>
#include <optional>
#include <thread>

#include "http/forecasts/forecast_command.hpp"

namespace tickgrid::http {

/// The forecasts that this gateway has been asked for. It computes one at a time, and keeps the last few while it
/// lives. It is thread-safe, and refuses by throwing a Problem.
class ForecastDesk {
 public:
  /// See HttpOptions::own_location.
  explicit ForecastDesk(std::vector<std::string> location) : location_(std::move(location)) {}

  /// Returns its id.
  std::string begin(ForecastOrder order);
  /// One that has ended stays as it is.
  void cancel(std::string_view id);
  /// The newest is first.
  std::string list_json() const;
  Bytes file(std::string_view id, std::string_view name) const;

 private:
  enum class State : u8 { running, done, failed, cancelled };

  struct Forecast {
    std::string id;
    double hours = 0;
    u32 members = 0;
    bool is_what_if = false;
    State state = State::running;
    ForecastReport report;
    std::string reason;  ///< why it has failed
    ForecastFiles files;
  };

  const Forecast& find(std::string_view id) const;
  void compute(Forecast& forecast, const ForecastOrder& order, const std::stop_token& stop);

  const std::vector<std::string> location_;
  mutable std::mutex mutex_;
  /// Only the first can be running.
  std::list<Forecast> forecasts_;
  std::jthread thread_;
};

}  // namespace tickgrid::http
