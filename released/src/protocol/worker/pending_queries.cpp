#include "protocol/worker/pending_queries.hpp"

namespace tickgrid::protocol {
namespace {

/// A worker holds as many queries as one gateway lets wait, which takes about 2 MiB of the worker's headroom.
constexpr std::size_t kMostWaiting = 8192;
constexpr std::size_t kMostAnswered = 4096;
/// A job starts no batch after this long, so that it does not hold up a tick that has become due.
constexpr Duration kJobTime = 2ms;
constexpr std::size_t kMostCapturesPerThread = 64;
constexpr u64 kFewestRowsToPack = 64;
constexpr std::size_t kMostFailureBytes = 4096;
/// Work on less land than this, in cells, is over sooner than another thread could be woken for it.
constexpr u64 kCountedAtOnce = u64{512} * 512;
constexpr u64 kCopiedAtOnce = u64{256} * 256;

/// Uploads keep their own queue short, so a long queue of answers would leave them almost none of the link.
constexpr u64 kMostUnsentOnSharedLink = 1 * MiB;

using Outcome = QueryPart::Outcome;

struct Capture {
  Query query;
  std::optional<u64> rows;
  std::optional<QueryPart> answer;
  bool has_failed = false;  ///< The first thread to set it writes the answer.
};

/// A job's output.
struct Captured {
  std::vector<Capture> captures;
  Duration took{};
};

/// What the threads of one job share. The job takes its queries in order, in batches. All threads count a batch's
/// windows and then copy them, and each task is one block of a large window, or several small windows.
class Captures {
 public:
  std::shared_ptr<const grid::Shard> shard;
  grid::Historian historian;
  Stopwatch stopwatch;
  std::shared_ptr<std::atomic<u64>> unsent_bytes;
  u64 budget_bytes = 0;
  /// No answer is made while more than this is unsent.
  u64 most_backlog_bytes = 0;
  Epoch epoch{};
  Captured result;

  /// Where each batch ends. A batch may cost about as much as one small window for each thread.
  std::vector<std::size_t> batch_ends() const {
    std::vector<std::size_t> ends;
    u64 cells = 0;
    for (std::size_t end = 1; end <= result.captures.size(); ++end) {
      cells += result.captures[end - 1].query.window.cost();
      if (cells < grid::kSmallWindowCells * shard->threads() && end < result.captures.size()) continue;
      ends.push_back(end);
      cells = 0;
    }
    return ends;
  }

  /// Begins the batch that ends at `end`, if there is still time and room, and returns the number of tasks that count
  /// it.
  std::size_t begin_batch(std::size_t end) {
    pieces_.clear();
    if (stopped_) return 0;
    end_batch();
    if (result.took >= kJobTime) stopped_ = true;
    while (!stopped_ && windows_.size() < end) {
      windows_.emplace_back(shard->tiles(), shard->format().schema(), result.captures[windows_.size()].query.window,
                            historian);
      add_pieces(windows_.size() - 1);
    }
    return divide_into_tasks(kCountedAtOnce);
  }

  void count(std::size_t task) {
    for (const Piece& piece : tasks_[task]) attempt(piece, [&] { windows_[piece.window].count(piece.block); });
  }

  /// Allocates the batch's answers for as long as there is room, and returns the number of tasks that copy them.
  std::size_t admit_batch() {
    pieces_.clear();
    for (; !stopped_ && admitted_ < windows_.size(); ++admitted_) {
      Capture& capture = result.captures[admitted_];
      if (capture.answer) continue;
      capture.rows = windows_[admitted_].rows();
      capture.answer = answer(capture.query, windows_[admitted_]);
      stopped_ = !capture.answer;
      if (capture.answer && !capture.answer->rows.empty()) add_pieces(admitted_);
    }
    return divide_into_tasks(kCopiedAtOnce);
  }

  void copy(std::size_t task) {
    for (const Piece& piece : tasks_[task]) attempt(piece, [&] { windows_[piece.window].copy(piece.block); });
  }

  /// Reads the stopwatch, unless it has been read since the last batch.
  void end_batch() {
    if (std::exchange(timed_, windows_.size()) == windows_.size()) return;
    const Instant now = stopwatch();
    if (windows_.empty()) began_ = now;
    result.took = now - began_;
  }

