// What `tickgrid snapshot` and `tickgrid export` read of a live run.
#include <fmt/format.h>

#include "http/formats/json.hpp"
#include "http/formats/record_json.hpp"
#include "http/routes/handlers.hpp"
#include "protocol/codec.hpp"
#include "protocol/store/files.hpp"

namespace tickgrid::http {

Task<Response> get_excerpt(Services& services, const Request& request) {
  const gateway::Request ask =
      gateway::AskExcerpt{request.find_integer("tick", 0, kLastPossibleTick).value_or(protocol::kAnyTick)};
  co_await catch_up(services, request);
  const auto reply = co_await services.gateway.ask(ask, request.is_abandoned);
  co_return respond_with("application/octet-stream", protocol::encode(reply->get<protocol::Excerpt>()));
}

Task<Response> get_chunk(Services& services, const Request& request) {
  const auto name = request.parameters.find("name");
  const auto key = name != request.parameters.end() ? protocol::parse_chunk_file_name(name->second) : std::nullopt;
  if (!key) throw Problem(400, "`name` must be that of a chunk's file");
  const gateway::Request ask = gateway::AskChunk{key->name};
  const auto reply = co_await services.gateway.ask(ask, request.is_abandoned);
  co_return Response{.content_type = "application/octet-stream", .body = reply->get<Bytes>()};
}

Task<Response> get_records(Services& services, const Request& request) {
  const gateway::Request ask = gateway::AskRecords{request.integer("from", 0, kLastPossibleTick), true};
  const auto reply = co_await services.gateway.ask(ask, request.is_abandoned);
  std::string lines;
  for (const protocol::TickRecord& record : reply->get<protocol::Records>().records)
    lines += record_json(services.scenario.kernel->schema(), record) + '\n';
  co_return respond_with("application/x-ndjson", std::move(lines));
}

/// Without `file`, the list of the files. With it, a part of the one that has this place in the list.
Task<Response> get_scenario(Services& services, const Request& request) {
  constexpr u64 kPartBytes = 4 * MiB;
  const auto& files = services.scenario_files;
  if (const auto number = request.find_integer("file", 0, std::ssize(files) - 1)) {
    const Bytes& file = files[*number].second;
    const u64 offset = request.find_integer("offset", 0, std::ssize(file)).value_or(0);
    co_return Response{.content_type = "application/octet-stream",
                       .body = file.slice(offset, std::min(file.size() - offset, kPartBytes))};
  }
  json::array list;
  for (const auto& [name, bytes] : files) list.push_back(json::object{{"name", name}, {"bytes", bytes.size()}});
  co_return respond_with_json(json_text(json::object{
      {"fingerprint", fmt::format("{:016x}", services.scenario.fingerprint)}, {"files", std::move(list)}}));
}

Task<Response> post_snapshot_problem(Services& services, const Request& request) {
  const auto text = request.parameters.find("text");
  const auto note = [&](const gateway::Gateway&) {
    services.snapshot_problem = text != request.parameters.end() ? text->second : "";
    return true;
  };
  co_await services.gateway.inspect(note);
  co_return respond_with_json("{}");
}

}  // namespace tickgrid::http
