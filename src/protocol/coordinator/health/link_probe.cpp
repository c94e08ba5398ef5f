#include "protocol/coordinator/health/link_probe.hpp"

namespace tickgrid::protocol {
namespace {

constexpr u32 kProbes = 10;
constexpr u64 kMostProbeBytes = 2 * MiB;

Bytes zeros(u64 count) {
  Buffer buffer;
  std::fill_n(buffer.extend(count), count, std::byte{});
  return buffer.share();
}

}  // namespace

void LinkProbe::set_test(u64 bytes, Duration budget) {
  bytes_ = std::min(bytes / 2, kMostProbeBytes);
  budget_ = budget;
}

std::optional<bool> LinkProbe::test(Instant now, const std::string& machine, const FailureDetector& detector) {
  const bool timed_out = test_ && now - test_->sent_at > time_limit() && test_->awaits_answer;
  // The other machine may have left the quarantine, in which case nobody continues its test.
  if (test_ && test_->machine != machine && now - test_->sent_at < kDeadAfter) return std::nullopt;
  if (!test_ || test_->machine != machine) {
    test_ = {machine};
  } else if (timed_out || test_->answered == kProbes) {
    test_.reset();
    return !timed_out;
  } else if (test_->awaits_answer || now < test_->sent_at + budget_) {
    return std::nullopt;
  }
  test_->sent_at = now;
  test_->awaits_answer = true;
  const auto is_there = [&](const auto& worker) { return worker.second.heartbeat.member.machine == machine; };
  if (const auto worker = std::ranges::find_if(detector.workers(), is_there); worker != detector.workers().end())
    effects_.send(worker->second.heartbeat.member.address, Lane::tick, Probe{++last_id_, zeros(bytes_)});
  return std::nullopt;
}

void LinkProbe::handle(Instant now, const Probe& reply) {
  if (!test_ || reply.id != last_id_ || now - test_->sent_at > time_limit()) return;
  if (std::exchange(test_->awaits_answer, false)) ++test_->answered;
}

}  // namespace tickgrid::protocol