 private:
  struct Piece {
    std::size_t window = 0;
    std::size_t block = 0;
  };

  /// Reading calls the model, to paint a field or tell a place's history. It changes no cell, so only its query fails.
  void attempt(const Piece& piece, auto&& read) {
    try {
      read();
    } catch (const std::exception& error) {
      fail(piece.window, error.what());
    } catch (...) {
      fail(piece.window, "it threw something that is not a std::exception");
    }
  }

  void fail(std::size_t window, std::string_view why) {
    if (std::atomic_ref(result.captures[window].has_failed).exchange(true)) return;
    const auto text = std::make_shared<const std::string>(why.substr(0, kMostFailureBytes));
    result.captures[window].answer = {.outcome = Outcome::failed, .rows = {text, std::as_bytes(std::span(*text))}};
  }

  void add_pieces(std::size_t window) {
    for (std::size_t block = 0; block < windows_[window].blocks(); ++block) pieces_.push_back({window, block});
  }

  /// Each task gets consecutive pieces that cover about so many cells. Returns the number of tasks.
  std::size_t divide_into_tasks(u64 cells_each) {
    tasks_.clear();
    u64 cells = cells_each;
    for (const Piece& piece : pieces_) {
      if (cells >= cells_each) {
        tasks_.emplace_back(&piece, 0);
        cells = 0;
      }
      tasks_.back() = {tasks_.back().data(), tasks_.back().size() + 1};
      const grid::Window& window = result.captures[piece.window].query.window;
      if (window.reduce == grid::Reduce::place) cells += window.cost();
      const grid::Box& box = window.box;
      cells += std::clamp(u64(box.width) * u64(box.height) / windows_[piece.window].blocks(), grid::kCellsPerBlockVisit,
                          u64{grid::kBlockSide} * grid::kBlockSide);
    }
    return tasks_.size();
  }

  /// Its rows are still to be copied. Nothing if the query has to wait until earlier answers have been sent.
  std::optional<QueryPart> answer(const Query& query, grid::WindowCapture& window) const {
    const u64 rows = window.rows();
    const std::size_t each = grid::row_bytes(shard->format().schema());
    const u64 bytes = rows * each;
    if (rows > std::min(query.most_cells, grid::most_cells_in_answer(each)))
      return QueryPart{.outcome = Outcome::too_large, .cells = rows};
    if (bytes > budget_bytes) return QueryPart{.outcome = Outcome::no_room};
    if (*unsent_bytes + bytes > budget_bytes || *unsent_bytes > most_backlog_bytes) return std::nullopt;
    *unsent_bytes += bytes;
    const auto form = rows < kFewestRowsToPack ? grid::RowForm::plain : grid::RowForm::packed;
    return QueryPart{.epoch = epoch, .rows = track(window.allocate(form), bytes)};
  }

  /// The same rows, for which `bytes` count as unsent for as long as anybody holds them.
  Bytes track(const Bytes& rows, u64 bytes) const {
    const auto release = [rows, bytes, unsent = unsent_bytes](const void*) { *unsent -= bytes; };
    return {std::shared_ptr<const void>(rows.data(), release), rows.span()};
  }

