#include "protocol/transfer/uploader.hpp"

#include <algorithm>
#include <ranges>

#include "protocol/timing/storage.hpp"

namespace tickgrid::protocol {
namespace {

/// The time that a route took for some bytes says nothing about more than this many times as many.
constexpr double kMostExtrapolation = 4;

u64 reached_by_quorum(const std::map<StoreId, u64>& received) {
  std::vector<u64> lengths;
  for (const auto& [store, bytes] : received) lengths.push_back(bytes);
  std::ranges::sort(lengths, std::greater{});
  return lengths.size() >= kQuorum ? lengths[kQuorum - 1] : 0;
}

/// None if the quorum needs every store. The quorum spans two zones if it can, and has the copy on this machine, which
/// costs no network. With a partner's copy, it spans three.
std::vector<StoreId> stores_for_last_copy(const Copyset& copyset, std::string_view machine,
                                          const StoreLocation* partner_store) {
  if (copyset.size() <= kQuorum) return {};
  const auto worth = [&](const StoreLocation& store) {
    return std::tuple(std::ranges::count(copyset, store.zone, &StoreLocation::zone) == 1,
                      !machine.empty() && store.machine == machine,
                      partner_store == nullptr || store.zone != partner_store->zone);
  };
  const auto least = worth(*std::ranges::min_element(copyset, {}, worth));
  std::vector<StoreId> candidates;
  for (const StoreLocation& store : copyset) {
    if (worth(store) == least) candidates.push_back(store.id);
  }
  return candidates;
}

}  // namespace

Uploader::Uploader(u32 sharers, std::string machine)
    : budget_bytes_(kMachineBulkBytes / std::max(sharers, 1u)), machine_(std::move(machine)) {}

void Uploader::add(const ChunkRef& ref, Bytes bytes, const Copyset& copyset, Instant last_copy_at,
                   const StoreLocation* partner_store) {
  ensure(bytes.size() == ref.size, "a chunk has the wrong size");
  const std::size_t copies = partner_store != nullptr ? kQuorum : copyset.size();
  const auto upload = uploads_.insert(uploads_.end(), {ref.name, ref.hash, std::move(bytes), copies, last_copy_at});
  const std::vector<StoreId> candidates = stores_for_last_copy(copyset, machine_, partner_store);
  const std::size_t turn = raw(ref.name.worker) + ref.name.part;
  for (const StoreLocation& store : copyset) {
    const bool may_be_last = std::ranges::count(candidates, store.id) > 0;
    const bool is_last = may_be_last && store.id == candidates[turn % candidates.size()];
    enqueue(store, {upload, is_last, may_be_last});
  }
}

void Uploader::add_last_copy(const ChunkRef& ref, Bytes bytes, const StoreLocation& store) {
  const Upload upload{.name = ref.name, .hash = ref.hash, .bytes = std::move(bytes), .copies = 1, .quorum = 0};
  enqueue(store, {.upload = uploads_.insert(uploads_.end(), upload), .is_last = true});
}

void Uploader::enqueue(const StoreLocation& store, Copy copy) {
  Route& route = routes_[store.id];
  route.address = store.address;
  route.is_remote = machine_.empty() || store.machine != machine_;
  const bool stands_by = copy.is_last && copy.upload->copies == kQuorum;
  if (route.is_remote && !stands_by) remote_bytes_ += copy.upload->bytes.size();
  route.copies.insert(std::ranges::upper_bound(route.copies, copy.is_last, {}, &Copy::is_last), copy);
}

void Uploader::hurry() {
  for (Upload& upload : uploads_) upload.last_copy_at.reset();
}

void Uploader::cancel_all() {
  while (!uploads_.empty()) release(uploads_.begin());
  durable_chunks_ = 0;
  counted_.clear();
  quorums_.clear();
  arrived_bytes_ = remote_bytes_ = sent_bytes_ = 0;
  // What a link could carry during the last checkpoint says little about it now.
  for (auto& [id, route] : routes_) {
    route.window.collapse();
    route.effort = {};
  }
}

void Uploader::handle(Instant now, const ChunkAck& ack) {
  const auto found = routes_.find(ack.store);
  if (found == routes_.end()) return;
  Route& route = found->second;
  const auto copy = std::ranges::find_if(
      route.copies, [&](const Copy& each) { return each.upload->name == ack.name && each.upload->hash == ack.hash; });
  if (copy == route.copies.end()) return;
  const auto upload = copy->upload;
  route.silent = false;
  route.heard_at = now;
  if (!copy->is_last && ack.received > copy->received) note_waiting(now, route);

  switch (ack.state) {
    case ChunkAck::State::receiving:
      route.window.arrived(now, ack.name, ack.received);
      if (std::exchange(copy->is_refused, false)) copy->finished = false;
      copy->received = std::min<u64>(ack.received, upload->bytes.size());
      copy->sent = std::max(copy->sent, copy->received);
      note_received(*upload, ack.store, copy->received);
      break;
    case ChunkAck::State::failed:
      route.window.forget(ack.name);
      route.resume_at = now + kResendUploadAfterFailure;
      *copy = {.upload = upload, .is_last = copy->is_last, .may_be_last = copy->may_be_last, .is_refused = true};
      do_without(route);
      break;
    case ChunkAck::State::synced:
      route.window.forget(ack.name);
      route.copies.erase(copy);
      if (upload->synced < upload->quorum) {
        const SyncedCopy word{ack.store, ack.process};
        if (std::ranges::count(counted_, word) == 0) counted_.push_back(word);
        quorums_[ack.name].push_back(ack.store);
      }
      if (++upload->synced == upload->quorum) {
        upload->release_at = now + kLeaveCopyToRepairAfter;
        ++durable_chunks_;
      }
      if (upload->synced >= std::max(upload->quorum, upload->copies)) release(upload);
      break;
  }
  route.timeout_at = route.copies.empty() ? kNever : now + kUploadAckTimeout;
}

void Uploader::note_waiting(Instant now, Route& route) {
  for (const Copy& copy : route.copies) {
    Upload& upload = *copy.upload;
    if (copy.is_last && !copy.finished && upload.began != kNever)
      upload.kept_until = std::max(upload.kept_until, now + (now - upload.began) + kLeaveCopyToRepairAfter);
  }
}

void Uploader::note_received(Upload& upload, StoreId store, u64 bytes) {
  const u64 before = reached_by_quorum(upload.received);
  upload.received[store] = std::max(upload.received[store], bytes);
  arrived_bytes_ += reached_by_quorum(upload.received) - before;
}

void Uploader::handle(Instant now, const LinkBroken& broken) {
  if (broken.lane != Lane::bulk) return;
  for (auto& [id, route] : routes_)
    if (route.address == broken.peer) rewind(route, now + kResendUploadAfterBreak);
}

Instant Uploader::advance(Instant now, bool yield, Effects& effects) {
  Instant next = kNever;
  for (auto each = uploads_.begin(); each != uploads_.end();) {
    const auto upload = each++;
    upload->began = std::min(upload->began, now);
    if (upload->quorum == 0) upload->release_at = upload->began + kLeaveCopyToRepairAfter;
    if (upload->last_copy_at <= now) upload->last_copy_at.reset();
    if (upload->last_copy_at) {
      next = std::min(next, *upload->last_copy_at);
      upload->kept_until = *upload->last_copy_at + kLeaveCopyToRepairAfter;
    } else if (const Instant release_at = std::max({upload->release_at, upload->kept_until, kept_until_});
               now < release_at) {
      next = std::min(next, release_at);
    } else {
      effects.debug("copy_left_to_repair", "a store lags behind the quorum, and will fetch its copy itself");
      release(upload);
    }
  }
  if (uploads_.empty()) return kNever;

  for (auto& [id, route] : routes_) {
    if (!route.copies.empty() && now >= route.timeout_at) enquire(now, route, effects);
  }
  const auto active = std::ranges::count_if(routes_, [](const auto& each) { return !each.second.copies.empty(); });
  const u64 cap_bytes = budget_bytes_ / std::max<u64>(kCopies, static_cast<u64>(active));
  for (auto& [id, route] : routes_) {
    if (route.copies.empty()) continue;
    route.window.set_patience(overdue_, afforded_queue_);
    if (now < route.resume_at)
      next = std::min(next, route.resume_at);
    else if (!yield)
      send_parts(now, route, cap_bytes, effects);
    if (const Instant until = route.effort.makes_way_until.value_or(now); now < until) next = std::min(next, until);
    next = std::min(next, route.timeout_at);
  }
  return next;
}

bool Uploader::all_durable() const {
  return std::ranges::all_of(uploads_, [](const Upload& upload) { return upload.synced >= upload.quorum; });
}

/// The last copies may have to stand in for this store's.
void Uploader::do_without(Route& route) {
  for (const Copy& copy : route.copies) {
    if (!copy.is_last) copy.upload->last_copy_at.reset();
  }
}

/// A link loses nothing unless it breaks, so the parts are still on their way, or else their answers were lost. To send
/// them again would only lengthen the queue of a slow link. An empty part asks the store what it has.
void Uploader::enquire(Instant now, Route& route, Effects& effects) {
  effects.debug("upload_resent", "the store at " + route.address + " is silent");
  do_without(route);
  for (const Copy& copy : route.copies) {
    if (copy.sent == copy.received && !copy.finished) continue;
    const Upload& upload = *copy.upload;
    effects.send(route.address, Lane::bulk, ChunkPart{upload.name, upload.bytes.size(), upload.hash, copy.sent, {}});
  }
  route.timeout_at = now + kUploadAckTimeout;
}

/// A copy that has arrived whole is followed by an empty part, which asks the store what became of it.
void Uploader::rewind(Route& route, Instant resume_at) {
  do_without(route);
  for (Copy& copy : route.copies) {
    copy.sent = copy.received;
    copy.finished = false;
  }
  route.window.collapse();
  route.silent = true;
  route.resume_at = resume_at;
  route.timeout_at = kNever;
}

/// Windows seldom get equal shares of a link, and last copies would go on taking the larger one. So a store that is
/// about to begin one first changes places with a busy store, for the newest chunk which that has yet to begin.
bool Uploader::take_over_for_quorum(Route& route) {
  for (Copy& own : route.copies | std::views::reverse) {
    if (!own.is_last || !own.is_due() || own.sent > 0 || own.upload->synced >= own.upload->quorum) continue;
    for (Route& other : routes_ | std::views::values) {
      const auto queued = std::ranges::find(other.copies, own.upload, &Copy::upload);
      if (other.window.idle() || queued == other.copies.end()) continue;
      if (queued->is_last || !queued->may_be_last || queued->sent > 0) continue;
      std::swap(own.is_last, queued->is_last);
      for (Route* each : {&route, &other}) std::ranges::stable_sort(each->copies, {}, &Copy::is_last);
      return true;
    }
  }
  return false;
}

/// If this machine's link is the bottleneck, a last copy would halve the rate of the quorum's last chunk. If the other
/// store is, it may overtake that chunk. So it waits, but only for as long as it would itself take over those bytes.
bool Uploader::makes_way_for_quorum(Instant now, Route& route) {
  u64 unsent = 0;
  for (const Route& other : routes_ | std::views::values) {
    if (other.heard_at < now - kUploadAckTimeout) continue;
    for (const Copy& copy : other.copies) {
      if (!copy.is_last && copy.may_be_last && copy.sent > 0) unsent += copy.upload->bytes.size() - copy.sent;
    }
  }
  Effort& own = route.effort;
  if (unsent == 0 || own.sent_bytes == 0) return false;
  const double share = std::min(double(unsent) / double(own.sent_bytes), kMostExtrapolation);
  if (!own.makes_way_until) own.makes_way_until = now + Duration(i64(share * double((now - own.began).count())));
  return now < *own.makes_way_until;
}

void Uploader::send_parts(Instant now, Route& route, u64 cap_bytes, Effects& effects) {
  const u64 least_bytes = std::max(least_window_bytes_, uses_proven_windows_ ? route.window.proven_bytes(now) : 0);
  for (Copy& copy : route.copies) {
    const Upload& upload = *copy.upload;
    const u64 size = upload.bytes.size();
    while (copy.is_due()) {
      const u64 room = route.window.next_part_bytes(cap_bytes, route.silent ? 0 : least_bytes);
      if (room == 0) return;
      if (copy.is_last && copy.sent == 0 && take_over_for_quorum(route))
        return send_parts(now, route, cap_bytes, effects);
      if (copy.is_last && copy.sent == 0 && makes_way_for_quorum(now, route)) return;
      const u64 length = copy.is_refused ? 0 : std::min(room, size - copy.sent);
      effects.send(route.address, Lane::bulk,
                   ChunkPart{upload.name, size, upload.hash, copy.sent, upload.bytes.slice(copy.sent, length)});
      copy.sent += length;
      if (route.is_remote) sent_bytes_ += length;
      route.effort.began = std::min(route.effort.began, now);
      route.effort.sent_bytes += length;
      copy.finished = copy.is_refused || copy.sent == size;
      if (route.window.idle()) route.timeout_at = now + kUploadAckTimeout;
      route.window.sent(now, upload.name, copy.sent, length);
      if (trickles_ && route.is_remote && length > 0) return;
    }
  }
}

void Uploader::release(std::list<Upload>::iterator upload) {
  for (auto& [id, route] : routes_) {
    if (std::erase_if(route.copies, [&](const Copy& copy) { return copy.upload == upload; }) == 0) continue;
    route.window.forget(upload->name);
    if (route.copies.empty()) route.timeout_at = kNever;
  }
  uploads_.erase(upload);
}

}  // namespace tickgrid::protocol
