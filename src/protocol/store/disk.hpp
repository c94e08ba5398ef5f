#pragma once

#include <functional>

#include "protocol/state_machine.hpp"

namespace tickgrid::protocol::store {

/// Pairs a store's disk requests with their results, and knows whether the disk can be written.
class Disk {
 public:
  using Done = std::function<void(Instant now, const DiskResult& result)>;

  explicit Disk(Effects& effects) : effects_(effects) {}

  /// Requests may complete in any order, so a caller has at most one under way for each file.
  void read(std::string file, Done done);
  void write(std::string file, Bytes bytes, Done done);
  void remove(std::string file, Done done);

  void handle(Instant now, const DiskResult& result);
  /// After a failed write or read, writes a file of the same size and reads it back, now and then until that works.
  void probe(Instant now);

  /// For how long the oldest request under way has been waiting, counted from the first call that saw it.
  Duration backlog(Instant now);

  /// Why the last write or probe failed. Empty if none has, or if a probe has worked since.
  const std::string& problem() const { return problem_; }
  /// As the last write or removal found it.
  u64 free_bytes() const { return free_bytes_; }
  bool is_removing() const { return removals_ > 0; }

 private:
  struct Pending {
    Done done;
    Instant seen_at = kNever;
  };

  void begin_probing(Instant now, const Bytes& bytes);
  void end_probe(const std::string& error);
  void request(DiskRequest::Kind kind, std::string file, Bytes bytes, Done done);

  Effects& effects_;
  u64 last_id_ = 0;
  std::map<u64, Pending> pending_;

  std::string problem_;
  std::size_t removals_ = 0;
  u64 free_bytes_ = DiskResult{}.free_bytes;
  /// Set until a probe has worked.
  std::optional<Bytes> probe_bytes_;
  Instant probe_at_ = kNever;
};

}  // namespace tickgrid::protocol::store
