#include <fmt/format.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/use_awaitable.hpp>

#include "grid/place_rows.hpp"
#include "http/cells_format.hpp"
#include "http/handlers.hpp"
#include "http/pictures.hpp"
#include "http/places_format.hpp"

namespace tickgrid::http {
namespace {

/// Smaller answers are rendered on the connection's own thread.
constexpr u64 kSmallBytes = 16 * KiB;
/// JSON is at most about this much larger than the rows.
constexpr u64 kJsonGrowth = 4;

using Render = std::function<Response(const gateway::Cells&)>;

Task<Response> render_shared(const Reply& reply, std::string_view format, const Render& render) {
  co_return reply.render_once(format, [&] { return render(reply.get<gateway::Cells>()); });
}

/// Requests for one window that name the same `format` must render it in the same way.
Task<Response> query(Services& services, const Request& request, gateway::AskCells ask, std::string_view format,
                     const Render& render) {
  const Instant asked = net::clock_now();
  ask.source = request.source;
  const gateway::Request cells_request = ask;
  const auto reply = co_await services.gateway.ask(cells_request, request.is_abandoned);
  const auto& cells = reply->get<gateway::Cells>();
  const u64 bytes = cells.bytes;

  Response response;
  if (std::optional<Response> rendered = reply->find_rendered(format)) {
    response = *std::move(rendered);
  } else if (bytes <= kSmallBytes && (format == "json" || format == "npy")) {
    response = co_await render_shared(*reply, format, render);
  } else {
    const ResponseBudget::Reservation until_rendered(services.responses, request.source,
                                                     format == "json" ? kJsonGrowth * bytes : bytes);
    response = co_await asio::co_spawn(services.renderers, render_shared(*reply, format, render), asio::use_awaitable);
  }
  services.metrics.count_query(asked, cells.times, net::clock_now());
  response.headers.emplace_back("Tickgrid-Tick", std::to_string(cells.tick));
  response.headers.emplace_back("Tickgrid-Epoch", std::to_string(raw(cells.epoch)));
  co_return response;
}

grid::Window window_in(const Request& request) {
  const grid::Window window{
      {request.integer("x", 0, kMapSide - 1), request.integer("y", 0, kMapSide - 1),
       request.integer("width", 1, kMapSide), request.integer("height", 1, kMapSide)},
      request.find_integer("step", 1, kMapSide).value_or(1),
      request.choice("reduce", {"sample", "max"}) == "max" ? grid::Reduce::max : grid::Reduce::sample};
  if (window.reduce == grid::Reduce::max && window.patches() > grid::kMaxReducedPatches) {
    throw Problem(kWindowTooLarge, fmt::format("with `reduce=max` a window may have {} patches; raise `step`",
                                               grid::kMaxReducedPatches));
  }
  return window;
}

Task<Response> render_backdrop(Services& services) {
  std::call_once(services.backdrop_rendered, [&] { services.backdrop = backdrop_png(*services.description.backdrop); });
  co_return services.backdrop;
}

}  // namespace

Task<Response> get_cells(Services& services, const Request& request) {
  const gateway::AskCells ask{window_in(request), request.find_integer("min_tick", 0, kLastPossibleTick).value_or(0)};
  const std::string_view format = request.choice("format", {"json", "npy"});
  const Render render = [&](const gateway::Cells& cells) {
    return (format == "json" ? cells_as_json : cells_as_npy)(services.scenario.kernel->schema(), ask.window, cells);
  };
  co_return co_await query(services, request, ask, format, render);
}

Task<Response> get_places(Services& services, const Request& request) {
  const Watching* const model = extras_of(*services.scenario.kernel).watching;
  const std::span<const NamedPlace> places = model != nullptr ? model->places() : std::span<const NamedPlace>();
  const auto name = request.parameters.find("name");
  if (name == request.parameters.end()) co_return respond_with_json(places_json(places));
  const auto place = std::ranges::find(places, name->second, &NamedPlace::name);
  if (place == places.end()) throw Problem(404, "the scenario has no place of that name; /v1/places lists them");

  const gateway::AskCells ask{grid::window_of_place(*model, place - places.begin()),
                              request.find_integer("min_tick", 0, kLastPossibleTick).value_or(0)};
  const Render render = [&](const gateway::Cells& cells) {
    const Schema& schema = services.scenario.kernel->schema();
    return respond_with_json(
        history_json(*place, grid::join_history(cells.parts, schema, ask.window, {model, cells.tick})));
  };
  const std::string format = "place " + place->name;
  co_return co_await query(services, request, ask, format, render);
}

Task<Response> get_map_tile(Services& services, const Request& request) {
  const Description& description = services.description;
  if (!description.place) throw Problem(404, "this model's grid has no place on the Earth, and so no map tiles");
  const std::vector<Layer> layers = layers_named(description, request.parameters.at("layer"));
  const i64 zoom = request.integer("z", 0, kDeepestZoom);
  const i64 last = (i64{1} << zoom) - 1;
  const MapTile tile(*description.place, zoom, request.integer("x", 0, last), request.integer("y", 0, last));
  const Schema& schema = services.scenario.kernel->schema();
  if (!tile.window()) co_return map_tile_png(tile, layers, schema, {});

  const gateway::AskCells ask{*tile.window(), request.find_integer("min_tick", 0, kLastPossibleTick).value_or(0)};
  const Render render = [&](const gateway::Cells& cells) { return map_tile_png(tile, layers, schema, cells.parts); };
  co_return co_await query(services, request, ask, request.path, render);
}

Task<Response> get_backdrop(Services& services, const Request&) {
  if (!services.description.backdrop) throw Problem(404, "this model has no backdrop");
  return asio::co_spawn(services.renderers, render_backdrop(services), asio::use_awaitable);
}

}  // namespace tickgrid::http
