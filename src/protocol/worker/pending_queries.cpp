#include "protocol/worker/pending_queries.hpp"

namespace tickgrid {
namespace {

/// As many as one gateway lets wait, which is about 2 MiB of the worker's reserve.
constexpr std::size_t kMostWaiting = 8192;
/// A job starts no capture after this long, so that it can be told in time of a tick that has become due.
constexpr Duration kJobTime = 2ms;
constexpr std::size_t kMostCapturesPerThread = 64;

/// Uploads keep their own queue short, so a long queue of answers would leave them almost none of the link.
constexpr u64 kMostUnsentOnSharedLink = 1 * MiB;

using Outcome = QueryPart::Outcome;

struct Capture {
  Query query;
  std::optional<u64> rows;
  std::optional<QueryPart> answer;
  Duration done_after{};  ///< the start of the job
};

/// What the threads of one job share. They take the queries in order, whichever task they were given.
class Captures {
 public:
  std::shared_ptr<const Shard> shard;
  Stopwatch stopwatch;
  std::shared_ptr<std::atomic<u64>> unsent_bytes;
  u64 budget_bytes = 0;
  /// No answer is made while more than this is unsent.
  u64 most_backlog_bytes = 0;
  Epoch epoch{};
  std::vector<Capture> captures;

  std::size_t begin() {
    began_ = stopwatch();
    return captures.size();
  }

  void capture_next() {
    if (stopped_) return;
    Capture& next = captures[next_++];
    next.answer = answer(next);
    next.done_after = stopwatch() - began_;
    if (!next.answer || next.done_after >= kJobTime) stopped_ = true;
  }

 private:
  /// Nothing if the query has to wait until earlier answers have been sent.
  std::optional<QueryPart> answer(Capture& capture) const {
    const Query& query = capture.query;
    const Schema& schema = shard->format().schema();
    if (!capture.rows) capture.rows = count_rows(shard->tiles(), query.window);
    const u64 rows = *capture.rows;
    const u64 bytes = rows * row_bytes(schema);
    if (rows > std::min(query.most_cells, kMaxWindowCells))
      return QueryPart{.outcome = Outcome::too_large, .cells = rows};
    if (bytes > budget_bytes) return QueryPart{.outcome = Outcome::no_room};
    for (u64 unsent = *unsent_bytes; unsent + bytes <= budget_bytes && unsent <= most_backlog_bytes;) {
      if (unsent_bytes->compare_exchange_weak(unsent, unsent + bytes))
        return QueryPart{.epoch = epoch,
                         .rows = track(tickgrid::capture(shard->tiles(), schema, query.window, rows), bytes)};
    }
    return std::nullopt;
  }

  /// The same rows, for which `bytes` count as unsent for as long as anybody holds them.
  Bytes track(const Bytes& rows, u64 bytes) const {
    const auto release = [rows, bytes, unsent = unsent_bytes](const void*) { *unsent -= bytes; };
    return {std::shared_ptr<const void>(rows.data(), release), rows.span()};
  }

  Instant began_;
  std::atomic<std::size_t> next_ = 0;
  std::atomic<bool> stopped_ = false;
};

}  // namespace

void PendingQueries::add(const Address& from, const Query& query) {
  Key key{query.tick, query.window.is_large(), query.request, from};
  if (query.tick < earliest_ || waiting_.size() >= kMostWaiting) return reply_late(key, earliest_);
  waiting_.try_emplace(std::move(key), Waiting{query});
}

bool PendingQueries::capture(const std::shared_ptr<const Shard>& shard, Tick tick, Budget budget) {
  if (job_.running()) return true;
  until_next_tick_ = budget.until_next_tick;
  if (until_next_tick_ != Duration::max()) {
    if (spent_.tick_delay >= kMostTickDelay) return false;
    while (has_query_for(tick) && waiting_.begin()->first.large && spent_.on_large_windows >= kMostLargeWindowTime)
      reply_late(waiting_.extract(waiting_.begin()).key(), tick + 1);
  }
  const u64 most_backlog_bytes = budget.shares_link ? kMostUnsentOnSharedLink : UINT64_MAX;
  if (!has_query_for(tick) || *unsent_bytes_ > most_backlog_bytes) return false;
  const auto& [first_key, first] = *waiting_.begin();
  const u64 first_bytes = first.rows.value_or(0) * row_bytes(shard->format().schema());
  if (first.rows && first_bytes <= budget.unsent_bytes && *unsent_bytes_ + first_bytes > budget.unsent_bytes)
    return false;

  const auto job = std::make_shared<Captures>();
  job->shard = shard;
  job->stopwatch = context_.options.stopwatch;
  job->unsent_bytes = unsent_bytes_;
  job->budget_bytes = budget.unsent_bytes;
  job->most_backlog_bytes = most_backlog_bytes;
  job->epoch = context_.schedule.layout_at(tick + 1).epoch;
  // A job has either small windows or large ones, so that its time can be booked to one kind.
  capturing_.clear();
  for (auto at = waiting_.begin();
       at != waiting_.end() && capturing_.size() < kMostCapturesPerThread * shard->threads(); ++at) {
    if (at->first.tick != tick || at->first.large != first_key.large) break;
    capturing_.push_back(at);
    job->captures.push_back({at->second.query, at->second.rows});
  }
  job_.start({"capture",
              {{[job](const JobThread&) { return job->begin(); },
                [job](const JobThread&, std::size_t) { job->capture_next(); }},
               serial_stage([job](const JobThread& thread) { thread.emit(std::move(job->captures)); })}});
  return true;
}

void PendingQueries::handle(JobOutput& output) {
  auto* captures = job_.output<std::vector<Capture>>(output);
  if (captures == nullptr) return;
  const bool large = capturing_.front()->first.large;
  if (until_next_tick_ != Duration::max())
    charge(large, std::ranges::max(*captures, {}, &Capture::done_after).done_after);
  for (std::size_t n = 0; n < capturing_.size(); ++n) {
    Capture& capture = (*captures)[n];
    capturing_[n]->second.rows = capture.rows;
    if (!capture.answer) continue;
    if (large) capture.answer->tick_delay = spent_.tick_delay_by_large_windows;
    reply(capturing_[n]->first, *std::move(capture.answer));
    waiting_.erase(capturing_[n]);
  }
}

void PendingQueries::charge(bool large, Duration took) {
  const Duration delay = took - std::clamp(until_next_tick_, Duration{}, took);
  spent_.tick_delay += delay;
  if (!large) return;
  spent_.on_large_windows += took;
  spent_.tick_delay_by_large_windows += delay;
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
