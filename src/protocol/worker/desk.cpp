#include "protocol/worker/desk.hpp"

namespace tickgrid {
namespace {

constexpr std::size_t kMostWaiting = 16'384;

}  // namespace

void QueryDesk::add(const Address& from, const Query& query) {
  if (query.tick < earliest_ || waiting_.size() >= kMostWaiting) return reply_late({from, query});
  waiting_.emplace(query.tick, Waiting{from, query});
}

bool QueryDesk::answer_one(const Tiles& tiles, Tick tick, u64 room_bytes) {
  if (!has_query_for(tick) || *unsent_bytes_ > room_bytes / 2) return false;
  const auto [from, query] = std::move(waiting_.extract(waiting_.begin()).mapped());
  const Schema& schema = context_.kernel->schema();
  const u64 most_cells = std::min(kMaxWindowCells, query.most_cells);
  const u64 room_cells = room_bytes / row_bytes(schema);
  const auto rows = capture(tiles, schema, query.window, std::min(most_cells, room_cells));
  const auto failure = room_cells < most_cells ? QueryPart::Outcome::no_room : QueryPart::Outcome::too_large;
  effects_.send(from, Lane::tick,
                QueryPart{.request = query.request,
                          .worker = context_.id(),
                          .outcome = rows ? QueryPart::Outcome::rows : failure,
                          .epoch = context_.schedule.layout_at(tick + 1).epoch,
                          .rows = rows ? track(*rows) : Bytes{}});
  return true;
}

Bytes QueryDesk::track(Bytes rows) {
  *unsent_bytes_ += rows.size();
  const auto release = [rows, unsent_bytes = unsent_bytes_](const void*) { *unsent_bytes -= rows.size(); };
  return {std::shared_ptr<const void>(rows.data(), release), rows.span()};
}

void QueryDesk::leave(Tick tick) {
  earliest_ = tick + 1;
  while (!waiting_.empty() && waiting_.begin()->first < earliest_)
    reply_late(waiting_.extract(waiting_.begin()).mapped());
}

void QueryDesk::reply_late(const Waiting& waiting) {
  effects_.send(waiting.from, Lane::tick,
                QueryPart{.request = waiting.query.request,
                          .worker = context_.id(),
                          .outcome = QueryPart::Outcome::late,
                          .earliest = earliest_});
}

}  // namespace tickgrid
