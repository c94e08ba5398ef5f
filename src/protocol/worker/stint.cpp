#include "protocol/worker/stint.hpp"

#include <fmt/format.h>

#include "protocol/worker/curfew.hpp"

#include "protocol/worker/weighing.hpp"

namespace tickgrid {
namespace {

/// Sockets are looked at this often while a tick is being stepped.
constexpr Duration kSlice = 1ms;

/// With no more than this many ticks sealed ahead, a paced worker suspects that a bulletin is stuck on its way.
constexpr Tick kShortRunway = 2;

/// A virtual machine can take many milliseconds over the first touch of a page, so that is done with this much to
/// spare.
constexpr Duration kTimeToWarm = 40ms;

/// An unpaced worker that has waited longer than this for its neighbours may as well sleep.
constexpr Duration kStayAwake = 30ms;

using Wait = WorkerTick::Wait;

}  // namespace

Stint::Stint(const WorkerContext& context, Room& room, Effects& effects, const Layout& first, Instant now)
    : context_(context),
      room_(room),
      effects_(effects),
      tick_(first.first_tick - 1),
      shard_(*context.kernel, context.options.stopwatch, context.page_bytes()),
      page_fetcher_(shard_.pages(), context.options.coordinators, raw(context.id()), effects),
      arrivals_(shard_.format(), first.first_tick == context.schedule.generation_first_tick() ? tick_ + 1 : tick_),
      departures_(context, shard_.format(), neighbours_, arrivals_, effects),
      reporter_(context, neighbours_, effects),
      saver_(context, effects),
      queries_(context, effects, tick_),
      finished_at_(now) {
  limit_memory();
  if (first.first_tick > context.schedule.generation_first_tick()) {
    // It joins in mid-run, and starts by gathering its first tiles from its neighbours.
    neighbours_.find(context, tick_);
    return;
  }
  neighbours_.owned_next = first.table.ranges_of(context.id());
  if (tick_ == kNoTick) {
    rest();
  } else {
    phase_ = Loading{std::make_unique<Fetcher>(context.options.self.machine, Fetcher::Urgency::urgent)};
    news_ = true;
  }
}

void Stint::handle(Instant now, const Address& from, Message message) {
  const auto to_fetcher = [&](const auto& answer) {
    if (fetcher() != nullptr) fetcher()->handle(now, answer);
  };
  std::visit(Overloaded{
                 [&](Frame& frame) { receive(std::move(frame), from); },
                 [&](Receipt& receipt) { departures_.handle(receipt); },
                 [&](Plea& plea) { departures_.handle(now, plea); },
                 [&](Report& report) { reporter_.add(std::move(report)); },
                 [&](Query& query) { queries_.add(from, query); },
                 [&](ChunkAck& ack) { saver_.handle(now, ack); },
                 [&](LoadOrder& order) { receive(order); },
                 [&](ChunkPart& part) { to_fetcher(part); },
                 [&](ChunkMissing& missing) { to_fetcher(missing); },
                 [&](PageReply& reply) { page_fetcher_.handle(reply); },
                 [](auto&) {},
             },
             message);
}

void Stint::receive(Frame frame, const Address& from) {
  if (frame.ships_tiles) effects_.send(from, Lane::control, Receipt{frame.generation, frame.tick, context_.id()});
  departures_.heard_from(frame.sender, frame.tick);
  if (auto* gathering = std::get_if<Gathering>(&phase_); gathering != nullptr && gathering->pleader)
    gathering->pleader->note(frame, from, arrivals_);
  arrivals_.add(std::move(frame));
}

void Stint::receive(const LoadOrder& order) {
  auto* loading = std::get_if<Loading>(&phase_);
  if (loading == nullptr) return;
  loading->ordered = true;
  for (const ChunkRef& chunk : order.chunks) {
    if (!loading->loaded.contains(chunk.name)) loading->fetcher->want(chunk, order.stores);
  }
}

Fetcher* Stint::fetcher() const {
  const auto* loading = std::get_if<Loading>(&phase_);
  return loading != nullptr ? loading->fetcher.get() : nullptr;
}

void Stint::handle(Instant now, const LinkBroken& broken) {
  if (fetcher() != nullptr) fetcher()->handle(now, broken);
  saver_.handle(now, broken);
  if (broken.lane == Lane::tick) departures_.resend_to(broken.peer);
  if (broken.lane != Lane::control) return;
  reporter_.resend_to(broken.peer);
  if (broken.peer == context_.leader) saver_.resend();
}

void Stint::schedule_changed() {
  // A tick is recorded only after everybody has stepped it, for which they needed the frames of the tick before.
  departures_.forget_through(context_.schedule.recorded() - 1);
  reporter_.forget_recorded();
}

void Stint::leader_changed() { reporter_.resend_to(context_.leader); }

Instant Stint::advance(Instant now) {
  const Instant next = std::visit(Overloaded{[&](auto& phase) { return advance(now, phase); },
                                             [](Overflowed&) { return kNever; }, [](Retired&) { return kNever; }},
                                  phase_);
  const Instant curfew_end = bulk_curfew_end(now);
  const bool yield = now < curfew_end && saver_.uploading();
  return std::min({next, page_fetcher_.advance(now), reporter_.advance(now), saver_.advance(now, yield),
                   yield ? curfew_end : kNever});
}

Instant Stint::bulk_curfew_end(Instant now) const {
  TickProgress progress{.tick = tick_,
                        .finished_at = finished_at_,
                        .next_due = next_tick_due(),
                        .shipping = departures_.shipping(),
                        .senders = neighbours_.senders.size()};
  if (std::holds_alternative<Stepping>(phase_)) progress.stage = TickProgress::Stage::stepping;
  if (const auto* gathering = std::get_if<Gathering>(&phase_)) {
    progress.stage = TickProgress::Stage::gathering;
    progress.missing_senders = gathering->missing;
  }
  if (context_.paced) return paced_curfew_end(now, progress, context_.metronome);
  return saver_.behind() ? now : unpaced_curfew_end(now, progress);
}

Instant Stint::advance(Instant now, Loading& loading) {
  for (const Fetcher::Fetched& chunk : loading.fetcher->take_fetched()) {
    if (loading.loaded.insert(chunk.name).second) shard_.load(chunk.bytes, neighbours_.owned_next);
    limit_memory();
  }
  if (!loading.ordered || loading.fetcher->busy()) return loading.fetcher->advance(now, effects_);
  effects_.info("loaded", fmt::format("tick {}, {} cells", tick_, shard_.tiles().sum().cells));
  news_ = true;
  rest();
  return now;
}

void Stint::rest() {
  phase_ = Resting{};
  limit_memory();
  whole_tick_ = tick_;
  const Schedule& schedule = context_.schedule;
  if (schedule.awaits_commit() && schedule.horizon() == tick_ + 1) {
    effects_.debug("cutover_prepared", fmt::format("epoch {}", raw(schedule.newest().epoch)));
    news_ = true;
  }
}

Instant Stint::advance(Instant now, Resting& resting) {
  const Instant due = next_tick_due();
  if (saver_.copy_some(shard_, room_, tick_, neighbours_.owned_next)) {
    limit_memory();
    if (now >= due) timing_.waited_for = Wait::snapshot;
    return now;
  }
  if (!std::exchange(resting.surveyed, true) && (tick_ + 1) % context_.survey_every == 0) survey();

  const u64 answer_bytes = room_.answer_bytes(shard_.tiles().bytes(), shard_.mail_bytes());
  if (queries_.answer_some(shard_.tiles(), tick_, {answer_bytes, due == kNever ? Duration::max() : due - now}))
    return now;
  if (due == kNever) timing_.waited_for = Wait::seal;
  if (now < due) {
    if (due != kNever) timing_.waited_for = Wait::nothing;
    // No event says that an answer has left, and has made room for the next.
    if (queries_.has_query_for(tick_)) return std::min(due, now + kSlice);
    if (due == kNever) return due;
    return due - now > kTimeToWarm && warm_some_memory() ? now : due;
  }
  begin_tick(now, due);
  return now;
}

Instant Stint::next_tick_due() const {
  const Tick next = tick_ + 1;
  if (context_.schedule.horizon() <= next) return kNever;
  if (!context_.paced) return finished_at_;
  if (context_.metronome.running()) return context_.metronome.due(next);
  return next == context_.schedule.generation_first_tick() ? finished_at_ : kNever;
}

bool Stint::warm_some_memory() const {
  const auto& warm_memory = context_.options.warm_memory;
  return warm_memory && warm_memory(room_.warm_bytes(shard_.tiles().bytes(), context_.paced));
}

bool Stint::short_of_runway() const { return context_.paced && context_.schedule.horizon() - tick_ <= kShortRunway; }

void Stint::survey() {
  Profile profile{.worker = context_.id(),
                  .speed = shard_.timer().speed(),
                  .busy_ns = u64(shard_.timer().overhead_ns()),
                  .pieces = load_of(shard_, room_, neighbours_.owned_next, kProfilePieces)};
  for (const RangeLoad& piece : profile.pieces) profile.busy_ns += piece.cost_ns;
  effects_.send(context_.leader, Lane::control,
                ProfileReport{context_.schedule.generation(), tick_ + 1, std::move(profile)});
}

void Stint::begin_tick(Instant now, Instant due) {
  queries_.leave(tick_++);
  news_ |= short_of_runway();
  neighbours_.find(context_, tick_);
  timing_origin_ = due;
  timing_.began = now - due;
  departures_.begin(tick_);
  inherited_digest_ = shard_.tiles().sum().digest;
  inherited_mail_bytes_ = shard_.mail_bytes();
  shard_.begin({tick_, neighbours_.owned, neighbours_.owned_next});
  phase_ = Stepping{};
}

Instant Stint::advance(Instant now, Stepping& /*stepping*/) {
  const Instant began = context_.options.stopwatch();
  limit_memory();
  const std::optional<TickOutcome> outcome = shard_.step_until(began + kSlice, departures_);
  const Duration spent = context_.options.stopwatch() - began;
  timing_.busy += spent;
  if (!outcome) return shard_.starved() ? kNever : now;
  finished_at_ = now;
  timing_.finished = now + spent - timing_origin_;
  if (outcome->overflowed || departures_.counts().spilt) {
    overflow({});
  } else {
    finish_tick(*outcome);
  }
  return now;
}

void Stint::limit_memory() {
  if (context_.options.shed_memory) context_.options.shed_memory();
  room_.set_aside(shard_.mail_index_bytes());
  const u64 tile_bytes = shard_.tiles().bytes();
  const u64 sent_bytes = departures_.counts().mail_bytes;
  shard_.limit_tiles(room_.most_tile_bytes(sent_bytes, inherited_mail_bytes_));
  departures_.limit_mail(room_.most_sent_bytes(tile_bytes));
  arrivals_.limit_mail(room_.most_received_bytes(tile_bytes, sent_bytes));
}

void Stint::finish_tick(const TickOutcome& outcome) {
  const Departures::Counts counts = departures_.finish();
  if (counts.moved_bytes > 0)
    effects_.debug("tiles_shipped", fmt::format("tick {}, {} bytes", tick_, counts.moved_bytes));
  room_.observe(shard_.tiles().bytes() + counts.moved_bytes, counts.mail_bytes);
  shard_.timer().follow_spells(!context_.paced && neighbours_.on_one_machine);
  shard_.timer().end_tick(double(timing_.busy.count()));

  timing_.worker = context_.id();
  timing_.cells = outcome.tally.cells;
  timing_.memory_bytes = context_.options.resident_bytes();
  timing_.deliveries = departures_.take_deliveries();
  reporter_.add({.generation = context_.schedule.generation(),
                 .tick = tick_,
                 .sender = context_.id(),
                 .tally = outcome.tally,
                 .coverage = coverage_of(neighbours_.owned),
                 .inherited_digest = inherited_digest_,
                 .cross_worker = counts.cross_worker,
                 .moved_bytes = counts.moved_bytes,
                 .workers = {std::exchange(timing_, {})}});
  if (context_.member_in(context_.schedule.layout_at(tick_ + 1)) != nullptr) {
    plea_allowance_.credit_tick(neighbours_.senders.size());
    phase_ = Gathering{Pleader(context_, plea_allowance_, tick_, finished_at_)};
  } else {
    phase_ = Retired{};
  }
}

std::vector<RangeLoad> Stint::added_mail(std::span<const RangeLoad> spilt) {
  const std::vector<RangeLoad> mail = overlay(mail_by_block(shard_.mail(kAllKeys)), spilt);
  const double known = std::min(double(inherited_mail_bytes_) / double(total_of(mail).bytes), 1.0);
  std::vector<RangeLoad> added = surplus_of(mail, shard_.tiles(), room_, neighbours_.owned_next);
  for (RangeLoad& piece : added) piece.bytes -= u64(known * double(piece.bytes));
  return added;
}

void Stint::overflow(std::span<const RangeLoad> mail) {
  std::vector<RangeLoad> tiles;
  const u64 bytes_each = shard_.tiles().bytes_each();
  for (const TileKey key : shard_.made()) tiles.push_back({{key, key + 1}, bytes_each, bytes_each});
  std::ranges::sort(tiles, {}, &RangeLoad::range);
  effects_.warn("overflow", fmt::format("there is no room for tick {}, which makes {} tiles and sends {} bytes of mail",
                                        tick_, tiles.size(), departures_.counts().mail_bytes));
  room_.observe_overflow(shard_.tiles().bytes() + departures_.counts().moved_bytes, departures_.counts().mail_bytes);
  phase_ = Overflowed{summarise(overlay(tiles, mail), neighbours_.owned, kProfilePieces)};
  news_ = true;
}

Instant Stint::advance(Instant now, Gathering& gathering) {
  const Instant began = context_.options.stopwatch();
  for (Bytes& parcels : arrivals_.take_parcels(neighbours_)) shard_.accept(std::exchange(parcels, {}));
  timing_.busy += context_.options.stopwatch() - began;
  gathering.missing = arrivals_.missing(neighbours_).size();
  if (gathering.missing > 0) {
    timing_.waited_for = Wait::neighbour;
    if (!context_.paced && gathering.missing > neighbours_.senders.size() / 2 && warm_some_memory()) return now;
    return gathering.pleader ? gathering.pleader->advance(now, neighbours_, arrivals_, effects_) : kNever;
  }
  timing_.neighbour = arrivals_.last_sender();
  const std::vector<RangeLoad> spilt = arrivals_.spilt();
  arrivals_.close_tick();
  if (spilt.empty()) {
    rest();
  } else {
    effects_.warn("mail_spilt", fmt::format("{} bytes for tick {} found no room", total_of(spilt).bytes, tick_ + 1));
    overflow(added_mail(spilt));
  }
  return now;
}

/// A paced run would gain half a millisecond in a hundred.
Machine::Haste Stint::haste() const {
  if (context_.paced) return {};
  const bool waiting = std::holds_alternative<Gathering>(phase_);
  return {.shares_memory = true, .awake_until = waiting ? finished_at_ + kStayAwake : Instant::min()};
}

void Stint::describe(WorkerBeat& beat) const {
  beat.phase = fetcher() != nullptr ? WorkerBeat::Phase::loading : WorkerBeat::Phase::stepping;
  beat.whole_tick = whole_tick_;
  beat.missed_bulletin |= short_of_runway();
  beat.uploading = saver_.uploading();
  beat.stuck_order = saver_.stuck_order();
  if (const auto* loading = std::get_if<Loading>(&phase_)) {
    beat.needs_load_order = !loading->ordered || loading->fetcher->stuck();
    beat.chunk_lost = !loading->fetcher->lost().empty();
  }
  beat.activity = activity();
  if (const auto* overflowed = std::get_if<Overflowed>(&phase_)) beat.overflow = overflowed->load;
}

/// There is no catch-all case, so that a new phase does not compile until it can say what it is waiting for.
Activity Stint::activity() const {
  return std::visit(
      Overloaded{
          [&](const Loading&) -> Activity {
            return {tick_, "is still waiting for the stores to send the saved tick", true};
          },
          [&](const Resting&) -> Activity {
            if (context_.schedule.horizon() <= tick_ + 1)
              return {tick_, fmt::format("is waiting for the leader to seal tick {}", tick_ + 2)};
            return {tick_, fmt::format("is waiting for tick {} to be due, or is copying a checkpoint", tick_ + 1)};
          },
          [&](const Stepping&) -> Activity {
            if (shard_.starved()) return {tick_ - 1, page_fetcher_.describe_wait(), true};
            return {tick_ - 1, fmt::format("is still stepping tick {}", tick_)};
          },
          [&](const Gathering&) -> Activity {
            const std::vector<WorkerId> missing = arrivals_.missing(neighbours_);
            if (missing.empty()) return {tick_, fmt::format("is taking in the messages of tick {}", tick_)};
            return {
                tick_,
                fmt::format("does not hear worker {}, whose messages of tick {} it needs", raw(missing.front()), tick_),
                true};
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

void Stint::add_readings(std::vector<Reading>& readings) const {
  readings.push_back(
      {"tickgrid_worker_tick", "The last tick that it has held whole.", double(whole_tick_.value_or(kNoTick))});
  readings.push_back({"tickgrid_worker_tile_bytes", "The tiles that it holds.", double(shard_.tiles().bytes())});
  readings.push_back({"tickgrid_worker_neighbours", "The workers that it waits for in each tick.",
                      double(neighbours_.senders.size())});
}

}  // namespace tickgrid
