// The forecasts that a gateway computes for the map.
#include <fmt/format.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/use_awaitable.hpp>

#include "http/formats/json.hpp"
#include "http/routes/handlers.hpp"

namespace tickgrid::http {
namespace {

/// All of them would pass through this gateway, and be stepped on its machine.
constexpr u64 kMostCells = 20'000'000;

Task<std::string> begin_forecast(Services& services, const Request& request) {
  co_return services.forecasts.begin(ForecastOrder::parse(request.body));
}

}  // namespace

Task<Response> post_forecast(Services& services, const Request& request) {
  if (!can_be_forecast(services.description))
    throw Problem(404, "this model has no times of arrival on the Earth; run `tickgrid forecast --ticks`");
  const auto look = [](const gateway::Gateway& gateway) { return gateway.overview().cells; };
  const u64 cells = co_await services.gateway.inspect(look);
  if (cells > kMostCells) {
    throw Problem(409, fmt::format("a gateway forecasts a run of up to {} million cells; run `tickgrid forecast` on "
                                   "another machine",
                                   kMostCells / 1'000'000));
  }
  const std::string id =
      co_await asio::co_spawn(services.condenser, begin_forecast(services, request), asio::use_awaitable);
  co_return respond_with_json(json_text(json::object{{"id", id}}));
}

Task<Response> post_forecast_cancel(Services& services, const Request& request) {
  services.forecasts.cancel(request.parameters.at("id"));
  co_return respond_with_json("{}");
}

Task<Response> get_forecasts(Services& services, const Request&) {
  co_return respond_with_json(services.forecasts.list_json());
}

Task<Response> get_forecast_file(Services& services, const Request& request) {
  const auto name = request.parameters.find("name");
  if (name == request.parameters.end()) throw Problem(400, "`name` must be one of the forecast's `files`");
  co_return Response{.content_type = "application/octet-stream",
                     .body = services.forecasts.file(request.parameters.at("id"), name->second)};
}

}  // namespace tickgrid::http
