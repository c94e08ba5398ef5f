#include "protocol/worker/rebuilder.hpp"

#include <fmt/format.h>

#include "protocol/lost_link.hpp"

namespace tickgrid::protocol {
namespace {

constexpr const char* kLacksTables = "lacks the tables of the ticks to be replayed";
constexpr Duration kBusyPollFor = 2ms;
constexpr Duration kTimeOwedToUploads = kUsualPeriod;
/// A stale link breaks within a round trip, and a cut one takes longer than this.
constexpr Duration kStaleLinksBreakWithin = 500ms;
constexpr u64 kMostFirstPartsBytes = 16 * MiB;

u64 first_parts_bytes(u64 room_bytes) { return std::min(kMostFirstPartsBytes, room_bytes / 16); }

Replayer::Tables tables_in(const std::shared_ptr<const RebuildOrder>& order) {
  Replayer::Tables tables;
  for (Tick tick = order->saved_tick + 1; tick <= order->last_tick + 1; ++tick) {
    const auto later = std::ranges::upper_bound(order->tables, tick, {}, &PastTable::first_tick);
    ensure(later != order->tables.begin() && std::prev(later)->table.valid(), kLacksTables);
    tables.emplace_back(order, &std::prev(later)->table);
  }
  return tables;
}

}  // namespace

Rebuilder::Attempt::Attempt(RebuildId id, const WorkerContext& context, Effects& effects)
    : progress{id, context.options.self.incarnation},
      streams(id, context.options.self.address, effects),
      loading(effects) {}

void Rebuilder::guarded(auto&& work) {
  if (!attempt_ || attempt_->is_over()) return;
  try {
    work(*attempt_);
  } catch (const std::bad_alloc&) {
    throw;
  } catch (const std::exception& error) {
    fail(error.what(), false);
  }
}

void Rebuilder::fail(std::string why, bool may_try_again) {
  Attempt& attempt = *attempt_;
  if (!attempt.progress.failure.empty()) return;
  attempt.progress.failure = std::move(why);
  attempt.progress.may_try_again = may_try_again;
  attempt.feed.reset();
  attempt.replayer.reset();
  attempt.arriving.reset();
  attempt.loading.cancel();
  attempt.streams.discard_held();
  attempt.streams.forget_first_parts();
  attempt.has_news = true;
}

Rebuilder::Attempt* Rebuilder::attempt_with(Instant now, RebuildId id) {
  if (id.term < context_.term || (attempt_ && id < attempt_->progress.id)) return nullptr;
  if (!attempt_ || id > attempt_->progress.id) attempt_.emplace(id, context_, effects_).ordered_at = now;
  return &*attempt_;
}

bool Rebuilder::take(Instant now, const Received& received, const SentLog* log, u64 room_bytes) {
  const auto to_replayer = [&](auto&& pass_on) {
    guarded([&](Attempt& attempt) {
      if (!attempt.replayer) return;
      ++attempt.progress.steps;
      pass_on(*attempt.replayer);
    });
  };
  const Message& message = received.message;
  if (const auto* order = std::get_if<RebuildOrder>(&message)) {
    obey(now, received.from, *order, log, room_bytes);
    return true;
  }
  if (const auto* part = std::get_if<ReplayPart>(&message)) {
    add(now, *part);
    return true;
  }
  if (const auto* chunks = std::get_if<ReplayChunks>(&message)) {
    guarded([&](Attempt& attempt) {
      if (attempt.replayer && chunks->id == attempt.progress.id) attempt.replayer->handle(now, chunks->order);
    });
    return true;
  }
  if (const auto* part = std::get_if<ChunkPart>(&message)) to_replayer([&](Replayer& one) { one.handle(now, *part); });
  if (const auto* page = std::get_if<PageReply>(&message)) to_replayer([&](Replayer& one) { one.handle(*page); });
  if (const auto* missing = std::get_if<ChunkMissing>(&message); missing && attempt_ && attempt_->replayer)
    attempt_->replayer->handle(now, *missing);
  return false;
}

void Rebuilder::obey(Instant now, const Address& leader, const RebuildOrder& order, const SentLog* log,
                     u64 room_bytes) {
  Attempt* attempt = attempt_with(now, order.id);
  if (attempt == nullptr) return;
  owes_uploads_until_ = order.crew.empty() ? now + kTimeOwedToUploads : Instant::min();
  if (order.crew.empty()) return;
  attempt->ordered_at = now;
  attempt->leader = leader;
  attempt->has_news = true;
  const bool is_computing = attempt->loading.running() || (attempt->feed && attempt->feed->is_computing()) ||
                            (attempt->replayer && attempt->replayer->is_computing());
  if (is_computing) ++attempt->progress.steps;
  if (attempt->order) return;
  attempt->order = std::make_shared<const RebuildOrder>(order);
  attempt->timed_at = now;
  attempt->sends_again_until = now + kStaleLinksBreakWithin;
  guarded([&](Attempt&) { begin(log, room_bytes); });
}

void Rebuilder::begin(const SentLog* log, u64 room_bytes) {
  const RebuildOrder& order = *attempt_->order;
  const auto heir = std::ranges::find(order.heirs, context_.options.self.incarnation, &Member::incarnation);
  if (heir != order.heirs.end()) {
    inheritance_.reset();
    attempt_->arriving = {order.generation, heir->shard, order.last_tick + 1,
                          grid::Shard::create(context_.kernel->schema(), context_.threads())};
    if (context_.options.expect_memory) context_.options.expect_memory(std::min(order.heir_bytes, room_bytes));
  }
  if (!order.tables.empty()) {
    // The other half is for what it inherits meanwhile.
    attempt_->streams.keep_first_parts(first_parts_bytes(room_bytes / 2));
    return join_crew(tables_in(attempt_->order), room_bytes / 2);
  }
  if (attempt_->arriving) return;
  const bool has_log = log != nullptr && order.generation == context_.schedule.generation() &&
                       log->lacks_through() <= order.saved_tick && !is_outdated(order.generation, order.last_tick + 1);
  has_log ? begin_from_log(*log, room_bytes) : fail("no longer has all that it has sent", true);
}

void Rebuilder::begin_from_log(const SentLog& log, u64 room_bytes) {
  Attempt& attempt = *attempt_;
  const RebuildOrder& order = *attempt.order;
  Replayer::Tables tables;
  for (const SentLog::LoggedTick& logged : log.ticks()) {
    if (logged.tick > order.saved_tick && logged.tick <= order.last_tick) tables.push_back(logged.table);
    if (logged.tick > order.saved_tick && logged.tick == order.last_tick) attempt.summary = logged.summary.value();
  }
  const Tick stepped = order.last_tick - std::max(order.saved_tick, log.first_tick() - 1);
  ensure(std::ssize(tables) == std::max<Tick>(stepped, 0), "has not stepped the ticks that are to be replayed");
  attempt.streams.keep_first_parts(first_parts_bytes(room_bytes));
  attempt.feed.emplace(context_, attempt.order, log, attempt.streams, effects_);

  if (!order.gives_work_to(context_.id())) return;
  ensure(std::ssize(tables) == order.last_tick - order.saved_tick, kLacksTables);
  tables.push_back(std::make_shared<const partition::Table>(context_.schedule.layout_at(order.last_tick + 1).table));
  join_crew(std::move(tables), room_bytes);
}

void Rebuilder::join_crew(Replayer::Tables tables, u64 room_bytes) {
  Attempt& attempt = *attempt_;
  const RebuildOrder& order = *attempt.order;
  const auto place = u32(std::ranges::find(order.crew, context_.id(), &CrewMember::id) - order.crew.begin());
  ensure(place < order.crew.size(), "is not in the crew");
  // Each link is used at once, so that a stale one breaks while the attempt can still survive that.
  for (const CrewMember& other : order.crew)
    attempt.streams.send(other.address, {.stream = ReplayPart::Stream::exchange, .sender = place});
  for (const Member& heir : order.heirs)
    attempt.streams.send(heir.address, {.stream = ReplayPart::Stream::bequest, .sender = place});
  attempt.replayer.emplace(context_, model_, attempt.order, place, std::move(tables),
                           room_bytes - first_parts_bytes(room_bytes), attempt.streams, effects_);
}

void Rebuilder::add(Instant now, const ReplayPart& part) {
  if (attempt_with(now, part.id) == nullptr) return;
  guarded([&](Attempt& attempt) {
    ++attempt.progress.steps;
    attempt.streams.add(part);
  });
}

void Rebuilder::handle(Instant now, Event& event) {
  if (!attempt_) return;
  // What it has sent may be lost even after its own part is done.
  if (const auto* broken = std::get_if<LinkBroken>(&event)) {
    if (attempt_->streams.has_used(*broken) && !attempt_->streams.survive(*broken))
      fail(lost_link_to(broken->peer), true);
    if (attempt_->replayer) attempt_->replayer->handle(now, *broken);
  }
  guarded([&](Attempt& attempt) {
    if (auto* output = std::get_if<JobOutput>(&event)) {
      if (attempt.feed) attempt.feed->handle(*output);
      if (attempt.replayer) attempt.replayer->handle(*output);
    } else if (const auto* done = std::get_if<JobDone>(&event)) {
      if (attempt.feed) attempt.feed->handle(*done);
      if (attempt.replayer) attempt.replayer->handle(*done);
      if (attempt.replayer) busy_poll_until_ = now + kBusyPollFor;
      attempt.loading.ends(*done);
    }
  });
}

bool Rebuilder::is_outdated(Generation generation, Tick first_tick) const {
  const Schedule& schedule = context_.schedule;
  return std::pair(generation, first_tick) < std::pair(schedule.generation(), schedule.recorded());
}

Instant Rebuilder::advance(Instant now, u64 room_bytes) {
  if (inheritance_ && is_outdated(inheritance_->generation, inheritance_->first_tick)) inheritance_.reset();
  if (attempt_ && attempt_->progress.id.term < context_.term) attempt_.reset();
  if (attempt_ && now > attempt_->sends_again_until) attempt_->streams.forget_first_parts();
  Instant next = kNever;
  guarded([&](Attempt&) { next = work(now, room_bytes); });
  if (!attempt_ || !attempt_->order || !std::exchange(attempt_->has_news, false)) return next;
  Attempt& attempt = *attempt_;
  attempt.progress.unloaded = attempt.replayer ? attempt.replayer->unloaded() : Ranges{};
  // All workers answer, and in a large cluster most have no link to the leader.
  if (attempt.order->gives_work_to(context_.id()))
    effects_.send(attempt.leader, Lane::control, attempt.progress);
  else
    context_.uplink.send(attempt.leader, attempt.progress, Uplink::Urgency::at_once, effects_);
  return next;
}

Instant Rebuilder::work(Instant now, u64 room_bytes) {
  Attempt& attempt = *attempt_;
  const bool is_over = attempt.order && is_outdated(attempt.order->generation, attempt.order->last_tick + 1);
  if (is_over || now > attempt.ordered_at + kRebuildStallsAfter) {
    fail("has not heard the leader", true);
    return kNever;
  }
  ensure(attempt.streams.held_bytes() <= room_bytes, "has no room for what it is sent");
  if (!attempt.order) return kNever;

  if (attempt.replayer) note_progress_of_replay(now);
  const Instant next = std::min(attempt.feed ? attempt.feed->advance(now) : kNever,
                                attempt.replayer ? attempt.replayer->advance(now) : kNever);
  if (attempt.arriving) inherit(room_bytes);
  if (attempt.feed && attempt.feed->is_done()) attempt.feed.reset();
  if (attempt.replayer && attempt.replayer->is_done()) {
    attempt.summary += attempt.replayer->summary();
    attempt.replayer.reset();
  }
  if (attempt.feed || attempt.replayer || attempt.arriving) return next;
  attempt.progress.summary = attempt.summary;
  attempt.has_news = true;
  return kNever;
}

void Rebuilder::note_progress_of_replay(Instant now) {
  const Replayer& replayer = *attempt_->replayer;
  RebuildProgress& progress = attempt_->progress;
  const Duration passed = now - std::exchange(attempt_->timed_at, now);
  if (!replayer.is_bequeathing()) (replayer.is_loading() ? progress.loading_took : progress.replaying_took) += passed;
  progress.replaying = replayer.tick();
}

void Rebuilder::inherit(u64 room_bytes) {
  Attempt& attempt = *attempt_;
  const RebuildOrder& order = *attempt.order;
  grid::Shard& state = *attempt.arriving->state;
  ensure(state.tiles().weight() <= room_bytes, "has no room for the shard");
  if (attempt.loading.running()) return;
  if (std::vector<Bytes> chunks = attempt.streams.take(order.last_tick + 1); !chunks.empty())
    return attempt.loading.start(state.load(std::move(chunks), {grid::kAllKeys}));
  for (u32 member = 0; member < order.crew.size(); ++member) {
    if (!attempt.streams.has(ReplayPart::Stream::bequest, member, order.last_tick + 1)) return;
  }
  effects_.info("inherited", fmt::format("tick {}, {} cells", order.last_tick, state.tiles().sum().cells));
  inheritance_ = std::exchange(attempt.arriving, std::nullopt);
}

std::shared_ptr<grid::Shard> Rebuilder::take_inheritance(const Member& heir) {
  if (attempt_ && attempt_->arriving) fail("has been given another shard", true);
  const std::optional<Inheritance> held = std::exchange(inheritance_, std::nullopt);
  const bool fits = held && held->generation == context_.schedule.generation() && held->shard == heir.shard &&
                    held->first_tick == heir.rebuilt_at;
  return fits ? held->state : nullptr;
}

}  // namespace tickgrid::protocol
