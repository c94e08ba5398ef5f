#include "protocol/store/disk.hpp"

namespace tickgrid::protocol::store {
namespace {

constexpr const char* kProbeFile = "probe";
constexpr Duration kProbeEvery = 1s;

}  // namespace

void Disk::read(std::string file, Done done) { request(DiskRequest::Kind::read, std::move(file), {}, std::move(done)); }

void Disk::remove(std::string file, Done done) {
  request(DiskRequest::Kind::remove, std::move(file), {}, std::move(done));
}

void Disk::write(std::string file, Bytes bytes, Done done) {
  request(DiskRequest::Kind::write, file, bytes,
          [this, file, bytes, done = std::move(done)](Instant now, const DiskResult& result) {
            if (!result.error.empty() && problem_.empty()) {
              problem_ = result.error;
              probe_bytes_ = bytes;
              probe_at_ = now + kProbeEvery;
              effects_.error("disk_write_failed", "cannot write " + file + ": " + problem_);
            }
            done(now, result);
          });
}

void Disk::handle(Instant now, const DiskResult& result) {
  if (auto request = pending_.extract(result.id)) request.mapped().done(now, result);
}

Duration Disk::backlog(Instant now) {
  for (auto& [id, request] : pending_) request.seen_at = std::min(request.seen_at, now);
  return pending_.empty() ? Duration{} : now - pending_.begin()->second.seen_at;
}

void Disk::probe(Instant now) {
  if (now < probe_at_) return;
  probe_at_ = kNever;
  write(kProbeFile, probe_bytes_, [this](Instant, const DiskResult& written) {
    remove(kProbeFile, [this, error = written.error](Instant removed_at, const DiskResult&) {
      problem_ = error;
      if (error.empty()) {
        probe_bytes_ = {};
        effects_.info("disk_recovered", "the disk can be written again");
      } else {
        probe_at_ = removed_at + kProbeEvery;
      }
    });
  });
}

void Disk::request(DiskRequest::Kind kind, std::string file, Bytes bytes, Done done) {
  pending_.emplace(++last_id_, Pending{std::move(done)});
  effects_.disk_requests.push_back({last_id_, kind, std::move(file), std::move(bytes)});
}

}  // namespace tickgrid::protocol::store
