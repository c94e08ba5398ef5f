#include "io/http/record_json.hpp"

#include <fmt/format.h>

#include <boost/json/serialize.hpp>

namespace tickgrid {
namespace {

std::string tally_members(const Schema& schema, const Tally& tally) {
  std::vector<std::string> totals;
  for (std::size_t i = 0; i < schema.totals.size(); ++i) {
    const std::string name = boost::json::serialize(boost::json::string_view(schema.totals[i].name));
    totals.push_back(schema.totals[i].format == Total::Format::hex
                         ? fmt::format(R"({}:"{:016x}")", name, tally.totals[i])
                         : fmt::format("{}:{}", name, tally.totals[i]));
  }
  return fmt::format(R"("totals":{{{}}},"digest":"{:016x}","cells":{})", fmt::join(totals, ","), tally.digest,
                     tally.cells);
}

}  // namespace

std::string tally_json(const Schema& schema, Tick tick, const Tally& tally) {
  return fmt::format(R"({{"tick":{},{}}})", tick, tally_members(schema, tally));
}

std::string record_json(const Schema& schema, const TickRecord& record, std::string_view more_members) {
  return fmt::format(R"({{"tick":{},"epoch":{},"generation":{},"replay":{},"saved_tick":{},{},)"
                     R"("messages":{{"sent":{},"applied":{},"cross_worker":{}}},"moved_bytes":{}{}}})",
                     record.tick, raw(record.epoch), raw(record.generation), record.replay,
                     record.saved_tick == kNoTick ? "null" : std::to_string(record.saved_tick),
                     tally_members(schema, record.tally), record.tally.sent.count, record.tally.applied.count,
                     record.cross_worker, record.moved_bytes, more_members);
}

}  // namespace tickgrid
