#include "protocol/transfer/uploader.hpp"

#include <algorithm>
#include <ranges>

#include "base/hash.hpp"

namespace tickgrid::protocol {

Uploader::Uploader(u32 sharers, std::string machine)
    : budget_bytes_(kMachineBulkBytes / std::max(sharers, 1u)), machine_(std::move(machine)) {}

void Uploader::add(const ChunkRef& ref, Bytes bytes, const Copyset& copyset) {
  ensure(bytes.size() == ref.size && ref.size <= kMaxChunkBytes, "a chunk has the wrong size");
  // Each chunk leaves at some point of its turn, so that the workers do not all send at once.
  const u64 offset = throttle_.add_chunk(ref.size) + ref.size * (hash_pair(raw(ref.name.worker), 0) % 16) / 16;
  const auto upload = uploads_.insert(uploads_.end(), {ref.name, ref.hash, std::move(bytes), copyset.size()});
  // A copy on this machine costs no network, so it is always one of the quorum. The other stores take turns.
  std::size_t last = (raw(ref.name.worker) + ref.name.part) % copyset.size();
  if (!machine_.empty() && copyset[last].machine == machine_) last = (last + 1 + ref.name.part % 2) % copyset.size();
  for (const StoreLocation& store : copyset) {
    const UploadThrottle::Turn turn{copyset.size() > kQuorum && &store == &copyset[last], offset};
    Route& route = routes_[store.id];
    route.address = store.address;
    route.copies.insert(std::ranges::upper_bound(route.copies, turn, {}, &Copy::turn), {upload, turn});
    if (!turn.is_last_copy) route.progress.for_quorum += ref.size;
  }
}

void Uploader::cancel_all(UploadThrottle throttle) {
  throttle_ = throttle;
  while (!uploads_.empty()) release(uploads_.begin());
  durable_chunks_ = 0;
  // What a link could carry during the last checkpoint says little about it now.
  for (auto& [id, route] : routes_) {
    route.window.collapse();
    route.progress = {};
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

  switch (ack.state) {
    case ChunkAck::State::receiving:
      route.window.arrived(now, ack.name, ack.received);
      copy->received = std::min<u64>(ack.received, upload->bytes.size());
      copy->sent = std::max(copy->sent, copy->received);
      break;
    case ChunkAck::State::failed:
      route.window.forget(ack.name);
      route.resume_at = now + kResendUploadAfterFailure;
      *copy = {upload, copy->turn};
      break;
    case ChunkAck::State::synced:
      route.window.forget(ack.name);
      route.copies.erase(copy);
      if (++upload->synced == kQuorum) {
        upload->durable_at = now;
        ++durable_chunks_;
      }
      if (upload->synced >= std::max(kQuorum, upload->copies)) release(upload);
      break;
  }
  route.timeout_at = now + kUploadAckTimeout;
}

void Uploader::handle(Instant now, const LinkBroken& broken) {
  if (broken.lane != Lane::bulk) return;
  for (auto& [id, route] : routes_)
    if (route.address == broken.peer) rewind(route, now + kResendUploadAfterBreak);
}

Instant Uploader::advance(Instant now, TickPhase phase, Effects& effects) {
  Instant next = kNever;
  for (auto each = uploads_.begin(); each != uploads_.end();) {
    const auto upload = each++;
    if (!upload->durable_at) continue;
    const Instant release_at = std::max(*upload->durable_at, throttle_.last_release_time()) + kLeaveCopyToRepairAfter;
    if (now < release_at) {
      next = std::min(next, release_at);
    } else {
      effects.debug("copy_left_to_repair", "a store lags behind the quorum, and will fetch its copy itself");
      release(upload);
    }
  }
  if (uploads_.empty()) return kNever;

  const auto active = std::ranges::count_if(routes_, [](const auto& each) { return !each.second.copies.empty(); });
  const u64 cap_bytes = budget_bytes_ / std::max<u64>(kCopies, static_cast<u64>(active));
  for (auto& [id, route] : routes_) {
    if (!route.awaits_answer()) route.timeout_at = kNever;
    if (now >= route.timeout_at) probe(now, route, effects);
    const Instant more_at = now < route.resume_at ? route.resume_at : send_parts(now, route, cap_bytes, phase, effects);
    next = std::min({next, more_at, route.timeout_at});
  }
  return next;
}

bool Uploader::Route::awaits_answer() const { return !window.idle() || std::ranges::any_of(copies, &Copy::finished); }

bool Uploader::awaits_answer() const {
  const auto is_needed = [](const Copy& copy) { return !copy.upload->durable_at; };
  return !all_durable() && std::ranges::all_of(routes_ | std::views::values, [&](const Route& route) {
    return route.silent || route.awaits_answer() || std::ranges::none_of(route.copies, is_needed);
  });
}

bool Uploader::all_durable() const {
  return std::ranges::all_of(uploads_, [](const Upload& upload) { return upload.synced >= kQuorum; });
}

/// Parts are lost only with a link that breaks, so nothing is resent to a store that is merely silent: the parts may
/// still be queued on a slow link, and duplicates would slow it further. Its answers may have been lost, though. An
/// empty part asks for them again.
void Uploader::probe(Instant now, Route& route, Effects& effects) {
  effects.debug("upload_probed", "the store at " + route.address + " is silent");
  for (const Copy& copy : route.copies) {
    const Upload& upload = *copy.upload;
    if (copy.finished || copy.sent > copy.received)
      effects.send(route.address, Lane::bulk, ChunkPart{upload.name, upload.bytes.size(), upload.hash, copy.sent, {}});
  }
  route.silent = true;
  route.timeout_at = now + kUploadAckTimeout;
}

/// A copy that has arrived whole is followed by an empty part, which asks the store what became of it.
void Uploader::rewind(Route& route, Instant resume_at) {
  for (Copy& copy : route.copies) {
    copy.sent = copy.received;
    copy.finished = false;
  }
  route.window.collapse();
  route.silent = true;
  route.resume_at = resume_at;
  route.timeout_at = kNever;
}

Instant Uploader::send_parts(Instant now, Route& route, u64 cap_bytes, TickPhase phase, Effects& effects) const {
  for (Copy& copy : route.copies) {
    const Upload& upload = *copy.upload;
    const u64 size = upload.bytes.size();
    if (const Instant turn = throttle_.release_time(copy.turn); copy.sent == 0 && now < turn) return turn;
    while (!copy.finished) {
      const bool may_fill = throttle_.may_fill_window(now, phase, upload.synced >= kQuorum);
      u64 room = may_fill ? route.window.next_part_bytes(cap_bytes) : 0;
      if (room == 0) {
        if (route.silent || route.window.flying_bytes() >= cap_bytes) return kNever;
        room = throttle_.overdue_bytes(now, route.progress, phase);
        if (room == 0) return throttle_.next_due(route.progress, phase);
      }
      const u64 length = std::min(room, size - copy.sent);
      effects.send(route.address, Lane::bulk,
                   ChunkPart{upload.name, size, upload.hash, copy.sent, upload.bytes.slice(copy.sent, length)});
      copy.sent += length;
      copy.finished = copy.sent == size;
      route.progress.sent += length;
      if (route.window.idle()) route.timeout_at = now + kUploadAckTimeout;
      route.window.sent(now, upload.name, copy.sent, length);
    }
  }
  return kNever;
}

void Uploader::release(std::list<Upload>::iterator upload) {
  for (auto& [id, route] : routes_) {
    std::erase_if(route.copies, [&](const Copy& copy) { return copy.upload == upload; });
    route.window.forget(upload->name);
  }
  uploads_.erase(upload);
}

}  // namespace tickgrid::protocol
