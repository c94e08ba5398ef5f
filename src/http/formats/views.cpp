#include "http/formats/views.hpp"

#include <fmt/format.h>

#include <boost/json/parse.hpp>

#include "http/formats/cells_format.hpp"
#include "http/formats/json.hpp"
#include "os/build.hpp"

namespace tickgrid::http {
namespace {

json::array array_of(const auto& elements, auto&& convert) {
  json::array array;
  for (const auto& element : elements) array.push_back(convert(element));
  return array;
}

/// The Morton key of the tile's first cell.
std::string key_text(TileKey key) { return fmt::format("{:016x}", key << grid::kCellBits); }

/// The import's fact of that name. Facts can be large, and few have it.
json::value imported_list(const Scenario& scenario, std::string_view name) {
  const auto& imported = scenario.kernel->imported;
  if (!imported || imported->facts().find(name) == std::string_view::npos) return json::array();
  json::error_code error;
  const json::value facts = json::parse(imported->facts(), error);
  const json::value* listed = facts.is_object() ? facts.get_object().if_contains(name) : nullptr;
  return listed != nullptr ? *listed : json::array();
}

json::array workers_of(const gateway::Overview& run) {
  std::map<protocol::WorkerId, protocol::WorkerTick> ticks;
  for (const auto& timing : {run.previous_timing, run.timing}) {
    if (!timing) continue;
    for (const auto* reports : {&timing->partners, &timing->workers}) {
      for (const protocol::WorkerTick& tick : *reports) ticks[tick.worker] = tick;
    }
  }
  if (run.figures) {
    for (const auto& [id, cells, memory_bytes, busy] : *run.figures) ticks[id] = {id, cells, memory_bytes, busy};
  }
  const auto describe = [&](protocol::WorkerId id, const std::string& machine, std::optional<ShardId> shard) {
    const bool spare = !shard;
    const protocol::WorkerTick tick = spare ? protocol::WorkerTick{} : ticks[id];
    return json::object{{"id", raw(id)},
                        {"cells", tick.cells},
                        {"busy_ms", json_ms(tick.busy)},
                        {"memory_bytes", tick.memory_bytes},
                        {"machine", machine},
                        {"leaving", std::ranges::count(run.status.leaving, id) > 0},
                        {"spare", spare},
                        {"shard", shard ? json::value(raw(*shard)) : json::value()}};
  };
  json::array workers;
  if (run.roster)
    workers = array_of(
        *run.roster, [&](const protocol::Member& member) { return describe(member.id, member.machine, member.shard); });
  for (const auto& [id, machine] : run.status.spare) {
    if (!run.roster || !protocol::find_member(*run.roster, id)) workers.push_back(describe(id, machine, std::nullopt));
  }
  return workers;
}

/// As many as workers_of() lists, and those of them that are leaving.
std::pair<std::size_t, std::size_t> count_workers(const gateway::Overview& run) {
  const auto is_in_roster = [&](protocol::WorkerId id) {
    return run.roster && protocol::find_member(*run.roster, id) != nullptr;
  };
  const auto is_listed = [&](protocol::WorkerId id) {
    return is_in_roster(id) || std::ranges::binary_search(run.status.spare, id, {}, &protocol::Status::Spare::id);
  };
  const auto is_only_spare = [&](const protocol::Status::Spare& spare) { return !is_in_roster(spare.id); };
  return {(run.roster ? run.roster->size() : 0) + std::ranges::count_if(run.status.spare, is_only_spare),
          std::ranges::count_if(run.status.leaving, is_listed)};
}

/// A gateway is sent no log until the stores have confirmed it, and meanwhile knows only those that are not up.
json::array stores_of(const protocol::Status& status, std::span<const protocol::StoreLocation> listed) {
  std::map<protocol::StoreId, std::pair<std::string_view, std::string_view>> stores;
  for (const protocol::StoreLocation& store : listed) stores[store.id] = {store.machine, "up"};
  for (const auto& [id, machine, state] : status.ailing_stores)
    stores[id] = {machine, std::array{"silent", "failing", "leaving"}.at(raw(state))};
  return array_of(stores, [](const auto& store) {
    return json::object{{"id", raw(store.first)}, {"machine", store.second.first}, {"state", store.second.second}};
  });
}

json::array etcd_of(const protocol::Status& status) {
  return array_of(status.etcd_members, [&](const Address& member) {
    const char* state = std::ranges::count(status.damaged_etcd_members, member) > 0   ? "damaged"
                        : std::ranges::count(status.missing_etcd_members, member) > 0 ? "missing"
                                                                                      : "up";
    return json::object{{"address", member}, {"state", state}};
  });
}

json::object kept_checkpoint_of(const std::pair<Tick, u64>& kept) {
  return {{"tick", kept.first}, {"bytes", kept.second}};
}

json::object build_of(const protocol::Build& build) {
  constexpr std::array kBases{"first", "verified", "forced", "recomputed"};
  return {{"id", build.id}, {"first_tick", build.first_tick}, {"basis", kBases.at(raw(build.basis))}};
}

json::value pending_upgrade_of(const gateway::Overview& run) {
  if (run.builds.empty() || run.builds.back().id == os::build_id()) return nullptr;
  return json::object{{"from", run.builds.back().id},
                      {"to", os::build_id()},
                      {"through_tick", json_tick(run.highest_recorded)},
                      {"last_possible_tick", json_tick(std::max(run.highest_recorded, run.status.must_reach))}};
}

json::object slow_machine_of(const protocol::SlowMachine& slow) {
  return {{"machine", slow.machine},
          {"worker", slow.worker ? json::value(raw(*slow.worker)) : json::value()},
          {"cause", name_of(slow.cause)},
          {"share", slow.share}};
}

json::object place_of(const Georeference& place) {
  return {{"crs", place.crs},
          {"west_m", place.west_m},
          {"north_m", place.north_m},
          {"cell_m", place.cell_m},
          {"plot_m", place.plot_m.value_or(place.cell_m)},
          {"width", place.width},
          {"height", place.height},
          {"lon_lat", array_of(place.lon_lat, [](const auto& point) {
             return json::array{point[0], point[1]};
           })}};
}

json::object layer_of(const Layer& layer) {
  const auto stop_of = [](const Layer::Stop& stop) {
    return json::object{{"value", stop.value}, {"rgba", stop.rgba}, {"label", stop.label}};
  };
  return {{"field", layer.field},
          {"title", layer.title},
          {"shown", layer.shown},
          {"outlined", layer.outlined},
          {"at_tick_start", layer.at_tick_start},
          {"stops", array_of(layer.stops, stop_of)}};
}

json::object backdrop_of(const Backdrop& backdrop) {
  return {{"cells_per_pixel", backdrop.cells_per_pixel}, {"width", backdrop.width}, {"height", backdrop.height}};
}

json::object wind_of(const ForecastWind& wind) {
  return {{"from_s", wind.from_s}, {"speed_m_s", wind.speed_m_s}, {"from_deg", wind.from_deg}};
}

json::object move_of(const gateway::MoveRecord& move) {
  constexpr std::array kStates{"sealed", "moving", "done", "voided"};
  const auto range_of = [](Range range) {
    return json::object{{"from", key_text(range.from)}, {"end", key_text(range.end)}};
  };
  return {{"id", move.id},
          {"state", kStates.at(raw(move.state))},
          {"source", raw(move.source)},
          {"target", raw(move.target)},
          {"reason", partition::name_of(move.reason)},
          {"ranges", array_of(move.ranges, range_of)},
          {"first_epoch", raw(move.first_epoch)},
          {"last_epoch", raw(move.last_epoch)},
          {"first_tick", move.first_tick},
          {"last_tick", move.last_tick},
          {"expected_bytes", move.expected_bytes},
          {"bytes", move.bytes},
          {"transfer_ms", json_ms(move.took)}};
}

}  // namespace

std::string name_of(protocol::RunId run) { return fmt::format("{:016x}", raw(run)); }

json::value origin_of(const std::optional<protocol::Origin>& origin) {
  return origin ? json::object{{"run", name_of(origin->run)}, {"tick", origin->tick}} : json::value();
}

json::value superseded_json(const protocol::Superseded& superseded) {
  const std::optional<Tick> branched = superseded.branched_from;
  return json::object{{"run", name_of(superseded.run)},
                      {"first_changed_tick", superseded.first_changed_tick},
                      {"last_tick", json_tick(superseded.last_tick)},
                      {"branched_from_tick", branched ? json::value(*branched) : json::value()}};
}

std::string_view name_of(protocol::RunPhase phase) {
  return std::array{"starting", "running", "recovering", "halted", "finished"}.at(raw(phase));
}

std::string_view name_of(protocol::SlowCause cause) {
  return std::array{
      "link",         "disk", "processor", "stores_unreachable", "workers_unreachable", "silences", "leader_unheard",
      "reports_lost", "etcd", "lag"}
      .at(raw(cause));
}

json::value weather_json(const std::optional<WeatherReport>& weather) {
  if (!weather) return {};
  const auto or_null = [](std::optional<double> time_s) { return time_s ? json::value(*time_s) : json::value(); };
  return {{"speed_m_s", weather->speed_m_s},
          {"from_deg", weather->from_deg},
          {"live_share", weather->live_share},
          {"ends_s", or_null(weather->ends_s)},
          {"ran_out_s", or_null(weather->ran_out_s)}};
}

std::string with_weather(std::string_view model, const json::value& weather) {
  return fmt::format(R"({{"weather":{},{})", json_text(weather), model.substr(1));
}

std::string status_json(const gateway::Overview& run, bool with_workers, std::span<const std::string> other_gateways,
                        std::span<const protocol::StoreLocation> stores, std::string_view snapshot_problem,
                        const std::optional<WeatherReport>& weather, bool can_amend) {
  const gateway::Effort effort = run.timing ? gateway::effort_of(run.timing->workers) : gateway::Effort{};
  const double balance = effort.mean_busy.count() > 0 ? in_ms(effort.max_busy) / in_ms(effort.mean_busy) : 1;
  const std::vector<Address>& damaged = run.status.damaged_etcd_members;
  const std::vector<Address>& missing = run.status.missing_etcd_members;
  const std::vector<std::string>& awaited = run.status.awaited_machines;
  const auto [worker_count, leaving_count] = count_workers(run);
  return json_text(
      {{"state", name_of(run.status.phase)},
       {"reason", run.status.reason.text},
       {"reason_kind", protocol::name_of(run.status.reason.kind)},
       {"run", run.run != protocol::RunId{} ? json::value(name_of(run.run)) : json::value()},
       {"tick", json_tick(run.tick)},
       {"present_tick", json_tick(run.present_tick)},
       {"saved_tick", json_tick(run.saved_tick)},
       {"saved_age_s", run.status.saved_age_s},
       {"save_waits_for", protocol::Status::kSavingNames.at(raw(run.status.saving))},
       {"save_pending", run.save_pending},
       {"epoch", run.epoch != protocol::Epoch{} ? json::value(raw(run.epoch)) : json::value()},
       {"leader", run.leader ? json::value(raw(*run.leader)) : json::value()},
       {"generation", raw(run.generation)},
       {"runnable_tick", json_tick(run.highest_runnable)},
       {"current_tick", json_tick(run.status.tick)},
       {"last_tick", run.term == protocol::Term{} ? json::value() : json::value(run.status.last_tick)},
       {"ticks_needed", run.status.ticks_needed > 0 ? json::value(run.status.ticks_needed) : json::value()},
       {"at_rest", run.status.at_rest},
       {"intent", std::array{"run", "pause", "stop"}.at(raw(run.intent))},
       {"stop_id", run.stop_id != 0 ? json::value(run.stop_id) : json::value()},
       {"last_order", run.last_order ? json::value(raw(*run.last_order)) : json::value()},
       {"roll_call", run.status.roll_call},
       {"alarm", run.alarm.empty() ? json::value() : json::value(run.alarm)},
       {"damaged_etcd_members", json::array(damaged.begin(), damaged.end())},
       {"missing_etcd_members", json::array(missing.begin(), missing.end())},
       {"missing_copies", run.status.missing_copies},
       {"saved_tick_is_held", run.status.saved_tick_is_held},
       {"given_up_tick", json_tick(run.status.given_up_tick)},
       {"everyone_is_leaving", run.status.everyone_is_leaving},
       {"ending", protocol::Ending::kKindNames.at(raw(run.status.ending.kind))},
       {"leavers", protocol::Ending::kLeaversNames.at(raw(run.status.ending.leavers))},
       {"snapshot_problem", snapshot_problem.empty() ? json::value() : json::value(snapshot_problem)},
       {"gateway_build", os::build_id()},
       {"builds", array_of(run.builds, build_of)},
       {"pending_upgrade", pending_upgrade_of(run)},
       {"slow_machines", array_of(run.status.slow_machines, slow_machine_of)},
       {"cores_needed", run.status.cores_needed > 0 ? json::value(run.status.cores_needed) : json::value()},
       {"replicas", run.status.replicas},
       {"unprotected_shards", run.unprotected_shards},
       {"other_gateways", json::array(other_gateways.begin(), other_gateways.end())},
       {"cells", run.cells},
       {"weather", weather_json(weather)},
       {"period_ms", json_ms(run.status.period)},
       {"lead_ms", json_ms(run.status.lead)},
       {"gap_ms", json_ms(run.timing ? run.timing->gap : Duration{})},
       {"lateness_ms", json_ms(run.timing ? run.timing->lateness : Duration{})},
       {"reserve_ms", run.reserve ? json::value(json_ms(*run.reserve)) : json::value()},
       {"busy_ms", json_ms(effort.max_busy)},
       {"balance", std::round(balance * 1000) / 1000},
       {"first_tick", run.first_tick},
       {"origin", origin_of(run.origin)},
       {"supersedes", run.origin ? array_of(run.origin->superseded, superseded_json) : json::array()},
       {"can_amend", can_amend},
       {"kept_checkpoints", array_of(run.kept, kept_checkpoint_of)},
       {"store_count", run.store_count},
       {"stores", with_workers ? stores_of(run.status, stores) : json::array()},
       {"etcd", etcd_of(run.status)},
       {"awaited_machines", with_workers ? json::array(awaited.begin(), awaited.end()) : json::array()},
       {"worker_count", worker_count},
       {"leaving_count", leaving_count},
       {"workers", with_workers ? workers_of(run) : json::array()}});
}

std::string model_json(const Scenario& scenario, const Description& description, const protocol::Status& status) {
  const Schema& schema = scenario.kernel->schema();
  const auto field_of = [](const FieldLayout& field) {
    return json::object{{"name", field.name}, {"type", type_name(field)}, {"unit", field.unit}};
  };
  const auto total_of = [](const Total& total) {
    return json::object{{"name", total.name}, {"format", total.format == Total::Format::hex ? "hex" : "decimal"}};
  };
  const auto box_of = [](const auto& box) { return json::array(box.begin(), box.end()); };
  return json_text({{"model", scenario.model},
                    {"fields", array_of(schema.fields, field_of)},
                    {"totals", array_of(schema.totals, total_of)},
                    {"ticks", status.last_tick + 1},
                    {"period_ms", json_ms(status.period)},
                    {"tick_s", description.tick_s ? json::value(*description.tick_s) : json::value()},
                    {"start", description.start ? json::value(*description.start) : json::value()},
                    {"place", description.place ? place_of(*description.place) : json::value()},
                    {"backdrop", description.backdrop ? backdrop_of(*description.backdrop) : json::value()},
                    {"layers", array_of(description.layers, layer_of)},
                    {"edge", array_of(description.edge, box_of)},
                    {"earlier_cut_offs", imported_list(scenario, "earlier_cut_offs")},
                    {"earlier_rims", imported_list(scenario, "earlier_rims")},
                    {"winds", array_of(description.winds, wind_of)},
                    {"inputs", json::array(description.inputs.begin(), description.inputs.end())}});
}

std::string table_json(const gateway::EpochTable& epoch) {
  const auto range_of = [](partition::Table::Row row) {
    return json::object{{"from", key_text(row.from)}, {"worker", raw(row.worker)}};
  };
  return json_text({{"epoch", raw(epoch.epoch)},
                    {"first_tick", epoch.first_tick},
                    {"ranges", array_of(epoch.table.rows, range_of)}});
}

std::string moves_json(std::span<const gateway::MoveRecord> moves) {
  return json_text(json::object{{"moves", array_of(moves, move_of)}});
}

std::string slow_ticks_json(const std::deque<gateway::SlowTick>& slow_ticks) {
  json::array list = array_of(slow_ticks, [](const gateway::SlowTick& slow) {
    const gateway::TickTiming& timing = *slow.timings.back();
    return json::object{{"tick", timing.tick},
                        {"generation", raw(timing.generation)},
                        {"gap_ms", json_ms(timing.gap)},
                        {"why", slow.why}};
  });
  std::ranges::reverse(list);
  return json_text(json::object{{"slow_ticks", std::move(list)}});
}

}  // namespace tickgrid::http
