#include "protocol/transfer/uploader.hpp"

#include <algorithm>

namespace tickgrid {

Uploader::Uploader(u32 sharers) : budget_bytes_(kMachineBulkBytes / std::max(sharers, 1u)) {}

void Uploader::add(const ChunkRef& ref, Bytes bytes, const Copyset& copyset, const UploadDeadline& deadline) {
  ensure(bytes.size() == ref.size && ref.size <= kMaxChunkBytes, "a chunk has the wrong size");
  const auto upload = uploads_.insert(uploads_.end(), {ref.name, ref.hash, std::move(bytes), deadline, copyset.size()});
  for (const StoreLocation& store : copyset) {
    Route& route = routes_[store.id];
    route.address = store.address;
    route.copies.push_back({upload});
  }
}

void Uploader::cancel_all() {
  while (!uploads_.empty()) release(uploads_.begin());
  counted_chunks_ = 0;
}

void Uploader::handle(Instant now, const ChunkAck& ack) {
  const auto found = routes_.find(ack.store);
  if (found == routes_.end()) return;
  Route& route = found->second;
  const auto copy = std::ranges::find_if(
      route.copies, [&](const Copy& each) { return each.upload->name == ack.name && each.upload->hash == ack.hash; });
  if (copy == route.copies.end()) return;
  const auto upload = copy->upload;

  switch (ack.state) {
    case ChunkAck::State::receiving:
      route.throttle.arrived(now, ack.name, ack.received);
      copy->received = std::min<u64>(ack.received, upload->bytes.size());
      copy->sent = std::max(copy->sent, copy->received);
      break;
    case ChunkAck::State::failed:
      route.throttle.forget(ack.name);
      route.resume_at = now + kStoreRetryDelay;
      *copy = {upload};
      break;
    case ChunkAck::State::synced:
      route.throttle.forget(ack.name);
      route.copies.erase(copy);
      if (++upload->synced == kQuorum) {
        upload->release_at = now + kLeaveToRepairAfter;
        ++counted_chunks_;
      }
      if (upload->synced >= std::max(kQuorum, upload->copies)) release(upload);
      break;
  }
  // A store owes an answer for each part in flight, and for each chunk that it has not synced yet.
  const bool owes = !route.throttle.idle() || (!route.copies.empty() && route.copies.front().finished);
  route.timeout_at = owes ? now + kStoreTimeout : kNever;
  route.unanswered_since.reset();
  route.expiries = 0;
}

void Uploader::handle(Instant now, const LinkBroken& broken) {
  if (broken.lane != Lane::bulk) return;
  for (auto& [id, route] : routes_)
    if (route.address == broken.peer) rewind(route, now + kStoreRetryDelay);
}

Instant Uploader::advance(Instant now, const TickDemand& demand, Effects& effects) {
  for (auto& [id, route] : routes_) route.throttle.observe(now, demand);
  Instant next = kNever;
  for (auto each = uploads_.begin(); each != uploads_.end();) {
    const auto upload = each++;
    if (now < upload->release_at) {
      next = std::min(next, upload->release_at);
    } else {
      effects.debug("copy_left_to_repair", "a store lags behind the quorum, and will fetch its copy itself");
      release(upload);
    }
  }
  if (uploads_.empty()) return kNever;

  const auto active = std::ranges::count_if(routes_, [](const auto& each) { return !each.second.copies.empty(); });
  const u64 cap_bytes = budget_bytes_ / std::max<u64>(kCopies, static_cast<u64>(active));
  for (auto& [id, route] : routes_) {
    if (route.copies.empty()) continue;
    if (now >= route.timeout_at) {
      effects.debug("upload_resent", "the store at " + route.address + " is silent");
      ++route.expiries;
      rewind(route, now);
    }
    next = std::min(next, now < route.resume_at ? route.resume_at : send_parts(now, route, cap_bytes, effects));
    next = std::min(next, route.timeout_at);
  }
  return next;
}

bool Uploader::stores_unreachable(Instant now) const {
  return !all_count() && std::ranges::all_of(routes_, [&](const auto& each) {
    const Route& route = each.second;
    return route.copies.empty() || (route.unanswered_since && now > *route.unanswered_since + kUnreachableAfter);
  });
}

bool Uploader::all_count() const {
  return std::ranges::all_of(uploads_, [](const Upload& upload) { return upload.synced >= kQuorum; });
}

/// A copy that has arrived whole is followed by an empty part, which asks the store what became of it.
void Uploader::rewind(Route& route, Instant resume_at) {
  for (Copy& copy : route.copies) {
    copy.sent = copy.received;
    copy.finished = false;
  }
  route.throttle.collapse();
  route.resume_at = resume_at;
  route.timeout_at = kNever;
}

Instant Uploader::send_parts(Instant now, Route& route, u64 cap_bytes, Effects& effects) {
  for (Copy& copy : route.copies) {
    const Upload& upload = *copy.upload;
    const u64 size = upload.bytes.size();
    while (!copy.finished) {
      const double sent_fraction = double(copy.sent) / double(std::max<u64>(size, 1));
      const UploadThrottle::Permit permit = route.throttle.permit(now, upload.deadline, sent_fraction, cap_bytes);
      if (permit.bytes == 0) return permit.retry_at;
      const u64 length = std::min(permit.bytes, size - copy.sent);
      effects.send(route.address, Lane::bulk,
                   ChunkPart{upload.name, size, upload.hash, copy.sent, upload.bytes.slice(copy.sent, length)});
      copy.sent += length;
      copy.finished = copy.sent == size;
      if (route.throttle.idle()) route.timeout_at = now + store_timeout(route.expiries);
      if (!route.unanswered_since) route.unanswered_since = now;
      route.throttle.sent(now, upload.name, copy.sent, length);
    }
  }
  return kNever;
}

void Uploader::release(std::list<Upload>::iterator upload) {
  for (auto& [id, route] : routes_) {
    if (std::erase_if(route.copies, [&](const Copy& copy) { return copy.upload == upload; }) == 0) continue;
    route.throttle.forget(upload->name);
    if (!route.copies.empty()) continue;
    route.timeout_at = kNever;
    route.unanswered_since.reset();
  }
  uploads_.erase(upload);
}

}  // namespace tickgrid
