#include "protocol/worker/rebuilding/rebuilder.hpp"

#include <fmt/format.h>

#include "protocol/lost_link.hpp"
#include "protocol/timing/links.hpp"
#include "protocol/timing/recovery.hpp"
#include "protocol/timing/storage.hpp"

namespace tickgrid::protocol {
namespace {

constexpr Duration kBusyPollFor = 2ms;
constexpr Duration kTimeOwedToUploads = kUsualPeriod;
/// A stale link breaks within a round trip, and a cut one takes longer than this.
constexpr Duration kStaleLinksBreakWithin = 500ms;
/// The stores soon fetch a saved tick's missing copies themselves. Other uploads may wait until they would seem stuck.
/// Attempts that follow each other must not starve either.
constexpr Duration kLastCopiesWaitFor = kLeaveCopyToRepairAfter * 3 / 4;
constexpr Duration kUploadsWaitFor = kStoresUnreachableAfter * 4 / 5;
constexpr Duration kUploadsWaitAgainAfter = 10s;
constexpr u64 kMostFirstPartsBytes = 16 * MiB;

u64 first_parts_bytes(u64 room_bytes) { return std::min(kMostFirstPartsBytes, room_bytes / 16); }

}  // namespace

Rebuilder::Attempt::Attempt(RebuildId id, const WorkerContext& context, Effects& effects)
    : progress{id, context.options.self.incarnation}, streams(id, context.options.self.address, effects) {}

void Rebuilder::guarded(auto&& work) {
  if (!attempt_ || !attempt_->progress.failure.empty()) return;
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
  attempt.stand_ins.reset();
  attempt.streams.discard_held();
  attempt.streams.forget_first_parts();
  attempt.has_news = true;
}

Rebuilder::Attempt* Rebuilder::attempt_with(Instant now, RebuildId id) {
  if (id.term < context_.term || (attempt_ && id < attempt_->progress.id)) return nullptr;
  if (!attempt_ || id > attempt_->progress.id) attempt_.emplace(id, context_, effects_).ordered_at = now;
  return &*attempt_;
}

bool Rebuilder::take(Instant now, const Received& received) {
  const auto to_replayer = [&](auto&& pass_on) {
    guarded([&](Attempt& attempt) {
      if (!attempt.replayer) return;
      ++attempt.progress.steps;
      pass_on(*attempt.replayer);
    });
  };
  const Message& message = received.message;
  if (const auto* order = std::get_if<RebuildOrder>(&message)) {
    obey(now, received.from, *order);
    return true;
  }
  if (const auto* part = std::get_if<ReplayPart>(&message)) {
    add(now, *part);
    return true;
  }
  if (const auto* chunks = std::get_if<ReplayChunks>(&message)) {
    guarded([&](Attempt& attempt) {
      if (attempt.replayer && chunks->id == attempt.progress.id) attempt.replayer->handle(now, *chunks);
    });
    return true;
  }
  if (const auto* part = std::get_if<ChunkPart>(&message)) to_replayer([&](Replayer& one) { one.handle(now, *part); });
  if (const auto* page = std::get_if<PageReply>(&message)) to_replayer([&](Replayer& one) { one.handle(*page); });
  if (const auto* missing = std::get_if<ChunkMissing>(&message); missing && attempt_ && attempt_->replayer)
    attempt_->replayer->handle(now, *missing);
  return false;
}

void Rebuilder::obey(Instant now, const Address& leader, const RebuildOrder& order) {
  Attempt* attempt = attempt_with(now, order.id);
  if (attempt == nullptr) return;
  owes_uploads_until_ = order.crew.empty() ? now + kTimeOwedToUploads : Instant::min();
  if (order.crew.empty()) return;
  attempt->ordered_at = now;
  attempt->leader = leader;
  attempt->has_news = true;
  if ((attempt->feed && attempt->feed->is_computing()) || (attempt->replayer && attempt->replayer->is_computing()))
    ++attempt->progress.steps;
  if (!attempt->order) {
    attempt->order = std::make_shared<const RebuildOrder>(order);
    const std::optional<CheckpointOrder>& checkpoint = context_.schedule.checkpoint();
    const bool is_saved = !checkpoint || checkpoint->tick <= context_.saved_tick;
    if (!order.is_check() && now > uploads_wait_until_ + kUploadsWaitAgainAfter)
      uploads_wait_until_ = now + (is_saved ? kLastCopiesWaitFor : kUploadsWaitFor);
  }
  if (order.rest_tick && !attempt->verified_order) attempt->verified_order = std::make_shared<RebuildOrder>(order);
}

Instant Rebuilder::uploads_wait_until() const {
  const bool is_at_work =
      attempt_ && attempt_->order && attempt_->progress.failure.empty() && !attempt_->progress.is_done;
  return is_at_work ? uploads_wait_until_ : Instant::min();
}

void Rebuilder::begin(Instant now, const TickLoop* loop, u64 room_bytes) {
  Attempt& attempt = *attempt_;
  const RebuildOrder& order = *attempt.order;
  const auto has_self = [&](const Layout& layout) { return context_.member_in(layout) != nullptr; };
  ensure(loop != nullptr || std::ranges::none_of(context_.schedule.layouts(), has_self), "has no shard any more");
  inheritance_ = {};
  attempt.timed_at = now;
  attempt.sends_again_until = now + kStaleLinksBreakWithin;
  attempt.streams.keep_first_parts(first_parts_bytes(room_bytes));
  const bool has_log = loop != nullptr && !order.is_check();
  attempt.tables.emplace(context_.schedule, attempt.order, has_log ? &loop->sent_log() : nullptr);
  if (has_log) {
    const SentLog& log = loop->sent_log();
    const bool is_source = !order.replays(context_.shard()) && order.last_tick > order.saved_tick;
    if (is_source && log.lacks_through() > order.saved_tick) return fail("no longer has all that it has sent", true);
    if (is_source && log.first_tick() <= order.last_tick) {
      const auto last = std::ranges::find(log.ticks(), order.last_tick, &SentLog::LoggedTick::tick);
      ensure(last != log.ticks().end() && last->summary, "has not stepped the ticks that are to be replayed");
      attempt.logged_summary = *last->summary;
    }
    attempt.feed.emplace(context_, attempt.order, *attempt.tables, room_bytes, attempt.streams, effects_);
  }
  if (order.has_in_crew(context_.id())) return join_crew(room_bytes);
  attempt.progress.summary = attempt.logged_summary;
  attempt.has_news = true;
}

void Rebuilder::join_crew(u64 room_bytes) {
  Attempt& attempt = *attempt_;
  const RebuildOrder& order = *attempt.order;
  const auto place = u32(std::ranges::find(order.crew, context_.id(), &CrewMember::id) - order.crew.begin());
  // Each link is used at once, so that a stale one breaks while the attempt can still survive that.
  for (const CrewMember& other : order.crew)
    attempt.streams.send(other.address, {.stream = ReplayPart::Stream::exchange, .sender = place});
  attempt.replayer.emplace(context_, model_, attempt.order, place, *attempt.tables,
                           room_bytes - first_parts_bytes(room_bytes), attempt.streams, effects_);
  attempt.has_news = true;
}

void Rebuilder::begin_live_ticks(Instant now, u64 room_bytes) {
  Attempt& attempt = *attempt_;
  const RebuildOrder& order = *attempt.verified_order;
  attempt.sends_again_until = now + kStaleLinksBreakWithin;
  attempt.streams.keep_first_parts(first_parts_bytes(room_bytes / 2));
  attempt.stand_ins.emplace(order, context_.kernel->schema().reach, *attempt.tables, attempt.streams);
  if (attempt.replayer) attempt.replayer->step_through(order.rest_tick.value());
  attempt.progress.knows_rest_tick = true;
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
    }
  });
}

