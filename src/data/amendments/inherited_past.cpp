#include "data/amendments/inherited_past.hpp"

#include <boost/json.hpp>
#include <ranges>
#include <sstream>

#include "base/hash.hpp"
#include "protocol/codec.hpp"
#include "protocol/coordinator/durability/retention.hpp"

namespace tickgrid::data {
namespace {

namespace json = boost::json;

/// The new run does not begin until its stores have them. A chunk counts as at least 1 MiB.
constexpr u64 kMostKeptBytes = 1024 * MiB;
constexpr std::size_t kRecordsInArchive = 4096;

/// The reverse of http::record_json(). The new run has had neither the record's epoch nor its generation.
protocol::TickRecord record_in(const std::string& line) {
  const json::value record = json::parse(line);
  const auto number = [](const json::value& value) -> u64 {
    return value.is_string() ? std::stoull(value.get_string().c_str(), nullptr, 16) : value.to_number<u64>();
  };
  const json::value& messages = record.at("messages");
  grid::TickSummary summary{.cells = number(record.at("cells")),
                            .digest = number(record.at("digest")),
                            .sent = {number(messages.at("sent"))},
                            .applied = {number(messages.at("applied"))}};
  for (std::size_t n = 0; const auto& total : record.at("totals").as_object())
    summary.totals.at(n++) = number(total.value());
  return {.tick = record.at("tick").as_int64(),
          .replay = record.at("replay").as_bool(),
          .saved_tick = record.at("saved_tick").is_null() ? kNoTick : record.at("saved_tick").as_int64(),
          .summary = summary,
          .cross_worker = number(messages.at("cross_worker")),
          .moved_bytes = number(record.at("moved_bytes"))};
}

std::vector<protocol::TickRecord> unbroken_records_through(Tick last, RunSource& run) {
  std::vector<protocol::TickRecord> records;
  std::istringstream lines(run.records(0, last));
  for (std::string line; std::getline(lines, line);) {
    const protocol::TickRecord record = record_in(line);
    if (!records.empty() && record.tick != records.back().tick + 1) records.clear();
    records.push_back(record);
  }
  if (!records.empty() && records.back().tick != last) records.clear();
  return records;
}

/// After a forced upgrade, no replay can reach the ticks before the new model's first checkpoint. So that one is
/// always taken, and then the newest, which are the likeliest to be needed.
std::vector<protocol::Manifest> checkpoints_before(Tick tick, RunSource& run, std::span<const protocol::Build> builds,
                                                   u64 room_bytes) {
  std::vector<protocol::Manifest> kept = run.kept_checkpoints();
  std::erase_if(kept, [&](const protocol::Manifest& one) { return one.tick >= tick; });
  std::optional<Tick> needed;
  for (const protocol::Build& build : builds) {
    const auto first = std::ranges::lower_bound(kept, build.first_tick - 1, {}, &protocol::Manifest::tick);
    if (build.basis == protocol::Build::Basis::forced && first != kept.end()) needed = first->tick;
  }
  std::vector<protocol::Manifest> taken;
  u64 bytes = 0;
  for (const protocol::Manifest& one : kept | std::views::reverse) {
    bytes += std::max<u64>(one.bytes(), one.chunks.size() * MiB);
    const bool fits =
        bytes <= std::min(kMostKeptBytes, room_bytes) && taken.size() + 2 < protocol::kMostKeptCheckpoints;
    if (!fits && one.tick != needed) continue;
    // One that is damaged only makes a replay longer.
    std::optional<protocol::Manifest> whole = run.excerpt(one.tick).checkpoint;
    if (whole && whole->tick == one.tick) taken.emplace_back(*std::move(whole)).is_kept_briefly = one.is_kept_briefly;
  }
  std::ranges::reverse(taken);
  return taken;
}

}  // namespace

InheritedPast InheritedPast::of(RunSource& run, std::span<const protocol::Build> builds, Tick tick, u64 room_bytes) {
  if (tick == kNoTick) return {};
  const std::vector<protocol::TickRecord> records = unbroken_records_through(tick, run);
  InheritedPast inherited{{checkpoints_before(tick, run, builds, room_bytes)}, std::ssize(records)};
  for (std::span rest(records); !rest.empty();) {
    const std::span some = rest.first(std::min(rest.size(), kRecordsInArchive));
    rest = rest.subspan(some.size());
    // No forced upgrade of the new run withdraws a tick before its origin, so the index does not matter.
    const protocol::Entry entry{.metadata = {protocol::Records{{some.begin(), some.end()}}}};
    const Bytes bytes = Bytes::copy_of(protocol::encode(protocol::Archive{.entries = {entry}}));
    const protocol::ChunkRef chunk{{protocol::ChunkName::Kind::archive}, bytes.size(), hash_bytes(bytes.span())};
    inherited.past.archives.push_back({chunk, some.back().tick});
    inherited.archives[chunk.hash] = bytes;
  }
  return inherited;
}

}  // namespace tickgrid::data
