#include "protocol/coordinator/recovery/save_check.hpp"

#include <fmt/format.h>

#include <ranges>

#include "protocol/coordinator/recovery/crew_windows.hpp"
#include "protocol/coordinator/recovery/load_order.hpp"
#include "protocol/memory/margins.hpp"
#include "protocol/timing/recovery.hpp"

namespace tickgrid::protocol {
namespace {

constexpr u32 kMostAttempts = 3;
/// Every member waits for all the others in each tick.
constexpr std::size_t kMostCrew = 32;
/// A member must have room for its tiles twice, and for their messages.
constexpr double kCopiesInCrew = 3;
constexpr double kLoadedBytesPerSecond = 100e6;
constexpr ShardId kWholeGrid{0};

double seconds(Duration span) { return std::chrono::duration<double>(span).count(); }

double threads_of(std::span<const WorkerHeartbeat* const> workers) {
  double threads = 0;
  for (const WorkerHeartbeat* worker : workers) threads += worker->member.threads;
  return threads;
}

/// Since the saved tick. Its fault may last, and so spoil both computations alike. A replica never joins a shard that
/// is running, so one that has been in its pair since then has always had a partner.
bool may_have_been_alone(const LeaderContext& context, const Member& worker) {
  const Layout& layout = context.schedule().newest();
  const Member* member = find_member(*layout.roster, worker.id);
  const std::optional<Manifest>& saved = context.metadata().saved;
  return member == nullptr || !layout.replicas_of(member->shard).is_pair() ||
         member->joined > std::max(saved ? saved->epoch : Epoch{}, Epoch{1});
}

}  // namespace

std::optional<SaveCheck::Subject> SaveCheck::find_subject() const {
  const std::optional<CheckpointOrder>& order = context_.schedule().checkpoint();
  if (!order || order->id <= context_.state().saved_order() || order->writers.empty() ||
      order->tick > context_.schedule().recorded())
    return std::nullopt;
  return Subject{context_.schedule().generation(), context_.state().saved_order(), order->tick};
}

std::optional<bool> SaveCheck::verdict() const {
  if (context_.options.replicas == 1) return true;
  return subject_ == find_subject() ? verdict_ : std::nullopt;
}

std::optional<Alarm> SaveCheck::review(Instant now, std::span<const RangeLoad> load) {
  if (context_.options.replicas == 1) return std::nullopt;
  if (const std::optional<Subject> subject = find_subject(); subject != subject_) {
    abandon();
    subject_ = subject;
    begun_at_ = now;
    if (subject && std::min(subject->tick, context_.schedule().last_unpaired()) <= context_.state().saved_tick())
      verdict_ = true;
  }
  if (!subject_ || verdict_) return std::nullopt;
  if (now - begun_at_ > kLongestSaveCheck)
    give_up("it is taking too long");
  else if (!attempt_ && !find_candidates().empty())
    begin(now, load);
  return attempt_ ? supervise(now) : std::nullopt;
}

void SaveCheck::abandon() {
  end_attempt();
  subject_.reset();
  verdict_.reset();
  attempts_ = 0;
  failed_.clear();
}

std::vector<const WorkerHeartbeat*> SaveCheck::find_candidates() const {
  const Layout& layout = context_.schedule().newest();
  std::vector<const WorkerHeartbeat*> candidates;
  for (const Member& worker : *layout.roster) {
    const WorkerHeartbeat* heartbeat = context_.current_heartbeat(worker);
    if (heartbeat != nullptr && heartbeat->phase == WorkerHeartbeat::Phase::stepping &&
        context_.detector.was_heard_lately(worker) && context_.quarantine.share_of(worker) >= 1 &&
        !context_.quarantine.is_evicted(worker) && !context_.quarantine.doubts_link_of(worker.machine))
      candidates.push_back(heartbeat);
  }
  // A lone replica is the one in doubt, and the ticks wait for it. They do not wait for one replica of a pair.
  std::ranges::stable_sort(candidates, {}, [&](const WorkerHeartbeat* one) {
    const Member& worker = *find_member(*layout.roster, one->member.id);
    return std::tuple(failed_.contains(worker.incarnation), one->leaving, may_have_been_alone(context_, worker),
                      !layout.replicas_of(worker.shard).is_pair(), worker.side);
  });
  return candidates;
}

std::vector<const WorkerHeartbeat*> SaveCheck::choose_crew(const RangeLoad& grid) const {
  const Tick tick = subject_.value().tick;
  const double cost_s = double(grid.cost_ns) / 1e9;
  double stepping_threads = 0;
  for (const ReplicaSet& shard : *context_.schedule().newest().shards)
    stepping_threads += shard.members.front()->threads;
  // A member steps a replayed tick between two of its own. An unpaced run pays what a second replica would cost.
  const double step_s = cost_s / stepping_threads;
  const double period_s = seconds(context_.options.period);
  const double spare_s = period_s > 0 ? kMostLoadToKeepPairs * period_s - step_s : step_s;
  const bool rests = tick == context_.rest_tick();
  const bool holds_ticks = rests && tick < context_.last_tick() && context_.metadata().intent == Intent::run;

  const std::vector<const WorkerHeartbeat*> candidates = find_candidates();
  std::vector<const WorkerHeartbeat*> chosen;
  for (std::size_t size = 1; size <= std::min(candidates.size(), kMostCrew); ++size) {
    const auto crew = std::span(candidates).first(size);
    if (!chosen.empty() && may_have_been_alone(context_, crew.back()->member) &&
        !may_have_been_alone(context_, chosen.back()->member))
      break;
    const double threads = threads_of(crew);
    const auto has_room = [&](const WorkerHeartbeat* one) {
      return kCopiesInCrew * double(grid.bytes) * one->member.threads / threads <=
             double(one->rebuild_means.room_bytes);
    };
    const double takes_s = double(tick - context_.state().saved_tick()) * cost_s / threads +
                           double(grid.bytes) / kLoadedBytesPerSecond / double(size);
    if (!std::ranges::all_of(crew, has_room) || (!rests && cost_s / threads > spare_s) ||
        takes_s > seconds(holds_ticks ? kQuickSaveCheck : kLongestSaveCheck / 2))
      continue;
    chosen.assign(crew.begin(), crew.end());
    if (takes_s <= seconds(kQuickSaveCheck)) break;
  }
  return chosen;
}

void SaveCheck::begin(Instant now, std::span<const RangeLoad> load) {
  std::vector<RangeLoad> pieces(load.begin(), load.end());
  std::ranges::sort(pieces, {}, &RangeLoad::range);
  const std::vector<const WorkerHeartbeat*> crew = choose_crew(partition::total_of(pieces));
  if (crew.empty()) return give_up("the workers can spare too little memory or time");

  const Tick saved = context_.state().saved_tick();
  Attempt attempt{.order = {.id = {context_.log.term(), ++orders_},
                            .generation = context_.schedule().generation(),
                            .entry = context_.state().position().index,
                            .saved_tick = saved,
                            .last_tick = subject_.value().tick,
                            .replayed = {kWholeGrid},
                            .tables = {{saved + 1, {{{0, kWholeGrid}}}}}},
                  .progressed_at = now};
  std::vector<double> strengths;
  for (const WorkerHeartbeat* one : crew) {
    attempt.order.crew.push_back({one->member.id, one->member.address});
    attempt.crew[one->member.incarnation].member = one->member;
    strengths.push_back(one->member.threads);
  }
  std::vector<Range> chunks;
  if (const std::optional<Manifest>& manifest = context_.metadata().saved) {
    for (const CheckpointChunk& chunk : manifest->chunks) {
      if (chunk.ref.size > 0) chunks.push_back(chunk.range);
    }
  }
  attempt.order.windows = cut_windows(strengths, pieces, chunks);
  context_.effects.info("save_check_begun", fmt::format("a crew of {} computes ticks {} to {} again", crew.size(),
                                                        saved + 1, attempt.order.last_tick));
  attempt_ = std::move(attempt);
  ++attempts_;
}

bool SaveCheck::handle(Instant now, const RebuildProgress& progress) {
  if (!attempt_ || progress.id != attempt_->order.id || !attempt_->crew.contains(progress.worker)) return false;
  Helper& helper = attempt_->crew.at(progress.worker);
  if (progress.steps > helper.steps) attempt_->progressed_at = now;
  helper.steps = std::max(helper.steps, progress.steps);
  if (progress.summary) helper.summary = progress.summary;
  if (!progress.failure.empty() && !helper.summary) {
    attempt_->failure = fmt::format("worker {} {}", raw(helper.member.id), progress.failure);
    failed_.insert(progress.worker);
  }
  if (!progress.unloaded.empty() && subject_ == find_subject()) send_chunks(helper.member, progress.unloaded);
  return progress.summary || !progress.failure.empty();
}

void SaveCheck::send_chunks(const Member& member, const Ranges& ranges) const {
  const std::vector<const CheckpointChunk*> within = chunks_within(context_.metadata().saved.value().chunks, ranges);
  ReplayChunks message{attempt_.value().order.id, load_order_for(context_, within)};
  for (const CheckpointChunk* chunk : within) message.ranges.push_back(chunk->range);
  context_.effects.send(member.address, Lane::control, std::move(message));
}

std::optional<Alarm> SaveCheck::supervise(Instant now) {
  Attempt& attempt = attempt_.value();
  const auto crew = attempt.crew | std::views::values;
  if (std::ranges::all_of(crew, [](const Helper& one) { return one.summary.has_value(); })) return compare();
  for (const Helper& helper : crew) {
    if (!helper.summary && !context_.detector.was_heard_lately(helper.member))
      attempt.failure = fmt::format("worker {} is silent", raw(helper.member.id));
  }
  if (now - attempt.progressed_at > kRebuildStallsAfter) attempt.failure = "it is making no progress";
  if (!attempt.failure.empty() && attempts_ == kMostAttempts) {
    give_up(std::string(attempt.failure));
  } else if (!attempt.failure.empty()) {
    context_.effects.info("save_check_failed", attempt.failure);
    end_attempt();
  } else if (now >= attempt.ordered_at + kRepeatRebuildOrderEvery) {
    attempt.ordered_at = now;
    // A new process at the address of one that has finished would send the others its ticks again.
    for (const Helper& helper : crew) {
      if (!helper.summary) context_.effects.send(helper.member.address, Lane::control, attempt.order);
    }
  }
  return std::nullopt;
}

std::optional<Alarm> SaveCheck::compare() {
  const Tick first = attempt_.value().order.saved_tick + 1;
  const Tick tick = attempt_.value().order.last_tick;
  grid::TickSummary sum;
  for (const Helper& helper : attempt_.value().crew | std::views::values) sum += helper.summary.value();
  const std::optional<u64> original = context_.state().original(tick);
  if (!original) {
    give_up("the log has forgotten its record");
    return std::nullopt;
  }
  const auto is_in_doubt = [&](const Helper& helper) { return may_have_been_alone(context_, helper.member); };
  const bool vouches_for_itself = std::ranges::any_of(attempt_.value().crew | std::views::values, is_in_doubt);
  end_attempt();
  if (*original != fingerprint(sum)) {
    return Alarm{fmt::format("a shard has had one replica, and a second computation differs in tick {}, so any "
                             "published tick from {} on may be wrong. Either the model is not deterministic, or a "
                             "machine computes wrongly",
                             tick, first),
                 first};
  }
  context_.effects.info(
      "save_checked",
      fmt::format("tick {}{}", tick, vouches_for_itself ? ", but by a worker that may have been alone" : ""));
  verdict_ = !vouches_for_itself;
  return std::nullopt;
}

void SaveCheck::end_attempt() {
  if (!attempt_) return;
  const RebuildOrder end{.id = {context_.log.term(), ++orders_}};
  for (const CrewMember& member : attempt_->order.crew) context_.effects.send(member.address, Lane::control, end);
  attempt_.reset();
}

void SaveCheck::give_up(std::string_view why) {
  context_.effects.warn("save_unchecked", fmt::format("tick {} is not computed a second time before it is saved: {}",
                                                      subject_.value().tick, why));
  end_attempt();
  verdict_ = false;
}

}  // namespace tickgrid::protocol
