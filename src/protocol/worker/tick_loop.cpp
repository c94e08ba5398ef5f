#include "protocol/worker/tick_loop.hpp"

#include <fmt/format.h>

#include "protocol/worker/measured_load.hpp"

namespace tickgrid {
namespace {

/// No event says that an answer has left and has made room for the next, so that is looked at this often.
constexpr Duration kPollForRoom = 1ms;

/// With no more than this many ticks sealed ahead, a paced worker suspects that a schedule update is stuck on its way.
constexpr Tick kShortLookahead = 2;

/// After an unpaced worker has stepped or waited for this long, the time to wake a thread no longer matters.
constexpr Duration kBusyPollFor = 30ms;

/// Uploads stop this long before a tick is due, so that the bytes in flight have arrived.
constexpr Duration kClearTheLink = 5ms;

using Wait = WorkerTick::Wait;

}  // namespace

TickLoop::TickLoop(const WorkerContext& context, const LiveModel& model, MemoryBudget& budget, Effects& effects,
                   const Layout& first, Instant now)
    : context_(context),
      model_(model),
      budget_(budget),
      effects_(effects),
      tick_(first.first_tick - 1),
      shard_(Shard::create(context.kernel->schema(), context.threads())),
      stepper_(ShardStepper::create(shard_, context.options.stopwatch)),
      shard_job_(effects),
      survey_job_(effects),
      pages_(context.kernel->imported, context.page_bytes()),
      page_fetcher_(pages_, context.options.coordinators, raw(context.id()), effects),
      receiver_(shard_->format(), first.first_tick == context.schedule.generation_first_tick() ? tick_ + 1 : tick_),
      sender_(context, neighbours_, effects),
      reporter_(context, effects),
      checkpoint_(context, budget, effects),
      queries_(context, effects, tick_),
      began_at_(now),
      finished_at_(now) {
  limit_received(0);
  if (first.first_tick > context.schedule.generation_first_tick()) {
    // It joins in mid-run, and starts by waiting for its first tiles from its neighbours.
    neighbours_.find(context, tick_);
    return;
  }
  neighbours_.owned_next = first.table.ranges_of(context.id());
  if (tick_ == kNoTick) {
    reach_boundary();
  } else {
    phase_ = Loading{std::make_unique<Fetcher>(context.options.self.machine, Fetcher::Urgency::urgent)};
    news_ = true;
  }
}

void TickLoop::handle(Instant now, const Address& from, Message message) {
  const auto to_fetcher = [&](const auto& answer) {
    ++received_;
    if (fetcher() != nullptr) fetcher()->handle(now, answer);
  };
  std::visit(Overloaded{
                 [&](Frame& frame) { receive(now, std::move(frame), from); },
                 [&](Receipt& receipt) { sender_.handle(receipt); },
                 [&](Report& report) { reporter_.add(std::move(report)); },
                 [&](Query& query) { queries_.add(from, query); },
                 [&](ChunkAck& ack) { checkpoint_.handle(now, ack); },
                 [&](LoadOrder& order) { receive(order); },
                 [&](ChunkPart& part) { to_fetcher(part); },
                 [&](ChunkMissing& missing) { to_fetcher(missing); },
                 [&](PageReply& reply) {
                   if (std::holds_alternative<AwaitingPages>(phase_)) ++received_;
                   page_fetcher_.handle(reply);
                 },
                 [](auto&) {},
             },
             message);
}

void TickLoop::receive(Instant now, Frame frame, const Address& from) {
  link_meter_.count_received(now, from, frame);
  if (frame.ships_tiles) effects_.send(from, Lane::tick, Receipt{frame.generation, frame.tick, context_.id()});
  sender_.heard_from(frame.sender, frame.tick);
  if (receiver_.add(std::move(frame))) ++received_;
}

void TickLoop::receive(const LoadOrder& order) {
  auto* loading = std::get_if<Loading>(&phase_);
  if (loading == nullptr) return;
  loading->ordered = true;
  for (const ChunkRef& chunk : order.chunks) {
    if (!loading->loaded.contains(chunk.name)) loading->fetcher->want(chunk, order.stores);
  }
}

Fetcher* TickLoop::fetcher() const {
  const auto* loading = std::get_if<Loading>(&phase_);
  return loading != nullptr ? loading->fetcher.get() : nullptr;
}

void TickLoop::handle(Instant now, const LinkBroken& broken) {
  if (fetcher() != nullptr) fetcher()->handle(now, broken);
  checkpoint_.handle(now, broken);
  queries_.handle(broken);
  if (broken.lane == Lane::tick) sender_.resend_to(broken.peer);
  if (broken.lane != Lane::control) return;
  reporter_.resend_to(broken.peer);
  if (broken.peer == context_.leader) checkpoint_.resend();
}

void TickLoop::handle(Instant now, JobOutput& output) {
  if (auto* progress = shard_job_.output<StepProgress>(output)) {
    limit_received(progress->sent_bytes);
    for (SendBuffer& buffer : progress->buffers) {
      link_meter_.count_sent(buffer);
      sender_.send(std::move(buffer));
    }
  } else if (const auto* needed = shard_job_.output<PagesNeeded>(output)) {
    page_fetcher_.require(*needed);
    phase_ = AwaitingPages{};
  } else if (auto* outcome = shard_job_.output<TickOutcome>(output)) {
    finish_tick(now, std::move(*outcome));
  } else if (auto* profile = survey_job_.output<ProfileReport>(output)) {
    reporter_.send(std::move(*profile));
  }
  page_fetcher_.handle(output);
  checkpoint_.handle(output);
  queries_.handle(output);
}

void TickLoop::handle(const JobDone& done) {
  for (JobHandle* job : {&shard_job_, &survey_job_}) job->ends(done);
  page_fetcher_.handle(done);
  checkpoint_.handle(done);
  queries_.handle(done);
}

void TickLoop::schedule_changed() {
  // A tick is recorded only after everybody has stepped it, for which they needed the frames of the tick before.
  sender_.forget_through(context_.schedule.recorded() - 1);
  reporter_.forget_recorded();
}

void TickLoop::leader_changed() { reporter_.resend_to(context_.leader); }

Instant TickLoop::advance(Instant now) {
  Instant next = kNever;
  // One phase may lead straight into the next, and a tick should not wait for another turn of the event loop.
  for (std::size_t before = std::variant_npos; std::exchange(before, phase_.index()) != phase_.index();) {
    next = std::visit(
        [&](auto& phase) {
          if constexpr (requires { this->advance(now, phase); }) return this->advance(now, phase);
          return kNever;
        },
        phase_);
  }
  relay_.advance(now);
  return std::min({next, page_fetcher_.advance(now), checkpoint_.advance(now, may_upload(now))});
}

/// All workers step at the same time and then send their frames, and uploads would take processors and links from both.
/// So in a paced run they get the time between ticks, until the checkpoint is overdue. After that they make way only
/// for the moves that relieve a slow link, since the checkpoint is ordered again once its worker has left.
bool TickLoop::may_upload(Instant now) const {
  if (!context_.paced || checkpoint_.is_awaited() || checkpoint_.presses(now)) return true;
  const bool is_packing = std::holds_alternative<Stepping>(phase_) && neighbours_.owned != neighbours_.owned_next;
  const bool is_moving = is_packing || sender_.shipping();
  const bool has_time = now < next_tick_due() - kClearTheLink;
  if (checkpoint_.is_overdue(now)) return has_time || !is_moving;
  return has_time && !is_moving && std::holds_alternative<AtBoundary>(phase_);
}

Instant TickLoop::advance(Instant now, Loading& loading) {
  // More chunks are asked for only as these are taken, which bounds the memory that waits for the job.
  if (!shard_job_.running()) {
    std::vector<Bytes> chunks;
    for (Fetcher::Fetched& chunk : loading.fetcher->take_fetched()) {
      if (loading.loaded.insert(chunk.name).second) chunks.push_back(std::move(chunk.bytes));
    }
    if (!chunks.empty()) shard_job_.start(shard_->load(std::move(chunks), neighbours_.owned_next));
  }
  if (!loading.ordered || loading.fetcher->busy() || shard_job_.running())
    return loading.fetcher->advance(now, effects_);
  last_outcome_.tally.cells = shard_->tiles().sum().cells;
  effects_.info("loaded", fmt::format("tick {}, {} cells", tick_, last_outcome_.tally.cells));
  news_ = true;
  reach_boundary();
  return now;
}

void TickLoop::reach_boundary() {
  phase_ = AtBoundary{};
  limit_received(last_outcome_.sent_bytes);
  whole_tick_ = tick_;
  waiting_message_bytes_ = shard_->inbox().weight();
  if (const auto& expect_memory = context_.options.expect_memory)
    expect_memory(
        budget_.warm_bytes(shard_->tiles().bytes(), shard_->tiles().stored_bytes() + shard_->inbox().bytes()));
  const Schedule& schedule = context_.schedule;
  if (schedule.awaits_commit() && schedule.horizon() == tick_ + 1) {
    effects_.debug("cutover_prepared", fmt::format("epoch {}", raw(schedule.newest().epoch)));
    news_ = true;
  }
}

Instant TickLoop::advance(Instant now, AtBoundary& boundary) {
  checkpoint_.begin_if_ordered(now, *shard_, tick_, neighbours_.owned_next);
  if (!std::exchange(boundary.surveyed, true) && (tick_ + 1) % context_.survey_every == 0) start_survey();

  const Instant due = next_tick_due();
  if (queries_.capture(shard_, tick_, query_budget(due == kNever ? Duration::max() : due - now))) return kNever;
  if (now < due) {
    timing_.waited_for = due == kNever ? Wait::seal : Wait::nothing;
    return queries_.has_query_for(tick_) ? std::min(due, now + kPollForRoom) : due;
  }
  // Frames that fill the link leave no time between ticks, so a tick that is late already waits a little longer.
  if (!boundary.held_until)
    boundary.held_until = now + (now - due > frames_took_ / 2 ? checkpoint_.time_claimed(now, frames_took_) : 0s);
  if (now < *boundary.held_until && checkpoint_.presses(now)) return *boundary.held_until;
  if (!model_.for_tick(tick_ + 1)) {
    timing_.waited_for = Wait::inputs;
    return kNever;
  }
  begin_tick(now, due);
  return kNever;
}

u64 TickLoop::relay_room_bytes() const {
  return budget_.relay_bytes(shard_->tiles().weight(), std::max(waiting_message_bytes_, inherited_message_bytes_));
}

PendingQueries::Budget TickLoop::query_budget(Duration until_next_tick) const {
  const u64 message_bytes = std::max({shard_->inbox().bytes(), waiting_message_bytes_, inherited_message_bytes_});
  return {budget_.answer_bytes(shard_->tiles().weight(), message_bytes), until_next_tick, checkpoint_.is_awaited()};
}

/// A worker that is behind has no idle time at the boundary, but it has some while it waits for its neighbours. Their
/// messages are for the next tick, so unless they also bring tiles, its cells are final already.
void TickLoop::capture_while_waiting(Instant now) {
  if (shard_job_.running() || now < next_tick_due() || neighbours_.gains_ranges) return;
  PendingQueries::Budget budget = query_budget(Duration::max());
  budget.only_small_windows = true;
  queries_.capture(shard_, tick_, budget);
}

Instant TickLoop::next_tick_due() const {
  const Tick next = tick_ + 1;
  if (context_.schedule.horizon() <= next) return kNever;
  if (!context_.paced) return finished_at_;
  if (context_.metronome.running()) return context_.metronome.due(next);
  return next == context_.schedule.generation_first_tick() ? finished_at_ : kNever;
}

bool TickLoop::short_of_lookahead() const {
  return context_.paced && context_.schedule.horizon() - tick_ <= kShortLookahead;
}

void TickLoop::start_survey() {
  const Profile without_load{
      .worker = context_.id(), .speed = last_outcome_.speed, .busy_ns = u64(last_outcome_.overhead_ns)};
  survey_job_.start(
      serial_job("survey", [report = ProfileReport{context_.schedule.generation(), tick_ + 1, without_load},
                            shard = shard_->view(), budget = budget_, ranges = neighbours_.owned_next] {
        ProfileReport whole = report;
        whole.profile.pieces = profile_of(load_of(shard, budget, ranges), ranges);
        whole.profile.busy_ns += total_of(whole.profile.pieces).cost_ns;
        return whole;
      }));
}

void TickLoop::begin_tick(Instant now, Instant due) {
  queries_.leave(tick_++);
  news_ |= short_of_lookahead();
  neighbours_.find(context_, tick_);
  due_at_ = due;
  began_at_ = now;
  sender_.begin(tick_);
  limit_received(0);
  inherited_digest_ = shard_->tiles().sum().digest;
  inherited_message_bytes_ = waiting_message_bytes_;
  shard_job_.start(stepper_->begin(plan_tick(), pages_.contents()));
  phase_ = Stepping{};
}

TickPlan TickLoop::plan_tick() const {
  return {.tick = tick_,
          .model = model_.for_tick(tick_),
          .owned = neighbours_.owned,
          .owned_next = neighbours_.owned_next,
          .route =
              [table = neighbours_.next_table](TileKey key) {
                const std::size_t row = table->row_at(key);
                return Route{raw(table->rows[row].worker), table->range_of(row).end};
              },
          .self = raw(context_.id()),
          .time_not_running = context_.options.time_not_running,
          .most_tile_bytes = [budget = budget_, received = inherited_message_bytes_](
                                 u64 sent_bytes) { return budget.most_tile_bytes(sent_bytes, received); },
          .most_sent_bytes = [budget = budget_](u64 tile_bytes) { return budget.most_sent_bytes(tile_bytes); }};
}

Instant TickLoop::advance(Instant /*now*/, AwaitingPages& /*awaiting*/) {
  if (shard_job_.running() || !pages_.wanted().empty()) return kNever;
  shard_job_.start(stepper_->resume(pages_.contents()));
  phase_ = Stepping{};
  return kNever;
}

void TickLoop::limit_received(u64 sent_bytes) {
  receiver_.limit_messages(budget_.most_received_bytes(shard_->tiles().weight(), sent_bytes));
}

void TickLoop::finish_tick(Instant now, TickOutcome outcome) {
  finished_at_ = now;
  if (outcome.overflowed) outcome.tally = last_outcome_.tally;
  last_outcome_ = std::move(outcome);
  budget_.set_aside(last_outcome_.index_bytes);
  if (last_outcome_.overflowed) return overflow({});

  sender_.finish([&](WorkerId to) { return link_meter_.stamp(now, to); });
  report(last_outcome_);
  limit_received(last_outcome_.sent_bytes);
  receiver_.count_local(last_outcome_.local_bytes);
  budget_.observe(last_outcome_.tile_bytes, last_outcome_.sent_bytes);
  if (context_.member_in(context_.schedule.layout_at(tick_ + 1)) == nullptr) {
    phase_ = Retired{};
    return;
  }
  if (context_.kernel->imported) page_fetcher_.prefetch(context_.kernel, last_outcome_.blocks);
  phase_ = AwaitingNeighbours{};
}

void TickLoop::report(const TickOutcome& outcome) {
  if (outcome.moved_bytes > 0)
    effects_.debug("tiles_shipped", fmt::format("tick {}, {} bytes", tick_, outcome.moved_bytes));
  stepping_ += outcome.stepping;
  timing_.worker = context_.id();
  timing_.cells = outcome.tally.cells;
  timing_.memory_bytes = context_.options.resident_bytes();
  timing_.busy = outcome.elapsed;
  timing_.began = began_at_ - due_at_;
  timing_.finished = finished_at_ - due_at_;
  timing_.stolen = outcome.preempted / context_.threads();
  timing_.work = std::max(outcome.stepping - outcome.preempted, 0ns) / context_.threads();
  timing_.link = link_meter_.take();
  timing_.link.overdue_bytes = checkpoint_.take_pressing_bytes(finished_at_);
  frames_took_ = timing_.link.slowest.took;
  // Frames that crowd only other workers' paths show here as a run that is losing ground.
  const Duration period = context_.metronome.period();
  const Duration interval = finished_at_ - std::exchange(finished_before_, finished_at_);
  checkpoint_.set_crowded(frames_took_ > period / 2 || interval > period * 5 / 4);
  timing_.deliveries = sender_.take_deliveries();
  reporter_.add({.generation = context_.schedule.generation(),
                 .tick = tick_,
                 .sender = context_.id(),
                 .tally = outcome.tally,
                 .coverage = coverage_of(neighbours_.owned),
                 .inherited_digest = inherited_digest_,
                 .cross_worker = outcome.cross_worker,
                 .moved_bytes = outcome.moved_bytes,
                 .workers = {std::exchange(timing_, {})}});
}

std::vector<RangeLoad> TickLoop::added_message_load(std::span<const RangeLoad> dropped) const {
  const ShardView shard = shard_->view();
  const std::vector<RangeLoad> messages = overlay(messages_by_block(shard.inbox), dropped);
  const double known = std::min(double(inherited_message_bytes_) / double(total_of(messages).bytes), 1.0);
  std::vector<RangeLoad> added = surplus_of(messages, shard, budget_, neighbours_.owned_next);
  for (RangeLoad& piece : added) piece.bytes -= u64(known * double(piece.bytes));
  return added;
}

void TickLoop::overflow(std::span<const RangeLoad> message_load) {
  std::vector<RangeLoad> tiles;
  const u64 bytes_each = shard_->tiles().bytes_each();
  std::ranges::sort(last_outcome_.made);
  TileScale scale(bytes_each);
  for (const TileKey key : last_outcome_.made) tiles.push_back({{key, key + 1}, bytes_each, scale.weigh(key)});
  effects_.warn("overflow",
                fmt::format("there is no room for tick {}, which makes {} tiles and sends {} bytes of messages", tick_,
                            tiles.size(), last_outcome_.sent_bytes));
  budget_.observe_overflow(last_outcome_.tile_bytes, last_outcome_.sent_bytes);
  phase_ = Overflowed{profile_of(overlay(tiles, message_load), neighbours_.owned)};
  news_ = true;
}

Instant TickLoop::advance(Instant now, AwaitingNeighbours& awaiting) {
  std::ranges::move(receiver_.take_batches(neighbours_), std::back_inserter(awaiting.received));
  if (!shard_job_.running()) {
    std::vector<Bytes> tiles;
    for (Bytes& batches : std::exchange(awaiting.received, {})) {
      starts_with_tile(batches.span()) ? tiles.push_back(std::move(batches))
                                       : shard_->accept_messages(std::move(batches));
    }
    if (!tiles.empty()) shard_job_.start(shard_->adopt_tiles(std::move(tiles)));
  }
  if (!receiver_.missing(neighbours_).empty()) {
    timing_.waited_for = Wait::neighbour;
    capture_while_waiting(now);
    return kNever;
  }
  if (shard_job_.running()) return kNever;

  timing_.neighbour = receiver_.last_sender();
  if (receiver_.over_limit()) {
    const std::vector<RangeLoad> dropped = receiver_.dropped();
    effects_.warn("messages_dropped", fmt::format("the messages for tick {} do not fit; {} bytes were dropped",
                                                  tick_ + 1, total_of(dropped).bytes));
    overflow(added_message_load(dropped));
  } else {
    reach_boundary();
  }
  receiver_.close_tick();
  return kNever;
}

/// Only unpaced runs busy-poll: it saves about 0.5 ms a tick, which a 100 ms period does not need.
Instant TickLoop::busy_poll_until() const {
  return context_.paced ? Instant::min() : std::max(began_at_, finished_at_) + kBusyPollFor;
}

void TickLoop::describe(WorkerBeat& beat) const {
  beat.phase = fetcher() != nullptr ? WorkerBeat::Phase::loading : WorkerBeat::Phase::stepping;
  beat.whole_tick = whole_tick_;
  beat.figures = {context_.id(), last_outcome_.tally.cells, context_.options.resident_bytes(), last_outcome_.elapsed};
  beat.tile_bytes = shard_->tiles().weight();
  beat.message_load_bytes = MemoryBudget::message_load_bytes(beat.tile_bytes, last_outcome_.sent_bytes,
                                                             waiting_message_bytes_, budget_.message_share());
  beat.missed_bulletin |= short_of_lookahead();
  beat.uploading = checkpoint_.uploading();
  beat.latest_order = checkpoint_.latest_order();
  beat.stored_chunks = checkpoint_.stored_chunks();
  beat.arrived_bytes = checkpoint_.arrived_bytes();
  beat.stuck_order = checkpoint_.stuck_order();
  beat.upload_lags = checkpoint_.lags();
  if (const auto* loading = std::get_if<Loading>(&phase_)) {
    beat.needs_load_order = !loading->ordered || loading->fetcher->stuck();
    beat.chunk_lost = !loading->fetcher->lost().empty();
  }
  beat.activity = activity();
  beat.activity.received = received_;
  beat.activity.awaits_pages = std::holds_alternative<AwaitingPages>(phase_) && !shard_job_.running();
  beat.activity.awaited_reporters = reporter_.awaited();
  if (const auto* overflowed = std::get_if<Overflowed>(&phase_)) {
    beat.overflow = overflowed->load;
    beat.impasse = {last_outcome_.overflowed ? tick_ : tick_ + 1};
  }
}

/// There is no catch-all case, so that a new phase does not compile until it can say what it is waiting for.
Activity TickLoop::activity() const {
  return std::visit(
      Overloaded{
          [&](const Loading& loading) -> Activity {
            return {tick_, "is still waiting for the stores to send the saved tick", true,
                    loading.fetcher->busy() && !shard_job_.running()};
          },
          [&](const AtBoundary&) -> Activity {
            if (context_.schedule.horizon() <= tick_ + 1)
              return {tick_, fmt::format("is waiting for the leader to seal tick {}", tick_ + 2)};
            if (!model_.for_tick(tick_ + 1))
              return {tick_, fmt::format("is still adding the live inputs of tick {} to its model", tick_ + 1)};
            return {tick_, fmt::format("is waiting for tick {} to be due, or is answering queries", tick_ + 1)};
          },
          [&](const Stepping&) -> Activity {
            return {tick_ - 1, fmt::format("is still stepping tick {}", tick_)};
          },
          [&](const AwaitingPages&) -> Activity {
            return {tick_ - 1, page_fetcher_.describe_wait(), true};
          },
          [&](const AwaitingNeighbours&) -> Activity {
            const std::vector<WorkerId> missing = receiver_.missing(neighbours_);
            if (missing.empty()) return {tick_, fmt::format("is taking in the tiles of tick {}", tick_)};
            return {
                tick_,
                fmt::format("does not hear worker {}, whose messages of tick {} it needs", raw(missing.front()), tick_),
                true, false, missing};
          },
          [&](const Overflowed&) -> Activity {
            return {whole_tick_.value_or(tick_), "has no room for the next tick, and is waiting for a rollback"};
          },
          [&](const Retired&) -> Activity {
            return {tick_, "has handed over its ranges"};
          },
      },
      phase_);
}

void TickLoop::add_readings(std::vector<Reading>& readings) const {
  readings.push_back(
      {"tickgrid_worker_tick", "The last tick that it has held whole.", double(whole_tick_.value_or(kNoTick))});
  readings.push_back({"tickgrid_worker_tile_bytes", "The tiles that it holds.", double(shard_->tiles().bytes())});
  readings.push_back({"tickgrid_worker_stepping_seconds_total",
                      "The time that its threads have spent on tiles in this generation, added up.",
                      in_ms(stepping_) / 1000});
  readings.push_back({"tickgrid_worker_neighbours", "The workers that it waits for in each tick.",
                      double(neighbours_.senders.size())});
}

}  // namespace tickgrid