  Instant began_;
  std::vector<grid::WindowCapture> windows_;  ///< of the batches so far
  std::size_t admitted_ = 0;
  std::optional<std::size_t> timed_;  ///< how many windows there were when the stopwatch was last read
  std::vector<Piece> pieces_;
  std::vector<std::span<const Piece>> tasks_;
  bool stopped_ = false;
};

Job capture_job(const std::shared_ptr<Captures>& captures) {
  Job job{"capture"};
  for (const std::size_t end : captures->batch_ends()) {
    job.stages.push_back({[captures, end](const JobThread&) { return captures->begin_batch(end); },
                          [captures](const JobThread&, std::size_t task) { captures->count(task); }});
    job.stages.push_back({[captures](const JobThread&) { return captures->admit_batch(); },
                          [captures](const JobThread&, std::size_t task) { captures->copy(task); }});
  }
  job.stages.push_back(serial_stage([captures](const JobThread& thread) {
    captures->end_batch();
    thread.emit(std::move(captures->result));
  }));
  return job;
}

}  // namespace

void PendingQueries::add(const Address& from, const Query& query) {
  Key key{query.tick, query.window.is_large(), -query.priority, query.request, from};
  if (query.tick < earliest_ || waiting_.size() >= kMostWaiting)
    return reply(key, {.outcome = Outcome::late, .earliest = earliest_});
  const auto sent = answered_.find({from, query.request});
  if (sent != answered_.end() && sent->second == context_.schedule.layout_at(query.tick + 1).epoch) return;
  waiting_.try_emplace(std::move(key), Waiting{query});
}

bool PendingQueries::capture(const std::shared_ptr<const grid::Shard>& shard, Tick tick, Budget budget) {
  if (job_.running()) return true;
  until_next_tick_ = budget.until_next_tick;
  if (until_next_tick_ != Duration::max()) {
    if (spent_.tick_delay >= kMostTickDelay) return false;
    while (has_query_for(tick) && waiting_.begin()->first.large && spent_.on_large_windows >= kMostLargeWindowTime)
      defer_first(tick + 1);
  }
  const u64 most_backlog_bytes = budget.shares_link ? kMostUnsentOnSharedLink : UINT64_MAX;
  if (!has_query_for(tick) || *unsent_bytes_ > most_backlog_bytes) return false;
  const auto& [first_key, first] = *waiting_.begin();
  if (first_key.large && budget.only_small_windows) return false;
  const u64 first_bytes = first.rows.value_or(0) * grid::row_bytes(shard->format().schema());
  if (first.rows && first_bytes <= budget.unsent_bytes && *unsent_bytes_ + first_bytes > budget.unsent_bytes)
    return false;

  const auto job = std::make_shared<Captures>();
  job->shard = shard;
  job->historian = {extras_of(*context_.kernel).watching, tick};
  job->stopwatch = context_.options.stopwatch;
  job->unsent_bytes = unsent_bytes_;
  job->budget_bytes = budget.unsent_bytes;
  job->most_backlog_bytes = most_backlog_bytes;
  job->epoch = context_.schedule.layout_at(tick + 1).epoch;
  // A job has either small windows or large ones, so that its time can be charged to one kind.
  capturing_.clear();
  for (auto at = waiting_.begin();
       at != waiting_.end() && capturing_.size() < kMostCapturesPerThread * shard->threads(); ++at) {
    if (at->first.tick != tick || at->first.large != first_key.large) break;
    capturing_.push_back(at);
    job->result.captures.push_back({at->second.query, at->second.rows});
  }
  job_.start(capture_job(job));
  return true;
}

void PendingQueries::handle(JobOutput& output) {
  auto* captured = job_.output<Captured>(output);
  if (captured == nullptr) return;
  const bool large = capturing_.front()->first.large;
  if (until_next_tick_ != Duration::max()) charge(large, captured->took);
  for (std::size_t n = 0; n < capturing_.size(); ++n) {
    Capture& capture = captured->captures[n];
    capturing_[n]->second.rows = capture.rows;
    if (!capture.answer) continue;
    if (large) capture.answer->tick_delay = spent_.tick_delay_by_large_windows;
    reply(capturing_[n]->first, *std::move(capture.answer));
    waiting_.erase(capturing_[n]);
  }
}

void PendingQueries::handle(const LinkBroken& broken) {
  if (broken.lane == Lane::tick)
    std::erase_if(answered_, [&](const auto& sent) { return sent.first.first == broken.peer; });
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
  answered_.clear();
  while (!waiting_.empty() && waiting_.begin()->first.tick < earliest_) defer_first(earliest_);
}

void PendingQueries::reply(const Key& key, QueryPart part) {
  part.request = key.request;
  part.shard = context_.shard();
  if (!part.rows.empty()) {
    if (answered_.size() >= kMostAnswered) answered_.clear();
    answered_[{key.from, key.request}] = part.epoch;
  }
  effects_.send(key.from, Lane::tick, std::move(part));
}

void PendingQueries::defer_first(Tick earliest) {
  reply(waiting_.extract(waiting_.begin()).key(), {.outcome = Outcome::late, .earliest = earliest, .deferred = true});
}

}  // namespace tickgrid::protocol
