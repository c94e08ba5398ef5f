#include "protocol/gateway/queries.hpp"

#include <fmt/format.h>

#include "grid/windows/packed_rows.hpp"
#include "partition/neighbours.hpp"
#include "protocol/timing/clients.hpp"

namespace tickgrid::protocol::gateway {
namespace {

constexpr std::size_t kMostWaiting = 8192;
/// Answers that may be larger than kLargeBytes have one room of this size, and the rest have another.
constexpr u64 kRoomBytes = 512 * MiB;
constexpr u64 kLargeBytes = 8 * MiB;
static_assert(grid::kMaxWindowBytes <= kRoomBytes);

/// After large windows have delayed a tick, they pause for this many times as long, which leaves their capture an
/// eighth of the run's time. The gateway decides that, because a query needs all its owners in the same tick.
constexpr int kPausePerDelay = 7;

/// How many cells each owner may send before the window has been counted. No single owner can tell whether the whole
/// answer is too large. If it could be, this share keeps the owners' total to a small window, and an owner with more
/// cells only counts them.
u64 first_share(const grid::Window& window, std::size_t owners, u64 most_cells) {
  return window.patches() <= most_cells ? most_cells : grid::kSmallWindowCells / std::max<std::size_t>(owners, 1);
}

double scanned(const grid::Window& window) {
  return window.takes_extremes() ? double(window.box.width) * double(window.box.height) : 0;
}

/// To compute extremes, an owner reads every cell in the box. Large boxes that overlap take turns, so that an owner
/// reads each cell about once in a tick however many maps are open. Adjacent map tiles do not overlap, and so do not
/// take turns.
bool must_take_turns(const grid::Window& a, const grid::Window& b) {
  const double smaller = std::min(scanned(a), scanned(b));
  if (smaller <= double(grid::kSmallWindowCells)) return false;
  const i64 width = std::min(a.box.x + a.box.width, b.box.x + b.box.width) - std::max(a.box.x, b.box.x);
  const i64 height = std::min(a.box.y + a.box.height, b.box.y + b.box.height) - std::max(a.box.y, b.box.y);
  return width > 0 && height > 0 && double(width) * double(height) > smaller / 4;
}

/// Whether its capture is short enough to begin at any time between two ticks. Others begin right after a step.
bool is_quick(const grid::Window& window) { return window.most_cells_read() <= grid::kSmallWindowCells; }

/// Either replica may fail before it answers, so both are asked. But one that is behind is given no more work, and a
/// large window costs too much to be sent twice, unless the first replica has not answered.
std::vector<const Member*> replicas_to_ask(const ReplicaSet& shard, const Query& query, bool is_repeat,
                                           const RunView& run) {
  std::vector<const Member*> replicas(shard.members.begin(), shard.members.end());
  if (is_repeat || !shard.is_pair()) return replicas;
  const auto is_behind = [&](const Member* replica) { return !run.reports.is_current(*replica); };
  if (!std::ranges::all_of(replicas, is_behind)) std::erase_if(replicas, is_behind);
  if (query.window.is_large()) return {replicas[(query.request + raw(shard.shard)) % replicas.size()]};
  return replicas;
}

void send_to(const Query& query, ShardId owner, AskedReplicas& asked, const RunView& run, const Detours& detours,
             Effects& effects) {
  const Schedule& schedule = run.state.schedule();
  // Once the tick's table has been dropped from the schedule, the owners can only answer that the query is late.
  if (query.tick + 1 >= schedule.layouts().front().first_tick) {
    const ReplicaSet& shard = schedule.layout_at(query.tick + 1).replicas_of(owner);
    const bool is_repeat = !std::exchange(asked, {}).empty();
    for (const Member* replica : replicas_to_ask(shard, query, is_repeat, run))
      asked[replica->address] = replica->incarnation;
  }
  for (const auto& [address, incarnation] : asked) detours.send(address, query, effects);
}

bool still_step(const AskedReplicas& asked, ShardId owner, const Schedule& schedule) {
  const auto was_asked = [&](const Member* replica) {
    const auto found = asked.find(replica->address);
    return found != asked.end() && found->second == replica->incarnation;
  };
  return std::ranges::any_of(schedule.layouts(), [&](const Layout& layout) {
    const ReplicaSet* shard = find_shard(*layout.shards, owner);
    return shard != nullptr && std::ranges::any_of(shard->members, was_asked);
  });
}

Epoch epoch_at(Tick tick, const RunView& run) {
  const Schedule& schedule = run.state.schedule();
  if (tick >= schedule.generation_first_tick()) return schedule.layout_at(tick).epoch;
  // The tick from which the run has branched was stepped under none of its tables.
  if (tick < run.state.metadata().first_tick()) return schedule.layout_at(tick + 1).epoch;
  const TickRecord* record = run.ticks.find(tick);
  return record ? record->epoch : run.state.metadata().saved.value().epoch;
}

/// No answer may be of an earlier tick than this.
Tick first_answerable(const RunView& run) {
  return std::max({Tick{0}, run.status.tick, run.ticks.highest(), run.state.metadata().replay_through, run.earliest});
}

}  // namespace

bool Queries::can_answer(const RunView& run) const {
  return silent_.is_empty() && first_answerable(run) <= run.ticks.current();
}

void Queries::ask(Instant now, RequestId request, const AskCells& query, Answers& answers) {
  if (waiting_ >= kMostWaiting) return answers.push_back(unavailable(request, "too many queries are waiting"));
  const auto backlog = backlogs_.try_emplace({query.source, query.window.is_large()}).first;
  unbound_.push_back({request, query, now, now + kQueryTimeout, backlog});
  ++backlog->second;
  ++waiting_;
}

void Queries::forget(const Waiter& waiter) {
  if (--waiter.backlog->second == 0) backlogs_.erase(waiter.backlog);
  --waiting_;
}

void Queries::remove_waiters(auto&& leaves) {
  const auto forgets = [&](const Waiter& waiter) {
    if (!leaves(waiter)) return false;
    forget(waiter);
    return true;
  };
  std::erase_if(unbound_, forgets);
  for (auto next = flights_.begin(); next != flights_.end();) {
    const auto at = next++;
    std::erase_if(at->second.waiters, forgets);
    if (at->second.waiters.empty()) end_flight(at);
  }
}

void Queries::cancel(RequestId request) {
  remove_waiters([request](const Waiter& waiter) { return waiter.request == request; });
}

std::optional<Tick> Queries::choose_tick(Instant now, const Waiter& waiter, const RunView& run) const {
  const Tick latest = std::min(run.state.schedule().horizon() - 1, run.status.last_tick);
  const Tick earliest = std::max({waiter.query.min_tick, waiter.earliest, first_answerable(run)});
  if (earliest > latest) return std::nullopt;
  if (run.status.at_rest) return earliest == run.status.tick ? std::optional(earliest) : std::nullopt;
  // A tick's turn is given out only when that tick is next, and so by priority, not to whoever asks furthest ahead.
  const bool needs_turn = must_take_turns(waiter.query.window, waiter.query.window);
  if (needs_turn && waiter.query.min_tick > run.ticks.current() + 1) return std::nullopt;
  // An owner that gets a query too late replies with its current tick. If that has happened twice, ticks pass faster
  // than the query travels, so the query is bound to a tick further ahead.
  const Tick head_start = (Tick{1} << std::clamp(waiter.times_outrun - 1, 0, 8)) - 1;
  const bool takes_published = now < run.next_tick_due && is_quick(waiter.query.window);
  Tick tick = std::min(std::max(run.ticks.current() + (takes_published ? 0 : 1), earliest) + head_start, latest);
  if (ahead_.empty()) return tick;
  // Asking for a tick that one owner has left would make all the others capture their parts for nothing.
  for (const ShardId owner :
       partition::owners_in(run.state.schedule().layout_at(tick + 1).table, waiter.query.window.box)) {
    if (const auto known = ahead_.find(owner); known != ahead_.end()) tick = std::max(tick, known->second);
  }
  return std::min(tick, latest);
}

Queries::Room& Queries::room_for(u64 bytes) { return rooms_[bytes > kLargeBytes ? 1 : 0]; }

void Queries::bind_all(Instant now, const RunView& run, Effects& effects, Answers& answers) {
  std::ranges::stable_sort(unbound_, std::greater{}, [now](const Waiter& waiter) { return waiter.priority(now); });
  for (Room& room : rooms_) room.has_queue = false;
  std::erase_if(unbound_, [&](const Waiter& waiter) {
    const std::optional<Tick> tick = choose_tick(now, waiter, run);
    return tick && (reuse_answer(now, waiter, *tick, answers) || bind(now, waiter, *tick, run, effects));
  });
}

bool Queries::reuse_answer(Instant now, const Waiter& waiter, Tick tick, Answers& answers) {
  const Cells* recent = recent_.find(tick, waiter.query.window);
  if (recent == nullptr) return false;
  Cells cells = *recent;
  cells.times = {now, now, now};
  answers.push_back({{waiter.request}, std::move(cells)});
  forget(waiter);
  return true;
}

bool Queries::bind(Instant now, const Waiter& waiter, Tick tick, const RunView& run, Effects& effects) {
  const grid::Window& window = waiter.query.window;
  const FlightKey place{tick, window, waiter.share_cells};
  if (const auto shared = flights_.find(place); shared != flights_.end()) {
    shared->second.waiters.push_back(waiter);
    return true;
  }
  if (window.is_large() && now < large_windows_resume_) return false;
  const auto is_rival = [&](const auto& other) {
    return other.first.tick == tick && must_take_turns(window, other.first.window);
  };
  if (window.takes_extremes() && std::ranges::any_of(flights_, is_rival)) return false;
  const u64 bytes = std::min(window.patches(), most_cells_) * row_bytes_;
  Room& room = room_for(bytes);
  room.has_queue = room.has_queue || room.reserved_bytes + bytes > kRoomBytes;
  if (room.has_queue) return false;

  const Layout& layout = run.state.schedule().layout_at(tick + 1);
  Flight flight{.epoch = epoch_at(tick, run),
                .next_epoch = layout.epoch,
                .waiters = {waiter},
                .reserved_bytes = bytes,
                .send_every = kFirstQueryResend,
                .bound = now,
                .published_when_bound = published_,
                .published = tick <= published_ ? std::optional(now) : std::nullopt};
  for (const ShardId owner : partition::owners_in(layout.table, window.box)) flight.awaited[owner] = {};
  const u64 share = std::max(waiter.share_cells, first_share(window, flight.awaited.size(), most_cells_));
  flight.query = {next_number_++, generation_, tick, window, std::min(share, most_cells_), waiter.priority(now)};
  flight_keys_[flight.query.request] = place;
  note_if_landed(flight);
  send(now, flights_[place] = std::move(flight), run, effects);
  room.reserved_bytes += bytes;
  return true;
}

void Queries::send(Instant now, Flight& flight, const RunView& run, Effects& effects) {
  const bool is_overdue = flight.published && now - *flight.published >= kDetourAfter;
  for (auto& [owner, asked] : flight.awaited) {
    for (const auto& [address, incarnation] : asked) {
      if (is_overdue) detours_.note_overdue(now, address, run.state);
    }
    send_to(flight.query, owner, asked, run, detours_, effects);
  }
  flight.next_send = now + flight.send_every;
  flight.send_every = std::min(2 * flight.send_every, kLongestQueryResend);
  next_send_ = std::min(next_send_, flight.next_send);
}

std::vector<Queries::Waiter> Queries::end_flight(Flights::iterator flight) {
  std::vector<Waiter> waiters = std::move(flight->second.waiters);
  room_for(flight->second.reserved_bytes).reserved_bytes -= flight->second.reserved_bytes;
  flight_keys_.erase(flight->second.query.request);
  flights_.erase(flight);
  return waiters;
}

void Queries::unbind(Flights::iterator flight, u64& cause, auto&& amend) {
  for (Waiter& waiter : end_flight(flight)) {
    amend(waiter);
    unbound_.push_back(waiter);
    ++cause;
  }
}

void Queries::answer(Flights::iterator flight, Result result, Answers& answers) {
  Answer& shared = answers.emplace_back(Answer{{}, std::move(result)});
  for (const Waiter& waiter : end_flight(flight)) {
    shared.requests.push_back(waiter.request);
    forget(waiter);
  }
}

void Queries::handle_late(Flights::iterator flight, const QueryPart& part) {
  if (part.earliest <= flight->second.query.tick) return;
  // An owner that has deferred a query may still have time for others in the same tick.
  if (!part.deferred) ahead_[part.shard] = std::max(ahead_[part.shard], part.earliest);
  const bool outrun = !part.deferred && published_ > flight->second.published_when_bound;
  unbind(flight, part.deferred ? rebound_.deferred : rebound_.late, [&](Waiter& waiter) {
    waiter.earliest = part.earliest;
    waiter.times_outrun += outrun ? 1 : 0;
  });
}

void Queries::handle(Instant now, const QueryPart& part, Answers& answers) {
  // The delay counts even if the query has been cancelled. It is capped, because an owner that was frozen during a
  // capture reports far too much.
  const Duration delay = std::clamp<Duration>(part.tick_delay, 0s, kLongestLargeWindowPause / kPausePerDelay);
  large_windows_resume_ = std::max(large_windows_resume_, now + kPausePerDelay * delay);

  silent_.hear(part.shard);
  const auto place = flight_keys_.find(part.request);
  if (place == flight_keys_.end()) return;
  const auto at = flights_.find(place->second);
  Flight& flight = at->second;
  if (!flight.awaited.contains(part.shard)) return;

  if (part.outcome == QueryPart::Outcome::late) return handle_late(at, part);
  if (part.outcome == QueryPart::Outcome::no_room) {
    const char* why = "a worker is too short of memory for so large an answer; narrow the window, or add workers";
    return answer(at, Refusal{Refusal::Kind::no_room, why}, answers);
  }
  if (part.outcome == QueryPart::Outcome::failed) {
    const std::string why(reinterpret_cast<const char*>(part.rows.data()), part.rows.size());
    return answer(at, Refusal{Refusal::Kind::conflict, "the model cannot show these cells: " + why}, answers);
  }
  if (part.outcome == QueryPart::Outcome::too_large) {
    flight.cells += part.cells;
    flight.largest_withheld = std::max(flight.largest_withheld, part.cells);
  } else {
    const std::optional<u64> rows = grid::count_rows(part.rows.span(), row_bytes_);
    if (part.epoch != flight.next_epoch || !rows) return;
    flight.cells += *rows;
    flight.parts.push_back(part.rows);
  }
  flight.awaited.erase(part.shard);

  if (flight.cells > most_cells_) {
    const auto advice = fmt::format(
        "the window holds too many active cells (an answer holds at most {}); narrow it, or raise `step`", most_cells_);
    answer(at, Refusal{Refusal::Kind::too_large, advice}, answers);
  } else if (flight.largest_withheld > 0 && flight.awaited.empty()) {
    // The answer fits. The share leaves room for growth and moves, and is rounded so that equal queries still share a
    // flight.
    unbind(at, rebound_.counted,
           [share = 2 * std::bit_ceil(flight.largest_withheld)](Waiter& waiter) { waiter.share_cells = share; });
  } else {
    note_if_landed(flight);
  }
}

void Queries::handle(Instant now, const LinkBroken& broken) {
  for (auto& [place, flight] : flights_) {
    if (std::ranges::none_of(flight.awaited, [&](const auto& owner) { return owner.second.contains(broken.peer); }))
      continue;
    flight.next_send = std::min(flight.next_send, now + kQueryResendAfterBreak);
    next_send_ = std::min(next_send_, flight.next_send);
  }
}

void Queries::note_progress(Instant now) {
  const auto renew = [now](Waiter& waiter) {
    if (waiter.earliest == 0) waiter.deadline = std::min(now + kQueryTimeout, waiter.asked + kFutureQueryTimeout);
  };
  std::ranges::for_each(unbound_, renew);
  for (auto& [place, flight] : flights_) {
    if (!flight.published) std::ranges::for_each(flight.waiters, renew);
  }
}

void Queries::refuse_all(const std::string& why, Answers& answers) {
  while (!flights_.empty()) answer(flights_.begin(), Refusal{Refusal::Kind::unavailable, why}, answers);
  remove_waiters([&](const Waiter& waiter) {
    answers.push_back(unavailable(waiter.request, why));
    return true;
  });
}

Instant Queries::advance(Instant now, const RunView& run, Effects& effects, Answers& answers) {
  unbind_stranded(run);
  unbind_forsaken(run.state.schedule());
  note_published(now, run.ticks.current());
  recent_.keep_only(now < run.next_tick_due ? published_ : kNoTick);
  release(now, answers);
  if (now >= next_expiry_) expire(now, run, answers);
  bind_all(now, run, effects, answers);
  if (now >= next_send_) send_due(now, run, effects);
  const Instant next_probe = silent_.probe(now, run.state, detours_, effects);
  if (!landed_.empty()) return now;
  return waiting_ == 0 ? next_probe : std::min({next_send_, next_expiry_, next_probe});
}

void Queries::unbind_stranded(const RunView& run) {
  const auto as_it_is = [](Waiter&) {};
  if (const Generation generation = run.state.schedule().generation(); generation != generation_) {
    generation_ = generation;
    while (!flights_.empty()) unbind(flights_.begin(), rebound_.stranded, as_it_is);
    ahead_.clear();
    recent_.keep_only(kNoTick);
    for (Waiter& waiter : unbound_) waiter.earliest = waiter.times_outrun = 0;
  }
  while (run.status.at_rest && !flights_.empty() && flights_.rbegin()->second.query.tick > run.status.tick) {
    unbind(std::prev(flights_.end()), rebound_.stranded, as_it_is);
  }
}

/// A worker that has been lost, dropped or drained may never answer, and its successor has not been asked. A rebuild
/// also gives the next tick another table.
void Queries::unbind_forsaken(const Schedule& schedule) {
  if (schedule.layouts().empty() || schedule.layouts().front().roster == roster_) return;
  roster_ = schedule.layouts().front().roster;
  const auto may_answer = [&](const auto& owner) { return still_step(owner.second, owner.first, schedule); };
  for (auto next = flights_.begin(); next != flights_.end();) {
    const auto at = next++;
    const Flight& flight = at->second;
    const Tick tick = flight.query.tick + 1;
    const bool has_other_table = !flight.awaited.empty() && tick >= schedule.layouts().front().first_tick &&
                                 schedule.layout_at(tick).epoch != flight.next_epoch;
    if (has_other_table || !std::ranges::all_of(flight.awaited, may_answer))
      unbind(at, rebound_.stranded, [](Waiter&) {});
  }
}

void Queries::note_published(Instant now, Tick tick) {
  if (std::exchange(published_, tick) == tick) return;
  std::erase_if(ahead_, [&](const auto& owner) { return owner.second <= published_; });
  for (auto& [place, flight] : flights_) {
    if (place.tick > published_) break;
    if (flight.published) continue;
    flight.published = now;
    note_if_landed(flight);
  }
}

void Queries::note_if_landed(const Flight& flight) {
  if (flight.awaited.empty() && flight.published) landed_.push_back(flight.query.request);
}

void Queries::release(Instant now, Answers& answers) {
  for (const u64 request : std::exchange(landed_, {})) {
    const auto place = flight_keys_.find(request);
    if (place == flight_keys_.end()) continue;
    const auto at = flights_.find(place->second);
    Flight& flight = at->second;
    Cells cells{flight.query.tick,
                flight.epoch,
                std::move(flight.parts),
                flight.cells * row_bytes_,
                {flight.bound, flight.published.value(), now}};
    if (is_quick(flight.query.window)) recent_.offer(flight.query.window, cells);
    answer(at, std::move(cells), answers);
  }
}

void Queries::expire(Instant now, const RunView& run, Answers& answers) {
  next_expiry_ = now + kExpireQueriesEvery;
  detours_.tidy(now, run.state.schedule());
  // The time that the pace itself leaves between two ticks is no delay.
  const Duration pace = run.status.phase == RunPhase::running ? run.status.period : Duration{};
  const auto is_overdue = [&](const Waiter& waiter) {
    return now >= std::min(waiter.deadline + pace, waiter.asked + kFutureQueryTimeout);
  };
  for (const auto& [place, flight] : flights_) {
    const bool has_had_time = flight.published && now - *flight.published >= kQueryTimeout / 2;
    if (!has_had_time || std::ranges::none_of(flight.waiters, is_overdue)) continue;
    for (const auto& [owner, asked] : flight.awaited) silent_.add(owner, next_number_++);
  }
  const auto give_up = [&](const Waiter& waiter) {
    if (!is_overdue(waiter)) return false;
    const std::string why = run.status.reason ? ": " + run.status.reason.text : "";
    answers.push_back(unavailable(waiter.request, "no whole tick came in time for this query" + why));
    return true;
  };
  remove_waiters(give_up);
}

void Queries::send_due(Instant now, const RunView& run, Effects& effects) {
  next_send_ = kNever;
  for (auto& [place, flight] : flights_) {
    if (now >= flight.next_send) send(now, flight, run, effects);
    next_send_ = std::min(next_send_, flight.next_send);
  }
}

}  // namespace tickgrid::protocol::gateway
