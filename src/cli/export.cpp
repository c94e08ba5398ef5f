// tickgrid export: one tick as GeoTIFFs and a perimeter, from a live run, a saved one, or by running a scenario here.
#include <fmt/format.h>

#include <boost/json.hpp>
#include <map>

#include "cli/operate.hpp"
#include "cli/run_sources.hpp"
#include "data/folder_source.hpp"
#include "data/forecasts/places.hpp"
#include "data/rasters/chunk_painter.hpp"
#include "data/rasters/model_text.hpp"
#include "data/snapshots/snapshot_source.hpp"
#include "data/tick_reader.hpp"
#include "grid/model/weather.hpp"
#include "grid/step/reference.hpp"
#include "grid/step/snapshot.hpp"
#include "http/formats/views.hpp"
#include "http/transport/problem_types.hpp"
#include "os/build.hpp"
#include "os/process.hpp"
#include "os/resources.hpp"
#include "runtime/thread_pool.hpp"
#include "scenario/input_log.hpp"

namespace tickgrid::cli {
namespace {

namespace json = boost::json;
using data::model_of;
using data::whole_grid;
using data::with_weather_of;

constexpr Duration kTimeout = 120s;
/// The side of a window, in samples, that is never too large for one answer.
constexpr i64 kPieceSide = 2048;

std::vector<grid::Window> pieces_of(const grid::Window& window, i64 samples) {
  const auto& [x, y, width, height] = window.box;
  const i64 side = samples * window.step;
  std::vector<grid::Window> pieces;
  for (i64 down = 0; down < height; down += side) {
    for (i64 across = 0; across < width; across += side) {
      pieces.push_back(
          {{x + across, y + down, std::min(side, width - across), std::min(side, height - down)}, window.step});
    }
  }
  return pieces;
}

/// A few windows that hold every cell of the model's edge. An export that is not sampled has those cells already.
std::vector<grid::Window> edge_windows(std::string_view model, i64 step) {
  constexpr i64 kSide = 512;
  using Numbers = std::array<i64, 4>;
  const json::value described = json::parse(model);
  const json::value* edge = described.as_object().if_contains("edge");
  if (step == 1 || edge == nullptr) return {};
  std::map<std::pair<i64, i64>, Numbers> bounds_in_squares;
  for (const auto& [x, y, width, height] : json::value_to<std::vector<Numbers>>(*edge)) {
    for (i64 top = y / kSide * kSide; top < y + height; top += kSide) {
      for (i64 left = x / kSide * kSide; left < x + width; left += kSide) {
        const Numbers none{left + kSide, top + kSide, left, top};
        auto& [west, north, east, south] = bounds_in_squares.try_emplace({top, left}, none).first->second;
        west = std::clamp(x, left, west);
        north = std::clamp(y, top, north);
        east = std::clamp(x + width, east, left + kSide);
        south = std::clamp(y + height, south, top + kSide);
      }
    }
  }
  std::vector<grid::Window> windows;
  for (const auto& [square, bounds] : bounds_in_squares) {
    const auto& [west, north, east, south] = bounds;
    windows.push_back({{west, north, east - west, south - north}, 1});
  }
  return windows;
}

data::RasterWriter writer_for(const ExportArguments& arguments, std::string model, Tick tick) {
  if (!arguments.places.empty()) {
    data::require_room_for_places(arguments.out);
    model = data::with_members(model, fmt::format(R"({{"places":{}}})", data::read_places(arguments.places, model)));
  }
  return {model, tick, arguments.step, arguments.out};
}

Tick export_scenario(const ExportArguments& arguments, scenario::Models models) {
  const Scenario scenario = scenario::given_ticks(scenario::load_scenario(arguments.scenario, models),
                                                  arguments.scenario, arguments.ticks, models);
  const std::string model = model_of(scenario);
  const grid::Window whole = whole_grid(model, arguments.step);
  const Tick last = cluster::ticks_to_run(scenario, arguments.ticks) - 1;
  const std::unique_ptr<Kernel> kernel = scenario::model_with_inputs(scenario, arguments.inputs);
  grid::require_weather(scenario, *kernel, last + 1);
  data::RasterWriter writer = writer_for(arguments, with_weather_of(*kernel, model, last), last);
  grid::Reference grid(*kernel, runtime::blocking_pool(os::usable_cores()), scenario.acceptance);
  for (Tick tick = 0; tick <= last; ++tick) grid.step();
  for (const grid::Window& piece : pieces_of(whole, kPieceSide)) writer.add(grid.capture(piece).text());
  for (const grid::Window& piece : edge_windows(model, arguments.step)) writer.add_edge(grid.capture(piece).text());
  writer.finish();
  return last;
}

/// A checkpoint holds only the planes' bytes. Their names, units and place on the map come from this program's model.
void require_build_of(const data::TickReader& reader) {
  const std::vector<std::string> ids = data::builds_of_tick(reader.excerpt().builds, reader.tick());
  if (std::ranges::count(ids, os::build_id()) > 0) return;
  throw UserError(
      fmt::format("tick {} was computed by build {}, and this is build {}, whose model may read its cells differently; "
                  "export with that build, or let `up` check this one first, or say --force",
                  reader.tick(), ids.at(0), os::build_id()));
}

void export_chunks(const ExportArguments& arguments, const Scenario& scenario, data::TickReader& reader) {
  const std::string model = model_of(scenario);
  const grid::Window whole = whole_grid(model, arguments.step);
  const auto kernel = grid::with_weather_inputs(*scenario.kernel, reader.excerpt().inputs);
  data::RasterWriter writer = writer_for(arguments, with_weather_of(*kernel, model, reader.tick()), reader.tick());
  data::ChunkPainter painter(writer, kernel->schema(), whole, edge_windows(model, arguments.step));
  reader.read(1, [&](const protocol::CheckpointChunk& chunk, const Bytes& bytes) { painter.add(bytes, chunk.range); });
  painter.flush();
  writer.finish();
}

Tick export_stored(const ExportArguments& arguments, data::RunSource& source) {
  whole_grid(model_of(source.scenario()), arguments.step);  // It may refuse, which should not take a replay.
  Tick tick = kNoTick;
  data::retry_if_checkpoint_goes([&] {
    data::TickReader reader(source, arguments.tick);
    if (arguments.from.empty() && !arguments.tick && !source.gaps().other.empty())
      throw std::runtime_error("a chunk of the saved tick has no sound copy; `tickgrid verify` says more");
    tick = reader.tick();
    if (tick == kNoTick) throw UserError("no tick is saved yet");
    if (!arguments.force && arguments.from.empty()) require_build_of(reader);
    if (!arguments.force && !reader.is_replayed())
      data::require_same_model(source.scenario(), reader.excerpt(), "--force");
    export_chunks(arguments, source.scenario(), reader);
  });
  return tick;
}

struct Cells {
  Tick tick = 0;
  std::string rows;
};

bool is_problem(const net::HttpAnswer& answer, const http::ProblemType& type) {
  if (answer.status != type.status) return false;
  json::error_code error;
  const json::value problem = json::parse(answer.body, error);
  const json::value* given = problem.find_pointer("/type", error);
  return given != nullptr && given->is_string() && given->get_string() == type.uri;
}

/// Returns nothing if the window has too many cells for one answer, or for a worker's memory.
std::optional<Cells> ask_cells(cluster::GatewayClient& gateway, const grid::Window& window, Tick min_tick) {
  const auto& [x, y, width, height] = window.box;
  const std::string target = fmt::format("/v1/cells?format=npy&x={}&y={}&width={}&height={}&step={}&min_tick={}", x, y,
                                         width, height, window.step, min_tick);
  bool too_large = false;
  net::HttpAnswer answer = retry_while_unavailable(gateway, [&] {
    net::HttpAnswer attempt = gateway.get(target, kTimeout);
    too_large = is_problem(attempt, http::kWindowTooLarge) || is_problem(attempt, http::kWorkerShortOfMemory);
    // Asking for less is better than waiting for memory, so this must not be retried as other 503s are.
    if (too_large) attempt.status = http::kWindowTooLarge.status;
    return attempt;
  });
  if (too_large) return std::nullopt;
  require_success(gateway, answer);
  // An npy header ends at a newline. The search skips the header's two length bytes, which might equal a newline.
  constexpr std::size_t kHeaderText = 10;
  answer.body.erase(0, answer.body.find('\n', kHeaderText) + 1);
  return Cells{std::stoll(answer.headers["Tickgrid-Tick"]), std::move(answer.body)};
}

/// The run need not wait for this, as a cell keeps the time at which it was reached.
void copy_edge(cluster::GatewayClient& gateway, const std::vector<grid::Window>& windows, Tick tick,
               data::RasterWriter& writer) {
  for (const grid::Window& window : windows) {
    if (const std::optional<Cells> cells = ask_cells(gateway, window, tick)) {
      writer.add_edge(cells->rows);
    } else {
      ensure(std::max(window.box.width, window.box.height) > kTileSide, "the gateway refuses even a small window");
      copy_edge(gateway, pieces_of(window, kTileSide), tick, writer);
    }
  }
}

Tick export_live(const ExportArguments& arguments, scenario::Models models) {
  cluster::GatewayClient gateway(gateways_of(arguments.where));
  gateway.keep_to_one_run();
  const net::HttpAnswer model = retry_while_unavailable(gateway, [&] { return gateway.get("/v1/model", kTimeout); });
  require_success(gateway, model);
  const grid::Window whole = whole_grid(model.body, arguments.step);
  const std::vector<grid::Window> edge = edge_windows(model.body, arguments.step);
  if (const std::optional<Cells> cells = ask_cells(gateway, whole, 0)) {
    const std::string target = fmt::format("/v1/weather?tick={}", cells->tick);
    const net::HttpAnswer weather = retry_while_unavailable(gateway, [&] { return gateway.get(target, kTimeout); });
    require_success(gateway, weather);
    data::RasterWriter writer =
        writer_for(arguments, http::with_weather(model.body, json::parse(weather.body).at("weather")), cells->tick);
    writer.add(cells->rows);
    copy_edge(gateway, edge, cells->tick, writer);
    writer.finish();
    return cells->tick;
  }
  // No query can hold the grid, so it is read from a checkpoint. That is a new one, if the token may ask for it.
  const net::HttpAnswer save = retry_while_unavailable(gateway, [&] { return gateway.post("/v1/save", kTimeout); });
  if (save.status != 403) require_success(gateway, save);
  return export_stored(arguments, *source_at(arguments.where, {}, models));
}

Tick export_from_source(const ExportArguments& arguments, scenario::Models models) {
  if (!arguments.scenario.empty()) return export_scenario(arguments, models);
  if (!arguments.from.empty()) {
    data::SnapshotSource snapshot(arguments.from, models);
    if (!arguments.accept_incomplete) snapshot.require_complete();
    return export_stored(arguments, snapshot);
  }
  if (arguments.saved) return export_stored(arguments, *data::FolderSource::of_run(arguments.where.dir, models));
  if (is_live(arguments.where) && !arguments.tick) return export_live(arguments, models);
  return export_stored(arguments, *source_at(arguments.where, {}, models));
}

}  // namespace

int run(const ExportArguments& arguments, scenario::Models models) {
  prepare_for_background_work();
  const Tick tick = export_from_source(arguments, models);
  fmt::print("wrote tick {} to {}\n", tick, arguments.out.string());
  return 0;
}

}  // namespace tickgrid::cli
