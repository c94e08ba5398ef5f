#include "protocol/worker/pending_queries.hpp"

namespace tickgrid {
namespace {

/// As many as one gateway lets wait, which is about 2 MiB of the worker's reserve.
constexpr std::size_t kMostWaiting = 8192;
constexpr Duration kSlice = 1ms;

using Outcome = QueryPart::Outcome;

}  // namespace

void PendingQueries::add(const Address& from, const Query& query) {
  Key key{query.tick, query.window.is_large(), query.request, from};
  if (query.tick < earliest_ || waiting_.size() >= kMostWaiting) return reply_late(key, earliest_);
  waiting_.try_emplace(std::move(key), Waiting{query});
}

bool PendingQueries::answer_some(const Tiles& tiles, Tick tick, Budget budget) {
  if (!has_query_for(tick)) return false;
  const bool has_next_tick = budget.until_next_tick != Duration::max();
  const Instant began = context_.options.stopwatch();
  for (Duration elapsed{}; elapsed < kSlice;) {
    if (!has_query_for(tick) || (has_next_tick && spent_.tick_delay >= kMostTickDelay)) return false;
    auto& [key, waiting] = *waiting_.begin();
    if (key.large && has_next_tick && spent_.on_large_windows >= kMostLargeWindowTime) {
      reply_late(key, tick + 1);
    } else {
      std::optional<QueryPart> part = answer(waiting, tiles, budget.unsent_bytes);
      const Duration before = std::exchange(elapsed, context_.options.stopwatch() - began);
      if (has_next_tick) charge(key.large, elapsed - before, budget.until_next_tick - before);
      if (!part) return false;
      if (key.large) part->tick_delay = spent_.tick_delay_by_large_windows;
      reply(key, *std::move(part));
    }
    waiting_.erase(waiting_.begin());
  }
  return true;
}

std::optional<QueryPart> PendingQueries::answer(Waiting& waiting, const Tiles& tiles, u64 budget_bytes) {
  const Query& query = waiting.query;
  const Schema& schema = context_.kernel->schema();
  if (!waiting.rows) waiting.rows = count_rows(tiles, query.window);
  const u64 rows = *waiting.rows;
  const u64 bytes = rows * row_bytes(schema);
  if (rows > std::min(query.most_cells, kMaxWindowCells))
    return QueryPart{.outcome = Outcome::too_large, .cells = rows};
  if (bytes > budget_bytes) return QueryPart{.outcome = Outcome::no_room};
  if (*unsent_bytes_ + bytes > budget_bytes) return std::nullopt;
  return QueryPart{.epoch = context_.schedule.layout_at(query.tick + 1).epoch,
                   .rows = track(capture(tiles, schema, query.window, rows), bytes)};
}

void PendingQueries::charge(bool large, Duration took, Duration until_next_tick) {
  const Duration delay = took - std::clamp(until_next_tick, Duration{}, took);
  spent_.tick_delay += delay;
  if (!large) return;
  spent_.on_large_windows += took;
  spent_.tick_delay_by_large_windows += delay;
}

Bytes PendingQueries::track(Bytes rows, u64 bytes) {
  *unsent_bytes_ += bytes;
  const auto release = [rows, bytes, unsent_bytes = unsent_bytes_](const void*) { *unsent_bytes -= bytes; };
  return {std::shared_ptr<const void>(rows.data(), release), rows.span()};
}

void PendingQueries::leave(Tick tick) {
  earliest_ = tick + 1;
  spent_ = {};
  while (!waiting_.empty() && waiting_.begin()->first.tick < earliest_)
    reply_late(waiting_.extract(waiting_.begin()).key(), earliest_);
}

void PendingQueries::reply(const Key& key, QueryPart part) {
  part.request = key.request;
  part.worker = context_.id();
  effects_.send(key.from, Lane::tick, std::move(part));
}

void PendingQueries::reply_late(const Key& key, Tick earliest) {
  reply(key, {.outcome = Outcome::late, .earliest = earliest});
}

}  // namespace tickgrid
