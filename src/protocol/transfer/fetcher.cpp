#include "protocol/transfer/fetcher.hpp"

#include <algorithm>

#include "base/hash.hpp"

namespace tickgrid::protocol {
namespace {

constexpr std::size_t kChunksAtOnce = 3;
constexpr u64 kUrgentPartBytes = 512 * KiB;
constexpr u64 kMostAheadBytes = 2 * MiB;
/// The least rate of a background fetch. A window shrinks whoever has filled the queue, so behind traffic that does not
/// yield, it would carry next to nothing. On a link of 100 Mbit/s, one such part is within the window's queueing
/// target.
constexpr u64 kLeastRatePartBytes = 64 * KiB;
constexpr Duration kLeastRateInterval = 100ms;

/// Grows with each timeout. Otherwise, if all the stores were merely slow, the fetcher would switch between them for
/// ever.
Duration timeout(u32 silences) { return std::min(kFirstFetchTimeout * (1 + silences / 2), kLongestFetchTimeout); }

}  // namespace

void Fetcher::want(const ChunkRef& ref, std::span<const StoreLocation> stores) {
  for (const StoreLocation& store : stores)
    if (std::ranges::count(ref.stores, store.id) > 0) sources_[store.id].location = store;

  const auto known = wanted_.find(ref.name);
  if (known != wanted_.end() && known->second.ref.hash == ref.hash && known->second.ref.stores == ref.stores) return;
  cancel(ref.name);
  wanted_[ref.name].ref = ref;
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
  if (wanted.source) {
    sources_.at(*wanted.source).window.arrived(now, part.name, end);
    wanted.due = now + timeout(wanted.silences);
  }
  if (end < wanted.ref.size) return;

  if (hash_bytes(wanted.bytes.span()) == wanted.ref.hash) {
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
  ++found->second.denials;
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
  for (auto& [name, wanted] : wanted_) {
    if (wanted.source && now >= wanted.due) {
      effects.debug("fetch_redirected", "the store at " + sources_.at(*wanted.source).location.address + " is silent");
      suspect(now, *wanted.source);
      ++wanted.silences;
      leave_source(now, wanted);
    }
    const auto is_suspect = [&](StoreId store) { return now < sources_.at(store).suspect_until; };
    if (wanted.source && is_suspect(*wanted.source) && !std::ranges::all_of(wanted.untried, is_suspect))
      leave_source(now, wanted);
    if (wanted.source) ++under_way;
  }

  Instant next = kNever;
  for (auto& [name, wanted] : wanted_) {
    if (!wanted.source && now >= wanted.due && under_way < kChunksAtOnce) {
      choose_source(now, wanted);
      if (wanted.source) ++under_way;
    }
    if (wanted.source) request_parts(now, wanted, effects);
    if (wanted.due > now) next = std::min(next, wanted.due);
  }
  if (urgency_ == Urgency::background && !wanted_.empty() && part_due_ > now) next = std::min(next, part_due_);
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

void Fetcher::choose_source(Instant now, Wanted& wanted) {
  if (wanted.untried.empty()) {
    wanted.denials = 0;
    for (const StoreId id : wanted.ref.stores)
      if (sources_.contains(id)) wanted.untried.insert(id);
  }
  if (wanted.untried.empty()) {
    wanted.due = now + kRetryFetchAfter;
    return;
  }
  const auto rank = [&](StoreId id) {
    const Source& source = sources_.at(id);
    const u64 spread = hash_pair(wanted.ref.hash, raw(id));
    return std::tuple(now < source.suspect_until, source.location.machine != machine_, spread);
  };
  wanted.source = std::ranges::min(wanted.untried, {}, rank);
  wanted.untried.erase(*wanted.source);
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

u64 Fetcher::next_part_bytes(Instant now, const Source& source, u64 ahead) const {
  if (ahead >= kMostAheadBytes) return 0;
  if (urgency_ == Urgency::urgent) return kUrgentPartBytes;
  const u64 in_window = source.window.next_part_bytes(kMachineBulkBytes / 8);
  return in_window == 0 && now >= part_due_ ? kLeastRatePartBytes : in_window;
}

void Fetcher::request_parts(Instant now, Wanted& wanted, Effects& effects) {
  Source& source = sources_.at(*wanted.source);
  const ChunkRef& ref = wanted.ref;
  while (wanted.requested != ref.size) {
    const u64 offset = std::max<u64>(wanted.requested.value_or(0), wanted.bytes.size());
    const u64 ahead = offset - wanted.bytes.size();
    const u64 room = next_part_bytes(now, source, ahead);
    if (room == 0) {
      // Time spent waiting for space in the window does not count towards the store's timeout.
      if (ahead == 0) wanted.due = now + timeout(wanted.silences);
      return;
    }
    const u64 length = std::min(room, ref.size - offset);
    effects.send(source.location.address, Lane::bulk, ChunkRequest{ref.name, ref.hash, offset, length});
    wanted.requested = offset + length;
    source.window.sent(now, ref.name, offset + length, length);
    const Duration at_least_rate = kLeastRateInterval * i64(length) / i64(kLeastRatePartBytes);
    part_due_ = std::min(std::max(part_due_, now) + at_least_rate, now + kLeastRateInterval);
  }
}

}  // namespace tickgrid::protocol
