#include "protocol/worker/tick_loop.hpp"

#include <fmt/format.h>

#include "protocol/worker/measured_load.hpp"
#include "protocol/worker/page_mirror.hpp"

namespace tickgrid::protocol {
namespace {

/// With no more than this sealed ahead, a paced worker suspects that a schedule update is stuck on its way. A tick
/// counts for at least a usual period.
constexpr Duration kShortLookahead = 2 * kUsualPeriod;

/// After an unpaced worker has stepped or waited for this long, the time to wake a thread no longer matters.
constexpr Duration kBusyPollFor = 30ms;

/// Of the latest tick, in the mean share of the stepping that was preempted.
constexpr double kWeightOfLatestTick = 1.0 / 32;

using Wait = WorkerTick::Wait;

/// The coordinators, in the order in which this worker asks them for pages. The leader of a large cluster has no time
/// for pages, so it comes last.
std::vector<Address> page_holders(const WorkerContext& context) {
  std::vector<Address> holders = context.options.coordinators;
  const auto is_first_choice = [&](const Address& one) {
    return one != context.leader || !context.uplink.has_aggregator();
  };
  const auto last_resort = std::ranges::stable_partition(holders, is_first_choice).begin();
  if (const auto choices = last_resort - holders.begin(); choices > 0)
    std::rotate(holders.begin(), holders.begin() + raw(context.id()) % choices, last_resort);
  return holders;
}

}  // namespace

TickLoop::TickLoop(const WorkerContext& context, const LiveModel& model, MemoryBudget& budget, grid::PageCache& pages,
                   CheckpointWriter& checkpoint, Effects& effects, const Layout& first, Instant now)
    : context_(context),
      model_(model),
      budget_(budget),
      effects_(effects),
      tick_(first.first_tick - 1),
      shard_(grid::Shard::create(context.kernel->schema(), context.threads())),
      stepper_(grid::ShardStepper::create(shard_, context.options.stopwatch)),
      shard_job_(effects),
      profile_job_(effects),
      pages_(pages),
      page_fetcher_(pages_, page_holders(context), effects,
                    [&context](PageNumber page) {
                      return mirrors_of(page, *context.schedule.layouts().front().roster, context.id());
                    }),
      receiver_(format_, first.follows_rebuild || first.first_tick == context.schedule.generation_first_tick()
                             ? tick_ + 1
                             : tick_),
      sender_(context, neighbours_, effects),
      sent_log_(tick_ + 1),
      reporter_(context, effects),
      checkpoint_(checkpoint),
      queries_(context, effects, tick_),
      began_at_(now),
      finished_at_(now) {
  limit_received(0);
  // It joins with what it has rebuilt, which it has yet to inherit().
  if (first.follows_rebuild) {
    reach_boundary();
    return;
  }
  if (first.first_tick > context.schedule.generation_first_tick()) {
    // It joins in mid-run, and starts by waiting for its first tiles from its neighbours.
    neighbours_.find(context, tick_);
    return;
  }
  neighbours_.owned_next = first.table.ranges_of(context.shard());
  if (tick_ == kNoTick) {
    reach_boundary();
  } else {
    phase_ = Loading{std::make_unique<Fetcher>(context.options.self.machine, Fetcher::Urgency::urgent)};
    fetcher()->limit_bytes(budget_.loading_bytes() / kLoadedChunkCopies);
    news_ = true;
  }
}

void TickLoop::handle(Instant now, const Address& from, Message message) {
  const auto to_fetcher = [&](const auto& answer) {
    // What a rebuild fetches is no progress of this worker's own tick.
    if (fetcher() == nullptr) return;
    ++received_;
    fetcher()->handle(now, answer);
  };
  std::visit(Overloaded{
                 [&](Frame& frame) { receive(now, std::move(frame), from); },
                 [&](Receipt& receipt) { sender_.handle(receipt); },
                 [&](TickFinished& finished) { partner_.handle(finished); },
                 [&](FrameRequest& request) { sender_.handle(request); },
                 [&](Report& report) { reporter_.add(std::move(report)); },
                 [&](Query& query) { queries_.add(from, query); },
                 [&](LoadOrder& order) { receive(now, order); },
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
  if (frame.to != context_.shard()) return;
  link_meter_.count_received(now, from, frame);
  if (frame.ships_tiles) effects_.send(from, Lane::tick, Receipt{frame.generation, frame.tick, context_.id()});
  sender_.heard_from(frame);
  relay_.heard_from(frame, from);
  // Frames say nothing of how a load is getting on.
  if (receiver_.add(std::move(frame)) && !std::holds_alternative<Loading>(phase_)) ++received_;
}

void TickLoop::receive(Instant now, const LoadOrder& order) {
  auto* loading = std::get_if<Loading>(&phase_);
  if (loading == nullptr) return;
  // A partner that has loaded the tick may save it again, cut into other chunks. The two must not be mixed.
  const LogIndex checkpoint = order.chunks.empty() ? LogIndex{UINT64_MAX} : order.chunks.front().name.entry;
  if (checkpoint < loading->checkpoint) return;
  if (loading->ordered && checkpoint > loading->checkpoint) discard(*loading);
  loading->checkpoint = checkpoint;
  loading->ordered = true;
  for (const ChunkRef& chunk : order.chunks) {
    if (!loading->loaded.contains(chunk.name)) loading->fetcher->want(chunk, order.stores);
  }
  for (const StoreId store : order.silent_stores) loading->fetcher->suspect(now, store);
}

void TickLoop::discard(Loading& loading) {
  loading.fetcher->cancel_all();
  loading.loaded.clear();
  shard_job_.cancel();
  shard_ = grid::Shard::create(context_.kernel->schema(), context_.threads());
  stepper_ = grid::ShardStepper::create(shard_, context_.options.stopwatch);
}

Fetcher* TickLoop::fetcher() const {
  const auto* loading = std::get_if<Loading>(&phase_);
  return loading != nullptr ? loading->fetcher.get() : nullptr;
}

void TickLoop::handle(Instant now, const LinkBroken& broken) {
  if (fetcher() != nullptr) fetcher()->handle(now, broken);
  queries_.handle(broken);
  if (broken.lane == Lane::tick) sender_.resend_to(broken.peer);
  if (broken.lane != Lane::control) return;
  reporter_.resend_to(broken.peer);
}

void TickLoop::handle(Instant now, JobOutput& output) {
  if (auto* progress = shard_job_.output<grid::StepProgress>(output)) {
    limit_received(progress->sent_bytes);
    for (grid::SendBuffer& buffer : progress->buffers) {
      link_meter_.count_sent(buffer, context_.schedule.layout_at(tick_ + 1));
      sent_log_.add(buffer);
      sender_.send(std::move(buffer));
    }
  } else if (const auto* needed = shard_job_.output<grid::PagesNeeded>(output)) {
    page_fetcher_.require(*needed);
    phase_ = AwaitingPages{};
  } else if (auto* outcome = shard_job_.output<grid::TickOutcome>(output)) {
    finish_tick(now, std::move(*outcome));
  } else if (auto* profile = profile_job_.output<ProfileReport>(output)) {
    reporter_.send(std::move(*profile));
  }
  page_fetcher_.handle(output);
  queries_.handle(output);
}

void TickLoop::handle(const JobDone& done) {
  for (JobHandle* job : {&shard_job_, &profile_job_}) job->ends(done);
  page_fetcher_.handle(done);
  queries_.handle(done);
}

void TickLoop::schedule_changed() {
  sent_log_.forget_through(context_.saved_tick.value_or(kNoTick));
  sender_.schedule_changed();
  std::erase_if(passed_over_, [&](const auto& worker) { return worker.second < context_.schedule.recorded(); });
  reporter_.schedule_changed();
  release_versions_before(std::min(context_.schedule.recorded(), tick_));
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
  next = std::min(next, capture_beside_step(now));
  relay_.advance(now);
  return std::min({next, partner_.advance(now), page_fetcher_.advance(now)});
}

/// Uploads take processors and links from the ticks, so they make way for moves, and for a step that has used up
/// half of the reserve.
bool TickLoop::has_time_for_uploads(Instant now) const {
  if (!context_.paced) return true;
  const Instant due = next_tick_due();
  const Duration kept_in_hand = std::holds_alternative<AtBoundary>(phase_) ? 0s : context_.lead / 2;
  return now < due - kept_in_hand && !sender_.shipping();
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
  last_outcome_.summary.cells = shard_->tiles().sum().cells;
  effects_.info("loaded", fmt::format("tick {}, {} cells", tick_, last_outcome_.summary.cells));
  news_ = true;
  reach_boundary();
  return now;
}

void TickLoop::reach_boundary() {
  phase_ = AtBoundary{};
  limit_received(last_outcome_.sent_bytes);
  whole_tick_ = tick_;
  waiting_message_bytes_ = shard_->inbox().weight();
  fit_versions();
  queries_.renew_time();
  const Schedule& schedule = context_.schedule;
  if (schedule.awaits_commit() && schedule.horizon() == tick_ + 1) {
    effects_.debug("cutover_prepared", fmt::format("epoch {}", raw(schedule.newest().epoch)));
    news_ = true;
  }
}

Instant TickLoop::advance(Instant now, AtBoundary& boundary) {
  checkpoint_.begin_if_ordered(now, *shard_, tick_, neighbours_.owned_next);
  if (std::exchange(boundary.is_new, false)) {
    if ((tick_ + 1) % context_.sample_every == 0) start_profile();
    warm_memory(context_.lead > 0s && context_.clock.running() &&
                context_.clock.due(tick_ + 1) - now > versions_.cost());
  }

  const Instant due = next_tick_due();
  const bool is_early = can_keep_version(now);
  const Instant begins = is_early ? next_tick_allowed() : due;
  // A step that keeps no version would have to copy the tiles for a capture, which takes longer than waiting for it.
  if (capture_at_boundary(begins == kNever ? Duration::max() : begins - now) && !is_early) return kNever;
  if (now < begins) {
    timing_.waited_for = due == kNever ? Wait::seal : Wait::nothing;
    return begins;
  }
  if (!is_early && waits_for_packing()) {
    checkpoint_.pack_the_rest_at_once();
    return kNever;
  }
  if (!model_.for_tick(tick_ + 1)) {
    timing_.waited_for = Wait::inputs;
    return kNever;
  }
  if (waits_for_replicas()) {
    news_ |= std::exchange(timing_.waited_for, Wait::replica) != Wait::replica;
    return kNever;
  }
  if (is_early) versions_.keep(*shard_, tick_);
  release_versions_before(is_early ? first_needed_version(now) : tick_ + 1);
  begin_tick(now, due);
  return kNever;
}

u64 TickLoop::relay_room_bytes() const {
  const grid::Tiles& tiles = shard_->tiles();
  // A step beside a version may yet copy every tile.
  const u64 with_versions = tiles.bytes_with_versions() + (versions_.all().empty() ? 0 : tiles.bytes());
  const u64 version_bytes = with_versions - std::min(with_versions, tiles.bytes());
  return budget_.relay_bytes(tiles.weight(), std::max(waiting_message_bytes_, inherited_message_bytes_),
                             version_bytes + sent_log_.bytes() + sender_.bytes_kept_before(tick_));
}

u64 TickLoop::backlog_budget_bytes() const {
  return budget_.backlog_bytes(shard_->tiles().weight(), inherited_message_bytes_);
}

/// The wait ends when the replicas that are behind have caught up, or have been dropped for it.
bool TickLoop::waits_for_replicas() const {
  return std::holds_alternative<AtBoundary>(phase_) && sender_.bytes_kept_before(tick_) > backlog_budget_bytes();
}

Instant TickLoop::next_tick_due() const {
  const Tick next = tick_ + 1;
  if (context_.schedule.horizon() <= next) return kNever;
  if (!context_.paced) return finished_at_;
  if (context_.clock.running()) return context_.clock.due(next);
  return next == context_.schedule.generation_first_tick() ? finished_at_ : kNever;
}

Instant TickLoop::next_tick_allowed() const {
  const Instant due = next_tick_due();
  return due == kNever ? kNever : due - context_.lead;
}

/// A worker that joins hears of its first tick long before its neighbours step the one before.
Instant TickLoop::waiting_since() const {
  return whole_tick_ || !context_.clock.running()
             ? finished_at_
             : std::max(finished_at_, context_.clock.due(tick_ + 1) - context_.lead);
}

/// A worker that is ahead always stands at the horizon, and has the time to wait for the leader's own timeout.
bool TickLoop::short_of_lookahead() const {
  const Duration period = std::max(context_.clock.period(), kUsualPeriod);
  return context_.paced && began_at_ >= due_at_ && (context_.schedule.horizon() - tick_) * period <= kShortLookahead;
}

void TickLoop::start_profile() {
  const partition::Profile without_load{
      .worker = context_.shard(), .speed = last_outcome_.speed, .busy_ns = u64(last_outcome_.overhead_ns)};
  profile_job_.start(serial_job(
      "survey", [report = ProfileReport{context_.schedule.generation(), tick_ + 1, without_load, context_.id()},
                 shard = shard_->view(), budget = budget_, ranges = neighbours_.owned_next] {
        ProfileReport whole = report;
        whole.profile.pieces = partition::profile_of(load_of(shard, budget, ranges), ranges);
        whole.profile.busy_ns += partition::total_of(whole.profile.pieces).cost_ns;
        return whole;
      }));
}

void TickLoop::begin_tick(Instant now, Instant due) {
  ++tick_;
  queries_.renew_time();
  // The last tick's next table is this one's.
  std::shared_ptr<const partition::Table> table = neighbours_.next_table;
  neighbours_.find(context_, tick_);
  if (!context_.saved_tick) sent_log_.forget_through(tick_);
  if (!table) table = std::make_shared<const partition::Table>(context_.schedule.layout_at(tick_).table);
  sent_log_.begin(tick_, std::move(table), neighbours_.receivers);
  due_at_ = due;
  began_at_ = now;
  news_ |= short_of_lookahead();
  sender_.begin(tick_);
  limit_received(0);
  inherited_digest_ = shard_->tiles().sum().digest;
  inherited_message_bytes_ = waiting_message_bytes_;
  shard_job_.start(stepper_->begin(plan_tick(), pages_.contents()));
  phase_ = Stepping{};
}

grid::TickPlan TickLoop::plan_tick() const {
  return {.tick = tick_,
          .model = model_.for_tick(tick_),
          .owned = neighbours_.owned,
          .owned_next = neighbours_.owned_next,
          .route =
              [table = neighbours_.next_table](TileKey key) {
                const std::size_t row = table->row_at(key);
                return grid::Route{raw(table->rows[row].worker), table->range_of(row).end};
              },
          .self = raw(context_.shard()),
          .remote = sender_.remote_receivers(),
          .arena = sent_log_.arena(),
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
  receiver_.limit_backlog(backlog_budget_bytes());
  sent_log_.fit_into(backlog_budget_bytes());
}

void TickLoop::finish_tick(Instant now, grid::TickOutcome outcome) {
  finished_at_ = now;
  if (outcome.overflowed) outcome.summary = last_outcome_.summary;
  last_outcome_ = std::move(outcome);
  budget_.set_aside(last_outcome_.index_bytes);
  if (last_outcome_.overflowed) return overflow({});

  versions_.observe(last_outcome_, began_at_ < due_at_);
  sender_.finish([&](WorkerId to) { return link_meter_.stamp(now, to); });
  sent_log_.finish(last_outcome_.summary);
  report(last_outcome_);
  partner_.finish(now, tick_, Hop::first, next_tick_due());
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

void TickLoop::report(const grid::TickOutcome& outcome) {
  if (outcome.moved_bytes > 0)
    effects_.debug("tiles_shipped", fmt::format("tick {}, {} bytes", tick_, outcome.moved_bytes));
  stepping_ += outcome.stepping;
  const double preempted = std::clamp(in_ms(outcome.preempted) / (in_ms(outcome.stepping) + 1), 0.0, 1.0);
  preempted_share_ += kWeightOfLatestTick * (preempted - preempted_share_);
  timing_.worker = context_.id();
  timing_.shard = context_.shard();
  timing_.cells = outcome.summary.cells;
  timing_.memory_bytes = context_.options.resident_bytes();
  timing_.busy = outcome.elapsed;
  timing_.began = began_at_ - due_at_;
  timing_.finished = finished_at_ - due_at_;
  timing_.stolen = outcome.preempted / context_.threads();
  timing_.work = std::max(outcome.stepping - outcome.preempted, 0ns) / context_.threads();
  timing_.link = link_meter_.take();
  const Duration allowance = link_meter_.allowance_for_queues();
  relay_.allow_for_queues(allowance);
  partner_.allow_for_queues(allowance);
  timing_.link.overdue_bytes = checkpoint_.take_pressing_bytes();
  // Frames that crowd only other workers' paths show here as a run that is losing ground.
  const Duration period = context_.clock.period();
  const Duration interval = finished_at_ - std::exchange(finished_before_, finished_at_);
  checkpoint_.set_crowded(timing_.link.slowest.took > period / 2 || interval > period * 5 / 4);
  checkpoint_.set_reserve(context_.clock.running() ? context_.clock.due(tick_) - finished_at_ : 0s);
  timing_.deliveries = sender_.take_deliveries();
  const ShardResult result{.summary = outcome.summary,
                           .coverage = coverage_of(neighbours_.owned),
                           .inherited_digest = inherited_digest_,
                           .cross_worker = outcome.cross_worker,
                           .moved_bytes = outcome.moved_bytes};
  reporter_.add({context_.schedule.generation(), tick_, context_.id(), {{result, std::exchange(timing_, {})}}});
}

std::vector<RangeLoad> TickLoop::added_message_load(std::span<const RangeLoad> dropped) const {
  const grid::ShardView shard = shard_->view();
  const std::vector<RangeLoad> messages = partition::overlay(messages_by_block(shard.inbox), dropped);
  const double known = std::min(double(inherited_message_bytes_) / double(partition::total_of(messages).bytes), 1.0);
  std::vector<RangeLoad> added = surplus_of(messages, shard, budget_, neighbours_.owned_next);
  for (RangeLoad& piece : added) piece.bytes -= u64(known * double(piece.bytes));
  return added;
}

void TickLoop::overflow(std::span<const RangeLoad> message_load) {
  std::vector<RangeLoad> tiles;
  std::ranges::sort(last_outcome_.made, {}, &grid::Growth::key);
  grid::TileScale scale;
  for (const auto [key, bytes] : last_outcome_.made) tiles.push_back({{key, key + 1}, bytes, scale.weigh(key, bytes)});
  effects_.warn("overflow",
                fmt::format("there is no room for tick {}, which makes {} tiles and sends {} bytes of messages", tick_,
                            tiles.size(), last_outcome_.sent_bytes));
  budget_.observe_overflow(last_outcome_.tile_bytes, last_outcome_.sent_bytes);
  phase_ = Overflowed{partition::profile_of(partition::overlay(tiles, message_load), neighbours_.owned)};
  news_ = true;
}

void TickLoop::forward_subframes(Instant now) {
  std::optional<std::vector<Subframe>> subframes = receiver_.take_subframes(neighbours_);
  if (!subframes) return;
  sender_.forward(std::move(*subframes), [&](WorkerId to) { return link_meter_.stamp(now, to); });
  partner_.finish(now, tick_, Hop::second, next_tick_due());
}

Instant TickLoop::advance(Instant now, AwaitingNeighbours& awaiting) {
  if (sender_.must_forward()) forward_subframes(now);
  std::ranges::move(receiver_.take_batches(neighbours_), std::back_inserter(awaiting.received));
  if (!shard_job_.running()) {
    std::vector<Bytes> tiles;
    for (grid::WeighedBatches& batches : std::exchange(awaiting.received, {})) {
      batches.are_tiles() ? tiles.push_back(std::move(batches.bytes)) : shard_->accept_messages(std::move(batches));
    }
    if (!tiles.empty()) shard_job_.start(shard_->adopt_tiles(std::move(tiles)));
  }
  if (const std::vector<ShardId> missing = receiver_.missing(neighbours_); !missing.empty()) {
    timing_.waited_for = Wait::neighbour;
    pin_while_waiting(now);
    return partner_.request_frames(now, tick_, missing, waiting_since());
  }
  if (shard_job_.running()) return kNever;

  timing_.neighbour = receiver_.last_sender();
  if (receiver_.over_limit()) {
    const std::vector<RangeLoad> dropped = receiver_.dropped();
    effects_.warn("messages_dropped", fmt::format("the messages for tick {} do not fit; {} bytes were dropped",
                                                  tick_ + 1, partition::total_of(dropped).bytes));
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

void TickLoop::describe(WorkerHeartbeat& heartbeat) const {
  heartbeat.phase = fetcher() != nullptr ? WorkerHeartbeat::Phase::loading : WorkerHeartbeat::Phase::stepping;
  heartbeat.whole_tick = whole_tick_;
  heartbeat.figures = {context_.id(), last_outcome_.summary.cells, context_.options.resident_bytes(),
                       last_outcome_.elapsed};
  heartbeat.tile_bytes = shard_->tiles().weight();
  // Until it has stepped its tiles, what was sent to them is the best guess at what they send.
  const u64 sent_bytes = last_outcome_.tile_bytes > 0 ? last_outcome_.sent_bytes : waiting_message_bytes_;
  heartbeat.message_load_bytes = MemoryBudget::message_load_bytes(heartbeat.tile_bytes, sent_bytes,
                                                                  waiting_message_bytes_, budget_.message_share());
  heartbeat.missed_update |= short_of_lookahead();
  if (const auto* loading = std::get_if<Loading>(&phase_)) {
    heartbeat.needs_load_order = !loading->ordered || loading->fetcher->stuck();
    heartbeat.chunk_lost = !loading->fetcher->lost().empty();
  }
  heartbeat.waits_for_replicas = timing_.waited_for == Wait::replica && waits_for_replicas();
  heartbeat.rebuild_means = {sent_log_.lacks_through(), sent_log_.first_tick(), backlog_budget_bytes(),
                             u8(100 * preempted_share_)};
  for (const auto& [worker, tick] : passed_over_) heartbeat.rebuild_means.passed_over.push_back(worker);
  // Once it has had to forget some, a save that pressed would come too late.
  heartbeat.needs_save = context_.saved_tick && sent_log_.lacks_through() <= *context_.saved_tick &&
                         sent_log_.bytes() > backlog_budget_bytes() / 4 * 3;
  heartbeat.activity = activity();
  heartbeat.activity.received = received_;
  if (sender_.must_forward()) heartbeat.activity.forwarded = tick_ - 1;
  heartbeat.activity.awaits_pages = std::holds_alternative<AwaitingPages>(phase_) && !shard_job_.running();
  heartbeat.activity.awaited_reporters = reporter_.awaited();
  if (const auto* overflowed = std::get_if<Overflowed>(&phase_)) {
    heartbeat.overflow = overflowed->load;
    heartbeat.overflowed_tick = {last_outcome_.overflowed ? tick_ : tick_ + 1};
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
            if (waits_for_replicas())
              return {tick_, "has no room to keep more frames, and is waiting for earlier ticks to be logged"};
            return {tick_, fmt::format("is waiting for tick {} to be due, or is answering queries", tick_ + 1)};
          },
          [&](const Inheriting&) -> Activity {
            return {tick_, "is taking in what it has rebuilt of a lost worker's shard"};
          },
          [&](const Stepping&) -> Activity {
            return {tick_ - 1, fmt::format("is still stepping tick {}", tick_)};
          },
          [&](const AwaitingPages&) -> Activity {
            return {tick_ - 1, page_fetcher_.describe_wait(), true};
          },
          [&](const AwaitingNeighbours&) -> Activity {
            const std::vector<ShardId> missing = receiver_.missing(neighbours_);
            if (missing.empty()) return {tick_, fmt::format("is taking in the tiles of tick {}", tick_)};
            const Layout& layout = context_.schedule.layout_at(tick_);
            std::vector<WorkerId> senders;
            senders.reserve(missing.size());
            for (const ShardId shard : missing)
              senders.push_back(layout.replicas_of(shard).on_side(context_.replica.side).id);
            return {.stepped = tick_,
                    .text = fmt::format("does not hear worker {}, whose messages of tick {} it needs",
                                        raw(senders.front()), tick_),
                    .is_blocked = true,
                    .awaited_workers = senders,
                    .awaits_forwarder = neighbours_.is_in_group(missing.front())};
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

void TickLoop::add_metrics(std::vector<Metric>& metrics) const {
  metrics.push_back(
      {"tickgrid_worker_tick", "The last tick that it has held whole.", double(whole_tick_.value_or(kNoTick))});
  metrics.push_back({"tickgrid_worker_tile_bytes", "The tiles that it holds.", double(shard_->tiles().bytes())});
  const grid::Tiles& tiles = shard_->tiles();
  metrics.push_back({"tickgrid_worker_version_bytes", "What it holds beside them, to answer for earlier ticks.",
                     std::max(double(tiles.bytes_with_versions()) - double(tiles.bytes()), 0.0)});
  metrics.push_back({"tickgrid_worker_sent_log_bytes",
                     "What it has sent since the saved tick, and keeps for a rebuild.", double(sent_log_.bytes())});
  metrics.push_back({"tickgrid_worker_stepping_seconds_total",
                     "The time that its threads have spent on tiles in this generation, added up.",
                     in_ms(stepping_) / 1000});
  metrics.push_back({"tickgrid_worker_covered_ticks_total",
                     "The ticks whose frames it has sent to both sides, because its partner was late.",
                     double(partner_.covered_ticks())});
  metrics.push_back(
      {"tickgrid_worker_neighbours", "The shards that it waits for in each tick.", double(neighbours_.senders.size())});
  metrics.push_back({"tickgrid_worker_forwarders", "The shards that pass on its small frames in each tick.",
                     double(neighbours_.forwarding.forwarders().size())});
}

}  // namespace tickgrid::protocol
