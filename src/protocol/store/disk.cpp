#include "protocol/store/disk.hpp"

namespace tickgrid::protocol::store {
namespace {

constexpr const char* kProbeFile = "probe";
constexpr Duration kProbeEvery = 1s;

}  // namespace

void Disk::read(std::string file, Done done) {
  request(DiskRequest::Kind::read, std::move(file), {},
          [this, done = std::move(done)](Instant now, const DiskResult& result) {
            if (!result.error.empty() && !result.not_found) begin_probing(now, Bytes::copy_of(kProbeFile));
            done(now, result);
          });
}

void Disk::remove(std::string file, Done done) {
  ++removals_;
  request(DiskRequest::Kind::remove, std::move(file), {},
          [this, done = std::move(done)](Instant now, const DiskResult& result) {
            --removals_;
            free_bytes_ = result.free_bytes;
            done(now, result);
          });
}

void Disk::write(std::string file, Bytes bytes, Done done) {
  request(DiskRequest::Kind::write, file, bytes,
          [this, file, bytes, done = std::move(done)](Instant now, const DiskResult& result) {
            free_bytes_ = result.free_bytes;
            if (!result.error.empty() && problem_.empty()) {
              problem_ = result.error;
              begin_probing(now, bytes);
              effects_.error("disk_trouble", "cannot write " + file + ": " + problem_);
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

void Disk::begin_probing(Instant now, const Bytes& bytes) {
  if (probe_bytes_ && probe_bytes_->size() >= bytes.size()) return;
  if (!probe_bytes_) probe_at_ = now + kProbeEvery;
  probe_bytes_ = bytes;
}

void Disk::probe(Instant now) {
  if (now < probe_at_) return;
  probe_at_ = kNever;
  write(kProbeFile, probe_bytes_.value(), [this](Instant, const DiskResult& written) {
    if (!written.error.empty()) return end_probe(written.error);
    read(kProbeFile, [this](Instant, const DiskResult& read_back) { end_probe(read_back.error); });
  });
}

void Disk::end_probe(const std::string& error) {
  request(DiskRequest::Kind::remove, kProbeFile, {}, [this, error](Instant now, const DiskResult&) {
    if (problem_.empty() && !error.empty()) effects_.error("disk_trouble", error);
    if (!problem_.empty() && error.empty()) effects_.info("disk_recovered", "the disk can be written again");
    problem_ = error;
    if (error.empty())
      probe_bytes_.reset();
    else
      probe_at_ = now + kProbeEvery;
  });
}

void Disk::request(DiskRequest::Kind kind, std::string file, Bytes bytes, Done done) {
  pending_.emplace(++last_id_, Pending{std::move(done)});
  effects_.disk_requests.push_back({last_id_, kind, std::move(file), std::move(bytes)});
}

}  // namespace tickgrid::protocol::store