bool Rebuilder::is_outdated(const RebuildOrder& order) const {
  const Schedule& schedule = context_.schedule;
  if (order.is_check()) return order.generation < schedule.generation();
  return std::pair(order.generation, order.last_tick + 1) < std::pair(schedule.generation(), schedule.recorded());
}

Instant Rebuilder::advance(Instant now, TickLoop* loop, u64 room_bytes) {
  const Schedule& schedule = context_.schedule;
  if (std::pair(inheritance_.generation, inheritance_.tick + 1) < std::pair(schedule.generation(), schedule.horizon()))
    inheritance_ = {};
  if (attempt_ && attempt_->progress.id.term < context_.term) attempt_.reset();
  if (attempt_ && now > attempt_->sends_again_until) attempt_->streams.forget_first_parts();
  Instant next = kNever;
  guarded([&](Attempt&) { next = work(now, loop, room_bytes); });
  if (!attempt_ || !attempt_->order || !std::exchange(attempt_->has_news, false)) return next;
  Attempt& attempt = *attempt_;
  attempt.progress.unloaded = attempt.replayer ? attempt.replayer->unloaded() : Ranges{};
  attempt.progress.unheard_members = attempt.replayer ? attempt.replayer->unheard_members() : std::vector<u32>{};
  // A long step of its own is progress too, since the crew may be waiting for that.
  if (loop != nullptr && loop->is_computing()) ++attempt.progress.steps;
  // All workers answer, and in a large cluster most have no link to the leader.
  if (attempt.order->has_in_crew(context_.id()))
    effects_.send(attempt.leader, Lane::control, attempt.progress);
  else
    context_.uplink.send(attempt.leader, attempt.progress, Uplink::Urgency::at_once, effects_);
  return next;
}

