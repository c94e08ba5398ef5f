#include "protocol/coordinator/health/path_tests.hpp"

#include "protocol/routing/path_probe.hpp"

namespace tickgrid::protocol {
namespace {

constexpr Duration kRound = 500ms;
constexpr u32 kRounds = 6;
static_assert(kRounds * kRound > kDeadAfter, "a worker that is cut off gets as long as one that is silent");
constexpr Duration kLostAfter = 5s;
/// More than one packet, since a path can carry short ones and lose long ones.
constexpr std::size_t kProbeBytes = 2 * KiB;
constexpr std::size_t kFewestPerRound = 3;
constexpr std::size_t kMostPerRound = 32;
/// A round lasts this many round trips to the worker, so that probes take little of a slow link.
constexpr int kRoundTripsPerRound = 16;

}  // namespace

PathTests::Reach PathTests::to_stores(Instant now, const Member& worker, const FailureDetector& detector) {
  std::vector<Address> far_ends;
  for (const auto& [id, heard] : detector.stores()) {
    if (heard.heartbeat.location.machine != worker.machine) far_ends.push_back(heard.heartbeat.location.address);
  }
  return test(now, worker, std::move(far_ends), true);
}

PathTests::Reach PathTests::to_workers(Instant now, const Member& worker, const FailureDetector& detector,
                                       const std::function<bool(const Member&)>& is_left_out) {
  std::vector<Address> far_ends;
  for (const auto& [id, heard] : detector.workers()) {
    const Member& other = heard.heartbeat.member;
    if (other.machine != worker.machine && !(is_left_out && is_left_out(other))) far_ends.push_back(other.address);
  }
  return test(now, worker, std::move(far_ends), false);
}

PathTests::Reach PathTests::test(Instant now, const Member& worker, std::vector<Address> far_ends, bool is_for_stores) {
  if (far_ends.empty()) return Reach::some;
  const auto [found, is_new] = tests_.try_emplace({worker.id, is_for_stores});
  Test& test = found->second;
  if (is_new || test.worker.incarnation != worker.incarnation) test = {.worker = worker, .continued_at = now};
  if (now - std::exchange(test.continued_at, now) > kHeardLately) test.probes = test.rounds = 0;
  test.far_ends = std::move(far_ends);
  if (std::exchange(test.has_answer, false)) return Reach::some;
  if (now >= test.next_round_at) {
    test.id = last_id_ += 2;
    test.began = now;
    test.next_round_at = now + kLostAfter;
    send(worker, {test.id, is_for_stores});
  }
  // The latest round's probes may still be on their way.
  const bool has_tried_all = test.rounds > kRounds && test.probes - test.probes / test.rounds >= test.far_ends.size();
  return has_tried_all ? Reach::none : Reach::unknown;
}

void PathTests::handle(Instant now, const PathProbe& echo) {
  for (auto& [key, test] : tests_) {
    if (echo.id == test.id) {
      test.next_round_at = now + std::max(kRound, kRoundTripsPerRound * std::min(now - test.began, kRound));
      if (now - test.began < kRound) probe_far_ends(test, key.second);
    } else if (echo.id == test.id + 1 && test.rounds > 0) {
      test.has_answer = true;
      test.probes = test.rounds = 0;
    }
  }
}

void PathTests::probe_far_ends(Test& test, bool is_for_stores) {
  const std::size_t all = test.far_ends.size();
  const std::size_t count = std::min(all, std::clamp(all / kRounds + 1, kFewestPerRound, kMostPerRound));
  for (std::size_t sent = 0; sent < count; ++sent)
    send(test.worker, {test.id + 1, is_for_stores, test.far_ends[test.next_far_end++ % all]});
  test.probes += count;
  ++test.rounds;
}

void PathTests::send(const Member& worker, PathProbe probe) {
  probe.padding.resize(kProbeBytes);
  const Lane lane = lane_of(probe);
  effects_.send(worker.address, lane, std::move(probe));
}

}  // namespace tickgrid::protocol
