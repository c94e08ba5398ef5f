#include "client.hpp"

#include "base/hash.hpp"
#include "checkers/promise.hpp"

namespace tickgrid::sim {

using namespace gateway;

namespace {

constexpr std::size_t kMostAsked = 16;
constexpr int kLargestBurst = 60;
/// Those of two clients fit in the log.
constexpr u64 kMostLargeInputs = 120;

}  // namespace

Client::Client(World& world, Cluster& cluster, Checker& checker, const Plan& plan, Post& post)
    : world_(world), cluster_(cluster), checker_(checker), plan_(plan), post_(post) {
  post.process.after_advance = [this] { collect(); };
  post.process.on_end = [this, restart = post.process.on_end](bool finished) {
    asked_.clear();
    catching_up_ = false;
    last_streamed_ = kNoTick;
    restart(finished);
  };
  act();
}

std::string Client::outstanding_answers() const {
  if (next_record_ < plan_.run.ticks) return fmt::format("lacks the record of tick {}", next_record_);
  if (plan_.clients && highest_answered_ < plan_.run.ticks - 1) return "has no answer from the last tick";
  return inputs_.empty() ? "" : "does not know the fate of input " + inputs_.begin()->first;
}

void Client::trust_log() {
  ask(Command::TrustLog{}, [](const Result&) {});
}

void Client::act() {
  Random& random = world_.random;
  world_.timeline.after(random.scale(20ms, 400ms), [this] { act(); });
  if (!post_.process.alive()) return;
  catch_up();
  look_at_run();
  if (!plan_.clients || asked_.size() >= kMostAsked) return;
  query();
  if (inputs_.empty() && !winding_down_ && random.one_in(plan_.large_inputs ? 2 : 20))
    draw_inputs(random.one_in(5) ? random.between(2, kLargestBurst) : 1);
  for (const auto& [key, json] : inputs_) send_input({key, json});
  if (winding_down_) {
    if (checker_.state().metadata().intent != Intent::run) ask(Intent::run, [](const Result&) {});
    return;
  }
  if (plan_.copies_checkpoints && world_.timeline.now() >= next_copy_at_) copy_checkpoint();
  if (random.one_in(6)) look_up_table();
  if (random.one_in(12)) operate();
  if (random.one_in(60)) next_record_ = random.between(plan_.first_tick(), next_record_);
}

void Client::ask(Request request, OnResult on_result) {
  if (!post_.process.alive()) return;
  const RequestId id{++requests_};
  asked_[id] = std::move(on_result);
  post_.process.post([this, id, request = std::move(request)](Instant now) { post_.gateway->ask(now, id, request); });
}

void Client::collect() {
  for (const Publication& publication : post_.gateway->take_published()) see_publication(publication);
  for (const Answer& answer : post_.gateway->take_answers()) {
    for (const RequestId request : answer.requests) {
      const auto asked = asked_.extract(request);
      demand(!asked.empty(), "in-order", "request {} is answered twice", raw(request));
      if (const auto* refusal = std::get_if<Refusal>(&answer.result))
        world_.timeline.trace(post_.process.name(), "refuses request {}: {}", raw(request), refusal->detail);
      asked.mapped()(answer.result);
    }
  }
}

void Client::see_publication(const Publication& publication) {
  const Tick tick = publication.record.tick;
  checker_.see_streamed(publication.record);
  if (publication.repeat) return;
  demand(tick > last_streamed_, "in-order", "the stream has tick {} after {}", tick, last_streamed_);
  last_streamed_ = tick;
  highest_seen_ = std::max(highest_seen_, tick);
  if (tick == next_record_) ++next_record_;
}

void Client::catch_up() {
  const std::optional<StreamHead> head = post_.gateway->stream_head();
  if (!head || head->published < next_record_ || std::exchange(catching_up_, true)) return;
  ask(AskRecords{next_record_}, [this, from = next_record_](const Result& result) {
    catching_up_ = false;
    const auto* found = std::get_if<Records>(&result);
    if (found == nullptr) return;
    Tick expected = from;
    for (const TickRecord& record : found->records) {
      demand(record.tick == expected, "in-order", "the records have tick {} in place of {}", record.tick, expected);
      checker_.see_record(record);
      ++expected;
    }
    next_record_ = std::max(next_record_, expected);
  });
}

void Client::query() {
  Random& random = world_.random;
  const grid::Box& land = plan_.land;
  grid::Window window{{land.x - land.width, land.y - land.height, 3 * land.width, 3 * land.height},
                      random.pick({3, 7, 16})};
  if (random.one_in(2)) {
    const i64 side = random.between(1, 130);
    window = {{land.x + random.between(-side, land.width), land.y + random.between(-side, land.height), side, side}, 1};
  }
  const Tick min_tick = random.one_in(5) ? std::min(highest_seen_ + random.between(1, 8), plan_.run.ticks - 1) : 0;
  query(window, min_tick);
}

/// Soon after an answer it may ask for the same window again, which the gateway need not fetch again. It then passes on
/// the latest tick of any gateway, as a client does that has turned to another.
void Client::query(const grid::Window& window, Tick min_tick) {
  ask(AskCells{window, min_tick}, [this, window, floor = std::max(min_tick, highest_seen_)](const Result& result) {
    const auto* cells = std::get_if<Cells>(&result);
    if (cells == nullptr) return;
    world_.timeline.trace(post_.process.name(), "answers a query from tick {}", cells->tick);
    demand(cells->tick >= floor, "in-order", "{} answers from tick {}, after {}", post_.process.name(), cells->tick,
           floor);
    demand(cells->tick <= checker_.highest_published(), "whole-answer", "tick {} is not published", cells->tick);
    // The tick from which a run has branched belongs to none of its epochs.
    if (const LogChecker* log = checker_.log(); log != nullptr && cells->tick >= plan_.first_tick())
      log->check_epoch(cells->epoch, cells->tick);
    checker_.truth().claim_cells(cells->tick, window, cells->parts);
    highest_seen_ = std::max(highest_seen_, cells->tick);
    highest_answered_ = std::max(highest_answered_, cells->tick);
    if (winding_down_ || !world_.random.one_in(3)) return;
    world_.timeline.after(world_.random.scale(1ms, 200ms), [this, window] {
      query(window, world_.random.one_in(2) ? checker_.highest_published() : 0);
    });
  });
}

/// An input that is listed binds the run just as one that is acknowledged.
void Client::look_at_run() {
  const Overview overview = post_.gateway->overview();
  checker_.see_called_saved(overview.saved_tick);
  demand(overview.tick == kNoTick || overview.tick >= highest_seen_, "in-order", "the status has tick {} after {}",
         overview.tick, highest_seen_);
  for (const Input& input : checker_.state().schedule().inputs())
    demand(!refused_.contains(input.key), "inputs", "input {} was refused, and is in the log", input.key);
  const auto listed = post_.gateway->inputs();
  if (const auto* inputs = std::get_if<std::span<const Input>>(&listed); inputs != nullptr && !inputs->empty())
    checker_.truth().claim_input(inputs->back());
}

void Client::look_up_table() {
  const Schedule& schedule = checker_.state().schedule();
  if (schedule.layouts().empty()) return;
  const Epoch epoch{world_.random.between(u64{1}, raw(schedule.newest().epoch))};
  ask(AskTable{epoch}, [this, epoch](const Result& result) {
    const auto* found = std::get_if<EpochTable>(&result);
    if (found != nullptr && checker_.log()) checker_.log()->check_table(epoch, found->first_tick, found->table);
  });
}

void Client::draw_inputs(int count) {
  if (count > 1) world_.on_log_event(post_.process, {LogEvent::Level::debug, "input_burst"});
  for (; count > 0; --count) {
    std::optional<std::string> json = draw_input(world_.random, plan_);
    if (!json) continue;
    if (plan_.large_inputs && inputs_drawn_ < kMostLargeInputs)
      json->resize(world_.random.between(kMaxInputBytes / 2, kMaxInputBytes), ' ');
    inputs_[fmt::format("{}-{}", post_.id, ++inputs_drawn_)] = *std::move(json);
  }
}

void Client::send_input(const Command::AddInput& input) {
  ask(input, [this, sent = input](const Result& result) {
    if (const auto* done = std::get_if<Done>(&result)) {
      checker_.see_acknowledged({done->tick, sent.key, sent.json});
    } else if (std::get<Refusal>(result).kind == Refusal::Kind::unavailable) {
      return;
    } else {
      const Refusal& refusal = std::get<Refusal>(result);
      demand(refusal.kind != Refusal::Kind::invalid || plan_.scarce_memory_bytes > 0, "inputs",
             "a good input is refused: {}", refusal.detail);
      refused_.insert(sent.key);
    }
    inputs_.erase(sent.key);
  });
}

/// It waits for so long between the manifest and the chunk that the run has often replaced the checkpoint.
void Client::copy_checkpoint() {
  Random& random = world_.random;
  const Duration wait = random.between(0ms, 4000ms);
  next_copy_at_ = world_.timeline.now() + wait + 500ms;
  const Tick tick = random.one_in(2) ? kAnyTick : random.between(Tick{0}, plan_.run.ticks);
  ask(AskExcerpt{tick}, [this, tick, wait](const Result& result) {
    const auto* excerpt = std::get_if<Excerpt>(&result);
    if (excerpt == nullptr || !excerpt->checkpoint) return;
    demand(excerpt->checkpoint->tick <= tick, "snapshot", "tick {} is offered for {}", excerpt->checkpoint->tick, tick);
    checker_.truth().claim_excerpt(*excerpt);
    const ChunkRef chunk = world_.random.pick_from(excerpt->checkpoint->chunks).ref;
    const bool is_promised = tick == kAnyTick && plan_.severity == Severity::calm;
    if (chunk.size > 0) world_.timeline.after(wait, [=, this] { copy_chunk(chunk, is_promised); });
  });
}

void Client::copy_chunk(const ChunkRef& chunk, bool is_promised) {
  ask(AskChunk{chunk.name}, [=, this](const Result& result) {
    const auto* bytes = std::get_if<Bytes>(&result);
    demand(bytes != nullptr || !is_promised, "snapshot", "checkpoint {} goes while it is being copied",
           raw(chunk.name.entry));
    if (bytes == nullptr) return;
    demand(hash_bytes(bytes->span()) == chunk.hash, "snapshot", "a chunk of checkpoint {} arrives damaged",
           raw(chunk.name.entry));
    world_.on_log_event(post_.process, {LogEvent::Level::debug, "chunk_copied"});
  });
}

void Client::operate() {
  Random& random = world_.random;
  const auto ignore = [](const Result&) {};
  const std::vector<Post*> workers = cluster_.staying_workers();
  if (checker_.state().metadata().intent != Intent::run && !checker_.is_kept_paused && !random.one_in(3)) {
    ask(Intent::run, ignore);
  } else if (random.one_in(6)) {
    checker_.ticks_may_be_late = true;
    ask(Intent::pause, ignore);
  } else if (random.one_in(5) && workers.size() > 1) {
    Post& worker = *random.pick_from(workers);
    worker.leaving = true;
    ask(Command::Drain{WorkerId{worker.id}}, ignore);
  } else if (random.one_in(4)) {
    cluster_.add_worker(false);
  } else if (random.one_in(2)) {
    ask(Command::Repartition{}, ignore);
  } else {
    ask(Command::Save{}, [this, floor = highest_seen_](const Result& result) {
      const auto* done = std::get_if<Done>(&result);
      if (done == nullptr) return;
      demand(done->tick >= floor, "in-order", "a save names tick {}, after {}", done->tick, floor);
      checker_.see_called_saved(done->tick);
    });
  }
}

}  // namespace tickgrid::sim
