#pragma once

#include "protocol/coordinator/failure_detector.hpp"

namespace tickgrid::protocol {

/// Finds out whether a worker reaches any other worker, or any store. Each round first sends a probe to the worker
/// itself, and counts only if that returns promptly. So a worker that is frozen, or behind a slow link, is not called
/// cut off. See journal/bug-worker-cut-from-its-peers.md.
class PathTests {
 public:
  enum class Reach : u8 { unknown, some, none };

  explicit PathTests(Effects& effects) : effects_(effects) {}

  /// These begin or continue a test, and return `some` once for each round that has had an answer. Only processes on
  /// other machines count. If there are none, the worker reaches all that it needs to.
  Reach to_stores(Instant now, const Member& worker, const FailureDetector& detector);
  Reach to_workers(Instant now, const Member& worker, const FailureDetector& detector,
                   const std::function<bool(const Member&)>& is_left_out = {});
  void handle(Instant now, const PathProbe& echo);

 private:
  struct Test {
    Member worker;
    std::vector<Address> far_ends;
    Instant continued_at;
    /// The latest round. Its probe to the worker has this id, and those to the far ends the next.
    u64 id = 0;
    Instant began;
    Instant next_round_at = Instant::min();
    /// The rounds and the probes since a far end last answered.
    u32 rounds = 0;
    std::size_t probes = 0;
    std::size_t next_far_end = 0;
    bool has_answer = false;
  };

  Reach test(Instant now, const Member& worker, std::vector<Address> far_ends, bool is_for_stores);
  void probe_far_ends(Test& test, bool is_for_stores);
  void send(const Member& worker, PathProbe probe);

  Effects& effects_;
  /// By worker, and by whether the far ends are stores.
  std::map<std::pair<WorkerId, bool>, Test> tests_;
  u64 last_id_ = 0;
};

}  // namespace tickgrid::protocol
