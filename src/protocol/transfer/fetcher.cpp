#include "protocol/transfer/fetcher.hpp"

#include <algorithm>

#include "base/hash.hpp"
#include "protocol/timing/storage.hpp"

namespace tickgrid::protocol {
namespace {

constexpr std::size_t kChunksAtOnce = 3;
constexpr u64 kLeastUrgentPartBytes = 4 * KiB;
constexpr u64 kMostUrgentPartBytes = 512 * KiB;
constexpr u64 kUrgentPartsAhead = 4;
constexpr Duration kAskAgainAfter = 100ms;
/// A window of one part leaves a slow link idle whenever a packet is lost. So once a copy of a checkpoint has been
/// missing for this long, a few parts may be in flight, even if they queue.
constexpr Duration kOverdueAfter = 10s;
constexpr u64 kOverdueWindowBytes = 64 * KiB;
/// Behind traffic that does not yield, even those would crawl. So it is also asked for at this rate, as far as its own
/// parts then make no long queue.
constexpr double kOverdueBytesPerSecond = 640 * KiB;
constexpr Duration kMostOverdueQueueing = 50ms;
/// A repair leaves its store after this many times as long as another would have taken. Sound links differ by less.
constexpr double kFarSlower = 8;

/// Grows with each timeout. Otherwise, if all the stores were merely slow, the fetcher would switch between them for
/// ever.
Duration timeout(u32 silences) { return std::min(kFirstFetchTimeout * (1 + silences / 2), kLongestFetchTimeout); }

bool is_replaced(const ChunkName& name, LogIndex newest) {
  return name.kind == ChunkName::Kind::checkpoint && name.entry < newest;
}

}  // namespace

void Fetcher::want(const ChunkRef& ref, std::span<const StoreLocation> stores, std::span<const std::byte> head) {
  for (const StoreLocation& store : stores)
    if (std::ranges::count(ref.stores, store.id) > 0) sources_[store.id].location = store;

  const auto known = wanted_.find(ref.name);
  if (known != wanted_.end() && known->second.ref.hash == ref.hash && known->second.ref.stores == ref.stores) return;
  cancel(ref.name);
  Wanted& wanted = wanted_[ref.name];
  wanted.ref = ref;
  if (!head.empty() && head.size() < ref.size) wanted.bytes.append(head);
}

void Fetcher::suspect(Instant now, StoreId store) {
  if (const auto source = sources_.find(store); source != sources_.end())
    source->second.suspect_until = now + kAvoidSilentStoreFor;
}

void Fetcher::cancel(const ChunkName& name) {
  const auto found = wanted_.find(name);
  if (found == wanted_.end()) return;
  if (const auto source = found->second.source) sources_.at(*source).window.forget(name);
  wanted_.erase(found);
}

void Fetcher::cancel_all() {
  while (!wanted_.empty()) cancel(ChunkName(wanted_.begin()->first));
  fetched_.clear();
}

void Fetcher::handle(Instant now, const ChunkPart& part) {
  // If two stores in a row seem silent while bytes arrive, the answers are probably queued behind those.
  for (auto& [name, other] : wanted_) {
    if (other.source && other.is_starved) other.due = now + timeout(other.silences);
  }
  const auto found = wanted_.find(part.name);
  if (found == wanted_.end()) return;
  Wanted& wanted = found->second;
  const u64 have = wanted.bytes.size();
  const u64 end = part.offset + part.bytes.size();
  // Intact copies are identical, so a late part from an earlier source is as good as any.
  if (part.hash != wanted.ref.hash || part.offset > have || end < have || end > wanted.ref.size) return;

  wanted.bytes.reserve(wanted.ref.size);
  wanted.bytes.append(part.bytes.span().subspan(have - part.offset));
  wanted.stuck = wanted.lost = false;
  wanted.is_starved &= end == have;
  if (wanted.source) {
    sources_.at(*wanted.source).window.arrived(now, part.name, end);
    sources_.at(*wanted.source).has_answered = true;
    wanted.ask_again_at = kNever;
    if (part.bytes.size() >= urgent_part_bytes_) size_urgent_parts(now - wanted.waiting_since);
    if (end > have) wanted.waiting_since = now;
    wanted.due = now + timeout(wanted.silences);
  }
  if (end < wanted.ref.size) return;

  if (hash_bytes(wanted.bytes.span()) == wanted.ref.hash) {
    if (wanted.source && end > wanted.asked_from)
      sources_.at(*wanted.source).ms_per_byte = in_ms(now - wanted.asked_at) / double(end - wanted.asked_from);
    fetched_.push_back({part.name, wanted.bytes.share()});
    cancel(part.name);
  } else {
    wanted.bytes.clear();
    if (wanted.source) leave_source(now, wanted);
  }
}

void Fetcher::handle(Instant now, const ChunkMissing& missing) {
  const auto found = wanted_.find(missing.name);
  if (found == wanted_.end() || found->second.source != missing.store) return;
  if (!missing.unreadable) ++found->second.denials;
  leave_source(now, found->second);
}

void Fetcher::handle(Instant now, const LinkBroken& broken) {
  if (broken.lane != Lane::bulk) return;
  for (auto& [name, wanted] : wanted_) {
    if (!wanted.source || sources_.at(*wanted.source).location.address != broken.peer) continue;
    suspect(now, *wanted.source);
    leave_source(now, wanted);
  }
}

Instant Fetcher::advance(Instant now, Effects& effects) {
  std::size_t under_way = fetched_.size();
  const LogIndex newest = newest_within_reach();
  for (auto& [name, wanted] : wanted_) {
    wanted.since = std::min(wanted.since, now);
    if (wanted.source && is_replaced(name, newest)) {
      wanted.untried.insert(*wanted.source);
      leave_source(now, wanted);
    }
    if (wanted.source && now >= wanted.due) {
      effects.debug("fetch_redirected", "the store at " + sources_.at(*wanted.source).location.address + " is silent");
      suspect(now, *wanted.source);
      size_urgent_parts(timeout(wanted.silences++));
      wanted.is_starved = urgency_ == Urgency::urgent;
      leave_source(now, wanted);
    }
    if (wanted.source && has_far_quicker_source(now, wanted)) suspect(now, *wanted.source);
    const auto is_suspect = [&](StoreId store) { return now < sources_.at(store).suspect_until; };
    if (wanted.source && is_suspect(*wanted.source) && !std::ranges::all_of(wanted.untried, is_suspect))
      leave_source(now, wanted);
    if (wanted.source) ++under_way;
  }

  if (under_way < kChunksAtOnce) begin_more(now, kChunksAtOnce - under_way);

  Instant next = kNever;
  for (auto& [name, wanted] : wanted_) {
    if (wanted.source) request_parts(now, wanted, effects);
    if (wanted.source) next = std::min(next, wanted.ask_again_at);
    if (wanted.due > now) next = std::min(next, wanted.due);
  }
  // Chunks that wait to be taken hold up the rest, and the caller may take them after this call.
  return fetched_.empty() || wanted_.empty() ? next : std::min(next, now + 1ms);
}

std::vector<ChunkName> Fetcher::lost() const {
  std::vector<ChunkName> names;
  for (const auto& [name, wanted] : wanted_)
    if (wanted.lost) names.push_back(name);
  return names;
}

bool Fetcher::stuck() const {
  return std::ranges::any_of(wanted_, [](const auto& each) { return each.second.stuck; });
}

/// A part that outlasts the timeout is asked of the next store too, so on a slow link they must be small.
void Fetcher::size_urgent_parts(Duration wait_for_last) {
  if (wait_for_last < kFirstFetchTimeout / 8)
    urgent_part_bytes_ = std::min(2 * urgent_part_bytes_, kMostUrgentPartBytes);
  if (wait_for_last > kFirstFetchTimeout / 2)
    urgent_part_bytes_ = std::max(urgent_part_bytes_ / 2, kLeastUrgentPartBytes);
}

/// The saved tick has a slow link to itself. The checkpoint that it has replaced keeps the bytes that have come, and
/// goes on when the saved tick is whole, or out of reach.
LogIndex Fetcher::newest_within_reach() const {
  LogIndex newest{};
  for (const auto& [name, wanted] : wanted_) {
    const auto is_known = [&](StoreId store) { return sources_.contains(store); };
    const bool is_within_reach = !wanted.stuck && std::ranges::any_of(wanted.ref.stores, is_known);
    if (name.kind == ChunkName::Kind::checkpoint && is_within_reach) newest = std::max(newest, name.entry);
  }
  return newest;
}

/// A copy is often missing because its writer's link is slow. To fetch it from the store beside that writer would take
/// the link from the next checkpoint.
bool Fetcher::has_far_quicker_source(Instant now, const Wanted& wanted) const {
  const Duration taken = now - wanted.asked_at;
  const auto is_far_quicker = [&](StoreId store) {
    const std::optional<double> ms_per_byte = sources_.at(store).ms_per_byte;
    return ms_per_byte && kFarSlower * *ms_per_byte * double(wanted.ref.size) < in_ms(taken);
  };
  return urgency_ == Urgency::background && taken > kFirstFetchTimeout &&
         std::ranges::any_of(wanted.untried, is_far_quicker);
}

/// Chunks that have been asked for in vain come last, and take turns, so that they cannot keep the others waiting.
void Fetcher::begin_more(Instant now, std::size_t places) {
  std::vector<Wanted*> ready;
  const LogIndex newest = newest_within_reach();
  for (auto& [name, wanted] : wanted_)
    if (!wanted.source && now >= wanted.due && !is_replaced(name, newest)) ready.push_back(&wanted);
  std::ranges::stable_sort(ready, {}, [&](const Wanted* one) {
    const ChunkName& name = one->ref.name;
    // One writer's chunks lie on the same few stores. If all readers took the writers in turn, the rest would be idle.
    const u32 turn = urgency_ == Urgency::urgent ? name.part : 0;
    return std::tuple(one->stuck ? one->due : Instant::min(), name.kind, -i64(raw(name.entry)), turn);
  });
  u64 bytes = 0;
  for (const Fetched& chunk : fetched_) bytes += chunk.bytes.size();
  for (const auto& [name, wanted] : wanted_) bytes += wanted.source ? wanted.ref.size : 0;
  for (Wanted* wanted : ready) {
    if (bytes > 0 && bytes + wanted->ref.size > most_bytes_) return;
    choose_source(now, *wanted);
    if (!wanted->source) continue;
    bytes += wanted->ref.size;
    if (--places == 0) return;
  }
}

void Fetcher::choose_source(Instant now, Wanted& wanted) {
  if (wanted.untried.empty()) {
    wanted.denials = 0;
    for (const StoreId id : wanted.ref.stores)
      if (sources_.contains(id)) wanted.untried.insert(id);
  }
  if (wanted.untried.empty()) {
    wanted.due = now + kRetryFetchAfter;
    if (wanted.ref.stores.empty()) wanted.stuck = wanted.lost = true;
    return;
  }
  const auto rank = [&](StoreId id) {
    const Source& source = sources_.at(id);
    const u64 spread = hash_pair(wanted.ref.hash, raw(id));
    // A quicker store finishes sooner, and so is given more.
    const auto busy = std::ranges::count_if(wanted_, [&](const auto& each) { return each.second.source == id; });
    return std::tuple(now < source.suspect_until, source.location.machine != machine_, busy, spread);
  };
  wanted.source = std::ranges::min(wanted.untried, {}, rank);
  wanted.untried.erase(*wanted.source);
  wanted.asked_at = now;
  wanted.waiting_since = std::min(wanted.waiting_since, now);
  wanted.asked_from = wanted.bytes.size();
  const bool may_be_stale = expects_stale_links_ && !sources_.at(*wanted.source).has_answered;
  wanted.ask_again_at = may_be_stale ? now + kAskAgainAfter : kNever;
  wanted.due = now + timeout(wanted.silences);
}

void Fetcher::leave_source(Instant now, Wanted& wanted) {
  sources_.at(*wanted.source).window.forget(wanted.ref.name);
  wanted.source.reset();
  wanted.requested.reset();
  wanted.due = wanted.untried.empty() ? now + kRetryFetchAfter : now;
  if (!wanted.untried.empty()) return;
  wanted.stuck = true;
  wanted.lost = wanted.denials == wanted.ref.stores.size();
}

void Fetcher::request_parts(Instant now, Wanted& wanted, Effects& effects) {
  Source& source = sources_.at(*wanted.source);
  const ChunkRef& ref = wanted.ref;
  if (now >= wanted.ask_again_at) {
    wanted.ask_again_at = kNever;
    wanted.requested.reset();
    source.window.forget(ref.name);
  }
  const bool is_overdue = ref.name.kind == ChunkName::Kind::checkpoint && now - wanted.since > kOverdueAfter;
  const u64 floor_bytes =
      is_overdue
          ? std::max(kOverdueWindowBytes, source.window.window_for_rate(kOverdueBytesPerSecond, kMostOverdueQueueing))
          : 0;
  const u64 most_ahead = (wanted.is_starved ? 1 : kUrgentPartsAhead) * urgent_part_bytes_;
  while (wanted.requested != ref.size) {
    const u64 offset = std::max<u64>(wanted.requested.value_or(0), wanted.bytes.size());
    const u64 ahead = offset - wanted.bytes.size();
    const u64 room = urgency_ == Urgency::background ? source.window.next_part_bytes(kMachineBulkBytes / 8, floor_bytes)
                     : ahead < most_ahead            ? urgent_part_bytes_
                                                     : 0;
    if (room == 0) {
      // Time spent waiting for space in the window does not count towards the store's timeout.
      if (ahead == 0) wanted.due = now + timeout(wanted.silences);
      return;
    }
    const u64 length = std::min(room, ref.size - offset);
    effects.send(source.location.address, Lane::bulk, ChunkRequest{ref.name, ref.hash, offset, length});
    wanted.requested = offset + length;
    source.window.sent(now, ref.name, offset + length, length);
  }
}

}  // namespace tickgrid::protocol