Instant Rebuilder::work(Instant now, TickLoop* loop, u64 room_bytes) {
  Attempt& attempt = *attempt_;
  const bool is_forsaken = !attempt.progress.is_done && now > attempt.ordered_at + kRebuildStallsAfter;
  if (is_forsaken || (attempt.order && is_outdated(*attempt.order))) {
    fail("has not heard the leader", true);
    return kNever;
  }
  ensure(attempt.streams.held_bytes() <= room_bytes, "has no room for what it is sent");
  if (!attempt.order || context_.position.index < attempt.order->entry) return kNever;
  if (!attempt.tables) begin(now, loop, room_bytes);
  if (!attempt.progress.failure.empty()) return kNever;
  if (attempt.verified_order && !attempt.stand_ins) begin_live_ticks(now, room_bytes);

  Instant next = attempt.replayer ? attempt.replayer->advance(now) : kNever;
  // The replayer may just have told this very feed its pace.
  if (attempt.feed && loop != nullptr) attempt.feed->follow(loop->sent_log());
  if (attempt.feed) attempt.feed->advance();
  if (attempt.replayer) follow_replay(now, loop);
  if (!attempt.stand_ins) return next;
  if (loop != nullptr) {
    loop->go_round(*attempt.verified_order);
    if (attempt.stand_ins->serve(*loop)) next = now;
  }
  const bool rests = loop == nullptr || loop->rests_on(attempt.verified_order->rest_tick.value());
  if (rests && !attempt.replayer) attempt.has_news |= !std::exchange(attempt.progress.is_done, true);
  return next;
}

void Rebuilder::follow_replay(Instant now, const TickLoop* loop) {
  Attempt& attempt = *attempt_;
  Replayer& replayer = *attempt.replayer;
  RebuildProgress& progress = attempt.progress;
  const Duration passed = now - std::exchange(attempt.timed_at, now);
  if (!progress.summary) (progress.replaying == kNoTick ? progress.loading_took : progress.replaying_took) += passed;
  if (!replayer.is_loading()) progress.replaying = replayer.tick();
  if (replayer.summary() && !progress.summary) {
    progress.summary = attempt.logged_summary;
    *progress.summary += *replayer.summary();
    attempt.has_news = true;
  }
  if (replayer.results().size() > progress.results.size()) {
    progress.results = replayer.results();
    attempt.has_news = true;
  }
  if (!replayer.is_done()) return;
  ensure(loop == nullptr || replayer.weight() <= loop->room_for_more_tiles(), "has no room to keep its part");
  inheritance_ = replayer.take_inheritance();
  attempt.replayer.reset();
}

Inheritance Rebuilder::take_inheritance() {
  // The attempt's id stays, so that a late order does not begin it again.
  if (attempt_ && attempt_->progress.is_done)
    attempt_.emplace(RebuildId(attempt_->progress.id), context_, effects_).progress.failure = "is done";
  return std::exchange(inheritance_, {});
}

}  // namespace tickgrid::protocol
