#include "http/record_json.hpp"

#include <fmt/format.h>

#include <boost/json/serialize.hpp>

namespace tickgrid::http {
namespace {

std::string summary_members(const Schema& schema, const grid::TickSummary& summary) {
  std::vector<std::string> totals;
  for (std::size_t i = 0; i < schema.totals.size(); ++i) {
    const std::string name = boost::json::serialize(boost::json::string_view(schema.totals[i].name));
    totals.push_back(schema.totals[i].format == Total::Format::hex
                         ? fmt::format(R"({}:"{:016x}")", name, summary.totals[i])
                         : fmt::format("{}:{}", name, summary.totals[i]));
  }
  return fmt::format(R"("totals":{{{}}},"digest":"{:016x}","cells":{})", fmt::join(totals, ","), summary.digest,
                     summary.cells);
}

}  // namespace

std::string summary_json(const Schema& schema, Tick tick, const grid::TickSummary& summary) {
  return fmt::format(R"({{"tick":{},{}}})", tick, summary_members(schema, summary));
}

std::string record_json(const Schema& schema, const protocol::TickRecord& record, std::string_view more_members) {
  return fmt::format(R"({{"tick":{},"epoch":{},"generation":{},"replay":{},"saved_tick":{},{},)"
                     R"("messages":{{"sent":{},"applied":{},"cross_worker":{}}},"moved_bytes":{}{}}})",
                     record.tick, raw(record.epoch), raw(record.generation), record.replay,
                     record.saved_tick == kNoTick ? "null" : std::to_string(record.saved_tick),
                     summary_members(schema, record.summary), record.summary.sent.count, record.summary.applied.count,
                     record.cross_worker, record.moved_bytes, more_members);
}

}  // namespace tickgrid::http
